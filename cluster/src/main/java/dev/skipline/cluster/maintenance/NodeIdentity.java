package dev.skipline.cluster.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.cluster.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Binds a storage directory to one node of one cluster. */
record NodeIdentity(String clusterId, int nodeId) {
  private static final String FILE_NAME = "identity.properties";

  /** Returns null if the directory has never joined a cluster. */
  static @Nullable NodeIdentity readFrom(Path dataDirectory) throws IOException {
    Path path = dataDirectory.resolve(FILE_NAME);
    if (!Files.exists(path)) {
      return null;
    }
    Matcher fields =
        Pattern.compile("cluster_id=([-\\w]+)\nnode_id=(\\d{1,9})\n")
            .matcher(new String(Files.readAllBytes(path), UTF_8));
    if (!fields.matches()) {
      throw new IOException(path + " is corrupt; empty the data directory to rejoin the cluster");
    }
    return new NodeIdentity(fields.group(1), Integer.parseInt(fields.group(2)));
  }

  void writeTo(Path dataDirectory) throws IOException {
    String content = "cluster_id=" + clusterId + "\nnode_id=" + nodeId + "\n";
    DurableFiles.writeFile(dataDirectory.resolve(FILE_NAME), content.getBytes(UTF_8));
  }
}
