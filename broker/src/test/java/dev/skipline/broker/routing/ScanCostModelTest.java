package dev.skipline.broker.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.read.ScanStream;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.worker.read.ReadProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
  void newShapeIsExpectedToReadTheDiskIfOthersDo() {
    ScanCostModel model = new ScanCostModel();
    ScanCostModel.Scan unknown = new ScanCostModel.Scan(3, 4, 1_000_000, 0);
    assertThat(model.estimateCost(unknown).diskNanos()).isZero();
    model.recordCost(
        new ScanCostModel.Scan(1, 2, 2_000_000, 0), new ScanCostModel.Cost(1, 0, 80_000_000));
    assertThat(model.estimateCost(unknown).diskNanos()).isBetween(39_000_000L, 41_000_000L);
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
