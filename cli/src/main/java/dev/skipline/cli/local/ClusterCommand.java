package dev.skipline.cli.local;

import dev.skipline.server.node.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code cluster} subcommands. */
@Command(name = "cluster", description = "Manages a cluster of processes on this machine.")
public final class ClusterCommand {
  static final class DirectoryOption {
    @Option(
        names = "--data-directory",
        required = true,
        paramLabel = "DIR",
        description = "Holds the cluster's configuration, data and logs.")
    Path path;
  }

  static final class StartOptions {
    @Option(
        names = "--storage-nodes",
        paramLabel = "N",
        description = "Default: 6. A larger number adds nodes to an existing cluster.")
    int storageNodeCount;

    @Option(names = "--brokers", paramLabel = "N", description = "Default: 1.")
    int brokerCount;

    @Option(
        names = "--port",
        paramLabel = "P",
        description =
            "The first broker's PostgreSQL port; other brokers use the next free ports. Default: a free port.")
    int sqlPort;

    @Option(
        names = "--first-node-port",
        paramLabel = "P",
        description =
            "Each node uses three free ports from P upward. Default: that of the existing nodes, or a random port.")
    int firstNodePort;

    @Option(
        names = "--jvm-option",
        paramLabel = "[ROLE:]FLAG",
        description =
            "A JVM flag for the nodes, such as storage:-Xmx2g. Repeatable; saved for later starts.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
        names = "--server-option",
        paramLabel = "[ROLE:]OPTION",
        description =
            "An option of the server command, such as broker:--max-connections=100. Repeatable; saved for later starts.")
    List<String> serverOptions = new ArrayList<>();
  }

  /**
   * A row of {@code cluster status}; {@code port} is the SQL port of a broker, else the RPC port.
   */
  record NodeStatus(
      String id,
      Role role,
      @Nullable Long pid,
      int port,
      int httpPort,
      String zone,
      String dataDirectory,
      String state) {}

  @Command(
      name = "start",
      description =
          "Creates the cluster if needed, starts whichever nodes are down and waits until all are ready.")
  void startCluster(@Mixin DirectoryOption directory, @Mixin StartOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.configure(
            directory.path,
            new ClusterOptions(
                options.storageNodeCount,
                options.brokerCount,
                options.sqlPort,
                options.firstNodePort,
                options.jvmOptions,
                options.serverOptions));
    cluster.start();
    System.out.println(
        cluster.listNodes().stream().filter(cluster::hasStarted).count() + " nodes are ready.");
    for (LocalNode broker : cluster.listNodes(Role.BROKER)) {
      System.out.printf(
          "%s: PostgreSQL port %d, console http://%s:%d/%n",
          broker.id(), broker.sqlPort(), LocalCluster.HOST, broker.httpPort());
    }
    System.out.println(
        "For the URL with the password, run: skipline cluster url --data-directory "
            + directory.path);
  }

  @Command(
      name = "url",
      description = "Prints the administrator's connection URL of a running broker.")
  void printUrl(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.path);
    for (LocalNode broker : cluster.listNodes(Role.BROKER)) {
      if (cluster.findProcess(broker).isPresent()) {
        System.out.println(cluster.getUrl(broker));
        return;
      }
    }
    System.out.println(cluster.getUrl());
  }

  @Command(
      name = "status",
      description = "Lists the nodes as running, starting, stopped or removed.")
  void printStatus(
      @Mixin DirectoryOption directory,
      @Option(names = "--json", description = "Prints JSON.") boolean json)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.path);
    List<NodeStatus> statuses = new ArrayList<>();
    for (LocalNode node : cluster.listNodes()) {
      Long pid = cluster.findProcess(node).map(ProcessHandle::pid).orElse(null);
      String liveState = cluster.hasStarted(node) ? "running" : "starting";
      String exitState = cluster.isRemoved(node) ? "removed" : "stopped";
      statuses.add(
          new NodeStatus(
              node.id(),
              node.role(),
              pid,
              node.role() == Role.BROKER ? node.sqlPort() : node.rpcPort(),
              node.httpPort(),
              node.zone(),
              cluster.getDataDirectory(node).toString(),
              pid == null ? exitState : liveState));
    }
    if (json) {
      System.out.println(LocalCluster.JSON.writeValueAsString(Map.of("nodes", statuses)));
      return;
    }
    String format = "%-13s %-7s %-9s %8s %6s %6s%n";
    System.out.printf(format, "ID", "ZONE", "STATE", "PID", "PORT", "HTTP");
    for (NodeStatus status : statuses) {
      System.out.printf(
          format,
          status.id(),
          status.zone(),
          status.state(),
          Objects.toString(status.pid(), "-"),
          status.port(),
          status.httpPort());
    }
  }

  @Command(
      name = "restart",
      description =
          "Restarts the nodes one at a time with this build, while the cluster keeps serving.")
  void restartCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory.path);
    // Stopping a node is safe only while all the others are up.
    cluster.start();
    for (Role role : List.of(Role.CATALOG, Role.STORAGE, Role.BROKER)) {
      for (LocalNode node : cluster.listNodes(role)) {
        cluster.stopNodes(List.of(node));
        cluster.startNodes(List.of(node));
        System.out.println(
            cluster.isRemoved(node)
                ? node.id() + " was removed from the cluster and stays stopped"
                : "Restarted " + node.id());
      }
    }
  }

  @Command(name = "stop", description = "Stops every node. The data stays.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
    LocalCluster.open(directory.path).stop();
  }
}
