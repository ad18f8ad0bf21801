package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import dev.skipline.core.type.ZoneDatabase;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One set of time zone rules governs each statement, load and rollup. */
class TimeZoneRulesTest {
  private static final String DUBLIN_DAYS =
      "SELECT (at AT TIME ZONE 'Europe/Dublin')::date, count(*) FROM events GROUP BY 1";
  private static final String TOKYO_DAYS = DUBLIN_DAYS.replace("Europe/Dublin", "Asia/Tokyo");

  @Test
  void rulesChangeOnlyForTheWholeCluster(@TempDir Path classDirectory) throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1, "-Xbootclasspath/a:" + classDirectory)) {
      cluster.executeSql("CREATE TABLE events (at timestamptz)");
      cluster.executeSql("CREATE MATERIALIZED VIEW dublin_days AS " + DUBLIN_DAYS);
      cluster.executeSql("CREATE MATERIALIZED VIEW tokyo_days AS " + TOKYO_DAYS);
      cluster.copyCsv("events", "2024-01-15 20:00+00\n");

      // From now on, a node that starts has other rules, in which Dublin is at UTC+05:30.
      writeChangedRules(classDirectory);
      LocalCluster nodes = cluster.getLocalCluster();
      LocalNode changedNode = nodes.listNodes(Role.STORAGE).getFirst();
      cluster.killNodes(changedNode.id());
      nodes.launchNode(changedNode);
      waitUntilLogged(nodes.getLogFile(changedNode), "their functions or time zone rules differ");
      for (int second = 0; second < 8; second++) {
        cluster.copyCsv("events", "2024-01-15 20:01:0" + second + "+00\n");
        assertThat(cluster.queryRows(DUBLIN_DAYS)).containsExactly("2024-01-15|" + (second + 2));
        assertThat(cluster.queryRows(DUBLIN_DAYS.replace("count(*)", "count(at)")))
            .containsExactly("2024-01-15|" + (second + 2));
      }

      cluster.killAllNodes();
      cluster.startAllNodes();
      assertThat(cluster.queryRows("SELECT * FROM dublin_days")).containsExactly("2024-01-16|9");
      assertThat(cluster.queryRows("EXPLAIN " + TOKYO_DAYS))
          .anyMatch(line -> line.contains("Rollup scan on tokyo_days"));
      cluster.copyCsv("events", "2024-01-15 21:00+00\n");
      cluster.waitUntilRowContains("EXPLAIN " + DUBLIN_DAYS, "Rollup scan on dublin_days");
      assertThat(cluster.queryRows(DUBLIN_DAYS)).containsExactly("2024-01-16|10");
      StringBuilder logs = new StringBuilder();
      for (LocalNode node : nodes.listNodes()) {
        logs.append(Files.readString(nodes.getLogFile(node)));
      }
      assertThat(logs).contains("Rebuilding dublin_days").doesNotContain("Rebuilding tokyo_days");
    }
  }

  @Test
  void viewAndLoadKeepTheirOwnZones() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1);
        Connection connection = cluster.connect()) {
      TestCluster.executeSql(
          connection,
          """
          CREATE TABLE events (at timestamptz);
          SET TimeZone = 'Asia/Tokyo';
          CREATE MATERIALIZED VIEW months AS
            SELECT to_char(date_trunc('month', at), 'YYYY-MM TZ'), max(at)::date,
              count(*) FILTER (WHERE at >= '2027-01-16')
            FROM events GROUP BY date_trunc('month', at);
          SET TimeZone = 'America/Vancouver'
          """);
      // The rules of 2026a have UTC-8 there.
      TestCluster.copyCsv(connection, "events", "2027-01-15 12:00\n");
      for (String zone : List.of("UTC", "America/Vancouver", "Asia/Tokyo")) {
        TestCluster.executeSql(connection, "SET TimeZone = '" + zone + "'");
        assertThat(TestCluster.queryRows(connection, "SELECT * FROM months"))
            .containsExactly("2027-01 JST|2027-01-16|1");
        assertThat(TestCluster.queryRows(connection, "EXPLAIN SELECT * FROM months"))
            .anyMatch(line -> line.contains("Rollup scan on months"));
      }
      assertThat(TestCluster.queryRows(connection, "SELECT at AT TIME ZONE 'UTC' FROM events"))
          .containsExactly("2027-01-15 19:00:00");
    }
  }

  private static void writeChangedRules(Path classDirectory) throws IOException {
    Path archive =
        Files.createDirectories(
                classDirectory.resolve(ZoneDatabase.class.getPackageName().replace('.', '/')))
            .resolve("zoneinfo.zip");
    try (InputStream original = ZoneDatabase.class.getResourceAsStream("zoneinfo.zip")) {
      Files.copy(original, archive);
    }
    try (FileSystem files = FileSystems.newFileSystem(archive)) {
      Files.copy(
          files.getPath("Asia/Kolkata"),
          files.getPath("Europe/Dublin"),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static void waitUntilLogged(Path logFile, String text) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (!Files.readString(logFile).contains(text) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(200);
    }
    assertThat(Files.readString(logFile)).contains(text);
  }
}
