package dev.skipline.benchmark.driver;

import dev.skipline.benchmark.driver.ClusterMonitor.Observation;
import dev.skipline.benchmark.driver.RunRecord.Execution;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints the figures of one run. */
final class RunReport {
  private static final long AFTER_COMMIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Valid SQL that the server does not support, or that exceeds one of its fixed limits. */
  private static final Set<String> REFUSAL_STATES = Set.of("0A000", "42883", "54000");

  private final RunRecord record;
  private final PrintStream output;

  RunReport(RunRecord record, PrintStream output) {
    this.record = record;
    this.output = output;
  }

  /** Prints a row for each group of queries. The scan figures are means over the explained ones. */
  void printLatencies(Function<Execution, String> grouping, StatementCosts costs) {
    output.printf(
        "%-34s %7s %6s %8s %8s %8s %6s %8s %8s %9s %6s %7s %11s%n",
        "",
        "queries",
        "errors",
        "p50 ms",
        "p99 ms",
        "max ms",
        "limit",
        "chunks %",
        "rows %",
        "MB read",
        "nodes",
        "plan ms",
        "storage ms");
    record.executions().stream()
        .sorted(Comparator.comparing(Execution::queryClass).thenComparing(Execution::label))
        .collect(Collectors.groupingBy(grouping, LinkedHashMap::new, Collectors.toList()))
        .forEach((name, executions) ->
            output.printf(
                "%-34s %7d %6d %8.1f %8.1f %8.1f %6s %8.3f %8.3f %9.2f %6.1f %7.2f %11.2f%n",
                name,
                executions.size(),
                executions.stream().filter(execution -> execution.error() != null).count(),
                getPercentile(executions, 0.5),
                getPercentile(executions, 0.99),
                getPercentile(executions, 1),
                getPercentile(executions, 0.99)
                        <= executions.getFirst().queryClass().latencyLimitMillis()
                    ? "met"
                    : "MISSED",
                getMean(executions, ScanFigures::getChunkPercent),
                getMean(executions, ScanFigures::getRowPercent),
                getMean(executions, figures -> figures.bytesRead() / 1e6),
                getMean(executions, ScanFigures::nodesContacted),
                getMean(executions, ScanFigures::planningMillis),
                costs.getMeanMillis(grouping, name)));
  }

  void printSummary() {
    long completedCount =
        record.executions().stream()
            .filter(
                execution -> execution.error() == null && execution.endNanos() <= record.endNanos())
            .count();
    output.printf(
        "Completed %.1f queries/s; %.1f%% of the SQL texts were distinct%n",
        completedCount / record.getSeconds(),
        100.0
            * record.executions().stream().mapToLong(Execution::sqlHash).distinct().count()
            / record.executions().size());
    output.printf(
        "CPU of all nodes, loads included: %.2f ms/query, %.1f queries/s per core%n",
        record.getCpuMillisPerQuery(), 1000 / record.getCpuMillisPerQuery());

    List<Execution> shortQueries =
        record.executions().stream().filter(execution -> execution.queryClass().isShort()).toList();
    double worstWindow =
        shortQueries.stream()
            .collect(
                Collectors.groupingBy(execution ->
                    (execution.scheduledNanos() - record.startNanos())
                        / ClusterMonitor.POLL_INTERVAL.toNanos()))
            .values()
            .stream()
            .mapToDouble(window -> getPercentile(window, 0.99))
            .max()
            .orElse(Double.NaN);
    output.printf(
        "Searches, lookups and dashboards: p99 %.1f ms; %.1f ms in the worst 10 s window%n",
        getPercentile(shortQueries, 0.99), worstWindow);
    if (shortQueries.stream().anyMatch(execution -> execution.error() != null)) {
      output.printf(
          "Of those that succeeded: p99 %.1f ms%n",
          getPercentile(
              shortQueries.stream().filter(execution -> execution.error() == null).toList(), 0.99));
    }
    if (!record.commits().isEmpty()) {
      DoubleSummaryStatistics loadSeconds =
          record.commits().stream()
              .mapToDouble(commit -> (commit.acknowledgedNanos() - commit.startNanos()) / 1e9)
              .summaryStatistics();
      output.printf(
          "%d loads committed in a mean of %.2f s and at most %.2f s; p99 of those classes %.1f ms during a load, %.1f ms in the 2 s after its commit%n",
          record.commits().size(),
          loadSeconds.getAverage(),
          loadSeconds.getMax(),
          getPercentile(selectNearCommits(shortQueries, RunRecord.Commit::startNanos, 0), 0.99),
          getPercentile(
              selectNearCommits(
                  shortQueries, RunRecord.Commit::acknowledgedNanos, AFTER_COMMIT_NANOS),
              0.99));
    }
  }

