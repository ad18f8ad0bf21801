package dev.skipline.cluster.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import dev.skipline.cluster.store.DurableFiles;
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
   * Records that a directory was empty before its node began to listen. A load that was placed on
   * the node's previous disk may upload files before the registration ends.
   */
  static void markPending(Path dataDirectory, boolean isEmpty) throws IOException {
    if (!isEmpty && !Files.exists(dataDirectory.resolve(PENDING_NAME))) {
      throw new IOException(
          dataDirectory + " holds files but no node identity; empty it to join the cluster");
    }
    DurableFiles.createDirectories(dataDirectory.resolve(PENDING_NAME));
  }

  void writeTo(Path dataDirectory) throws IOException {
    DurableFiles.createDirectories(dataDirectory.resolve("identity_" + clusterId + "_" + nodeId));
    String content = "cluster_id=" + clusterId + "\nnode_id=" + nodeId + "\n";
    DurableFiles.writeFile(dataDirectory.resolve(FILE_NAME), content.getBytes(UTF_8));
    Files.deleteIfExists(dataDirectory.resolve(PENDING_NAME));
  }
}
