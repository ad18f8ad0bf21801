package dev.skipline.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.CatalogConnection;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The cluster that an admin command addresses: a local one, or a deployment's catalog members. */
final class AdminTarget {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  static final class Choice {
    @Option(
        names = "--data-directory",
        required = true,
        paramLabel = "DIR",
        description = "The directory of a local cluster.")
    @Nullable Path dataDirectory;

    @ArgGroup(exclusive = false)
    @Nullable CatalogAccess deployment;

    CatalogAccess getCatalogAccess() throws IOException {
      return deployment != null
          ? deployment
          : LocalCluster.open(requireNonNull(dataDirectory)).getCatalogAccess();
    }
  }

  @ArgGroup(multiplicity = "1")
  Choice choice;

  <T> T callCatalog(Function<CatalogConnection, T> call) throws IOException {
    CatalogAccess access = choice.getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret())) {
      return call.apply(new CatalogConnection(rpc, access.listMembers(), RETRY_INTERVAL));
    }
  }
}
