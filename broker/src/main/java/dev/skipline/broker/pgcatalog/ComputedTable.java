package dev.skipline.broker.pgcatalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import dev.skipline.core.access.Rights;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.operator.RowCollector;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.spill.RowBuffer;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows the broker computes for each statement.
 *
 * @param source also gets the rights of the reader, who is the owner if a view reads the table
 */
public record ComputedTable(
    String schema,
    String name,
    List<Column> columns,
    BiFunction<CatalogSession, Rights, Stream<List<@Nullable Object>>> source) {
  /** Rows are boxed, and not yet charged, in blocks of this size. */
  private static final int BLOCK_ROW_COUNT = 256;

  private static final Pattern COLUMN = Pattern.compile("(\\w+) ([^=]+?)(?: = ?(.*))?");

  public static ComputedTable of(VirtualTable table) {
    return new ComputedTable(
        table.schemaName(),
        table.name(),
        table.columns(),
        (session, reader) -> table.source().streamRows(session.getSnapshot(), reader));
  }

  /**
   * Defines a table.
   *
   * @param columnList items {@code name type [= constant]}, separated by commas
   * @param source gives the leading columns of each row; the others hold their constant or NULL
   */
  public static ComputedTable define(
      String schema,
      String name,
      String columnList,
      Function<CatalogSession, Stream<List<@Nullable Object>>> source) {
    TextFormat format = TextFormat.UTC;
    List<Column> columns = new ArrayList<>();
    List<@Nullable Object> constants = new ArrayList<>();
    for (String item : Splitter.on(',').trimResults().split(columnList)) {
      Matcher matcher = COLUMN.matcher(item);
      checkArgument(matcher.matches(), "malformed column definition: %s", item);
      DataType type =
          matcher.group(2).equals("name")
              ? DataType.NAME
              : SqlParser.parseType(matcher.group(2)).type();
      columns.add(new Column(columns.size() + 1, matcher.group(1), type));
      constants.add(matcher.group(3) == null ? null : format.parseValue(type, matcher.group(3)));
    }
    return new ComputedTable(
        schema,
        name,
        columns,
        (session, _) ->
            source
                .apply(session)
                .map(row ->
                    PlanExpressions.concatenate(
                        row, constants.subList(row.size(), constants.size()))));
  }

  /** Returns a row of boxed values, converting each {@link Boolean} and {@link Integer}. */
  public static List<@Nullable Object> createRow(@Nullable Object... values) {
    List<@Nullable Object> row = new ArrayList<>(values.length);
    for (Object value : values) {
      row.add(BrokerFunction.boxValue(value));
    }
    return row;
  }

  /** Computes the rows, which stay charged until {@code memory} is closed. */
  public Batch readRows(CatalogSession session, Rights reader, MemoryBudget memory) {
    List<DataType> types = columns.stream().map(Column::type).toList();
    Batch rows;
    try (RowBuffer buffer = new RowBuffer(types, memory)) {
      List<List<@Nullable Object>> block = new ArrayList<>();
      // An iterator would buffer each inner stream of a flatMap.
      source
          .apply(session, reader)
          .forEachOrdered(row -> {
            if (block.size() == BLOCK_ROW_COUNT) {
              Cancellation.checkCurrent();
              buffer.addBatch(RowCollector.buildBatch(types, block));
              block.clear();
            }
            block.add(row);
          });
      buffer.addBatch(RowCollector.buildBatch(types, block));
      rows = buffer.drainRows();
    }
    memory.reserveBytes(rows.estimateBytes());
    return rows;
  }

  public RelationName getFullName() {
    return new RelationName(schema, name);
  }
}
