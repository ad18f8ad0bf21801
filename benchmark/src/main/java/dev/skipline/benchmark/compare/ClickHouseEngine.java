package dev.skipline.benchmark.compare;

import static dev.skipline.benchmark.data.CallFields.CALLEE_NUMBER;
import static dev.skipline.benchmark.data.CallFields.CALL_ID;
import static dev.skipline.benchmark.data.CallFields.CITY;
import static dev.skipline.benchmark.data.CallFields.IMEI;
import static dev.skipline.benchmark.data.CallFields.REGION;
import static dev.skipline.benchmark.data.CallFields.SESSION_ID;
import static dev.skipline.benchmark.data.CallFields.SUBSCRIBER_ID;
import static dev.skipline.benchmark.query.SqlRenderer.join;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedBlock;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.data.ValueType;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.CallSchema.Rollup;
import dev.skipline.benchmark.query.Dialect;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.StructuredQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * ClickHouse, embedded through chdb. journal/peer-comparison.md has the layouts that were tried.
 */
final class ClickHouseEngine extends PeerEngine {
  /** PostgreSQL's semantics for NULL and for names, and no cache of filter results. */
  private static final String PORTABLE_SQL_SETTINGS =
      " SETTINGS join_use_nulls = 1, group_by_use_nulls = 1, cast_keep_nullable = 1,"
          + " prefer_column_name_to_alias = 1, use_query_condition_cache = 0";

  private final int clientCount;

  ClickHouseEngine(Dataset dataset, PeerProcess process, int clientCount) {
    super(dataset, process, new Renderer());
    this.clientCount = clientCount;
  }

  @Override
  public void loadFiles(List<Path> files, Design design)
      throws IOException, SQLException, InterruptedException {
    List<String> elements = new ArrayList<>();
    dataset
        .getFields()
        .forEach(field -> elements.add(field + " " + getColumnType(field, isSparse(field))));
    addSkipIndexes(elements, "bloom_filter(0.001)", CALL_ID, IMEI, CALLEE_NUMBER, SESSION_ID);
    if (design == Design.MINIMAL) {
      addSkipIndexes(elements, "bloom_filter(0.001)", SUBSCRIBER_ID);
    }
    addSkipIndexes(elements, "set(32)", REGION, CITY);
    executeStatement(
        "CREATE TABLE calls ("
            + String.join(", ", elements)
            + ") ENGINE = MergeTree PARTITION BY toDate(start_time)"
            + " ORDER BY (toStartOfHour(start_time), tower_id, start_time)"
            + " SETTINGS index_granularity = 8192, min_compress_block_size = 16384, old_parts_lifetime = 1");
    if (design == Design.FULL) {
      createProjections();
    }
    Workers.runTasks(
        clientCount,
        files.size(),
        index ->
            executeStatement(
                "INSERT INTO calls SELECT * FROM file($path$"
                    + files.get(index)
                    + "$path$, Parquet)"));
  }

  private void createProjections() throws IOException, SQLException {
    executeStatement(
        "CREATE MATERIALIZED VIEW calls_by_subscriber ENGINE = MergeTree PARTITION BY toYYYYMM(start_time)"
            + " ORDER BY (subscriber_id, start_time) SETTINGS index_granularity = 1024 AS SELECT "
            + join(SUBSCRIBER_FIELDS, Field::name)
            + " FROM calls");
    for (Rollup rollup : CallSchema.listRollups(dataset)) {
      executeStatement(
          "CREATE MATERIALIZED VIEW %s ENGINE = SummingMergeTree ORDER BY (start_time, %s) AS %s"
              .formatted(
                  rollup.name(), join(rollup.dimensions(), Field::name), renderSummary(rollup)));
    }
  }

