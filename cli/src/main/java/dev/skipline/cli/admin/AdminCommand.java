package dev.skipline.cli.admin;

import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.CatalogProtocol.ClusterHealth;
import dev.skipline.catalog.NodeReport;
import dev.skipline.catalog.ReplicationStatus;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.ProtocolVersion;
import dev.skipline.server.node.CatalogAccess;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Operations that go straight to the catalog, so that they work while no broker can serve. */
@Command(name = "admin", description = "Inspects, resizes, backs up and restores a cluster.")
public final class AdminCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(2);

  @Command(name = "status", description = "Lists all nodes and the state of replication.")
  void printStatus(@Mixin AdminTarget target) throws IOException {
    ClusterHealth health =
        target.callCatalog(
            catalog -> catalog.callLeader(CatalogProtocol.GET_HEALTH, Empty.INSTANCE, TIMEOUT));
    printRow("ROLE", "ID", "ADDRESS", "ZONE", "STATE");
    for (NodeReport node : health.nodes()) {
      printRow(
          node.role(),
          Objects.toString(node.storageNodeId(), ""),
          node.address(),
          node.zone(),
          node.state());
    }
    ReplicationStatus replication = health.replication();
    LongFunction<String> formatCount =
        count -> Objects.toString(replication.filterKnownCount(count), "unknown");
    System.out.printf(
        Locale.ROOT,
        "%nFiles: %s, under-replicated: %s, unavailable: %s. Pending copies: %d. Unverified nodes: %d.%n",
        formatCount.apply(replication.fileCount()),
        formatCount.apply(replication.underReplicatedFileCount()),
        formatCount.apply(replication.unavailableFileCount()),
        replication.runningCopyCount(),
        replication.unverifiedNodeCount());
  }

  @Command(
      name = "drain",
      description = "Moves a storage node's files to other nodes, then removes it.")
  void drainNode(
      @Mixin AdminTarget target,
      @Option(names = "--cancel", description = "Stop draining the node.") boolean cancel,
      @Parameters(paramLabel = "ID", description = "The storage node ID that `admin status` lists.")
          int nodeId)
      throws IOException {
    target.callCatalog(
        catalog -> catalog.submitCommand(new CatalogCommand.SetDraining(nodeId, !cancel), TIMEOUT));
    System.out.println(
        cancel
            ? "Storage node " + nodeId + " stays in the cluster."
            : "Draining storage node "
                + nodeId
                + ". Stop it once `admin status` no longer lists it.");
  }

  @Command(
      name = "remove-broker",
      description = "Confirms that a broker's disk is gone, so that no erasure waits for it.")
  void removeBroker(
      @Mixin AdminTarget target,
      @Parameters(paramLabel = "HOST:PORT", description = "As in system.erasures.pending_brokers.")
          String address)
      throws IOException {
    target.callCatalog(
        catalog -> catalog.submitCommand(new CatalogCommand.RemoveBroker(address), TIMEOUT));
    System.out.println("Erasures no longer wait for broker " + address + ", unless it runs.");
  }

  @Command(
      name = "accept-disks",
      description = "Confirms that storage nodes in state new_disk have their intended volumes.")
  void acceptDisks(
      @Mixin AdminTarget target,
      @Parameters(
              paramLabel = "ID",
              arity = "1..*",
              description = "The storage node IDs that `admin status` lists.")
          List<Integer> nodeIds)
      throws IOException {
    target.callCatalog(catalog ->
        catalog.submitCommand(new CatalogCommand.AcceptDisks(nodeIds, Long.MAX_VALUE), TIMEOUT));
    System.out.println("Storage nodes " + nodeIds + " take new files.");
  }

  @Command(
      name = "set-replicas",
      description = "Changes the replica count of all files, existing ones included.")
  void setReplicaCount(
      @Mixin AdminTarget target, @Parameters(paramLabel = "COUNT") int replicaCount)
      throws IOException {
    target.callCatalog(catalog ->
        catalog.submitCommand(new CatalogCommand.SetReplicaCount(replicaCount), TIMEOUT));
    System.out.println("The replica count is " + replicaCount + ".");
  }

  @Command(
      name = "set-members",
      description = "Adds, removes or replaces catalog members. Start new members first.")
  void setMembers(
      @Mixin AdminTarget target,
      @Parameters(
              paramLabel = "HOST[:PORT]",
              arity = "1..*",
              split = ",",
              description = "All members after the change.")
          List<String> members)
      throws IOException {
    var request =
        new CatalogProtocol.Membership(
            members.stream().map(CatalogAccess::parseAddress).distinct().toList());
    target.callCatalog(
        catalog -> catalog.callLeader(CatalogProtocol.SET_MEMBERS, request, TRANSFER_TIMEOUT));
    System.out.println(
        "The catalog members are " + request.members() + ". Update --catalog on every node.");
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Enables this release's features once all nodes run it. Older nodes are then refused.")
  void finalizeUpgrade(@Mixin AdminTarget target) throws IOException {
    int level = ProtocolVersion.SUPPORTED.latest();
    target.callCatalog(catalog -> {
      List<NodeAddress> outdatedNodes =
          catalog.callLeader(CatalogProtocol.GET_HEALTH, Empty.INSTANCE, TIMEOUT).nodes().stream()
              .filter(node -> !(node.role().equals("broker") && node.state().equals("down")))
              .filter(node -> node.metrics() == null || node.metrics().protocolVersion() < level)
              .map(NodeReport::address)
              .toList();
      if (!outdatedNodes.isEmpty()) {
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the nodes %s have not reported protocol version %d; upgrade or remove them first",
            outdatedNodes,
            level);
      }
      return catalog.submitCommand(new CatalogCommand.RaiseFeatureLevel(level), TIMEOUT);
    });
    System.out.println("The feature level is " + level + ".");
  }

  @Command(
      name = "backup",
      description = "Writes the catalog, password verifiers included, to a file.")
  void backUpCatalog(@Mixin AdminTarget target, @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    // The write renames a temporary file, which would replace a link, pipe or device.
    boolean exists = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    if (exists && !Files.isRegularFile(file)) {
      throw new IOException(file + " is not a regular file or a link to one");
    }
    CatalogSnapshot snapshot =
        target.callCatalog(catalog ->
            catalog.callLeader(CatalogProtocol.GET_SNAPSHOT, Empty.INSTANCE, TRANSFER_TIMEOUT));
    DurableFiles.writeFile(exists ? file.toRealPath() : file, CatalogCodec.encodeRecord(snapshot));
    System.out.println("Wrote load version " + snapshot.loadVersion() + " to " + file + ".");
  }

  @Command(
      name = "restore",
      description = "Rebuilds a lost catalog from a backup and the storage nodes' commit markers.")
  void restoreCatalog(
      @Mixin AdminTarget target,
      @Option(
              names = "--accept-data-loss",
              description = "Serve even if acknowledged commits may be missing.")
          boolean acceptDataLoss,
      @Parameters(
              paramLabel = "FILE",
              arity = "0..1",
              description = "Not needed while the commit markers are intact.")
          @Nullable Path file)
      throws IOException {
    var request =
        new CatalogProtocol.RestoreRequest(
            file == null ? null : Files.readAllBytes(file), acceptDataLoss);
    long loadVersion =
        target.callCatalog(catalog -> catalog.restoreCatalog(request, TRANSFER_TIMEOUT));
    System.out.println("The catalog is serving load version " + loadVersion + ".");
  }

  private static void printRow(Object... cells) {
    System.out.printf("%-8s %-5s %-28s %-12s %s%n", cells);
  }
}
