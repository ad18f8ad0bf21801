package dev.skipline.benchmark.compare;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.verify.Answers;
import dev.skipline.benchmark.workload.Workload;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Runs the same queries on each engine in turn, and compares their answers and CPU time. */
final class Comparison {
  @Option(
      names = "--clients",
      paramLabel = "N",
      defaultValue = "8",
      description = "Concurrent queries, and concurrent loads.")
  private int clientCount;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description = "Each engine also runs the mix this long with caches off, unmeasured.")
  private int warmupSeconds;

  @Option(
      names = "--mix-queries",
      paramLabel = "N",
      defaultValue = "3000",
      description = "Queries in each run of the mix.")
  private int mixQueryCount;

  @Option(
      names = "--cache-warmup-queries",
      paramLabel = "N",
      defaultValue = "60000",
      description = "Unmeasured queries that fill each engine's caches.")
  private int cacheWarmupQueryCount;

  @Option(
      names = "--class-queries",
      paramLabel = "N",
      defaultValue = "200",
      description =
          "Queries in each run of a class; dashboards run 10 times as many, searches and subscriber lookups 30 times.")
  private int classQueryCount;

  @Option(
      names = "--runs",
      paramLabel = "N",
      defaultValue = "3",
      description = "Alternating runs of each measurement, each with new queries.")
  private int runCount;

  @Option(
      names = "--class",
      paramLabel = "LABEL",
      defaultValue = "",
      description = "Restricts the mix to one class or template.")
  private String labelPrefix;

  @Option(names = "--by-template", description = "Reports each template instead of each class.")
  private boolean reportsTemplates;

  @Option(
      names = "--query-seed",
      paramLabel = "N",
      description = "Determines the queries. Default: a new seed for each run.")
  private @Nullable Long querySeed;

  private final Map<Engine, String> engineNames = new HashMap<>();
  private long nextQueryIndex;
  private int comparedAnswerCount;
  private int differenceCount;
  private final AtomicInteger failureCount = new AtomicInteger();

  private record Measurement(
      double cpuMillisPerQuery,
      double[] latencyMillis,
      List<Optional<List<List<@Nullable String>>>> answers) {}

  int getClientCount() {
    return clientCount;
  }

  /** Prints the comparison and returns whether all queries succeeded and their answers agreed. */
  boolean compareEngines(Map<String, Engine> engines, Dataset dataset, int loadCount)
      throws IOException, SQLException, InterruptedException {
    checkArgument(runCount > 0, "--runs must be positive");
    engines.forEach((name, engine) -> engineNames.put(engine, name));
    Workload workload =
        new Workload(
            dataset,
            querySeed != null ? querySeed : System.currentTimeMillis(),
            OptionalInt.empty(),
            labelPrefix);
    List<StructuredQuery> warmupQueries = createQueries(workload, loadCount, cacheWarmupQueryCount);
    List<StructuredQuery> cachedMixQueries =
        createQueries(workload, loadCount, runCount * mixQueryCount);
    for (Engine engine : engines.values()) {
      List<StructuredQuery> queries = engine.selectCacheWarmup(warmupQueries, cachedMixQueries);
      Workers.runTasks(
          clientCount,
          queries.size(),
          index -> executeQuery(engine, engine.renderQuery(queries.get(index)), true));
      warmUpEngine(engine, workload, loadCount);
    }
    System.out.printf(
        "%nCPU ms per query: mean of %d runs (best-worst), p99 latency in ms; %d clients; query seed %d%n%-26s",
        runCount, clientCount, workload.seed(), "");
    engines.keySet().forEach(name -> System.out.printf(" %-32s", name));
    System.out.println(" ratio");
    printFixedCosts(engines);
    for (String label : workload.listLabels(loadCount, reportsTemplates)) {
      Workload selected = workload.selectLabel(label);
      // A run of a cheap class must be long enough to average over garbage collection cycles.
      int multiplier =
          switch (selected.createQuery(0, loadCount).queryClass()) {
            case DASHBOARD -> 10;
            case SEARCH, SUBSCRIBER -> 30;
            default -> 1;
          };
      printRow(
          label,
          engines,
          createQueries(selected, loadCount, runCount * classQueryCount * multiplier),
          false);
    }
    printRow(
        "mix, caches off",
        engines,
        createQueries(workload, loadCount, runCount * mixQueryCount),
        false);

    printRow("mix, caches on", engines, cachedMixQueries, true);
    System.out.printf(
        "Compared %d pairs of answers: %d differ; %d queries failed%n",
        comparedAnswerCount, differenceCount, failureCount.get());
    return differenceCount == 0 && failureCount.get() == 0;
  }

  /** Returns the answer, or prints the failure and returns nothing. */
  @CanIgnoreReturnValue
  private Optional<List<List<@Nullable String>>> executeQuery(
      Engine engine, String sql, boolean useCache) throws IOException, InterruptedException {
    try {
      return Optional.of(engine.executeQuery(sql, useCache));
    } catch (SQLException failure) {
      failureCount.incrementAndGet();
      System.out.printf("%s failed: %s%n", engineNames.get(engine), failure.getMessage());
      return Optional.empty();
    }
  }

  private void warmUpEngine(Engine engine, Workload workload, int loadCount)
      throws IOException, SQLException, InterruptedException {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(warmupSeconds);
    // Negative indexes keep these queries apart from the measured ones.
    AtomicLong queryIndex = new AtomicLong();
    Workers.runTasks(
        clientCount,
        clientCount,
        _ -> {
          while (System.nanoTime() < endNanos) {
            executeQuery(
                engine,
                engine.renderQuery(
                    workload.createQuery(queryIndex.decrementAndGet(), loadCount).query()),
                false);
          }
        });
  }

  /** The cost of a query that reads nothing; for a peer it includes the Node.js binding. */
  private void printFixedCosts(Map<String, Engine> engines)
      throws IOException, SQLException, InterruptedException {
    System.out.printf("%-26s", "SELECT 1");
    int queryCount = 2000;
    for (Engine engine : engines.values()) {
      double initialCpuSeconds = engine.getCpuSeconds();
      Workers.runTasks(clientCount, queryCount, _ -> engine.executeQuery("SELECT 1", false));
      System.out.printf(
          " %-32.2f", 1000 * (engine.getCpuSeconds() - initialCpuSeconds) / queryCount);
    }
    System.out.println();
  }

  private void printRow(
      String title, Map<String, Engine> engines, List<StructuredQuery> allQueries, boolean useCache)
      throws IOException, SQLException, InterruptedException {
    if (allQueries.isEmpty()) {
      return;
    }
    Map<String, List<Measurement>> measurements = new LinkedHashMap<>();
    for (List<StructuredQuery> queries :
        Lists.partition(allQueries, allQueries.size() / runCount)) {
      Measurement first = null;
      for (Map.Entry<String, Engine> engine : engines.entrySet()) {
        Measurement measurement = measureQueries(engine.getValue(), queries, useCache);
        if (first == null) {
          first = measurement;
        } else {
          compareAnswers(queries, first, measurement, engine.getKey());
        }
        measurements.computeIfAbsent(engine.getKey(), _ -> new ArrayList<>()).add(measurement);
      }
    }
    System.out.printf("%-26s", title);
    List<Double> means = new ArrayList<>();
    for (List<Measurement> runs : measurements.values()) {
      var cpu = runs.stream().mapToDouble(Measurement::cpuMillisPerQuery).summaryStatistics();
      double[] latencies =
          runs.stream()
              .flatMapToDouble(run -> Arrays.stream(run.latencyMillis()))
              .sorted()
              .toArray();
      System.out.printf(
          " %-32s",
          "%.2f (%.2f-%.2f), %.0f"
              .formatted(
                  cpu.getAverage(),
                  cpu.getMin(),
                  cpu.getMax(),
                  latencies[latencies.length * 99 / 100]));
      means.add(cpu.getAverage());
    }
    System.out.println(
        means.size() < 2
            ? ""
            : " %.2fx"
                .formatted(Collections.min(means.subList(1, means.size())) / means.getFirst()));
  }

  private List<StructuredQuery> createQueries(Workload workload, int loadCount, int queryCount) {
    long firstIndex = nextQueryIndex;
    nextQueryIndex += queryCount;
    return LongStream.range(firstIndex, nextQueryIndex)
        .mapToObj(index -> workload.createQuery(index, loadCount).query())
        .toList();
  }

  private Measurement measureQueries(Engine engine, List<StructuredQuery> queries, boolean useCache)
      throws IOException, SQLException, InterruptedException {
    List<String> statements = queries.stream().map(engine::renderQuery).toList();
    List<Optional<List<List<@Nullable String>>>> answers =
        new ArrayList<>(Collections.nCopies(queries.size(), Optional.empty()));
    double[] latencyMillis = new double[queries.size()];
    double initialCpuSeconds = engine.getCpuSeconds();
    Workers.runTasks(
        clientCount,
        queries.size(),
        index -> {
          long startNanos = System.nanoTime();
          answers.set(index, executeQuery(engine, statements.get(index), useCache));
          latencyMillis[index] = (System.nanoTime() - startNanos) / 1e6;
        });
    return new Measurement(
        1000 * (engine.getCpuSeconds() - initialCpuSeconds) / queries.size(),
        latencyMillis,
        answers);
  }

  private void compareAnswers(
      List<StructuredQuery> queries, Measurement expected, Measurement actual, String engineName) {
    for (int index = 0; index < queries.size(); index++) {
      StructuredQuery query = queries.get(index);
      var expectedRows = expected.answers().get(index);
      var actualRows = actual.answers().get(index);
      if (expectedRows.isEmpty() || actualRows.isEmpty()) {
        continue;
      }
      comparedAnswerCount++;
      Answers.findDifference(
              query,
              Answers.parseRows(query, expectedRows.get()),
              Answers.parseRows(query, actualRows.get()))
          .ifPresent(difference -> {
            differenceCount++;
            System.out.printf(
                "%s differs: %s%n    %s%n",
                engineName, difference, new SqlRenderer().renderQuery(query, "calls"));
          });
    }
  }
}
