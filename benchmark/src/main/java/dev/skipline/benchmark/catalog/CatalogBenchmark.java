package dev.skipline.benchmark.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.cli.local.ClusterOptions;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures three real catalog processes at production size, with simulated storage nodes. */
@Command(
    name = "catalog",
    description = "Measures commits, reads, planning and failover on a production-size catalog.")
public final class CatalogBenchmark implements Callable<Integer> {

  @Option(names = "--storage-nodes", paramLabel = "N", description = "Simulated storage nodes.")
  int nodeCount = 300;

  @Option(names = "--loads", paramLabel = "N", description = "Hourly loads.")
  int loadCount = 9500;

  @Option(
      names = "--segments-per-load",
      paramLabel = "N",
      description = "Segments of about 128 MiB in each load.")
  int segmentsPerLoad = 150;

  @Option(
      names = "--chunks-per-segment",
      paramLabel = "N",
      description = "Chunks of 65,536 rows in each segment.")
  int chunksPerSegment = 8;

  @Option(
      names = "--failovers",
      paramLabel = "N",
      description = "Times to kill, and to pause, the leader.")
  int failoverCount = 5;

  @Option(
      names = "--catalog-heap",
      paramLabel = "SIZE",
      description = "Heap of each catalog member.")
  String catalogHeap = "2g";

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    checkArgument(
        nodeCount >= 3 && Math.min(loadCount, Math.min(segmentsPerLoad, chunksPerSegment)) >= 1,
        "--storage-nodes must be at least 3, and the other sizes positive");
    // The default allocator keeps a pool for each of the simulated nodes' thousands of event loops.
    System.setProperty("io.netty.allocator.type", "pooled");
    // Brokers that apply a large entry must not occupy the carrier threads of all heartbeats.
    System.setProperty("jdk.virtualThreadScheduler.parallelism", "32");
    Path directory = Files.createTempDirectory("skipline-catalog-");
    LocalCluster cluster =
        LocalCluster.configure(
            directory, new ClusterOptions(3, 1, 0, 0, List.of("-Xmx" + catalogHeap), List.of()));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() ->
                ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    CatalogAccess access = cluster.getCatalogAccess();
    try (SimulatedStorage storage = new SimulatedStorage(directory);
        RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogRun run =
            new CatalogRun(
                cluster,
                access.listMembers(),
                rpc,
                new SyntheticLoads(segmentsPerLoad, chunksPerSegment, storage))) {
      cluster.startNodes(cluster.listNodes(Role.CATALOG));
      long startNanos = System.nanoTime();
      Workers.runTasks(
          32,
          nodeCount,
          index -> storage.startNode(index, access.listMembers(), access.readClusterSecret()));
      System.out.printf(
          "Registered %d nodes in %.0f ms%n", nodeCount, CatalogRun.getElapsedMillis(startNanos));
      run.measureCommits(loadCount);
      run.measureLearnedParts();
      run.measureSize();
      run.measurePlanning();
      run.measureFailovers(failoverCount);
      run.measureRepair();
      run.measureBrokerStart();
      run.measureReads(600);
      run.measureReads(1800);
      run.measureRecovery();
    } finally {
      cluster.killNodes(cluster.listNodes());
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }
}
