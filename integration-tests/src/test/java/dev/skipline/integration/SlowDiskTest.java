package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A storage node whose reads are limited, with more cold scans than its disk can serve. */
class SlowDiskTest {
  private static final int COLUMN_COUNT = 16;
  private static final int ROW_COUNT = 100_000;

  @Test
  void cachedQueriesAndLookupsOvertakeColdScans() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(1, 1, List.of(), List.of("storage:--disk-mib-per-second=1"));
        ExecutorService clients = Executors.newCachedThreadPool()) {
      Path files = cluster.getDataDirectory("storage-1").resolve("files");
      assumeThat(Files.getFileStore(files).type()).isNotEqualTo("tmpfs");
      loadTable(cluster, "wide");
      StorageFaults.evictFiles(files);
      cluster.executeSql("CREATE TABLE hot (n int)");
      cluster.copyCsv("hot", "1\n2\n3\n");
      assertThat(cluster.queryRows("SELECT sum(n) FROM hot")).containsExactly("6");

      // Each column has 600 KB, so the scans take 9 s together.
      List<Future<JsonNode>> scans = new ArrayList<>();
      for (int column = 1; column < COLUMN_COUNT; column++) {
        String sql = "SELECT sum(c" + column + " % 10) FROM wide";
        scans.add(clients.submit(() -> explainQuery(cluster, sql)));
      }
      while (readMetric(cluster, "skipline_disk_queued_reads") < COLUMN_COUNT / 2.0) {
        assertThat(scans).anyMatch(scan -> !scan.isDone());
      }
      JsonNode cached = explainQuery(cluster, "SELECT sum(n * n) FROM hot");
      JsonNode lookup = explainQuery(cluster, "SELECT c0 FROM wide WHERE id = 54321");
      assertThat(scans).anyMatch(scan -> !scan.isDone());
      assertThat(cached.required("disk_reads").asLong()).isZero();
      assertThat(lookup.required("disk_bytes").asLong()).isBetween(1L, 100_000L);

      long byteCount = lookup.required("disk_bytes").asLong();
      double maxWaitMillis = 0;
      for (Future<JsonNode> scan : scans) {
        long neededBytes = scan.get().required("bytes_read").asLong();
        assertThat(scan.get().required("disk_bytes").asLong())
            .isBetween(neededBytes * 9 / 10, neededBytes * 12 / 10);
        byteCount += scan.get().required("disk_bytes").asLong();
        maxWaitMillis = Math.max(maxWaitMillis, scan.get().required("disk_wait_ms").asDouble());
      }
      assertThat(lookup.required("disk_wait_ms").asDouble()).isLessThan(maxWaitMillis / 2);
      assertThat(cluster.queryRows("SELECT sum(disk_bytes) FROM system.queries"))
          .containsExactly(Long.toString(byteCount));
      assertThat(readMetric(cluster, "skipline_disk_read_bytes_total{purpose=\"query\"}"))
          .isGreaterThanOrEqualTo((double) byteCount);
    }
  }

  private static void loadTable(TestCluster cluster, String table) throws Exception {
    cluster.executeSql(
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(column -> "c" + column + " bigint")
            .collect(
                Collectors.joining(
                    ", ", "CREATE TABLE " + table + " (id int, ", ") WITH (cluster_by = 'id')")));
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      csv.append(row);
      random.longs(COLUMN_COUNT, 0, 1L << 48).forEach(value -> csv.append(',').append(value));
      csv.append('\n');
    }
    cluster.copyCsv(table, csv.toString());
  }

  private static JsonNode explainQuery(TestCluster cluster, String sql) throws Exception {
    return JsonMapper.shared()
        .readTree(cluster.queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst());
  }

  private static double readMetric(TestCluster cluster, String name) throws Exception {
    String token =
        Files.readString(cluster.getLocalCluster().getDirectory().resolve("metrics-token")).strip();
    int port = cluster.getLocalCluster().getNode("storage-1").httpPort();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"))
            .header("Authorization", "Bearer " + token)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      Matcher value =
          Pattern.compile("(?m)^" + Pattern.quote(name) + " (\\S+)$")
              .matcher(client.send(request, HttpResponse.BodyHandlers.ofString()).body());
      assertThat(value.find()).as(name).isTrue();
      return Double.parseDouble(value.group(1));
    }
  }
}
