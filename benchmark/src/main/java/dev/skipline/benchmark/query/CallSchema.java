package dev.skipline.benchmark.query;

import static dev.skipline.benchmark.data.CallFields.CALL_TYPE;
import static dev.skipline.benchmark.data.CallFields.CHARGE_AMOUNT;
import static dev.skipline.benchmark.data.CallFields.CITY;
import static dev.skipline.benchmark.data.CallFields.CUSTOMER_SEGMENT;
import static dev.skipline.benchmark.data.CallFields.DROPPED;
import static dev.skipline.benchmark.data.CallFields.DURATION_SECONDS;
import static dev.skipline.benchmark.data.CallFields.HANDSET_MODEL;
import static dev.skipline.benchmark.data.CallFields.HANDSET_VENDOR;
import static dev.skipline.benchmark.data.CallFields.NETWORK_TYPE;
import static dev.skipline.benchmark.data.CallFields.REGION;
import static dev.skipline.benchmark.data.CallFields.ROAMING;
import static dev.skipline.benchmark.data.CallFields.START_TIME;
import static dev.skipline.benchmark.data.CallFields.SUBSCRIBER_ID;
import static dev.skipline.benchmark.data.CallFields.TARIFF_PLAN;
import static dev.skipline.benchmark.data.CallFields.TOWER_ID;
import static dev.skipline.benchmark.query.Output.DROPPED_COUNT;
import static dev.skipline.benchmark.query.Output.ROW_COUNT;
import static dev.skipline.benchmark.query.SqlRenderer.join;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.query.Output.Aggregate;
import dev.skipline.benchmark.query.Output.TimeBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The physical design of the call table: one subscriber index and four rollups. */
public final class CallSchema {
  public static final Aggregate MEAN_DURATION = new Aggregate(Output.Kind.AVG, DURATION_SECONDS);
  public static final Aggregate TOTAL_DURATION = new Aggregate(Output.Kind.SUM, DURATION_SECONDS);
  public static final Aggregate REVENUE = new Aggregate(Output.Kind.SUM, CHARGE_AMOUNT);

  /** The aggregates that every rollup stores. */
  public static final List<Aggregate> ROLLUP_AGGREGATES =
      List.of(ROW_COUNT, DROPPED_COUNT, TOTAL_DURATION, REVENUE, MEAN_DURATION);

  /** The INCLUDE columns of the subscriber index. */
  public static final List<Field> INDEX_INCLUDES = List.of(CALL_TYPE, DURATION_SECONDS, DROPPED);

  private static final List<Rollup> ROLLUPS =
      List.of(
          new Rollup("network_hourly", TimeBucket.HOUR, List.of(REGION, NETWORK_TYPE, CALL_TYPE)),
          new Rollup(
              "tariff_hourly", TimeBucket.HOUR, List.of(TARIFF_PLAN, CUSTOMER_SEGMENT, ROAMING)),
          new Rollup("handset_hourly", TimeBucket.HOUR, List.of(HANDSET_MODEL, HANDSET_VENDOR)),
          new Rollup("tower_daily", TimeBucket.DAY, List.of(TOWER_ID, CITY, REGION)));

  public record Rollup(String name, TimeBucket bucket, List<Field> dimensions) {
    /** Returns whether this rollup can answer {@code query} for the buckets inside its window. */
    public boolean covers(StructuredQuery query) {
      return !query.getAggregates().isEmpty()
          && ROLLUP_AGGREGATES.containsAll(query.getAggregates())
          && query.conditions().stream()
              .flatMap(Condition::listFields)
              .allMatch(dimensions::contains)
          && query.getKeys().stream()
              .allMatch(key ->
                  key instanceof Output.Value value
                      ? dimensions.contains(value.field())
                      : ((TimeBucket) key).millis() >= bucket.millis());
    }
  }

  private CallSchema() {}

  /** Returns the rollups, restricted to the columns of {@code dataset}, smallest first. */
  public static List<Rollup> listRollups(Dataset dataset) {
    return ROLLUPS.stream()
        .map(rollup ->
            new Rollup(
                rollup.name(),
                rollup.bucket(),
                rollup.dimensions().stream().filter(dataset.getFields()::contains).toList()))
        .filter(rollup -> !rollup.dimensions().isEmpty())
        .toList();
  }

  /** Returns CREATE TABLE, followed by the statements that create the index and the rollups. */
  public static List<String> renderDdl(Dataset dataset, String table) {
    SqlRenderer renderer = new SqlRenderer();
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TABLE %s (%s) WITH (time_column = '%s', cluster_by = '%s')"
            .formatted(table, renderColumns(dataset.getFields()), START_TIME, TOWER_ID));
    statements.add(
        "CREATE INDEX %s_by_subscriber ON %s (%s) INCLUDE (%s)"
            .formatted(table, table, SUBSCRIBER_ID, join(INDEX_INCLUDES, Field::name)));
    for (Rollup rollup : listRollups(dataset)) {
      statements.add(
          "CREATE MATERIALIZED VIEW %s_%s AS SELECT %s AS bucket, %s, %s FROM %s%s"
              .formatted(
                  table,
                  rollup.name(),
                  renderer.renderOutput(rollup.bucket()),
                  join(rollup.dimensions(), Field::name),
                  join(
                      ROLLUP_AGGREGATES,
                      aggregate ->
                          renderer.renderOutput(aggregate) + " AS " + getColumnName(aggregate)),
                  table,
                  renderer.renderGroupBy(1 + rollup.dimensions().size())));
    }
    return statements;
  }

  public static String renderCreateTable(GeneratedTable table) {
    return "CREATE TABLE IF NOT EXISTS %s (%s) WITH (cluster_by = '%s')"
        .formatted(table.name(), renderColumns(table.fields()), table.getSortKey());
  }

  public static String renderColumns(List<Field> fields) {
    return join(fields, field -> field + " " + field.type().toSql());
  }

  /** Returns the name of the rollup column that stores {@code aggregate}. */
  public static String getColumnName(Aggregate aggregate) {
    if (aggregate.kind() == Output.Kind.COUNT_ROWS) {
      return aggregate.filter() == null ? "call_count" : "dropped_count";
    }
    return aggregate.kind().name().toLowerCase(Locale.ROOT) + "_" + aggregate.field();
  }
}
