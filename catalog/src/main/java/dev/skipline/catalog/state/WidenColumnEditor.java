package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import java.util.Optional;
import java.util.stream.Stream;

/** Changes the type of a column to one with the same representation, so its files stay valid. */
final class WidenColumnEditor {
  private WidenColumnEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.WidenColumn change) {
    TableSchema schema = editor.getTable(change.tableId()).schema();
    Column column = ColumnRules.getColumn(schema, change.columnId());
    Column widened = column.withType(change.type(), change.fractionDigits());
    Optional<String> reader =
        Stream.concat(
                new ViewGraph(editor)
                    .selectViews(view -> view.readsColumn(schema.name(), column.id())).stream(),
                ColumnRules.listDependentProjections(schema, column.id()).stream()
                    .filter(Projection.Rollup.class::isInstance)
                    .map(Projection::name))
            .findFirst();
    if (reader.isPresent()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \"%s\", which view \"%s\" uses",
          column.name(),
          reader.get());
    }
    if (!keepsStoredValues(column.type(), widened.type())
        || countFractionDigits(widened) < countFractionDigits(column)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "changing column \"%s\" from %s to %s would rewrite its values, which is not supported; copy the rows to a new table",
          column.name(),
          describeType(column),
          describeType(widened));
    }
    ColumnRules.replaceColumn(editor, schema.id(), widened);
  }

  private static int countFractionDigits(Column column) {
    return requireNonNullElse(column.fractionDigits(), Integer.MAX_VALUE);
  }

  private static String describeType(Column column) {
    return column.fractionDigits() == null
        ? column.type().toString()
        : column.type() + " with " + column.fractionDigits() + " fraction digits";
  }

  private static boolean keepsStoredValues(DataType type, DataType newType) {
    boolean keepsDigits =
        newType.scale() == type.scale() && newType.getIntegerDigits() >= type.getIntegerDigits();
    return switch (newType.kind()) {
      case SMALLINT, INTEGER, BIGINT -> type.kind().isInteger() && keepsDigits;
      case DECIMAL -> (type.kind().isInteger() || type.kind() == TypeKind.DECIMAL) && keepsDigits;
      case WIDE_DECIMAL -> type.kind() == TypeKind.WIDE_DECIMAL && keepsDigits;
      case DOUBLE -> type.kind().isFloatingPoint();
      // A cast to char(n) would remove trailing spaces.
      case TEXT ->
          type.kind() == TypeKind.TEXT
              && (type.hasBlankPadding() || !newType.hasBlankPadding())
              && getMaxLength(newType) >= getMaxLength(type);
      default -> type.equals(newType);
    };
  }

  private static int getMaxLength(DataType type) {
    return type.precision() == 0 ? Integer.MAX_VALUE : type.precision();
  }
}
