package dev.skipline.broker.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.read.ScanStream;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.worker.read.ReadProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanCostModelTest {
  @TempDir Path directory;

  @Test
  void learnsThatLookupsReadFewOfTheirPlannedRows() throws IOException {
    try (ReadCluster cluster =
        new ReadCluster(directory, 1, 60_000, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      Function<LongDomain, List<ScanTask>> planTasks =
          values ->
              List.of(
                  new ScanTask(
                      1,
                      cluster.parts.getFirst(),
                      0,
                      new int[] {0},
                      new Filter.InDomain(ReadCluster.VALUE.toReference(), values),
                      60_000,
                      0));
      try (ScanStream scan =
          cluster.storage.startScan(
              planTasks.apply(LongDomain.ofKeys(5)),
              ReadCluster.countByValue(),
              ReadCluster.createContext())) {
        assertThat(scan.readPartial().batch().rowCount()).isEqualTo(1);
        assertThat(scan.readPartial()).isNull();
      }
      Function<LongDomain, ScanCostModel.Cost> estimateCost =
          values ->
              cluster
                  .router
                  .getCostModel()
                  .estimateCost(
                      ScanCostModel.describeScan(
                          planTasks.apply(values), ReadCluster.countByValue()));
      assertThat(estimateCost.apply(LongDomain.ofKeys(50_000)).readFraction()).isLessThan(0.05);
      assertThat(estimateCost.apply(LongDomain.ofKeys(50_000)).cpuNanos()).isPositive();
      assertThat(estimateCost.apply(LongDomain.ofRange(5, 50_000)).readFraction()).isEqualTo(1);
    }
  }

  @Test
  void leastCostNeedsEvidence() {
    AtomicLong nowNanos = new AtomicLong();
    ScanCostModel model = new ScanCostModel(nowNanos::get);
    ScanCostModel.Scan scan = new ScanCostModel.Scan(1, 2, 1_000_000, 0);
    assertThat(model.estimateLeastCost(scan, 0).cpuNanos()).isZero();
    assertThat(model.estimateLeastCost(scan, 1000).cpuNanos()).isEqualTo(1000);
    model.recordCost(scan, new ScanCostModel.Cost(1, 2000, 0));
    model.recordCost(scan, new ScanCostModel.Cost(1, 9000, 5000));
    assertThat(model.estimateLeastCost(scan, 0).cpuNanos()).isEqualTo(2000);
    assertThat(model.estimateLeastCost(scan, 0).diskNanos()).isZero();
    assertThat(model.estimateLeastCost(new ScanCostModel.Scan(1, 2, 1L << 40, 0), 0).cpuNanos())
        .isEqualTo(8000);
    nowNanos.set(Duration.ofHours(1).toNanos());
    assertThat(model.estimateLeastCost(scan, 0).cpuNanos()).isEqualTo(250);
    model.recordCost(scan, new ScanCostModel.Cost(1, 9000, 0));
    assertThat(model.estimateLeastCost(scan, 0).cpuNanos()).isEqualTo(9000);
  }

  @Test
  void scalesMeasuredCostBySizeAndTrustsLargeScansMost() {
    ScanCostModel model = new ScanCostModel();
    model.recordCost(
        new ScanCostModel.Scan(1, 2, 100_000_000, 0), new ScanCostModel.Cost(1, 200_000_000, 0));
    model.recordCost(
        new ScanCostModel.Scan(1, 2, 1000, 0), new ScanCostModel.Cost(1, 1_000_000, 0));
    assertThat(model.estimateCost(new ScanCostModel.Scan(1, 2, 1_000_000_000, 0)).cpuNanos())
        .isBetween(2_000_000_000L, 2_010_000_000L);
  }
}
