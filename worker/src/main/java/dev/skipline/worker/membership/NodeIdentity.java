package dev.skipline.worker.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Binds a storage directory to one node of one cluster. It is stored in a file, and again as the
 * name of an empty directory, which damage to files leaves intact.
 */
record NodeIdentity(String clusterId, int nodeId) {
  private static final String FILE_NAME = "identity.properties";
  private static final String PENDING_NAME = "identity-pending";
  private static final String NEW_DISK_NAME = "new-disk";
  private static final Pattern FILE_CONTENT =
      Pattern.compile("cluster_id=([-\\w]+)\nnode_id=(\\d{1,9})\n");
  private static final Pattern DIRECTORY_NAME = Pattern.compile("identity_([-\\w]+)_(\\d{1,9})");

  /** Returns null if the directory has no readable identity. */
  static @Nullable NodeIdentity readFrom(Path dataDirectory) throws IOException {
    for (Path entry : MoreFiles.listFiles(dataDirectory)) {
      NodeIdentity identity = parseIdentity(DIRECTORY_NAME, entry.getFileName().toString());
      if (identity != null) {
        return identity;
      }
    }
    Path file = dataDirectory.resolve(FILE_NAME);
    return Files.exists(file)
        ? parseIdentity(FILE_CONTENT, new String(Files.readAllBytes(file), UTF_8))
        : null;
  }

  private static @Nullable NodeIdentity parseIdentity(Pattern pattern, String text) {
    Matcher fields = pattern.matcher(text);
    return fields.matches()
        ? new NodeIdentity(fields.group(1), Integer.parseInt(fields.group(2)))
        : null;
  }

  /**
   * Refuses a directory with files but no identity, unless an earlier release accepted those files
   * while the node's first registration was pending.
   */
  static void checkPending(Path dataDirectory) throws IOException {
    if (!Files.exists(dataDirectory.resolve(PENDING_NAME))) {
      throw new IOException(
          dataDirectory + " holds files but no node identity; empty it to join the cluster");
    }
  }

  /** Returns whether the directory began empty and the catalog has not accepted it since. */
  static boolean isNewDisk(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(NEW_DISK_NAME));
  }

  static void setNewDisk(Path dataDirectory, boolean isNew) throws IOException {
    if (isNew) {
      DurableFiles.createDirectories(dataDirectory.resolve(NEW_DISK_NAME));
    } else if (Files.deleteIfExists(dataDirectory.resolve(NEW_DISK_NAME))) {
      DurableFiles.syncPath(dataDirectory);
    }
  }

  static void deleteFrom(Path dataDirectory) throws IOException {
    for (Path entry : MoreFiles.listFiles(dataDirectory)) {
      String name = entry.getFileName().toString();
      if (name.equals(FILE_NAME) || DIRECTORY_NAME.matcher(name).matches()) {
        Files.delete(entry);
      }
    }
    DurableFiles.syncPath(dataDirectory);
  }

  void writeTo(Path dataDirectory) throws IOException {
    DurableFiles.createDirectories(dataDirectory.resolve("identity_" + clusterId + "_" + nodeId));
    String content = "cluster_id=" + clusterId + "\nnode_id=" + nodeId + "\n";
    DurableFiles.writeFile(dataDirectory.resolve(FILE_NAME), content.getBytes(UTF_8));
    Files.deleteIfExists(dataDirectory.resolve(PENDING_NAME));
  }
}
