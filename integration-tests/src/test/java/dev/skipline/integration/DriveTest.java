package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.generateCsv;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Storage nodes with several drives, of which some fail, and nodes of different sizes. */
@Execution(ExecutionMode.CONCURRENT)
class DriveTest {
  private static final List<String> DRIVES = List.of("a", "b", "c");

  @TempDir Path volumes;

  @Test
  void failedAndReadOnlyDrivesAreRepairedWhileTheNodeServes() throws Exception {
    try (TestCluster cluster = startCluster();
        Traffic traffic = new Traffic(cluster::connect)) {
      StorageFaults faults = new StorageFaults(cluster);
      fillFailingDrives(faults);
      traffic.awaitProgress(2);

      Path unplugged = Files.move(getDrive(1, "a"), volumes.resolve("unplugged"));
      makeReadOnly(getDrive(2, "b"));
      cluster.waitUntilResult(
          "SELECT string_agg(state, ',' ORDER BY state) FROM system.drives WHERE state <> 'online'",
          "failed,read_only");
      cluster.waitUntilResult(
          "SELECT count(*) FROM system.nodes WHERE state = 'drive_failed'", "2");
      cluster.waitUntilResult(
          "SELECT sum(stored_bytes) FROM system.drives WHERE state <> 'online'", "0");
      faults.waitUntilHealed();
      traffic.awaitProgress(2);
      assertThat(faults.readLog("storage-1"))
          .contains("Drive " + getDrive(1, "a") + " is out of service");
      assertThat(faults.fetchReadinessStatus("storage-1")).isEqualTo(200);
      for (String segment : listSegments(cluster)) {
        assertThat(countCopies(1, List.of("b", "c"), segment)).isOne();
        assertThat(countCopies(2, List.of("a", "c"), segment)).isOne();
      }

      // One drive returns with its old files, and the other is replaced by an empty one.
      Files.move(unplugged, getDrive(1, "a"));
      Files.move(getDrive(2, "b"), volumes.resolve("discarded"));
      Files.createDirectory(getDrive(2, "b"));
      cluster.waitUntilResult("SELECT count(*) FROM system.drives WHERE state = 'online'", "9");
      for (String segment : listSegments(cluster)) {
        waitUntil("the duplicate is deleted", () -> countCopies(1, DRIVES, segment) == 1);
      }
      faults.waitUntilHealed();
      traffic.awaitProgress(2);
    }
  }

  @Test
  void loadIsNotAcknowledgedShortOfTheCopiesOnLostDrives() throws Exception {
    try (TestCluster cluster = startCluster();
        Connection connection = cluster.connect()) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (v bigint)");
      connection.setAutoCommit(false);
      TestCluster.copyCsv(connection, "t", generateCsv(1000, row -> row));

      // The write is open, so repair does not know its files.
      for (int node = 1; node <= 2; node++) {
        for (String drive : DRIVES) {
          TestCluster.deleteRecursively(getDrive(node, drive).resolve("files"));
        }
        String nodeId = "storage-" + node;
        waitUntil(
            "the drives are empty and in service",
            () ->
                faults
                        .readLog(nodeId)
                        .lines()
                        .filter(line -> line.contains("is in service again"))
                        .count()
                    == DRIVES.size());
      }
      cluster.waitUntilResult(
          "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
      faults.waitUntilHealed();

      try {
        connection.commit();
      } catch (SQLException refusal) {
        assertThat(faults.queryUncached("SELECT count(*) FROM t")).isEqualTo("0");
        faults.loadRows("t", "again", generateCsv(1000, row -> row));
      }
      String segment = faults.queryUncached("SELECT segment_id FROM system.segments");
      for (int node = 1; node <= 3; node++) {
        assertThat(countCopies(node, DRIVES, segment)).isOne();
      }
    }
  }

