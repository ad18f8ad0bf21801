package dev.skipline.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that a node or an operator needs to call the catalog members. */
public final class CatalogAccess {
  static final int DEFAULT_PORT = 7400;
  private static final int MIN_SECRET_LENGTH = 24;

  @Option(
      names = "--catalog",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The advertised addresses of all catalog members.")
  List<String> catalogMembers;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "The secret shared by all nodes. Default: the SKIPLINE_SECRET environment variable.")
  @Nullable Path secretFile;

  public static CatalogAccess of(List<String> catalogMembers, Path secretFile) {
    CatalogAccess access = new CatalogAccess();
    access.catalogMembers = catalogMembers;
    access.secretFile = secretFile;
    return access;
  }

  public List<NodeAddress> listMembers() {
    return catalogMembers.stream().map(CatalogAccess::parseAddress).toList();
  }

  public ClusterSecret readClusterSecret() throws IOException {
    String secret = readSecret(secretFile, "SKIPLINE_SECRET");
    checkArgument(
        secret.length() >= MIN_SECRET_LENGTH,
        "--secret-file or SKIPLINE_SECRET must hold at least %s characters, such as the output of: openssl rand -hex 32",
        MIN_SECRET_LENGTH);
    return new ClusterSecret(secret);
  }

  public static NodeAddress parseAddress(String text) {
    HostAndPort address = HostAndPort.fromString(text);
    return new NodeAddress(address.getHost(), address.getPortOrDefault(DEFAULT_PORT));
  }

  static String readSecret(@Nullable Path file, String variableName) throws IOException {
    return (file != null ? Files.readString(file) : System.getenv().getOrDefault(variableName, ""))
        .strip();
  }
}
