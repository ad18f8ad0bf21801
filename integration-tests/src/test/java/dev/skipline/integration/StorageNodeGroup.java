package dev.skipline.integration;

import com.google.common.net.InetAddresses;
import dev.skipline.cli.local.JvmOptions;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.server.node.StorageNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * One process with many storage nodes that join a {@link TestCluster}. Each has its own directory
 * and loopback address, and all use the port of storage-1.
 */
final class StorageNodeGroup implements AutoCloseable {
  private static final int FIRST_ADDRESS = 0x7f01_0001;
  private static final int MEBIBYTES_PER_NODE = 12;

  private final Process process;

  StorageNodeGroup(TestCluster cluster, int nodeCount) throws IOException {
    Path directory = cluster.getLocalCluster().getDirectory();
    List<String> command =
        new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(JvmOptions.readCommonOptions());
    command.addAll(
        List.of(
            "-Xmx" + (768 + MEBIBYTES_PER_NODE * nodeCount) + "m",
            "-XX:ActiveProcessorCount=2",
            "-cp",
            PackedClassPath.VALUE,
            StorageNodeGroup.class.getName(),
            directory.toString(),
            Integer.toString(nodeCount)));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                Files.createDirectories(Path.of("target", "cluster-logs"))
                    .resolve(directory.getFileName() + "-group.log")
                    .toFile())
            .start();
  }

  /** Takes the cluster's directory and the node count, and runs until its input is closed. */
  static void main(String[] arguments) throws Exception {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    ExecutorService starters = Executors.newFixedThreadPool(8);
    List<Future<StorageNode>> nodes = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      NodeConfig config = createConfig(cluster, index);
      nodes.add(starters.submit(() -> StorageNode.start(config, SpillSpace.NONE, Duration.ZERO)));
    }
    try {
      for (Future<StorageNode> node : nodes) {
        node.get().checkReady();
      }
      var _ = System.in.read();
    } catch (Exception failure) {
      System.err.println("The storage nodes did not start: " + failure);
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static NodeConfig createConfig(LocalCluster cluster, int index) throws IOException {
    String host = InetAddresses.fromInteger(FIRST_ADDRESS + index).getHostAddress();
    int port = cluster.getNode("storage-1").rpcPort();
    return new NodeConfig(
        Files.createDirectories(cluster.getDirectory().resolve("group-" + index)),
        host,
        port,
        new NodeAddress(host, port),
        cluster.getCatalogAccess().listMembers(),
        cluster.getNode("storage-" + (1 + index % 3)).zone(),
        cluster.getCatalogAccess().readClusterSecret());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
