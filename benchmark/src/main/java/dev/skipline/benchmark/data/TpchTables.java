package dev.skipline.benchmark.data;

import com.google.common.collect.Iterators;
import dev.skipline.benchmark.data.ValueType.Kind;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/** The eight tables of TPC-H, from Trino's port of dbgen. Money and quantities are decimals. */
public final class TpchTables {
  private static final Pattern HIGH_CARDINALITY_TEXT =
      Pattern.compile(".*_(comment|address|phone)|[cps]_name");

  private TpchTables() {}

  /** A table supports one iteration at a time, and a block's text expires with the next block. */
  public static List<GeneratedTable> createTables(double scaleFactor) {
    return TpchTable.getTables().stream().map(table -> createTable(table, scaleFactor)).toList();
  }

  private record Column<E>(Field field, ToLongFunction<E> encoder) {}

  private static <E extends TpchEntity> GeneratedTable createTable(
      TpchTable<E> table, double scaleFactor) {
    List<String> blockTexts = new ArrayList<>();
    List<Column<E>> columns =
        table.getColumns().stream().map(column -> createColumn(column, blockTexts)).toList();
    return new GeneratedTable(
        table.getTableName(),
        columns.stream().map(Column::field).toList(),
        () ->
            Iterators.transform(
                Iterators.partition(
                    table.createGenerator(scaleFactor, 1, 1).iterator(), Dataset.BLOCK_ROW_COUNT),
                rows -> {
                  blockTexts.clear();
                  GeneratedBlock block =
                      new GeneratedBlock(GeneratedTable.FIXED_SEED, 0, 0, rows.size());
                  for (Column<E> column : columns) {
                    block.withCodes(
                        column.field(), rows.stream().mapToLong(column.encoder()).toArray());
                  }
                  return block;
                }));
  }

  private static <E extends TpchEntity> Column<E> createColumn(
      TpchColumn<E> column, List<String> blockTexts) {
    String name = column.getColumnName();
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> new Column<>(createField(name, ValueType.BIGINT), column::getIdentifier);
      case INTEGER -> new Column<>(createField(name, ValueType.INTEGER), column::getInteger);
      case DATE -> new Column<>(createField(name, ValueType.DATE), column::getDate);
      case DOUBLE ->
          new Column<>(
              createField(name, ValueType.of(Kind.DECIMAL, 100)),
              row -> Math.round(column.getDouble(row) * 100));
      case VARCHAR ->
          HIGH_CARDINALITY_TEXT.matcher(name).matches()
              ? new Column<>(
                  createField(name, ValueType.ofText(code -> blockTexts.get((int) code))),
                  row -> appendText(blockTexts, column.getString(row)))
              : createDictionaryColumn(column);
    };
  }

  private static <E extends TpchEntity> Column<E> createDictionaryColumn(TpchColumn<E> column) {
    List<String> texts = new ArrayList<>();
    Map<String, Integer> codes = new HashMap<>();
    return new Column<>(
        Field.ofDimension(
            column.getColumnName(), ValueType.ofText(code -> texts.get((int) code)), (_, _) -> {}),
        row -> codes.computeIfAbsent(column.getString(row), text -> appendText(texts, text)));
  }

  private static Field createField(String name, ValueType type) {
    return Field.ofIdentifier(name, type, (_, _) -> {});
  }

  private static int appendText(List<String> texts, String text) {
    texts.add(text);
    return texts.size() - 1;
  }
}
