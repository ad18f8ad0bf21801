package dev.skipline.benchmark.data;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The 24 tables of TPC-DS, from Trino's port of dsdgen. Strings are text, without padding. */
public final class TpcdsTables {
  /** TPC-H has a table named {@code customer} too. */
  public static final String CUSTOMER_TABLE = "tpcds_customer";

  private TpcdsTables() {}

  /** A table supports one iteration at a time, and a block's text expires with the next block. */
  public static List<GeneratedTable> createTables(double scaleFactor) {
    return Table.getBaseTables().stream()
        .filter(table -> table != Table.DBGEN_VERSION)
        .map(table -> createTable(table, scaleFactor))
        .toList();
  }

  private static GeneratedTable createTable(Table table, double scaleFactor) {
    List<String> blockTexts = new ArrayList<>();
    List<Field> fields =
        Stream.of(table.getColumns())
            .map(column ->
                Field.ofIdentifier(
                    column.getName(), convertType(column.getType(), blockTexts), (_, _) -> {}))
            .toList();
    Session session = Session.getDefaultSession().withScale(scaleFactor).withTable(table);
    return new GeneratedTable(
        table == Table.CUSTOMER ? CUSTOMER_TABLE : table.getName(),
        fields,
        () ->
            Iterators.transform(
                Iterators.partition(
                    Iterables.concat(Results.constructResults(table, session)).iterator(),
                    Dataset.BLOCK_ROW_COUNT),
                rows -> {
                  blockTexts.clear();
                  GeneratedBlock block =
                      new GeneratedBlock(GeneratedTable.FIXED_SEED, 0, 0, rows.size());
                  for (Field field : fields) {
                    int index = fields.indexOf(field);
                    block.withCodes(
                        field,
                        rows.stream()
                            .mapToLong(row -> encodeValue(row.get(index), field.type(), blockTexts))
                            .toArray());
                  }
                  return block;
                }));
  }

  private static ValueType convertType(ColumnType type, List<String> blockTexts) {
    return switch (type.getBase()) {
      case IDENTIFIER, INTEGER -> ValueType.INTEGER;
      case DATE -> ValueType.DATE;
      case DECIMAL -> ValueType.of(ValueType.Kind.DECIMAL, 100);
      case VARCHAR, CHAR, TIME -> ValueType.ofText(code -> blockTexts.get((int) code));
    };
  }

  private static long encodeValue(@Nullable String text, ValueType type, List<String> blockTexts) {
    if (text == null) {
      return ValueType.NULL;
    }
    return switch (type.kind()) {
      case INTEGER -> Integer.parseInt(text);
      case DATE -> LocalDate.parse(text).toEpochDay();
      case DECIMAL -> new BigDecimal(text).movePointRight(2).longValueExact();
      default -> {
        blockTexts.add(text);
        yield blockTexts.size() - 1L;
      }
    };
  }
}
