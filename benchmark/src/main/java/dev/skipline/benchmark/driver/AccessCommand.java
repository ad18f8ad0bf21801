package dev.skipline.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DatasetOptions;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.query.TimeWindow;
import dev.skipline.benchmark.verify.Answers;
import dev.skipline.benchmark.workload.AccessPathSampler;
import dev.skipline.benchmark.workload.AccessPathSampler.AccessPath;
import dev.skipline.benchmark.workload.AccessPathSampler.Baseline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one query at a time. The exit status is 1 if an answer differs from a full scan's. */
@Command(name = "access", description = "Measures the rows read and latency of each access path.")
final class AccessCommand implements Callable<Integer> {
  private static final long QUARTER_MILLIS = 89 * Dataset.DAY_MILLIS;

  /** A lookup reads a page per match, so those with few matches are also reported alone. */
  private static final int SMALL_RESULT_ROWS = 1000;

  @Mixin private BrokerOptions brokers;
  @Mixin private DatasetOptions datasetOptions;

  @Option(
      names = "--first-load",
      paramLabel = "N",
      defaultValue = "0",
      description = "The index of the table's first load.")
  private int firstLoad;

  @Option(
      names = "--loads",
      paramLabel = "N",
      required = true,
      description = "The number of loads in the table.")
  private int loadCount;

