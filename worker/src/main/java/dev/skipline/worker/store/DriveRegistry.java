package dev.skipline.worker.store;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import dev.skipline.storage.io.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.UUID;

/**
 * Binds drives to the data directory that first used them. The file {@code drives.properties} has a
 * random ID, which each drive repeats as the name of an empty directory, and the depth of each
 * drive's path in its file system. Thread-safe.
 */
final class DriveRegistry {
  private static final String ID_KEY = "store_id";
  private static final String UNKNOWN_DEPTH = "unknown";

  private final Path path;
  private final Properties properties = new Properties();
  private boolean hasReplacedDrive;

  DriveRegistry(Path dataDirectory) throws IOException {
    path = dataDirectory.resolve("drives.properties");
    if (Files.exists(path)) {
      try (InputStream input = Files.newInputStream(path)) {
        properties.load(input);
      }
    }
    properties.putIfAbsent(ID_KEY, UUID.randomUUID().toString());
  }

  /** Returns whether an empty directory has replaced a known drive since the process started. */
  synchronized boolean hasReplacedDrive() {
    return hasReplacedDrive;
  }

  boolean isOwnDrive(Path directory) {
    return Files.isDirectory(getMarkerPath(directory));
  }

  private Path getMarkerPath(Path directory) {
    return directory.resolve("drive_" + properties.getProperty(ID_KEY));
  }

  /**
   * Records a drive of this node, or makes an empty directory one. Throws if the directory has
   * other content, or seems to be the mount point of a missing volume, which would later hide its
   * files.
   */
  synchronized void claimDrive(Path directory) throws IOException {
    Integer depth = MountTable.readTable().findDepth(directory.toRealPath());
    String knownDepth = properties.getProperty(directory.toString());
    boolean isNew = !isOwnDrive(directory);
    if (isNew) {
      checkEmpty(directory);
      Integer previousDepth = knownDepth == null ? null : Ints.tryParse(knownDepth);
      if (depth != null && previousDepth != null && depth > previousDepth) {
        throw new IOException(
            "it is empty and not on its volume; mount the volume, or pass another --drive");
      }
    }
    String depthText = depth == null ? UNKNOWN_DEPTH : depth.toString();
    if (!depthText.equals(knownDepth)) {
      Properties updated = (Properties) properties.clone();
      updated.setProperty(directory.toString(), depthText);
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      updated.store(content, null);
      DurableFiles.writeFile(path, content.toByteArray());
      properties.putAll(updated);
    }
    if (isNew) {
      DurableFiles.createDirectories(getMarkerPath(directory));
      hasReplacedDrive |= knownDepth != null;
    }
  }

  private static void checkEmpty(Path directory) throws IOException {
    for (Path entry : MoreFiles.listFiles(directory)) {
      String name = entry.getFileName().toString();
      if (!name.equals("lost+found")) {
        throw new IOException(
            "it is not empty and does not belong to this node's data directory; empty it to use it");
      }
    }
  }
}
