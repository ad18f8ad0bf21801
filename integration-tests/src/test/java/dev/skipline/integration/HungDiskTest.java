package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Writes while the disk of a storage node hangs and its process still answers. */
class HungDiskTest {
  /** Below two timeouts of an upload, and the time after which a hung drive becomes read-only. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(110);

  @Test
  void loadsAndRewritesContinueOnTheOtherNodes() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      SyncFaults syncFaults = new SyncFaults(cluster);
      StorageFaults faults = new StorageFaults(cluster);
      syncFaults.restartWithLibrary("storage-1");
      cluster.executeSql("CREATE TABLE t (day date, v integer) WITH (time_column = 'day')");
      faults.waitUntilHealed();
      // With eight days, nearly every write places a file on each node.
      String csv =
          StorageFaults.generateCsv(40_000, row -> "2026-01-0" + (1 + row % 8) + "," + row);

      syncFaults.beginStall("storage-1");
      assertTimeoutPreemptively(WRITE_TIMEOUT, () -> cluster.copyCsv("t", csv));
      syncFaults.endStall("storage-1");
      cluster.copyCsv("t", csv);

      syncFaults.beginStall("storage-1");
      assertTimeoutPreemptively(
          WRITE_TIMEOUT, () -> cluster.executeSql("CREATE INDEX by_v ON t (v)"));

      assertThat(faults.queryUncached("SELECT count(*) FROM t WHERE v = 7")).isEqualTo("2");
      assertThat(faults.queryUncached("SELECT count(*), sum(v % 2) FROM t"))
          .isEqualTo("80000|40000");
    }
  }
}