  @Option(
      names = "--path",
      paramLabel = "PREFIX",
      defaultValue = "",
      description = "Measures only the paths whose name has this prefix.")
  private String pathPrefix;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "5",
      description = "The length of each path's warm-up, and of its measurement.")
  private int durationSeconds;

  @Option(
      names = "--verify",
      paramLabel = "N",
      defaultValue = "5",
      description = "Answers per path to compare with a scan that has pruning off.")
  private int verifyCount;

  @Option(
      names = "--append",
      description = "Finally adds the next load to the table, to measure the cache across it.")
  private boolean appendsLoad;

  private int verifiedCount;
  private int wrongCount;

  private record Sample(
      StructuredQuery query,
      int resultRows,
      double latencyMillis,
      long rowsRead,
      long baselineRows) {
    double getRatio() {
      return (double) rowsRead / (double) Math.max(1, baselineRows);
    }
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        firstLoad >= 0 && loadCount >= 2 && durationSeconds > 0,
        "--first-load must be at least 0, --loads at least 2 and --duration at least 1");
    Dataset dataset = datasetOptions.getDataset();
    try (Connection connection = brokers.getUrls().getFirst().connect()) {
      ConnectionPool.executeSql(connection, "SET skipline.cache = off");
      System.out.println(
          "| Path | Queries | Mean rows read | Ratio of sums | p50 | p90 | p99 | p50 ms | p99 ms |");
      System.out.println("|---|---|---|---|---|---|---|---|---|");
      for (AccessPath path : new AccessPathSampler(dataset, firstLoad, loadCount).listPaths()) {
        if (path.name().startsWith(pathPrefix)) {
          collectSamples(connection, path);
          List<Sample> samples = collectSamples(connection, path);
          printSamples(path.name(), path.baseline(), samples);
          List<Sample> smallSamples =
              samples.stream().filter(sample -> sample.resultRows() <= SMALL_RESULT_ROWS).toList();
          if (!smallSamples.isEmpty() && smallSamples.size() < samples.size()) {
            printSamples(
                "... with at most %,d matches".formatted(SMALL_RESULT_ROWS),
                path.baseline(),
                smallSamples);
          }
          verifySamples(connection, samples);
        }
      }
      if (appendsLoad) {
        measureCache(connection, dataset);
      }
    }
    System.out.printf("Verified %d answers: %d wrong%n", verifiedCount, wrongCount);
    return wrongCount == 0 ? 0 : 1;
  }

  private List<Sample> collectSamples(Connection connection, AccessPath path) throws SQLException {
    List<Sample> samples = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
    do {
      StructuredQuery query = path.queries().get();
      String sql = renderQuery(query);
      long startNanos = System.nanoTime();
      int resultRows = ConnectionPool.executeSql(connection, sql).size();
      double latencyMillis = (double) (System.nanoTime() - startNanos) / 1e6;
      samples.add(
          new Sample(
              query,
              resultRows,
              latencyMillis,
              countRowsRead(connection, query),
              countBaselineRows(connection, query, path.baseline())));
    } while (System.nanoTime() - deadlineNanos < 0);
    return samples;
  }

  private static void printSamples(String name, Baseline baseline, List<Sample> samples) {
    double rowsRead = samples.stream().mapToDouble(Sample::rowsRead).sum();
    List<Double> ratios =
        List.of(
            rowsRead / samples.stream().mapToDouble(Sample::baselineRows).sum(),
            computePercentile(samples, Sample::getRatio, 50),
            computePercentile(samples, Sample::getRatio, 90),
            computePercentile(samples, Sample::getRatio, 99));
    System.out.printf(
        "| %s | %,d | %,.0f | %s | %.1f | %.1f |%n",
        name,
        samples.size(),
        rowsRead / samples.size(),
        String.join(
            " | ",
            ratios.stream()
                .map(ratio ->
                    baseline == Baseline.MATCHING_ROWS
                        ? "%.2fx".formatted(ratio)
                        : "%.4f%%".formatted(100 * ratio))
                .toList()),
        computePercentile(samples, Sample::latencyMillis, 50),
        computePercentile(samples, Sample::latencyMillis, 99));
  }

  private static double computePercentile(
      List<Sample> samples, ToDoubleFunction<Sample> metric, int percentile) {
    return Quantiles.percentiles()
        .index(percentile)
        .computeInPlace(samples.stream().mapToDouble(metric).toArray());
  }

  /** Verifies samples at even intervals of rows read, starting with the largest. */
  private void verifySamples(Connection connection, List<Sample> samples) throws SQLException {
    List<Sample> ordered =
        samples.stream().sorted(Comparator.comparingLong(Sample::rowsRead).reversed()).toList();
    int count = Math.min(verifyCount, ordered.size());
    for (int index = 0; index < count; index++) {
      verifyAnswer(connection, ordered.get(index * (ordered.size() / count)).query());
    }
  }

  private void verifyAnswer(Connection connection, StructuredQuery query) throws SQLException {
    String sql = renderQuery(query);
    try (Connection fullScan = brokers.getUrls().getFirst().connect()) {
      ConnectionPool.executeSql(fullScan, "SET skipline.cache = off; SET skipline.pruning = off");
      verifiedCount++;
      Answers.findDifference(
              query,
              Answers.parseRows(query, ConnectionPool.executeSql(fullScan, sql)),
              Answers.parseRows(query, ConnectionPool.executeSql(connection, sql)))
          .ifPresent(difference -> {
            wrongCount++;
            System.out.println("WRONG: " + sql + ": " + difference);
          });
    }
  }

  /** Repeats an aggregate that no rollup covers, over a quarter that slides with the new load. */
  private void measureCache(Connection connection, Dataset dataset)
      throws IOException, SQLException, InterruptedException {
    int nextLoad = firstLoad + loadCount;
    StructuredQuery before = createQuarterQuery(dataset.getStartMillis(nextLoad));
    StructuredQuery after = createQuarterQuery(dataset.getStartMillis(nextLoad + 1));
    Path directory = Files.createTempDirectory("skipline-bench-");
    try {
      DatasetLoader loader =
          new DatasetLoader(
              dataset, brokers.getUrls(), brokers.getTable(), LoadFileFormat.PARQUET, directory);
      loader.awaitCompaction();
      ConnectionPool.executeSql(connection, "SET skipline.cache = on");
      printCacheStep(connection, "First run", before);
      printCacheStep(connection, "Repeat", before);
      loader.generateAndLoad(nextLoad);
      printCacheStep(
          connection, "After a load of %,d rows".formatted(dataset.getRowCount(nextLoad)), after);
      loader.awaitCompaction();
      printCacheStep(connection, "After compaction", after);
    } finally {
      Files.delete(directory);
    }
  }

  private void printCacheStep(Connection connection, String step, StructuredQuery query)
      throws SQLException {
    System.out.printf(
        "%s: read %,d of the window's %,d rows%n",
        step,
        countRowsRead(connection, query),
        countBaselineRows(connection, query, Baseline.WINDOW_ROWS));
    verifyAnswer(connection, query);
  }

  private static StructuredQuery createQuarterQuery(long endMillis) {
    return AccessPathSampler.createUncoveredHandsetAverage(
        new TimeWindow(endMillis - QUARTER_MILLIS, endMillis));
  }

  private long countRowsRead(Connection connection, StructuredQuery query) throws SQLException {
    return ScanFigures.parse(
            ConnectionPool.executeSql(connection, ScanFigures.EXPLAIN_PREFIX + renderQuery(query)))
        .rowsRead();
  }

  private long countBaselineRows(Connection connection, StructuredQuery query, Baseline baseline)
      throws SQLException {
    StructuredQuery count =
        StructuredQuery.ofGroups(
            query.window(),
            baseline == Baseline.MATCHING_ROWS ? query.conditions() : List.of(),
            List.of(),
            List.of(Output.ROW_COUNT));
    return Long.parseLong(
        requireNonNull(
            ConnectionPool.executeSql(connection, renderQuery(count)).getFirst().getFirst()));
  }

  private String renderQuery(StructuredQuery query) {
    return new SqlRenderer().renderQuery(query, brokers.getTable());
  }
}
