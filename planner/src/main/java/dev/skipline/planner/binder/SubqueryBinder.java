package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.optimizer.RowEstimates;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.sql.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds a subquery in an expression, as a {@link SubqueryJoin} if it can and otherwise as a {@link
 * Correlation}. The result of an uncorrelated one becomes a constant; see {@link SubqueryResults}.
 */
final class SubqueryBinder {
  /** Above this estimate, the values of an IN may not fit in memory. Fewer prune, as a list. */
  private static final double MAX_LIST_VALUES = 500_000;

  private final ExpressionBinder outer;
  private final BindContext context;
  private final Node.Subquery subquery;
  private final Correlation correlation;
  private final List<DataType> types;
  private final List<StringType> stringTypes;
  private final boolean definesCommonTables;
  private final Plan checkedPlan;
  private final PlanContext checkedPlans;

  /** Checks {@code subquery} without running it. */
  SubqueryBinder(ExpressionBinder outer, Node.Subquery subquery) {
    this.outer = outer;
    this.subquery = subquery;
    context = outer.context;
    correlation = new Correlation(context, outer::findColumn);
    int commonTableCount = context.getCommonTableCount();
    Map.Entry<BoundQuery, PlanContext> binding =
        correlation.checkQuery(
            (pass, resolver) -> Map.entry(bindQuery(pass, resolver), pass.plans));
    BoundQuery checked = binding.getKey();
    checkedPlan = checked.plan();
    checkedPlans = binding.getValue();
    definesCommonTables = context.getCommonTableCount() > commonTableCount;
    types = Vectors.getTypes(checked.plan().outputs());
    stringTypes = checked.stringTypes();
    context.strings.resolveUntypedOutputs(checked);
    if (subquery.kind() == Node.SubqueryKind.SCALAR && types.size() == 1) {
      context.fractionDigits.copyDigits(checked.plan().outputs().getFirst(), subquery);
    }
  }

  boolean isCorrelated() {
    return correlation.isCorrelated();
  }

  /**
   * A CTE may read outer columns when it runs, which no plan shows. Joins precede the aggregates of
   * the outer query.
   */
  boolean mayBecomeJoin() {
    return !(isCorrelated() && definesCommonTables)
        && correlation.getOuterColumns().keySet().stream()
            .allMatch(Node.ColumnName.class::isInstance);
  }

  /** Binds {@code left IN (subquery)} as a join; returns null if its values should be a list. */
  @Nullable Expression bindLargeMembership(Node left, SubqueryJoins joins) {
    return types.size() == 1
            && !isCorrelated()
            && new RowEstimates(checkedPlans)
                    .estimateGroups(checkedPlan, List.copyOf(checkedPlan.outputs()))
                > MAX_LIST_VALUES
        ? new SubqueryJoin(outer, subquery, joins).bindMembership(left, outer::readsInputOnly)
        : null;
  }

