package dev.skipline.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.Quantiles;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DatasetOptions;
import dev.skipline.benchmark.driver.StorageProcess.DiskReads;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.verify.Answers;
import dev.skipline.benchmark.workload.QueryClass;
import dev.skipline.benchmark.workload.Workload;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The exit status is 1 if an answer from disk differs from the same query's answer from memory. */
@Command(
    name = "cold",
    description =
        "Measures queries on a local cluster whose files it evicts from the page cache. Needs Linux and root.")
final class ColdCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SCAN_CLIENT_COUNT = 2;

  /** The short queries beside cold scans read the first two days. */
  private static final int CACHED_LOAD_COUNT = 48;

  /** Separates queries, as their arrivals at one node of a large cluster are separated. */
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(25);

  @Mixin private DatasetOptions datasetOptions;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      required = true,
      description = "That of the running cluster.")
  private Path dataDirectory;

  @Option(
      names = "--queries",
      paramLabel = "N",
      defaultValue = "40",
      description = "Queries per class.")
  private int queryCount;

  @Option(
      names = "--query-seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Determines the queries.")
  private long querySeed;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "15",
      description = "How long short queries run alone, and beside cold scans.")
  private int durationSeconds;

  private final List<StorageProcess> processes = new ArrayList<>();
  private int wrongCount;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        queryCount > 0 && durationSeconds > 0, "--queries and --duration must be positive");
    LocalCluster cluster = LocalCluster.open(dataDirectory);
    for (LocalNode node : cluster.listNodes(Role.STORAGE)) {
      processes.add(
          new StorageProcess(
              cluster
                  .findProcess(node)
                  .orElseThrow(() -> new IOException(node.id() + " is not running"))
                  .pid(),
              cluster.getDataDirectory(node).resolve("files")));
    }
    Dataset dataset = datasetOptions.getDataset();
    try (ConnectionPool connections =
        new ConnectionPool(
            List.of(ConnectionUrl.parse(cluster.getUrl())),
            SCAN_CLIENT_COUNT + 1,
            List.of("skipline.cache = off"),
            TIMEOUT)) {
      int loadCount =
          new ClusterMonitor(connections, dataset, "calls").observeCluster().loadCount();
      checkArgument(
          loadCount > 2 * CACHED_LOAD_COUNT,
          "the table needs more than %s loads",
          2 * CACHED_LOAD_COUNT);
      Workload workload = new Workload(dataset, querySeed);
      System.out.println(
          "| Class | KiB needed | KiB from disk | Read calls | Major faults | Cold p50 ms | Cold mean ms | Warm mean ms |");
      System.out.println("|---|---|---|---|---|---|---|---|");
      for (QueryClass queryClass : QueryClass.values()) {
        measureClass(connections, workload.selectLabel(queryClass.toString()), loadCount);
      }
      measureInterference(connections, workload, loadCount);
    }
    return wrongCount == 0 ? 0 : 1;
  }

  /** Runs each query with no file cached, then again. Prints means per query. */
  private void measureClass(ConnectionPool connections, Workload workload, int loadCount)
      throws IOException, SQLException, InterruptedException {
    DiskReads reads = DiskReads.ZERO;
    double[] coldMillis = new double[queryCount];
    double warmMillis = 0;
    double neededBytes = 0;
    for (int index = 0; index < queryCount; index++) {
      StructuredQuery query = workload.createQuery(index, loadCount).query();
      String sql = renderQuery(query);
      evictFiles(Set.of());
      Thread.sleep(QUERY_INTERVAL);
      Map<Path, DiskReads> before = readCounters();
      long startNanos = System.nanoTime();
      List<List<@Nullable String>> coldRows = connections.executeSql(sql);
      coldMillis[index] = getMillisSince(startNanos);
      reads = addReadsSince(before, reads);
      startNanos = System.nanoTime();
      List<List<@Nullable String>> warmRows = connections.executeSql(sql);
      warmMillis += getMillisSince(startNanos);
      neededBytes +=
          (double)
              ScanFigures.parse(connections.executeSql(ScanFigures.EXPLAIN_PREFIX + sql))
                  .bytesRead();
      Answers.findDifference(
              query, Answers.parseRows(query, warmRows), Answers.parseRows(query, coldRows))
          .ifPresent(difference -> {
            wrongCount++;
            System.out.println("WRONG: " + sql + ": " + difference);
          });
    }
    System.out.printf(
        "| %s | %,.0f | %,d | %,d | %.1f | %,.1f | %,.1f | %,.1f |%n",
        workload.labelPrefix(),
        neededBytes / 1024 / queryCount,
        reads.byteCount() / 1024 / queryCount,
        reads.readCallCount() / queryCount,
        (double) reads.majorFaultCount() / queryCount,
        Quantiles.median().compute(coldMillis),
        Arrays.stream(coldMillis).sum() / queryCount,
        warmMillis / queryCount);
  }

  /** Times searches and lookups on cached files, alone and while other files are scanned cold. */
  private void measureInterference(ConnectionPool connections, Workload workload, int loadCount)
      throws IOException, SQLException, InterruptedException {
    List<String> shortQueries = new ArrayList<>();
    evictFiles(Set.of());
    for (int index = 0; index < 100; index++) {
      QueryClass queryClass = index % 2 == 0 ? QueryClass.SEARCH : QueryClass.SUBSCRIBER;
      shortQueries.add(
          renderQuery(
              workload
                  .selectLabel(queryClass.toString())
                  .createQuery(index, CACHED_LOAD_COUNT)
                  .query()));
      connections.executeSql(shortQueries.getLast());
    }
    Set<Path> cachedFiles = new HashSet<>();
    for (StorageProcess process : processes) {
      cachedFiles.addAll(process.listResidentFiles());
    }
    Workload scans = workload.selectLabel("long_range.saved");
    for (int scanClientCount : new int[] {0, SCAN_CLIENT_COUNT}) {
      List<Double> millis = new ArrayList<>();
      AtomicInteger scanCount = new AtomicInteger();
      Map<Path, DiskReads> before = readCounters();
      long startNanos = System.nanoTime();
      Workers.runTasks(
          scanClientCount + 1,
          scanClientCount + 1,
          client -> {
            while (getMillisSince(startNanos) < durationSeconds * 1e3) {
              if (client == 0) {
                Thread.sleep(QUERY_INTERVAL);
                long queryStartNanos = System.nanoTime();
                connections.executeSql(shortQueries.get(millis.size() % shortQueries.size()));
                millis.add(getMillisSince(queryStartNanos));
              } else {
                evictFiles(cachedFiles);
                connections.executeSql(
                    renderQuery(scans.createQuery(scanCount.getAndIncrement(), loadCount).query()));
              }
            }
          });
      System.out.printf(
          "%d cached short queries beside %d cold scans that read %,d MiB: p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
          millis.size(),
          scanCount.get(),
          addReadsSince(before, DiskReads.ZERO).byteCount() >> 20,
          Quantiles.median().compute(millis),
          Quantiles.percentiles().index(99).compute(millis),
          Collections.max(millis));
    }
  }

  private void evictFiles(Set<Path> retainedFiles) throws IOException {
    for (StorageProcess process : processes) {
      process.evictFiles(retainedFiles);
    }
  }

  private Map<Path, DiskReads> readCounters() throws IOException {
    Map<Path, DiskReads> counters = new HashMap<>();
    for (StorageProcess process : processes) {
      counters.putAll(process.readCounters());
    }
    return counters;
  }

  private DiskReads addReadsSince(Map<Path, DiskReads> before, DiskReads total) throws IOException {
    for (Map.Entry<Path, DiskReads> thread : readCounters().entrySet()) {
      total =
          total.addDifference(
              thread.getValue(), before.getOrDefault(thread.getKey(), DiskReads.ZERO));
    }
    return total;
  }

  private static double getMillisSince(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / 1e6;
  }

  private static String renderQuery(StructuredQuery query) {
    return new SqlRenderer().renderQuery(query, "calls");
  }
}
