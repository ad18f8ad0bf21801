package dev.skipline.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.planner.access.ScanStream;
import dev.skipline.planner.access.ScanTask;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadSharesTest {
  @TempDir Path directory;

  @Test
  void learnsThatLookupsReadFewOfTheirPlannedRows() throws IOException {
    try (ReadCluster cluster =
        new ReadCluster(directory, 1, 60_000, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      Function<LongDomain, List<ScanTask>> planTasks =
          values ->
              List.of(
                  new ScanTask(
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
      ReadShares shares = cluster.router.getReadShares();
      assertThat(
              shares.estimateShare(
                  ReadShares.findShape(planTasks.apply(LongDomain.ofKeys(50_000)))))
          .isLessThan(0.05);
      assertThat(
              shares.estimateShare(
                  ReadShares.findShape(planTasks.apply(LongDomain.ofRange(5, 50_000)))))
          .isEqualTo(1);
    }
  }
}