  @Override
  public void loadTable(GeneratedTable table, Path file) throws IOException, SQLException {
    executeStatement(
        "CREATE OR REPLACE TABLE %s (%s) ENGINE = MergeTree ORDER BY %s SETTINGS old_parts_lifetime = 1"
            .formatted(
                table.name(),
                join(table.fields(), field -> field + " " + getColumnType(field, false)),
                table.getSortKey()));
    executeStatement(
        "INSERT INTO %s SELECT * FROM file($path$%s$path$, Parquet)".formatted(table.name(), file));
    executeStatement("OPTIMIZE TABLE " + table.name() + " FINAL");
  }

  @Override
  public String renderSql(PortableSql sql) {
    return sql.render(Dialect.CLICKHOUSE)
        + PORTABLE_SQL_SETTINGS
        + (sql.text().contains("GROUP BY") ? "" : ", aggregate_functions_null_for_empty = 1");
  }

  @Override
  public void finishCompaction() throws IOException, SQLException, InterruptedException {
    // One statement for a whole table would merge its partitions one at a time.
    List<List<@Nullable String>> partitions =
        executeQuery(
            "SELECT DISTINCT table, partition_id FROM system.parts WHERE active AND database = currentDatabase()",
            false);
    Workers.runTasks(
        clientCount,
        partitions.size(),
        index ->
            executeStatement(
                "OPTIMIZE TABLE `%s` PARTITION ID '%s' FINAL"
                    .formatted(partitions.get(index).getFirst(), partitions.get(index).getLast())));
  }

  @Override
  public String renderQuery(StructuredQuery query) {
    // Without the setting, an aggregate of no rows is 0 instead of NULL.
    return super.renderQuery(query)
        + (query.getKeys().isEmpty() ? " SETTINGS aggregate_functions_null_for_empty = 1" : "");
  }

  @Override
  public long getStoredBytes() throws IOException, SQLException {
    return queryLong("SELECT sum(bytes_on_disk) FROM system.parts WHERE active");
  }

  private void addSkipIndexes(List<String> elements, String type, Field... fields) {
    Stream.of(fields)
        .filter(dataset.getFields()::contains)
        .forEach(field ->
            elements.add("INDEX skip_%s %s TYPE %s GRANULARITY 1".formatted(field, field, type)));
  }

  /** Only sparse columns are Nullable, which is slower; a block of rows reveals which they are. */
  private boolean isSparse(Field field) {
    return LongStream.of(new GeneratedBlock(dataset, 0, 0, 10_000).getCodes(field))
        .anyMatch(code -> code == ValueType.NULL);
  }

  /** Uncompressed columns scan fastest. The milliseconds rule out a 32-bit time column. */
  private static String getColumnType(Field field, boolean isNullable) {
    String type =
        field.type().kind() == ValueType.Kind.TIMESTAMP
            ? "DateTime64(3, 'UTC')"
            : field.type().toSql();
    if (isNullable) {
      type = "Nullable(" + type + ")";
    }
    return (hasDictionary(field) ? "LowCardinality(" + type + ")" : type) + " CODEC(NONE)";
  }

  private static boolean hasDictionary(Field field) {
    return field.type().kind() == ValueType.Kind.TEXT && field.usage() == Field.Usage.DIMENSION;
  }

  private static final class Renderer extends SqlRenderer {
    @Override
    public String renderOutput(Output output) {
      return super.renderOutput(output).replace("count(*)", "count()");
    }

    @Override
    protected String renderTimeBucket(Output.TimeBucket bucket) {
      return switch (bucket) {
        case FIVE_MINUTES -> "toStartOfFiveMinutes(start_time)";
        case HOUR -> "toStartOfHour(start_time)";
        case DAY -> "toStartOfDay(start_time)";
      };
    }

    /** An unquoted fraction would be a Float64. */
    @Override
    public String renderLiteral(Field field, long code) {
      String literal = super.renderLiteral(field, code);
      return field.type().kind() == ValueType.Kind.DECIMAL ? "'" + literal + "'" : literal;
    }
  }
}
