package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalNode;
import dev.skipline.server.node.Role;
import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Replays hourly loads with compaction's timers shortened, into a table of clean rows and one with
 * late and random times. {@code -Damplification.loads=10000} gives the figures in the journal.
 */
@Tag("exclusive")
class WriteAmplificationTest {
  private static final int LOAD_COUNT = Integer.getInteger("amplification.loads", 72);
  private static final int ROWS_PER_LOAD = 2000;
  private static final long FIRST_HOUR = LocalDate.of(2025, 1, 1).toEpochDay() * 24;
  private static final long RANDOM_RANGE_SECONDS = Duration.ofDays(3650).toSeconds();
  private static final Duration HOUR =
      Duration.ofMillis(Integer.getInteger("amplification.hourMillis", 250));

  /** A short run needs more than one row in 10,000 to have enough of them. */
  private static final double RANDOM_SHARE = Math.max(1e-4, 40.0 / LOAD_COUNT / ROWS_PER_LOAD);

  private static final Pattern MERGE =
      Pattern.compile(
          "table late, projection (\\w+), with (\\d+) new rows and (\\d+) new bytes, into (\\d+) rows and (\\d+) bytes");

  private static final class Volume {
    long loadedRows;
    long loadedBytes;
    long mergedRows;
    long mergedBytes;
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.HOURS)
  void lateAndRandomRowsAddFewWritesAndFewParts() throws Exception {
    String clockRate =
        "catalog:-Dskipline.compactionClockRate=" + Duration.ofHours(1).dividedBy(HOUR);
    try (TestCluster cluster = TestCluster.start(1, 1, clockRate);
        ExecutorService loaders = Executors.newFixedThreadPool(2)) {
      Future<List<String>> cleanDays = loaders.submit(() -> loadTable(cluster, "clean", 0, 0));
      List<String> lateDays = loadTable(cluster, "late", 0.02, RANDOM_SHARE);
      checkAnswers(cluster, "clean", cleanDays.get());
      checkAnswers(cluster, "late", lateDays);
      cluster.waitUntilResult("SELECT sum(pending_merges) FROM system.compaction", "0");

      List<String> partCounts =
          cluster.queryRows(
              "SELECT count(*) FROM system.parts GROUP BY table_name ORDER BY table_name");
      System.out.println("Parts of the clean and the late table: " + partCounts);
      Map<String, Volume> volumes = measureVolumes(cluster);
      volumes.forEach((projection, volume) ->
          System.out.printf(
              "Write amplification of %s: %.2f in bytes, %.2f in rows%n",
              projection,
              1 + (double) volume.mergedBytes / volume.loadedBytes,
              1 + (double) volume.mergedRows / volume.loadedRows));
      assertThat(volumes).hasSize(4);
      assertThat(volumes.values())
          .allSatisfy(
              volume -> assertThat(volume.mergedBytes).isBetween(1L, 4 * volume.loadedBytes));
      // The late rows of the first loads add two days, of four projections.
      assertThat(Integer.parseInt(partCounts.get(1)) - 8)
          .isLessThanOrEqualTo(Integer.parseInt(partCounts.get(0)) * 3 / 2);
    }
  }

  /** Returns the row count and the sum of each day. */
  private static List<String> loadTable(
      TestCluster cluster, String table, double lateShare, double randomShare) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, LongSummaryStatistics> days = new TreeMap<>();
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(
          connection,
          """
          CREATE TABLE %1$s (at timestamp, tower int, subscriber bigint, seconds int)
            WITH (time_column = 'at', cluster_by = 'tower');
          CREATE INDEX %1$s_subscribers ON %1$s (subscriber) INCLUDE (seconds);
          CREATE MATERIALIZED VIEW %1$s_hourly AS
            SELECT date_trunc('hour', at), tower, count(*), sum(seconds) FROM %1$s GROUP BY 1, 2;
          CREATE MATERIALIZED VIEW %1$s_daily AS
            SELECT at::date, tower, count(*), sum(seconds) FROM %1$s GROUP BY 1, 2
          """
              .formatted(table));
      for (int load = 0; load < LOAD_COUNT; load++) {
        long startNanos = System.nanoTime();
        StringBuilder csv = new StringBuilder();
        for (int row = 0; row < ROWS_PER_LOAD; row++) {
          long time = (FIRST_HOUR + load) * 3600 + random.nextInt(3600);
          double kind = random.nextDouble();
          if (kind < randomShare) {
            time += random.nextLong(-RANDOM_RANGE_SECONDS, RANDOM_RANGE_SECONDS);
          } else if (kind < randomShare + lateShare) {
            time -= random.nextInt(36 * 3600);
          }
          int seconds = random.nextInt(1000);
          days.computeIfAbsent(time / 86_400, _ -> new LongSummaryStatistics()).accept(seconds);
          csv.append(Instant.ofEpochSecond(time)).append(',').append(random.nextInt(200));
          csv.append(',').append(random.nextInt(100_000)).append(',').append(seconds).append('\n');
        }
        TestCluster.copyCsv(connection, table, csv.toString());
        Thread.sleep(HOUR.minusNanos(System.nanoTime() - startNanos));
      }
    }
    return days.entrySet().stream()
        .map(day ->
            LocalDate.ofEpochDay(day.getKey())
                + "|"
                + day.getValue().getCount()
                + "|"
                + day.getValue().getSum())
        .toList();
  }

  /** The three predicates lead to a rollup, the index and the base layout. */
  private static void checkAnswers(TestCluster cluster, String table, List<String> expectedDays)
      throws Exception {
    String select = "SELECT at::date, count(*), sum(seconds) FROM " + table + " WHERE ";
    for (String predicate : List.of("true", "subscriber + tower >= 0")) {
      assertThat(cluster.queryRows(select + predicate + " GROUP BY 1 ORDER BY 1"))
          .isEqualTo(expectedDays);
    }
    assertThat(cluster.queryRows(select + "subscriber IN (1, 2, 3) GROUP BY 1 ORDER BY 1"))
        .isEqualTo(
            cluster.queryRows(
                select + "subscriber + tower - tower IN (1, 2, 3) GROUP BY 1 ORDER BY 1"));
  }

  private static Map<String, Volume> measureVolumes(TestCluster cluster) throws Exception {
    Map<String, Volume> volumes = new TreeMap<>();
    for (LocalNode node : cluster.getLocalCluster().listNodes(Role.CATALOG)) {
      Matcher merge = MERGE.matcher(Files.readString(cluster.getLocalCluster().getLogFile(node)));
      while (merge.find()) {
        Volume volume = volumes.computeIfAbsent(merge.group(1), _ -> new Volume());
        volume.loadedRows += Long.parseLong(merge.group(2));
        volume.loadedBytes += Long.parseLong(merge.group(3));
        volume.mergedRows += Long.parseLong(merge.group(4));
        volume.mergedBytes += Long.parseLong(merge.group(5));
      }
    }
    // Parts that were never merged are left out, which can only overstate the amplification.
    return volumes;
  }
}
