package dev.skipline.planner.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.sql.Node;
import dev.skipline.sql.OrderItem;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.SqlLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds WITH, set operations, VALUES, LIMIT and OFFSET. */
final class QueryBinder {
  private final BindContext context;

  QueryBinder(BindContext context) {
    this.context = context;
  }

  BoundQuery bindQuery(Query query, EnclosingScope outer) {
    context.enterNode();
    EnclosingScope enclosing = outer;
    for (Query.CommonTable commonTable : query.commonTables()) {
      enclosing =
          enclosing.addCommonTable(
              commonTable.name(),
              new CommonTableBinding(commonTable, enclosing, context)::bindReference);
    }
    BoundQuery bound =
        switch (query.body()) {
          case QueryBody.Select select -> {
            Relation input =
                select.from() == null
                    ? Relation.SINGLE_ROW
                    : new FromBinder(context, enclosing, query).bindItem(select.from());
            yield new SelectBinder(
                    context,
                    select,
                    input,
                    enclosing,
                    query.limit() != null && query.order().isEmpty())
                .bindSelect(query.order());
          }
          case QueryBody.Values values ->
              sortOutputs(bindValues(values, enclosing), query.order(), enclosing);
          case QueryBody.SetOperation operation ->
              sortOutputs(bindSetOperation(operation, enclosing), query.order(), enclosing);
        };
    if (query.limit() != null || query.offset() != null) {
      context.markUnrepeatable();
      long offset = bindRowCount(query.offset(), "OFFSET", 0, enclosing);
      long count = bindRowCount(query.limit(), "LIMIT", ScanOutput.NO_LIMIT, enclosing);
      bound = context.replacePlan(bound, VolatileOutputs.addLimit(bound.plan(), offset, count));
    }
    context.exitNode();
    return bound;
  }

  /** Returns a plan that converts the outputs of {@code query} to {@code types}. */
  Plan castOutputs(BoundQuery query, List<DataType> types) {
    return context.plans.createProject(query.plan(), castAll(listOutputValues(query), types));
  }

  private long bindRowCount(
      @Nullable Node node, String clause, long defaultCount, EnclosingScope enclosing) {
    Long count =
        node == null
            ? null
            : new ExpressionBinder(context, Relation.SINGLE_ROW, enclosing, clause)
                .bindInteger(node);
    if (count != null && count < 0) {
      throw SqlException.of(
          clause.equals("LIMIT")
              ? SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE
              : SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
          "%s must not be negative",
          clause);
    }
    return count == null ? defaultCount : count;
  }

  private BoundQuery sortOutputs(
      BoundQuery query, List<OrderItem> order, EnclosingScope enclosing) {
    return order.isEmpty()
        ? query
        : new SelectBinder(
                context,
                QueryBody.Select.ofColumns(null, List.of()),
                Relation.of(query, null),
                enclosing,
                false)
            .bindSelect(order);
  }

  private BoundQuery bindValues(QueryBody.Values values, EnclosingScope enclosing) {
    ExpressionBinder binder =
        new ExpressionBinder(context, Relation.SINGLE_ROW, enclosing, "VALUES");
    List<List<Expression>> rows = values.rows().stream().map(binder::bindAll).toList();
    List<DataType> types = findColumnTypes(rows, "VALUES lists must all be the same length");
    List<List<StringType>> sourceTypes =
        Lists.transform(values.rows(), row -> Lists.transform(row, context.strings::getType));
    List<StringType> stringTypes = findStringTypes(sourceTypes, types);
    List<List<Expression>> typedRows =
        IntStream.range(0, rows.size())
            .mapToObj(index ->
                castAll(
                    convertStrings(rows.get(index), sourceTypes.get(index), stringTypes), types))
            .toList();
    List<String> names =
        IntStream.rangeClosed(1, types.size()).mapToObj(number -> "column" + number).toList();
    List<ColumnReference> outputs = context.plans.allocateColumns(typedRows.getFirst());
    context.fractionDigits.mergeRows(values.rows(), outputs);
    return new BoundQuery(new Plan.Values(typedRows, outputs), names, Map.of(), stringTypes);
  }