  @Test
  void smallNodeGetsNoMoreThanFitsAndReadOnlyNodeIsEmptied() throws Exception {
    List<String> options = List.of("storage-1:--drive-quota-mib=32");
    try (TestCluster cluster = TestCluster.start(4, 1, List.of(), options)) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (day timestamp, v text) WITH (time_column = 'day')");
      String nodeSql =
          "FROM system.nodes WHERE storage_node_id = " + faults.readStorageNodeId("storage-1");
      // storage-1 and storage-4 share a zone, so equal shares would be 32 MB.
      SplittableRandom random = new SplittableRandom(1);
      for (int day = 1; day <= 28; day++) {
        String time = LocalDate.of(2026, 1, day) + ",";
        faults.loadRows("t", time, generateCsv(1000, _ -> time + generateNoise(random)));
        assertThat(faults.queryUncached("SELECT state " + nodeSql)).isEqualTo("up");
      }
      assertThat(faults.queryUncached("SELECT sum(byte_count) > 60e6 FROM system.segments"))
          .isEqualTo("t");
      assertThat(Long.parseLong(faults.queryUncached("SELECT stored_bytes " + nodeSql)))
          .isBetween(4L << 20, 22L << 20);
      assertThat(faults.readLog("broker-1")).doesNotContain("disk is full");

      makeReadOnly(cluster.getDataDirectory("storage-1"));
      cluster.waitUntilResult("SELECT state, stored_bytes " + nodeSql, "drive_failed|0");
      faults.waitUntilHealed();
      cluster.killNodes("storage-1", "storage-2", "storage-3");
      assertThat(faults.queryUncached("SELECT count(*) FROM t WHERE v LIKE '%_'"))
          .isEqualTo("28000");
    }
  }

  private static String generateNoise(SplittableRandom random) {
    byte[] bytes = new byte[2300];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Remounting needs privileges and root ignores permissions, so a file blocks the directory. */
  private static void makeReadOnly(Path drive) throws IOException {
    Files.move(drive.resolve("temporary"), drive.resolve("former-temporary"));
    Files.createFile(drive.resolve("temporary"));
  }

  private TestCluster startCluster() throws Exception {
    List<String> options = new ArrayList<>();
    for (int node = 1; node <= 3; node++) {
      for (String drive : DRIVES) {
        options.add("storage-" + node + ":--drive=" + Files.createDirectory(getDrive(node, drive)));
      }
    }
    return TestCluster.start(3, 1, List.of(), options);
  }

  /** Each load has a day of its own, so compaction leaves its segment alone. */
  private void fillFailingDrives(StorageFaults faults) throws Exception {
    faults.cluster().executeSql("CREATE TABLE t (day timestamp) WITH (time_column = 'day')");
    for (LocalDate day = LocalDate.of(2026, 1, 1);
        !hasSegmentsOnFailingDrives(faults.cluster());
        day = day.plusDays(1)) {
      faults.loadRows("t", day.toString(), day + "\n");
    }
  }

  private boolean hasSegmentsOnFailingDrives(TestCluster cluster) throws Exception {
    int firstCount = 0;
    int secondCount = 0;
    for (String segment : listSegments(cluster)) {
      firstCount += countCopies(1, List.of("a"), segment);
      secondCount += countCopies(2, List.of("b"), segment);
    }
    return firstCount > 1 && secondCount > 1;
  }

  private static List<String> listSegments(TestCluster cluster) throws Exception {
    return cluster.queryRows("SELECT segment_id FROM system.segments WHERE table_name = 't'");
  }

  private Path getDrive(int node, String name) {
    return volumes.resolve(node + name);
  }

  private int countCopies(int node, List<String> drives, String fileId) throws IOException {
    int count = 0;
    for (String drive : drives) {
      for (Path file : MoreFiles.listFiles(getDrive(node, drive).resolve("files"))) {
        count += file.getFileName().toString().startsWith(fileId + ".") ? 1 : 0;
      }
    }
    return count;
  }
}
