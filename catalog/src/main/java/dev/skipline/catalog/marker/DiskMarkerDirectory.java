package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.PageCache;
import dev.skipline.storage.io.WriteGate;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps markers or the member list in a subdirectory. The file {@code markers.reserve} holds space
 * for them, so that a cluster whose disks are full can still mark the commits that free space.
 */
final class DiskMarkerDirectory implements MarkerDirectory, AutoCloseable {
  private static final int RESERVE_BYTES = 2 << 20;
  private static final int MIN_USABLE_BYTES_FOR_RESERVE = 8 * RESERVE_BYTES;

  private final Path dataDirectory;
  private final @Nullable Object dataDirectoryKey;
  private final Path directory;
  private final Path reserve;
  private final WriteGate writeGate;
  private volatile BooleanSupplier hasOwnIdentity = () -> false;

  DiskMarkerDirectory(Path dataDirectory, String subdirectoryName) throws IOException {
    directory = dataDirectory.resolve(subdirectoryName);
    reserve = dataDirectory.resolve("markers.reserve");
    writeGate = new WriteGate(directory);
    DurableFiles.createDirectories(directory);
    this.dataDirectory = dataDirectory;
    dataDirectoryKey = readFileKey(dataDirectory);
    // A marker counts as stored once it is listed, even if the process died right after its rename.
    DurableFiles.syncPath(directory);
    for (String name : listNames()) {
      if (name.endsWith(".tmp")) {
        deleteFile(name);
      }
    }
  }

  void setIdentityCheck(BooleanSupplier check) {
    hasOwnIdentity = check;
  }

  /** Recreates the reserve once the disk has room for it. */
  void restoreReserve() throws IOException {
    if (!Files.exists(reserve) && getUsableBytes() > MIN_USABLE_BYTES_FOR_RESERVE) {
      try (var _ = writeGate.acquirePermit()) {
        Files.write(reserve, new byte[RESERVE_BYTES]);
      }
    }
  }

  /** Returns whether markers, or another program, have taken over a quarter of the reserve. */
  boolean isShortOfSpace() {
    return getUsableBytes() < RESERVE_BYTES / 4 * 3
        && !Files.exists(reserve)
        && Files.isDirectory(directory);
  }

  /** Makes the next reads reach the device, whose damage the page cache would hide. */
  void evictFiles() {
    for (File file : requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      PageCache.evictRange(file.toPath(), 0, 0);
    }
  }

  private long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  private static @Nullable Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private boolean isVolumePresent() throws IOException {
    return (Objects.equals(dataDirectoryKey, readFileKey(dataDirectory))
            || hasOwnIdentity.getAsBoolean())
        && Files.isDirectory(dataDirectory.resolve("files"));
  }

  /** Recreates a deleted directory, but not where a returning volume would hide it. */
  @Override
  public List<String> listNames() throws IOException {
    if (!Files.isDirectory(directory) && isVolumePresent()) {
      try (var _ = writeGate.acquirePermit()) {
        DurableFiles.createDirectories(directory);
      }
    }
    return MoreFiles.listFiles(directory).stream()
        .map(path -> path.getFileName().toString())
        .toList();
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return Files.readAllBytes(directory.resolve(name));
  }

  @Override
  public void writeFile(String name, byte[] content) throws IOException {
    try (var _ = writeGate.acquirePermit()) {
      writeUsingReserve(name, content);
    }
  }

  private void writeUsingReserve(String name, byte[] content) throws IOException {
    try {
      DurableFiles.writeFile(directory.resolve(name), content);
    } catch (IOException failure) {
      if (getUsableBytes() > RESERVE_BYTES || !Files.deleteIfExists(reserve)) {
        throw failure;
      }
      DurableFiles.writeFile(directory.resolve(name), content);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    try (var _ = writeGate.acquirePermit()) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }

  @Override
  public void close() {
    writeGate.close();
  }
}