  private BoundQuery bindSetOperation(QueryBody.SetOperation operation, EnclosingScope enclosing) {

    List<BoundQuery> operands = new ArrayList<>();
    for (Query operand : operation.operands()) {
      operands.add(bindQuery(operand, enclosing));
    }
    return combineOperands(operation.operator(), operands);
  }

  /** Counts the leading operands that a later one converts to a type in which values can merge. */
  private static int countOperandsBeforeLossyCast(List<BoundQuery> operands, List<DataType> types) {
    List<List<Expression>> rows = operands.stream().map(QueryBinder::listOutputValues).toList();
    return IntStream.range(0, types.size())
        .map(column -> {
          TypeKind kind = getScalarKind(types.get(column));
          int index = Iterables.indexOf(rows, row -> getScalarKind(row.get(column).type()) == kind);
          return (kind.isFloatingPoint() || kind == TypeKind.TIMESTAMPTZ)
                  && index
                      > Iterables.indexOf(
                          rows, row -> !row.get(column).type().equals(DataType.UNKNOWN))
              ? index
              : 0;
        })
        .max()
        .orElseThrow();
  }

  private static TypeKind getScalarKind(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type).kind();
  }

  private BoundQuery combineOperands(QueryBody.SetOperator operator, List<BoundQuery> operands) {
    List<DataType> types =
        findColumnTypes(
            operands.stream().map(QueryBinder::listOutputValues).toList(),
            "each query of a set operation must have the same number of columns");
    int leadingCount = countOperandsBeforeLossyCast(operands, types);
    if (leadingCount > 1) {
      return combineOperands(
          operator,
          PlanExpressions.concatenate(
              List.of(combineOperands(operator, operands.subList(0, leadingCount))),
              operands.subList(leadingCount, operands.size())));
    }
    boolean comparesOperands =
        operator != QueryBody.SetOperator.UNION && operator != QueryBody.SetOperator.UNION_ALL;
    // Operands are combined in pairs, and two untyped ones give text.
    List<List<StringType>> sourceTypes =
        operands.stream().map(QueryBinder::listStringTypes).toList();
    List<StringType> pairTypes = findStringTypes(sourceTypes.stream().limit(2).toList(), types);
    List<StringType> stringTypes =
        findStringTypes(PlanExpressions.concatenate(List.of(pairTypes), sourceTypes), types);
    List<Plan> branches = new ArrayList<>();
    for (BoundQuery operand : operands) {
      List<StringType> operandTypes = listStringTypes(operand);
      pairTypes = findStringTypes(List.of(pairTypes, operandTypes), types);
      List<Expression> pairValues =
          castAll(convertStrings(listOutputValues(operand), operandTypes, pairTypes), types);
      List<Expression> values = castAll(convertStrings(pairValues, pairTypes, stringTypes), types);
      if (comparesOperands) {
        values.add(new Constant((long) branches.size(), DataType.BIGINT));
      }
      Plan branch = context.plans.createProject(operand.plan(), values);
      branches.add(
          operator == QueryBody.SetOperator.INTERSECT || operator == QueryBody.SetOperator.EXCEPT
              ? Plan.Aggregate.removeDuplicates(branch)
              : branch);
    }
    Plan plan =
        new Plan.Union(branches, context.plans.allocateColumns(branches.getFirst().outputs()));
    if (comparesOperands) {
      plan = compareOperands(plan, operator, operands.size());
    } else if (operator == QueryBody.SetOperator.UNION) {
      plan = Plan.Aggregate.removeDuplicates(plan);
    }
    context.fractionDigits.mergeRows(
        Lists.transform(operands, operand -> operand.plan().outputs()), plan.outputs());
    return new BoundQuery(plan, operands.getFirst().names(), Map.of(), stringTypes);
  }

  /**
   * Computes INTERSECT or EXCEPT from the number of each row's copies in each operand.
   *
   * @param union the rows of all operands, with the operand's index as the last column
   */
  private Plan compareOperands(Plan union, QueryBody.SetOperator operator, int operandCount) {
    List<ColumnReference> columns = union.outputs().subList(0, union.outputs().size() - 1);
    boolean intersects =
        operator == QueryBody.SetOperator.INTERSECT
            || operator == QueryBody.SetOperator.INTERSECT_ALL;
    List<AggregateCall> aggregates = new ArrayList<>();
    // EXCEPT counts the operands after the first together.
    for (long index = 0; index < (intersects ? operandCount : 2); index++) {
      Expression filter =
          context.createCall(
              intersects || index == 0 ? "=" : ">=",
              List.of(union.outputs().getLast(), new Constant(index, DataType.BIGINT)));
      aggregates.add(context.factory.createAggregate("count", List.of(), false, filter));
    }
    List<ColumnReference> counts =
        aggregates.stream().map(call -> context.plans.allocateColumn(call.type())).toList();
    Plan groups =
        new Plan.Aggregate(
            union,
            new ScanOutput.Groups(List.copyOf(columns), aggregates),
            PlanExpressions.concatenate(columns, counts));
    Expression zero = new Constant(0L, DataType.BIGINT);
    Expression copyCount = context.createCall(intersects ? "least" : "-", List.copyOf(counts));
    Expression condition =
        operator == QueryBody.SetOperator.EXCEPT
            ? context.createCall("=", List.of(counts.getLast(), zero))
            : context.createCall(">", List.of(copyCount, zero));
    Plan rows = new Plan.Selection(groups, List.of(condition));
    if (operator == QueryBody.SetOperator.INTERSECT_ALL
        || operator == QueryBody.SetOperator.EXCEPT_ALL) {
      Expression series =
          SetFunctions.bindArray(
              "generate_series", List.of(new Constant(1L, DataType.BIGINT), copyCount), context);
      rows =
          new Plan.Unnest(
              rows, List.of(series), List.of(SetFunctions.allocateElement(series, context)));
    }
    return Plan.Project.selectColumns(rows, columns);
  }

  static List<Expression> listOutputValues(BoundQuery query) {
    List<Expression> values = new ArrayList<>(query.plan().outputs());
    query.untypedValues().forEach(values::set);
    return values;
  }

  private List<DataType> findColumnTypes(List<List<Expression>> rows, String widthError) {
    int width = rows.getFirst().size();
    if (width == 0 || rows.stream().anyMatch(row -> row.size() != width)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, widthError);
    }
    SqlLimits.checkCount(width, SqlLimits.MAX_COLUMNS, "result columns");
    return IntStream.range(0, width)
        .mapToObj(column -> rows.stream().map(row -> row.get(column).type()).toList())
        .map(
            types -> ObjectIdentifiers.findCommonType(types, context.factory.findCommonType(types)))
        .toList();
  }

  /** Returns the string types of {@link #listOutputValues}. */
  private static List<StringType> listStringTypes(BoundQuery query) {
    List<StringType> types = new ArrayList<>(query.stringTypes());
    query.untypedValues().keySet().forEach(index -> types.set(index, StringType.NONE));
    return types;
  }

  private static List<StringType> findStringTypes(
      List<List<StringType>> rows, List<DataType> columnTypes) {
    return IntStream.range(0, columnTypes.size())
        .mapToObj(column ->
            StringType.of(columnTypes.get(column)) == StringType.NONE
                ? StringType.NONE
                : StringType.findCommonType(Lists.transform(rows, row -> row.get(column))))
        .toList();
  }

  private List<Expression> convertStrings(
      List<Expression> values, List<StringType> sources, List<StringType> targets) {
    return IntStream.range(0, values.size())
        .mapToObj(index ->
            context.strings.convertValue(values.get(index), sources.get(index), targets.get(index)))
        .toList();
  }

  private List<Expression> castAll(List<Expression> values, List<DataType> types) {
    List<Expression> converted = new ArrayList<>(values.size());
    for (Expression value : values) {
      converted.add(context.createCast(value, types.get(converted.size())));
    }
    return converted;
  }
}
