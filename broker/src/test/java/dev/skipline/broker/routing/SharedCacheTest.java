package dev.skipline.broker.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ResultCache;
import dev.skipline.planner.access.ScanStream;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.worker.read.ReadProtocol;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one aggregate through brokers with separate caches, against real read services. */
class SharedCacheTest {
  @TempDir Path directory;

  private static QueryStatistics runOnNewBroker(ReadCluster cluster) {
    QueryContext context = ReadCluster.createContext();
    cluster.assertCountsByValue(
        cluster.runQuery(cluster.storage, new ResultCache(1 << 30), ScanOutput.NO_LIMIT, context));
    return context.getStatistics();
  }

  /** Entries are stored asynchronously, so a query right after the first may still scan. */
  private static void awaitSharedHit(ReadCluster cluster) {
    for (int attempt = 0;
        runOnNewBroker(cluster).getCount(QueryStatistics.Counter.ROWS_READ) > 0;
        attempt++) {
      assertThat(attempt).isLessThan(20);
    }
  }

  @Test
  void secondBrokerReadsNoRowAndSurvivesLossOfCacheNode() throws Exception {
    try (ReadCluster cluster =
        new ReadCluster(directory, 6, 1, 300_000, 100, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      assertThat(runOnNewBroker(cluster).getCount(QueryStatistics.Counter.ROWS_READ))
          .isEqualTo(1_800_000);
      awaitSharedHit(cluster);
      assertThat(runOnNewBroker(cluster).getCount(QueryStatistics.Counter.SHARED_CACHE_HITS))
          .isEqualTo(6);
      long rescannedRows = 0;
      for (int nodeId = 0; nodeId < ReadCluster.SERVER_COUNT; nodeId++) {
        try (var _ = cluster.silenceNode(nodeId)) {
          rescannedRows += runOnNewBroker(cluster).getCount(QueryStatistics.Counter.ROWS_READ);
        }
      }
      assertThat(rescannedRows).isPositive();
    }
  }

  @Test
  void combinesRepetitivePartialsOnStorageNodes() throws Exception {
    try (ReadCluster cluster =
        new ReadCluster(directory, 1, 12, 3_000_000, 3_000_000, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      // A node that got three segments would hold too large a partial for a tree exchange.
      cluster.keepFirstReplicas();
      QueryContext context = ReadCluster.createContext();
      try (ScanStream scan = cluster.scanAllParts(ReadCluster.countByValue(), context);
          PartialMerger merger =
              new PartialMerger(ReadCluster.countByValue(), context.getMemory())) {
        scan.allowRemoteMerge(ReadCluster.countByValue());
        for (var partial = scan.readPartial(); partial != null; partial = scan.readPartial()) {
          merger.addPartial(partial.batch());
        }
        assertThat(scan.hasRemotePartials()).isFalse();
        assertThat(context.getStatistics().getCount(QueryStatistics.Counter.COMBINED_PARTIALS))
            .isGreaterThan(1);
        cluster.assertCountsByValue(merger.buildFinalBatches(() -> {}));
      }
    }
  }
}