  Expression bindSubquery() {
    if (subquery.kind() != Node.SubqueryKind.EXISTS && types.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    context.strings.setType(
        subquery,
        subquery.kind() == Node.SubqueryKind.EXISTS ? StringType.NONE : stringTypes.getFirst());
    SubqueryJoins joins = outer.findSubqueryJoins();
    if (joins != null
        && isCorrelated()
        && mayBecomeJoin()
        && outer.canJoinFor(correlation.getOuterColumns().keySet())
        && (subquery.kind() == Node.SubqueryKind.EXISTS
            || subquery.kind() == Node.SubqueryKind.SCALAR)) {
      Expression value = new SubqueryJoin(outer, subquery, joins).bindValue();
      if (value != null) {
        return value;
      }
    }
    DataType resultType =
        switch (subquery.kind()) {
          case EXISTS -> DataType.BOOLEAN;
          case SCALAR -> types.getFirst();
          case ARRAY, SET -> DataType.ofArray(types.getFirst());
        };
    Function<List<@Nullable Object>, Optional<Object>> results =
        correlation.defineResults(
            subquery,
            (pass, resolver) -> bindPlan(pass, resolver, types),
            rows -> Optional.ofNullable(convertResult(rows)));
    return correlation.bindCall(
        resultType, List.of(), arguments -> results.apply(arguments.values()).orElse(null));
  }

  /** Binds {@code (fields) IN (subquery)}. */
  Expression bindRowMembership(List<Node> fields) {
    if (fields.size() != types.size()) {
      throw SqlException.of(
          SqlState.SYNTAX_ERROR,
          "subquery has %d columns, but the row has %d",
          types.size(),
          fields.size());
    }
    List<Expression> operands = new ArrayList<>();
    List<DataType> columnTypes = new ArrayList<>();
    for (Expression value : outer.bindAll(fields)) {
      DataType type = types.get(operands.size());
      StringType leftType = context.strings.getType(fields.get(operands.size()));
      StringType rightType = stringTypes.get(operands.size());
      Expression field =
          type.elementType() == null
              ? context.strings.convertComparand(value, leftType, rightType)
              : context.strings.convertArrayComparand(value, leftType, rightType);
      DataType comparisonType =
          field.type().equals(DataType.UNKNOWN)
              ? Parameters.removeModifiers(type)
              : findComparisonType(field.type(), type);
      operands.add(context.createCast(field, comparisonType));
      boolean trimsColumn =
          rightType == StringType.BPCHAR
              || rightType.findComparisonType(leftType) == StringType.BPCHAR;
      columnTypes.add(trimsColumn ? StringType.BPCHAR.applyTo(comparisonType) : comparisonType);
    }
    Function<List<@Nullable Object>, RowSet> results =
        correlation.defineResults(
            subquery,
            (pass, resolver) -> bindPlan(pass, resolver, columnTypes),
            rows -> {
              correlation.addCharge(RowSet.estimateBytes(rows));
              return new RowSet(rows);
            });
    int outerCount = correlation.getOuterColumns().size();
    List<Expression> conjuncts = new ArrayList<>();
    if (correlation.isResultKnown()) {
      // The lists of each column's values follow from the test, and run on storage nodes.
      Batch rows = results.apply(List.of()).getRows();
      for (int index = 0; index < operands.size(); index++) {
        Expression operand = operands.get(index);
        if (operand.type().elementType() == null && !BrokerExpressions.requiresBroker(operand)) {
          List<@Nullable Object> values =
              Vectors.boxValues(rows.getColumn(index)).stream().distinct().toList();
          conjuncts.add(
              context.createCall(
                  "any", List.of(operand, new Constant(values, DataType.ofArray(operand.type())))));
        }
      }
    }
    conjuncts.add(
        correlation.bindCall(
            DataType.BOOLEAN,
            operands,
            arguments -> {
              List<@Nullable Object> values = arguments.values();
              return results
                  .apply(values.subList(0, outerCount))
                  .testMembership(values.subList(outerCount, values.size()));
            }));
    return context.createCall("and", conjuncts);
  }

  /** Unlike a UNION, a comparison converts a REAL and another kind of number to DOUBLE. */
  private DataType findComparisonType(DataType left, DataType right) {
    var _ =
        context.createCall(
            "=", List.of(context.createPlaceholder(left), context.createPlaceholder(right)));
    DataType type = context.factory.findCommonType(List.of(left, right));
    return type.equals(DataType.REAL) && !left.equals(right) ? DataType.DOUBLE : type;
  }

  private Plan bindPlan(
      BindContext pass, EnclosingScope.ColumnResolver resolver, List<DataType> resultTypes) {
    Plan plan = new QueryBinder(pass).castOutputs(bindQuery(pass, resolver), resultTypes);
    return switch (subquery.kind()) {
      case EXISTS -> new Plan.Limit(Plan.Project.selectColumns(plan, List.of()), 0, 1);
      case SCALAR -> new Plan.Limit(plan, 0, 2);
      case ARRAY -> plan;
      case SET -> Plan.Aggregate.removeDuplicates(plan);
    };
  }

  static SqlException createCardinalityError() {
    return new SqlException(
        SqlState.CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression");
  }

  private @Nullable Object convertResult(Batch rows) {
    return switch (subquery.kind()) {
      case EXISTS -> rows.rowCount() > 0;
      case ARRAY, SET -> correlation.boxRows(rows);
      case SCALAR -> {
        if (rows.rowCount() > 1) {
          throw createCardinalityError();
        }
        yield rows.rowCount() == 0 ? null : rows.getColumn(0).getValue(0);
      }
    };
  }

  private BoundQuery bindQuery(BindContext pass, EnclosingScope.ColumnResolver resolver) {
    return new QueryBinder(pass).bindQuery(subquery.query(), outer.createSubqueryScope(resolver));
  }
}