  void printCpuBalance() {
    output.printf(
        "%-8s %6s %9s %11s %14s %13s %17s %16s%n",
        "role",
        "nodes",
        "ms/query",
        "mean cores",
        "busiest cores",
        "busiest/mean",
        "median 10 s ratio",
        "worst 10 s ratio");
    List<Observation> observations = record.observations();
    double seconds =
        (observations.getLast().startNanos() - observations.getFirst().startNanos()) / 1e9;
    for (String role : observations.getLast().cpuSecondsByRole().keySet()) {
      DoubleSummaryStatistics run = summarizeCpu(0, observations.size() - 1, role);
      double[] ratios =
          IntStream.range(1, observations.size())
              .mapToObj(index -> summarizeCpu(index - 1, index, role))
              .mapToDouble(window -> window.getMax() / window.getAverage())
              .sorted()
              .toArray();
      output.printf(
          "%-8s %6d %9.2f %11.3f %14.3f %13.2f %17.2f %16.2f%n",
          role,
          run.getCount(),
          1000 * run.getSum() / (double) record.countSuccesses(),
          run.getAverage() / seconds,
          run.getMax() / seconds,
          run.getMax() / run.getAverage(),
          ratios[ratios.length / 2],
          ratios[ratios.length - 1]);
    }
  }

  /** Prints the count, the latency and the first example of each SQLSTATE, then the refusals. */
  void printErrors() {
    record.executions().stream()
        .filter(execution -> execution.error() != null)
        .collect(Collectors.groupingBy(Execution::getErrorCode))
        .forEach((_, failures) ->
            output.printf(
                "%d errors, after %.1f ms at p50 and %.1f ms at p99, like: %s%n",
                failures.size(),
                getPercentile(failures, Execution::getElapsedMillis, 0.5),
                getPercentile(failures, Execution::getElapsedMillis, 0.99),
                failures.getFirst().error()));
    record.executions().stream()
        .filter(execution -> REFUSAL_STATES.contains(execution.getErrorCode()))
        .collect(Collectors.groupingBy(Execution::label, TreeMap::new, Collectors.toList()))
        .forEach((label, refusals) ->
            output.printf(
                "Refused: %s, %d times: %s%n",
                label,
                refusals.size(),
                String.valueOf(refusals.getFirst().error()).lines().findFirst().orElseThrow()));
  }

  static void writeTimeline(List<RunRecord> records, Path file) throws IOException {
    long offsetMillis = System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    try (var writer = Files.newBufferedWriter(file)) {
      writer.write("scheduled_epoch_ms,label,latency_ms,error\n");
      for (Execution execution :
          records.stream().flatMap(record -> record.executions().stream()).toList()) {
        writer.write(
            "%d,%s,%.3f,%s\n"
                .formatted(
                    offsetMillis + execution.scheduledNanos() / 1_000_000,
                    execution.label(),
                    execution.getElapsedMillis(),
                    execution.getErrorCode()));
      }
    }
  }

  private List<Execution> selectNearCommits(
      List<Execution> executions, ToLongFunction<RunRecord.Commit> start, long nanosAfterCommit) {
    return executions.stream()
        .filter(execution ->
            record.commits().stream()
                .anyMatch(commit ->
                    execution.scheduledNanos() >= start.applyAsLong(commit)
                        && execution.scheduledNanos()
                            < commit.acknowledgedNanos() + nanosAfterCommit))
        .toList();
  }

  private DoubleSummaryStatistics summarizeCpu(int fromIndex, int toIndex, String role) {
    return Arrays.stream(
            record
                .observations()
                .get(toIndex)
                .getCpuSecondsSince(record.observations().get(fromIndex), role))
        .summaryStatistics();
  }

  private static double getMean(List<Execution> executions, ToDoubleFunction<ScanFigures> figure) {
    return executions.stream()
        .map(Execution::figures)
        .filter(Objects::nonNull)
        .mapToDouble(figure)
        .average()
        .orElse(Double.NaN);
  }

  /** The nearest-rank percentile of the latency. */
  private static double getPercentile(List<Execution> executions, double fraction) {
    return getPercentile(executions, Execution::getLatencyMillis, fraction);
  }

  private static double getPercentile(
      List<Execution> executions, ToDoubleFunction<Execution> latency, double fraction) {
    double[] latencies = executions.stream().mapToDouble(latency).sorted().toArray();
    return latencies.length == 0
        ? Double.NaN
        : latencies[(int) Math.ceil(fraction * latencies.length) - 1];
  }
}
