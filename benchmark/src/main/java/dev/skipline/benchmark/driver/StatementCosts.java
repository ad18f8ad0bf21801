package dev.skipline.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.skipline.benchmark.driver.RunRecord.Execution;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The storage CPU time of each query of a run, as {@code system.queries} accounts for it. A broker
 * retains a bounded history, so of a long run these are the last queries.
 */
final class StatementCosts {
  /** Shorter than the text that {@code system.queries} retains. */
  private static final int KEY_TEXT_LENGTH = 2000;

  private static final int PRINTED_TEMPLATE_COUNT = 5;

  /** In descending order of CPU time. */
  private final List<Cost> costs;

  /** {@code execution} is one that sent the same text. */
  record Cost(Execution execution, double cpuMillis) {}

  StatementCosts(List<Cost> costs) {
    this.costs =
        costs.stream().sorted(Comparator.comparingDouble(Cost::cpuMillis).reversed()).toList();
  }

  /** Returns a key that is equal for a statement and its abbreviation in the history. */
  static long hashStatement(String statement) {
    return Hashing.farmHashFingerprint64()
        .hashString(Ascii.truncate(statement, KEY_TEXT_LENGTH, ""), UTF_8)
        .asLong();
  }

  static StatementCosts fetchCosts(ConnectionPool connections, RunRecord record)
      throws SQLException, InterruptedException {
    Map<Long, Execution> executionsByKey = new HashMap<>();
    record
        .executions()
        .forEach(execution -> executionsByKey.put(execution.statementKey(), execution));
    List<Cost> costs = new ArrayList<>();
    for (List<@Nullable String> row :
        connections.executeSql(
            "SELECT query, storage_cpu_ms FROM system.queries WHERE start_time >= '%s'"
                .formatted(record.observations().getFirst().serverTime()))) {
      Execution execution = executionsByKey.get(hashStatement(requireNonNull(row.get(0))));
      if (execution != null) {
        costs.add(new Cost(execution, Double.parseDouble(requireNonNull(row.get(1)))));
      }
    }
    return new StatementCosts(costs);
  }

  /** Returns the mean over the queries that {@code grouping} maps to {@code groupName}, or NaN. */
  double getMeanMillis(Function<Execution, String> grouping, String groupName) {
    return costs.stream()
        .filter(cost -> grouping.apply(cost.execution()).equals(groupName))
        .mapToDouble(Cost::cpuMillis)
        .average()
        .orElse(Double.NaN);
  }

  /** Prints the CPU share of the costliest 1% of the queries, and their main templates. */
  void printCostliestQueries(PrintStream output) {
    List<Cost> costliest = costs.subList(0, Math.ceilDiv(costs.size(), 100));
    double totalMillis = sumMillis(costs);
    output.printf(
        "Storage CPU of the %d queries in system.queries: %.2f ms/query; the costliest 1%% took %.1f%%%n",
        costs.size(), totalMillis / costs.size(), 100 * sumMillis(costliest) / totalMillis);
    costliest.stream()
        .collect(Collectors.groupingBy(cost -> cost.execution().label()))
        .values()
        .stream()
        .sorted(Comparator.<List<Cost>>comparingDouble(StatementCosts::sumMillis).reversed())
        .limit(PRINTED_TEMPLATE_COUNT)
        .forEach(group ->
            output.printf(
                "  %5.1f%% in %d queries of %s%n",
                100 * sumMillis(group) / totalMillis,
                group.size(),
                group.getFirst().execution().label()));
  }

  private static double sumMillis(Collection<Cost> costs) {
    return costs.stream().mapToDouble(Cost::cpuMillis).sum();
  }
}
