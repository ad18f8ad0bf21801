package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.join.CodeArray;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A large join input with unique, dense integer keys, as a few bits for each integer from {@code
 * minKey} to {@code maxKey}. Scans evaluate the join as lookups in it.
 *
 * @param keyBitmap a {@link CodeArray} that marks the keys
 * @param columns the other columns, in the order of the input
 */
public record LookupTable(
    long minKey, long maxKey, long keyCount, VectorList keyBitmap, List<Column> columns) {

  /** {@code codes} is a {@link CodeArray} of 1-based indexes into {@code values}. */
  record Column(VectorList values, VectorList codes) {}

  /** Whether {@link #rewriteJoin} takes {@code join}. */
  static boolean supportsJoin(Plan.Join join) {
    JoinConditions conditions = JoinConditions.of(join);
    return !join.kind().readsBuildMatches()
        && conditions.rightKeys().size() == 1
        && conditions.rightKeys().getFirst() instanceof ColumnReference key
        && key.type().kind().isInteger()
        && (join.kind() == JoinKind.INNER || conditions.residuals().isEmpty())
        && join.conditions().stream().noneMatch(BrokerExpressions::requiresBroker);
  }

  /**
   * Returns a plan without {@code join}, whose right input has the {@code outputs} of this table.
   */
  Plan rewriteJoin(Plan.Join join, List<ColumnReference> outputs, ExpressionFactory factory) {
    JoinConditions conditions = JoinConditions.of(join);
    Expression probeKey = conditions.leftKeys().getFirst();
    Expression key = conditions.rightKeys().getFirst();
    Expression matches = createFilter(probeKey, key.type(), factory);
    if (join.kind() == JoinKind.ANTI) {
      matches =
          factory.createCall(
              "or", factory.createCall("is_null", probeKey), factory.createCall("not", matches));
    }
    Plan probe =
        join.kind() == JoinKind.LEFT
            ? join.left()
            : PredicatePushdown.pushPredicates(join.left(), Expressions.splitConjuncts(matches));
    if (!join.kind().returnsRightColumns()) {
      return probe;
    }
    Expression keyValue = factory.createCast(probeKey, key.type());
    if (join.kind() == JoinKind.LEFT) {
      keyValue =
          new Call("case", List.of(matches, keyValue, new Constant(null, key.type())), key.type());
    }
    var remainingColumns = columns.iterator();
    List<Expression> expressions = new ArrayList<>();
    for (ColumnReference output : outputs) {
      expressions.add(
          output.equals(key)
              ? keyValue
              : createLookup(probeKey, remainingColumns.next(), output.type()));
    }
    Plan joined = Plan.Project.appendColumns(probe, expressions, outputs);
    return conditions.residuals().isEmpty()
        ? joined
        : new Plan.Selection(joined, conditions.residuals());
  }

  private Expression createFilter(
      Expression probeKey, DataType keyType, ExpressionFactory factory) {
    List<Expression> tests = new ArrayList<>();
    tests.add(factory.createCall(">=", probeKey, new Constant(minKey, keyType)));
    tests.add(factory.createCall("<=", probeKey, new Constant(maxKey, keyType)));
    if (keyCount <= maxKey - minKey) {
      tests.add(
          factory.createCall(
              "=",
              new KeyLookup.Direct(probeKey, keyBitmap, minKey, 1).toCall(),
              new Constant(1L, DataType.INTEGER)));
    }
    return Expressions.combineConjuncts(tests);
  }

  private Expression createLookup(Expression probeKey, Column column, DataType type) {
    int width = CodeArray.computeWidth(column.values.size());
    return JoinKeys.createSubscript(
        column.values, new KeyLookup.Direct(probeKey, column.codes, minKey, width), type);
  }

  private List<VectorList> listArrays() {
    List<VectorList> arrays = new ArrayList<>(List.of(keyBitmap));
    columns.forEach(column -> arrays.addAll(List.of(column.values, column.codes)));
    return arrays;
  }

  public long estimateBytes() {
    return listArrays().stream().mapToLong(VectorList::estimateBytes).sum();
  }

  /**
   * Returns this table as one row, for a cache. It shares the arrays, and with them their digests.
   */
  public Batch toRow() {
    List<Vector> fields = new ArrayList<>();
    List.of(minKey, maxKey, keyCount)
        .forEach(number -> fields.add(LongVector.of(new long[] {number})));
    listArrays().forEach(array -> fields.add(new ObjectVector(1, new Object[] {array}, null)));
    return new Batch(1, fields);
  }

  /** The inverse of {@link #toRow}. */
  public static LookupTable fromRow(Batch row) {
    List<Object> fields =
        row.columns().stream().map(field -> Objects.requireNonNull(field.getValue(0))).toList();
    List<Column> columns = new ArrayList<>();
    for (int index = 4; index < fields.size(); index += 2) {
      columns.add(new Column((VectorList) fields.get(index), (VectorList) fields.get(index + 1)));
    }
    return new LookupTable(
        (Long) fields.get(0),
        (Long) fields.get(1),
        (Long) fields.get(2),
        (VectorList) fields.get(3),
        columns);
  }
}
