package dev.skipline.benchmark.compare;

import static dev.skipline.benchmark.data.CallFields.CALL_ID;
import static dev.skipline.benchmark.data.CallFields.CALL_TYPE;
import static dev.skipline.benchmark.data.CallFields.CHARGE_AMOUNT;
import static dev.skipline.benchmark.data.CallFields.DROPPED;
import static dev.skipline.benchmark.data.CallFields.DROP_CAUSE;
import static dev.skipline.benchmark.data.CallFields.DURATION_SECONDS;
import static dev.skipline.benchmark.data.CallFields.HANDSET_MODEL;
import static dev.skipline.benchmark.data.CallFields.NETWORK_TYPE;
import static dev.skipline.benchmark.data.CallFields.START_TIME;
import static dev.skipline.benchmark.data.CallFields.SUBSCRIBER_ID;
import static dev.skipline.benchmark.data.CallFields.TOWER_ID;
import static dev.skipline.benchmark.query.SqlRenderer.join;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.CallSchema.Rollup;
import dev.skipline.benchmark.query.Condition;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.Output.Aggregate;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.query.TimeWindow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What ClickHouse and DuckDB share: Skipline's rollups as summary tables, and a copy sorted by
 * subscriber. The client rewrites each query to use them, at no cost to the peer.
 */
abstract class PeerEngine implements Engine {
  /** Covers every subscriber lookup of the mix, which Skipline's thinner index does not. */
  static final List<Field> SUBSCRIBER_FIELDS =
      List.of(
          SUBSCRIBER_ID,
          START_TIME,
          TOWER_ID,
          CALL_TYPE,
          DURATION_SECONDS,
          DROPPED,
          CALL_ID,
          NETWORK_TYPE,
          CHARGE_AMOUNT,
          HANDSET_MODEL,
          DROP_CAUSE);

  /** The columns of a summary table; the mean is derived from them. */
  static final List<Aggregate> SUMS =
      CallSchema.ROLLUP_AGGREGATES.stream()
          .filter(aggregate -> !aggregate.equals(CallSchema.MEAN_DURATION))
          .toList();

  final Dataset dataset;
  final SqlRenderer renderer;
  private final PeerProcess process;

  PeerEngine(Dataset dataset, PeerProcess process, SqlRenderer renderer) {
    this.dataset = dataset;
    this.process = process;
    this.renderer = renderer;
  }

  @Override
  public String renderQuery(StructuredQuery query) {
    if (query.conditions().stream()
        .flatMap(Condition::listFields)
        .anyMatch(SUBSCRIBER_ID::equals)) {
      return renderer.renderQuery(query, "calls_by_subscriber");
    }
    for (Rollup rollup : CallSchema.listRollups(dataset)) {
      long width = rollup.bucket().millis();
      TimeWindow interior =
          new TimeWindow(
              Math.ceilDiv(query.window().fromMillis(), width) * width,
              query.window().toMillis() / width * width);
      if (rollup.covers(query) && interior.fromMillis() < interior.toMillis()) {
        return renderRollupQuery(query, rollup, interior);
      }
    }
    return renderer.renderQuery(query, "calls");
  }

  /** Reads whole buckets from the summary table, and the window's edges from the base table. */
  private String renderRollupQuery(StructuredQuery query, Rollup rollup, TimeWindow interior) {
    List<Aggregate> sums =
        query.getAggregates().stream()
            .flatMap(aggregate ->
                SUMS.contains(aggregate)
                    ? Stream.of(aggregate)
                    : Stream.of(CallSchema.TOTAL_DURATION, Output.ROW_COUNT))
            .distinct()
            .toList();
    List<Output> keys = query.getKeys();
    String keyList =
        keys.stream()
            .map(key -> renderer.renderOutput(key) + " AS key" + keys.indexOf(key) + ", ")
            .collect(Collectors.joining());
    StringBuilder union =
        new StringBuilder(
            "SELECT "
                + keyList
                + join(sums, CallSchema::getColumnName)
                + " FROM "
                + rollup.name()
                + renderer.renderWhere(renderer.renderWindow(interior), query.conditions()));
    for (TimeWindow edge :
        List.of(
            new TimeWindow(query.window().fromMillis(), interior.fromMillis()),
            new TimeWindow(interior.toMillis(), query.window().toMillis()))) {
      if (edge.fromMillis() < edge.toMillis()) {
        union.append(
            " UNION ALL SELECT "
                + keyList
                + join(sums, this::renderSum)
                + " FROM calls"
                + renderer.renderWhere(renderer.renderWindow(edge), query.conditions())
                + renderer.renderGroupBy(query));
      }
    }
    String selectList =
        join(
            query.outputs(),
            output ->
                output instanceof Aggregate aggregate
                    ? renderMerge(aggregate)
                    : "key" + keys.indexOf(output));
    return "SELECT "
        + selectList
        + " FROM ("
        + union
        + ")"
        + renderer.renderGroupBy(query)
        + renderer.renderOrderBy(query);
  }

  private static String renderMerge(Aggregate aggregate) {
    return SUMS.contains(aggregate)
        ? "sum(" + CallSchema.getColumnName(aggregate) + ")"
        : "CAST("
            + renderMerge(CallSchema.TOTAL_DURATION)
            + " AS DOUBLE) / "
            + renderMerge(Output.ROW_COUNT);
  }

  private String renderSum(Aggregate aggregate) {
    return "CAST(%s AS %s) AS %s"
        .formatted(
            renderer.renderOutput(aggregate),
            aggregate.equals(CallSchema.REVENUE) ? "DECIMAL(18, 4)" : "BIGINT",
            CallSchema.getColumnName(aggregate));
  }

  /** Returns the query that computes the summary table of {@code rollup}. */
  String renderSummary(Rollup rollup) {
    return "SELECT %s AS start_time, %s, %s FROM calls%s"
        .formatted(
            renderer.renderOutput(rollup.bucket()),
            join(rollup.dimensions(), Field::name),
            join(SUMS, this::renderSum),
            renderer.renderGroupBy(1 + rollup.dimensions().size()));
  }

  void executeStatement(String sql) throws IOException, SQLException {
    process.executeSql(sql, false);
  }

  @Override
  public List<List<@Nullable String>> executeQuery(String sql, boolean useCache)
      throws IOException, SQLException {
    return process.executeSql(sql, useCache);
  }

  /** The cache is keyed by SQL text, so only identical queries matter. */
  @Override
  public List<StructuredQuery> selectCacheWarmup(
      List<StructuredQuery> warmup, List<StructuredQuery> measured) {
    return warmup.stream().filter(new HashSet<>(measured)::contains).distinct().toList();
  }

  @Override
  public double getCpuSeconds() {
    return process.getCpuSeconds();
  }

  long queryLong(String sql) throws IOException, SQLException {
    return Long.parseLong(process.executeSql(sql, false).getFirst().getFirst());
  }

  @Override
  public void close() throws IOException {
    process.close();
  }
}
