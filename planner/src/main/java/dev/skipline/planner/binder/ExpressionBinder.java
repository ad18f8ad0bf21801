package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.sql.Node;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of the expressions in one clause. */
final class ExpressionBinder {
  /** When a clause is evaluated, which decides the calls that it may contain. */
  enum Stage {
    INPUT,
    /** Aggregates are allowed. */
    GROUPED,
    /** Window and set-returning functions are allowed too. */
    PROJECTION
  }

  private static final Set<String> COMPARISON_OPERATORS =
      Set.of("=", "<>", "!=", "<", "<=", ">", ">=", "in", "is_distinct");

  /** These see the trailing spaces of a CHAR(n). */
  private static final Set<String> PATTERN_OPERATORS =
      Set.of("like", "ilike", "~", "~*", "!~", "!~*");

  final BindContext context;
  final EnclosingScope enclosing;

  private final Relation input;
  private final String clause;
  private final Stage stage;
  private final @Nullable DeferredCalls calls;

  /** The values of the operands that the enclosing shorthand repeats. */
  private final IdentityHashMap<Node, Expression> sharedOperands = new IdentityHashMap<>();

  private @Nullable SubqueryJoins joins;
  private @Nullable Map<Node, Expression> sharedSubqueries;
  private int variableCount;
  private boolean readsInputColumn;
  private boolean readsOuterColumn;

  /** {@code clause} names the position in error messages. */
  ExpressionBinder(BindContext context, Relation input, EnclosingScope enclosing, String clause) {
    this(context, input, enclosing, clause, Stage.INPUT, null);
  }

  private ExpressionBinder(
      BindContext context,
      Relation input,
      EnclosingScope enclosing,
      String clause,
      Stage stage,
      @Nullable DeferredCalls calls) {
    this.context = context;
    this.input = input;
    this.enclosing = enclosing;
    this.clause = clause;
    this.stage = stage;
    this.calls = calls;
  }

  /**
   * Returns a binder over the same columns that adds the calls of {@code newStage} to {@code
   * target}.
   */
  ExpressionBinder allowCalls(DeferredCalls target, Stage newStage, String newClause) {
    return new ExpressionBinder(context, input, enclosing, newClause, newStage, target)
        .allowJoins(joins)
        // A subquery in an aggregate's argument may become a join, whose column the groups lack.
        .shareSubqueries(newStage == Stage.INPUT ? null : sharedSubqueries);
  }

  /** Binds equal subqueries that are not volatile to one expression, which {@code values} holds. */
  ExpressionBinder shareSubqueries(@Nullable Map<Node, Expression> values) {
    sharedSubqueries = values;
    return this;
  }

  /** Lets this binder replace subqueries by joins, which it adds to {@code target}. */
  ExpressionBinder allowJoins(@Nullable SubqueryJoins target) {
    joins = target;
    return this;
  }

  /** Returns null if a subquery at this position cannot become a join. */
  @Nullable SubqueryJoins findSubqueryJoins() {
    return context.executing && joins != null && joins.acceptsJoin(stage) ? joins : null;
  }

  /** Binds {@code node}; a string literal, NULL or parameter may keep the type UNKNOWN. */
  Expression bindExpression(Node node) {
    Expression shared = sharedOperands.get(node);
    if (shared != null) {
      context.countCalls(shared);
      return shared;
    }
    context.enterNode();
    int volatileCount = context.getVolatileCount();
    Expression expression =
        switch (node) {
          case Node.ColumnName name -> bindColumn(name);
          case Node.Literal(Constant value) -> value;
          case Node.NumberLiteral(String text) -> context.factory.createNumericLiteral(text);
          case Node.Operation(String name, List<Node> operands) ->
              bindOperation(name, bindOperands(name, operands));
          case Node.FunctionCall call -> bindFunction(call);
          case Node.Cast cast -> bindCast(bindExpression(cast.operand()), cast.target());
          case Node.Placeholder(int number) -> context.parameters.bindParameter(number);
          case Node.Shorthand(List<Node> operands, Node expansion) ->
              bindSharing(operands, () -> bindExpression(expansion));
          case Node.Quantified(
                  String operator,
                  boolean all,
                  Node.RowConstructor row,
                  Node.Subquery subquery)
              when subquery.kind() == Node.SubqueryKind.SET
                  && operator.equals(all ? "<>" : "=") -> {
            Expression membership =
                new SubqueryBinder(this, subquery).bindRowMembership(row.fields());
            yield all ? context.createCall("not", List.of(membership)) : membership;
          }
          case Node.Quantified quantified ->
              bindSharing(List.of(quantified.left()), () -> bindQuantified(quantified));
          case Node.Subquery subquery -> new SubqueryBinder(this, subquery).bindSubquery();
          case Node.FieldAccess access ->
              SetFunctions.bindField(bindExpression(access.operand()), access.field(), context);
          case Node.RowConstructor _, Node.Star _ ->
              throw SqlErrors.createUnsupportedError("a row value in this position");
        };
    context.exitNode();
    if (sharedSubqueries != null
        && (node instanceof Node.Subquery || node instanceof Node.Quantified)
        && variableCount == 0
        && context.getVolatileCount() == volatileCount) {
      return sharedSubqueries.computeIfAbsent(node, _ -> expression);
    }
    return expression;
  }

