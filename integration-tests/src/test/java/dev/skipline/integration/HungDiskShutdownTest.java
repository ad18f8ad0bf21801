package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.ExitTimer;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** SIGTERM ends every role while its disk hangs. */
class HungDiskShutdownTest {
  private static final int SIGTERM_STATUS = 143;

  @Test
  void nodesWithHungDisksStop() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 2)) {
      SyncFaults faults = new SyncFaults(cluster);
      Map<String, Process> processes =
          faults.restartWithLibrary("catalog-1", "storage-1", "broker-1", "broker-2");
      faults.beginStall("catalog-1");
      faults.beginStall("storage-1");
      faults.beginStall("broker-1");
      faults.beginStallWithLog("broker-2");
      // Each broker now has a line to sync to its query log.
      for (String brokerId : new String[] {"broker-1", "broker-2"}) {
        try (var connection = cluster.connect(brokerId)) {
          TestCluster.executeSql(connection, "SELECT 1");
        }
      }

      processes.values().forEach(process -> process.toHandle().destroy());

      for (var process : processes.entrySet()) {
        assertThat(process.getValue().waitFor(1, TimeUnit.MINUTES)).as(process.getKey()).isTrue();
        assertThat(process.getValue().exitValue()).isIn(SIGTERM_STATUS, ExitTimer.EXIT_STATUS);
      }
      assertThat(processes.get("broker-2").exitValue()).isEqualTo(ExitTimer.EXIT_STATUS);
      assertThat(new StorageFaults(cluster).readLog("broker-1"))
          .contains("the services have not closed", "SessionManager.close");
    }
  }
}
