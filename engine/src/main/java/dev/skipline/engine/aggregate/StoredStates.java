package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import java.util.List;

/**
 * Converts between the columns of partial batches and those of a rollup. They are the same, except
 * that a rollup stores a NUMERIC as its text, which keeps every digit and the scale.
 */
public final class StoredStates {

  /** The protocol version from which a rollup may have NUMERIC states. */
  public static final int NUMERIC_FEATURE_LEVEL = 5;

  private StoredStates() {}

  /** Whether a state column of {@code call} is stored as text. */
  public static boolean hasNumericState(AggregateCall call) {
    return AggregateStates.getStateTypes(call).contains(DataType.NUMERIC);
  }

  public static DataType getStoredType(DataType partialType) {
    return partialType.equals(DataType.NUMERIC) ? DataType.TEXT : partialType;
  }

  /** Returns the values of {@code partialType} in the rollup's column {@code columnId}. */
  public static Expression createReader(int columnId, DataType partialType) {
    Expression column = new Expression.ColumnReference(columnId, getStoredType(partialType));
    return column.type().equals(partialType) ? column : createCast(column, partialType);
  }

  /** Returns the values of {@code partialType} that {@code stored} holds. */
  public static Vector decodeColumn(Vector stored, DataType partialType) {
    return ExpressionEvaluator.evaluate(createReader(0, partialType), _ -> stored, stored.size());
  }

  /** Returns {@code partial}, whose only objects are NUMERIC states, in its stored form. */
  public static Batch encodeBatch(Batch partial) {
    return new Batch(
        partial.rowCount(), partial.columns().stream().map(StoredStates::encodeColumn).toList());
  }

  private static Vector encodeColumn(Vector column) {
    return column instanceof ObjectVector
        ? ExpressionEvaluator.evaluate(
            createCast(new Expression.ColumnReference(0, DataType.NUMERIC), DataType.TEXT),
            _ -> column,
            column.size())
        : column;
  }

  private static Expression createCast(Expression value, DataType type) {
    return new Expression.Call("cast", List.of(value), type);
  }
}