  /** Runs {@code binder} so that all its uses of one of {@code operands} have the same value. */
  private Expression bindSharing(List<Node> operands, Supplier<Expression> binder) {
    List<Node> added = new ArrayList<>();
    SequencedMap<Expression, Expression> valuesByVariable = new LinkedHashMap<>();
    for (Node operand : operands) {
      Expression value = bindExpression(operand);
      // An untyped literal or parameter takes its type from each use.
      if (value.type().equals(DataType.UNKNOWN) || sharedOperands.containsKey(operand)) {
        continue;
      }
      if (BrokerExpressions.isVolatile(value)) {
        Expression variable = BrokerExpressions.createVariable(variableCount++, value.type());
        valuesByVariable.put(variable, value);
        value = variable;
      }
      sharedOperands.put(operand, value);
      added.add(operand);
    }
    Expression result = binder.get();
    added.forEach(sharedOperands::remove);
    variableCount -= valuesByVariable.size();
    for (var entry : valuesByVariable.reversed().entrySet()) {
      result = BrokerExpressions.createLet(entry.getKey(), entry.getValue(), result);
    }
    return result;
  }

  List<Expression> bindAll(List<Node> nodes) {
    List<Expression> expressions = new ArrayList<>(nodes.size());
    for (Node node : nodes) {
      expressions.add(bindExpression(node));
    }
    return expressions;
  }

  private List<Expression> bindOperands(String operator, List<Node> nodes) {
    List<Expression> operands = bindAll(nodes);
    if (COMPARISON_OPERATORS.contains(operator)
        && operands.stream().anyMatch(operand -> operand.type().hasBlankPadding())) {
      for (int index = 0; index < nodes.size(); index++) {
        operands.set(index, restoreVarchar(nodes.get(index), operands.get(index)));
      }
    }
    return operands;
  }

  /**
   * String parameters and casts to VARCHAR are bound as TEXT. Beside a CHAR(n) they need the type
   * VARCHAR, so that their trailing spaces are ignored.
   */
  Expression restoreVarchar(Node node, Expression value) {
    if (node instanceof Node.Placeholder
        || (node instanceof Node.Cast cast && cast.target().name().equals("varchar"))) {
      if (value.type().equals(DataType.TEXT)) {
        return context.createCast(value, DataType.UNLIMITED_VARCHAR);
      }
      if (DataType.TEXT.equals(value.type().elementType())) {
        return context.createCast(value, DataType.ofArray(DataType.UNLIMITED_VARCHAR));
      }
    }
    return value;
  }

  /** Binds {@code node} where no context decides its type. */
  Expression bindValue(Node node) {
    return context.resolveUnknownType(bindExpression(node));
  }

  Expression bindPredicate(Node node) {
    return context.parameters.inferTypes(context.factory.coerceToBoolean(bindExpression(node)));
  }

  /** Evaluates a bigint that reads no column. A checking pass returns 0. */
  @Nullable Long bindInteger(Node node) {
    Expression value = context.coerceToType(bindExpression(node), DataType.BIGINT);
    if ((context.executing && BrokerExpressions.requiresBroker(value))
        || !Expressions.collectColumns(value).isEmpty()) {
      throw SqlException.of(
          SqlState.INVALID_COLUMN_REFERENCE, "a row count in %s must be constant", clause);
    }
    return context.executing ? (Long) ExpressionEvaluator.evaluateConstant(value) : Long.valueOf(0);
  }

  @Nullable Expression findColumn(Node.ColumnName name) {
    Expression column = input.findColumn(name);
    readsInputColumn |= column != null;
    readsOuterColumn |= column == null;
    return column != null ? column : enclosing.outerColumns().findColumn(name);
  }

  /** Whether the expressions bound so far read columns, all of which belong to outer queries. */
  boolean readsOnlyOuterColumns() {
    return readsOuterColumn && !readsInputColumn;
  }

  private Expression bindColumn(Node.ColumnName name) {
    Expression column = findColumn(name);
    if (column != null) {
      return column;
    }
    throw name.qualifier() != null
        ? Relation.createMissingTableError(name.qualifier())
        : SqlException.of(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", name.name());
  }

  private Expression bindOperation(String name, List<Expression> operands) {
    if (PATTERN_OPERATORS.contains(name)) {
      operands.set(0, context.factory.padBlanks(operands.getFirst()));
    }
    if (name.equals("||")
        && operands.stream().allMatch(operand -> operand.type().kind() == TypeKind.ARRAY)) {
      DataType type = context.factory.findCommonType(Vectors.getTypes(operands));
      return BrokerCalls.bindCall(
          "array_cat", ArrayConcatenation.defineFunction(type), operands, context);
    }
    if (operands.getFirst().type().equals(DataType.REGPROC)
        && operands.getLast() instanceof Constant(Long number, _)
        && number == 0) {
      // The OID 0 stands for no function.
      operands.set(operands.size() - 1, new Constant("-", DataType.TEXT));
    }
    if (name.equals("subscript") && operands.getFirst().type().kind() == TypeKind.TEXT) {
      // PostgreSQL's type name, which is text here, has subscripts from 0.
      Expression one = new Constant(1L, DataType.INTEGER);
      return context.createCall(
          "substr",
          List.of(
              operands.getFirst(), context.createCall("+", List.of(operands.getLast(), one)), one));
    }
    return name.equals("subscript") && CatalogVectors.isVector(operands.getFirst())
        ? CatalogVectors.bindSubscript(operands.getFirst(), operands.getLast(), context)
        : context.createCall(name, operands);
  }

  private Expression bindFunction(Node.FunctionCall call) {
    if (call.window() != null) {
      DeferredCalls target = requireStage(Stage.PROJECTION, SqlState.WINDOWING_ERROR, "window");
      WindowCall window =
          new WindowBinder(
                  allowCalls(target, Stage.GROUPED, "window functions"), target.namedWindows)
              .bindCall(call, call.window());
      return target.windows.computeIfAbsent(
          window, _ -> context.plans.allocateColumn(WindowBinder.getResultType(window)));
    }
    if (context.factory.isAggregate(call.name())) {
      DeferredCalls target = requireStage(Stage.GROUPED, SqlState.GROUPING_ERROR, "aggregate");
      AggregateCall aggregate =
          AggregateBinder.bindAggregate(
              call, allowCalls(target, Stage.INPUT, "the arguments of an aggregate"), target);
      return target.aggregates.computeIfAbsent(
          aggregate, _ -> context.plans.allocateColumn(aggregate.type()));
    }
    if (WindowBinder.findKind(call.name()) != null) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE, "window function %s requires an OVER clause", call.name());
    }
    if (call.hasAggregateClauses()) {
      throw AggregateBinder.createNotAggregateError(call);
    }
    if (call.name().equals("grouping") && !call.arguments().isEmpty()) {
      DeferredCalls target = requireStage(Stage.GROUPED, SqlState.GROUPING_ERROR, "grouping");
      SqlLimits.checkCount(call.arguments().size(), Integer.SIZE - 1, "arguments of grouping");
      ExpressionBinder binder =
          allowCalls(target, Stage.INPUT, "the arguments of grouping")
              .allowJoins(null)
              .shareSubqueries(sharedSubqueries);
      List<Expression> keys = call.arguments().stream().map(binder::bindValue).toList();
      if (binder.readsOnlyOuterColumns()) {
        throw SqlErrors.createUnsupportedError(
            "grouping of an outer query's columns in a subquery");
      }
      return target.groupings.computeIfAbsent(
          keys, _ -> context.plans.allocateColumn(DataType.INTEGER));
    }
    List<Expression> arguments = bindAll(call.arguments());
    if (SetFunctions.isSetFunction(call)) {
      DeferredCalls target =
          requireStage(Stage.PROJECTION, SqlState.FEATURE_NOT_SUPPORTED, "set-returning");
      Expression array = SetFunctions.bindArray(call.name(), arguments, context);
      if (!Collections.disjoint(Expressions.collectColumns(array), target.sets.values())) {
        throw SqlErrors.createUnsupportedError("nesting of set-returning functions");
      }
      return target.sets.computeIfAbsent(array, _ -> SetFunctions.allocateElement(array, context));
    }
    if (call.name().equals("format")) {
      for (int index = 1; index < arguments.size(); index++) {
        arguments.set(
            index,
            context.parameters.inferTypes(context.factory.createOutputText(arguments.get(index))));
      }
    }
    return bindScalarFunction(call.name(), arguments);
  }

  private Expression bindScalarFunction(String name, List<Expression> arguments) {
    BrokerFunction function = context.environment.findFunction(name);
    return function == null
        ? context.createCall(name, arguments)
        : BrokerCalls.bindCall(name, function, arguments, context);
  }

  private DeferredCalls requireStage(Stage required, SqlState state, String functionKind) {
    if (calls == null || stage.compareTo(required) < 0) {
      throw SqlException.of(state, "%s functions are not allowed in %s", functionKind, clause);
    }
    return calls;
  }

  private Expression bindCast(Expression operand, TypeName target) {
    DataType type = target.type();
    if (target.name().startsWith("reg") && type.kind() != TypeKind.ARRAY) {
      // There are no OID alias types: such a cast converts an OID to its name or a name to its OID.
      return bindScalarFunction(
          target.name() + (operand.type().kind().isInteger() ? "out" : "in"), List.of(operand));
    }
    if (type.kind() == TypeKind.TEXT && CatalogVectors.isVector(operand)) {
      return context.createCast(CatalogVectors.bindText(operand, context), type);
    }
    if (target.fractionDigits() != TypeName.ALL_FRACTION_DIGITS) {
      Expression digitCount = new Constant((long) target.fractionDigits(), DataType.INTEGER);
      return context.createCall(
          "round_timestamp", List.of(context.createCast(operand, type), digitCount));
    }
    if (type.kind() == TypeKind.NUMERIC) {
      // The modifiers apply to this conversion alone.
      return context.createCast(
          context.createCast(context.createCast(operand, DataType.NUMERIC), type),
          DataType.NUMERIC);
    }
    return context.createCast(operand, type);
  }

  private Expression bindQuantified(Node.Quantified node) {
    Expression left = bindExpression(node.left());
    Expression array = bindExpression(node.array());
    DataType boundElement = array.type().elementType();
    if (left.type().hasBlankPadding()) {
      array = restoreVarchar(node.array(), array);
    } else if (boundElement != null
        && boundElement.hasBlankPadding()
        && !PATTERN_OPERATORS.contains(node.operator())) {
      left =
          left.type().equals(DataType.UNKNOWN)
              ? context.createCast(left, DataType.UNLIMITED_VARCHAR)
              : restoreVarchar(node.left(), left);
    }
    if (PATTERN_OPERATORS.contains(node.operator())) {
      left = context.factory.padBlanks(left);
    }
    DataType declaredElement = array.type().elementType();
    // The kernel of "any" cannot trim the elements of an array that varies by row.
    boolean needsTrimming =
        !(array instanceof Constant)
            && declaredElement != null
            && declaredElement.isVarcharBesideChar(left.type());
    if (node.operator().equals(node.all() ? "<>" : "=") && !needsTrimming) {
      Expression membership = context.createCall("any", List.of(left, array));
      return node.all() ? context.createCall("not", List.of(membership)) : membership;
    }
    if (array.type().equals(DataType.UNKNOWN)) {
      left = context.resolveUnknownType(left);
      array =
          context.createCast(
              array,
              DataType.ofArray(
                  left.type().hasBlankPadding()
                      ? DataType.UNLIMITED_VARCHAR
                      : Parameters.removeModifiers(left.type())));
    }
    DataType elementType = array.type().elementType();
    if (elementType == null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "ANY and ALL require an array or a subquery");
    }
    if (context.executing && !(array instanceof Constant)) {
      return QuantifiedComparison.bindComparison(node, left, array, context);
    }
    List<Expression> comparisons =
        new ArrayList<>(List.of(node.all() ? Expression.TRUE : Expression.FALSE));
    if (array instanceof Constant constant && constant.value() instanceof List<?> elements) {
      for (Object element : elements) {
        // Binding the operand anew counts each copy against the statement's size limit.
        Expression operand = bindExpression(node.left());
        if (elementType.hasBlankPadding()) {
          operand = restoreVarchar(node.left(), operand);
        }
        comparisons.add(
            bindOperation(
                node.operator(), Arrays.asList(operand, new Constant(element, elementType))));
      }
    } else {
      Expression element =
          context.executing
              ? new Constant(null, elementType)
              : context.createPlaceholder(elementType);
      comparisons.add(context.createCall(node.operator(), List.of(left, element)));
    }
    return context.createCall(node.all() ? "and" : "or", comparisons);
  }
}
