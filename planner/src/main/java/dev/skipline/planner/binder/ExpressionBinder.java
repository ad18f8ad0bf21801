package dev.skipline.planner.binder;

import com.google.common.collect.Iterables;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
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
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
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

  private static final int MAX_REPEATED_BPCHAR_NODES = 2000;

  final BindContext context;

  private final EnclosingScope enclosing;
  private final Relation input;
  private final String clause;
  private final Stage stage;
  private final @Nullable DeferredCalls calls;

  /** The values of the operands that the enclosing shorthand repeats. */
  private final IdentityHashMap<Node, Expression> sharedOperands = new IdentityHashMap<>();

  private @Nullable SubqueryJoins joins;
  private @Nullable DeferredCalls setCalls;
  private @Nullable Map<Integer, Expression> sharedSubqueries;
  private boolean marksOrigins;
  private int variableCount;
  private int inputReferenceCount;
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
        .shareSubqueries(newStage == Stage.INPUT ? null : sharedSubqueries)
        .markOrigins(marksOrigins && newStage != Stage.INPUT);
  }

  /**
   * Binds equal subqueries that are not volatile to one expression, which {@code values} holds by
   * syntax ID.
   */
  ExpressionBinder shareSubqueries(@Nullable Map<Integer, Expression> values) {
    sharedSubqueries = values;
    return this;
  }

  /** Lets this binder add set-returning calls to {@code target}, whatever its stage. */
  ExpressionBinder allowSets(DeferredCalls target) {
    setCalls = target;
    return this;
  }

  /** Gives each node in {@code values} its value there, instead of binding it. */
  ExpressionBinder shareValues(IdentityHashMap<Node, Expression> values) {
    sharedOperands.putAll(values);
    return this;
  }

  /** See {@link ExpressionOrigins}. */
  ExpressionBinder markOrigins(boolean isEnabled) {
    marksOrigins = isEnabled;
    return this;
  }

  /** Lets this binder replace subqueries by joins, which it adds to {@code target}. */
  ExpressionBinder allowJoins(@Nullable SubqueryJoins target) {
    joins = target;
    return this;
  }

  /** Returns the scope of a subquery, whose outer columns {@code resolver} resolves. */
  EnclosingScope createSubqueryScope(EnclosingScope.ColumnResolver resolver) {
    return enclosing.withOuterColumns(input, resolver);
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
              name.equals("in")
                  ? bindInList(operands)
                  : bindOperation(name, bindArguments(name, operands));
          case Node.FunctionCall call -> bindFunction(call);
          case Node.Cast cast -> bindCast(bindCastOperand(cast), cast.target());
          case Node.Collate collate -> bindCollatedOperand(collate);
          case Node.Placeholder(int number) ->
              context.parameters.bindParameter(number, context.factory);
          case Node.Shorthand shorthand -> bindShorthand(shorthand);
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
          case Node.Quantified quantified -> {
            Expression joined = bindLargeMembership(quantified);
            if (joined != null) {
              yield joined;
            }
            // As in PostgreSQL, a subquery decides a parameter's type before the left operand does.
            Expression subquery =
                quantified.array() instanceof Node.Subquery set
                        && set.kind() == Node.SubqueryKind.SET
                    ? bindExpression(set)
                    : null;
            yield bindSharing(
                List.of(quantified.left()), () -> bindQuantified(quantified, subquery));
          }
          case Node.Subquery subquery -> new SubqueryBinder(this, subquery).bindSubquery();
          case Node.FieldAccess access ->
              SetFunctions.bindField(bindExpression(access.operand()), access.field(), context);
          case Node.RowConstructor _, Node.Star _ ->
              throw SqlErrors.createUnsupportedError("a row value in this position");
        };
    context.exitNode();
    context.fractionDigits.deriveDigits(node);
    if (StringType.of(expression.type()) != StringType.NONE) {
      context.strings.setType(node, findStringType(node, expression.type()));
    }
    if (sharedSubqueries != null
        && (node instanceof Node.Subquery || node instanceof Node.Quantified)
        && variableCount == 0
        && context.getVolatileCount() == volatileCount) {
      expression =
          sharedSubqueries.merge(context.syntax.getId(node), expression, (first, _) -> first);
    }
    return marksOrigins ? context.origins.markNode(node, expression, context.strings) : expression;
  }

  private Expression bindCollatedOperand(Node.Collate collate) {
    Expression operand = bindExpression(collate.operand());
    DataType type = operand.type();
    if (!type.equals(DataType.UNKNOWN) && StringType.of(type) == StringType.NONE) {
      throw SqlException.of(
          SqlState.DATATYPE_MISMATCH, "collations are not supported by type %s", type);
    }
    return operand;
  }

  private Expression bindShorthand(Node.Shorthand shorthand) {
    if (shorthand.expansion() instanceof Node.Operation(String name, _)
        && name.equals("case")
        && !shorthand.operands().getFirst().equals(Node.NULL)) {
      // An untyped subject of CASE compares as text. Binding replaces the type of any other.
      context.strings.setType(shorthand.operands().getFirst(), StringType.TEXT);
    }
    return bindSharing(shorthand.operands(), () -> bindExpression(shorthand.expansion()));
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
      // A nullif of BPCHAR repeats its operand, so each level of nesting doubles the expression.
      if (BrokerExpressions.isVolatile(value)
          || (context.strings.getType(operand) == StringType.BPCHAR
              && countNodes(value) > MAX_REPEATED_BPCHAR_NODES)) {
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

  private static int countNodes(Expression expression) {
    return expression instanceof Expression.Call call
        ? 1 + call.arguments().stream().mapToInt(ExpressionBinder::countNodes).sum()
        : 1;
  }

  List<Expression> bindAll(List<Node> nodes) {
    List<Expression> expressions = new ArrayList<>(nodes.size());
    for (Node node : nodes) {
      expressions.add(bindExpression(node));
    }
    return expressions;
  }

  private StringType findStringType(Node node, DataType type) {
    StringOperands strings = context.strings;
    return switch (node) {
      case Node.Placeholder(int number) -> StringType.of(context.parameters.getType(number));
      case Node.Cast cast when cast.target().name().equals("varchar") -> StringType.VARCHAR;
      case Node.Cast cast when cast.target().name().equals("name") -> StringType.NAME;
      case Node.Operation(String name, List<Node> operands) ->
          strings.findResultType(name, operands, type);
      case Node.FunctionCall call when call.withinGroup() ->
          strings.findCommonType(List.of(call.order().getFirst().expression()));
      case Node.FunctionCall call -> strings.findResultType(call.name(), call.arguments(), type);
      case Node.Collate collate -> strings.getType(collate.operand());
      case Node.Shorthand shorthand -> strings.getType(shorthand.expansion());
      case Node.ColumnName _, Node.Subquery _ -> strings.getType(node);
      default -> StringType.of(type);
    };
  }

  /** Returns the column of the bound {@code name}, and records it as the meaning of the name. */
  private Relation.NamedColumn resolveColumn(Node.ColumnName name) {
    for (int depth = 0; ; depth++) {
      Relation relation = depth == 0 ? input : enclosing.outerRelations().get(depth - 1);
      Relation.NamedColumn column = relation.findNamedColumn(name);
      if (column != null) {
        int index =
            Iterables.indexOf(relation.columns(), each -> each.value().equals(column.value()));
        context.syntax.addResolution(name, List.of(depth, index));
        context.recordReads(List.of(column), false);
        return column;
      }
    }
  }

  /** Binds {@code nodes}, with the conversions that a call of {@code name} implies. */
  List<Expression> bindArguments(String name, List<Node> nodes) {
    return context.strings.convertArguments(
        name, nodes, context.objectIdentifiers.convertArguments(name, bindAll(nodes)));
  }

  private Expression bindCastOperand(Node.Cast cast) {
    DataType elementType = cast.target().type().elementType();
    if (elementType != null
        && !cast.target().name().startsWith("reg")
        && cast.operand() instanceof Node.Operation(String name, List<Node> items)
        && name.equals("array")
        && !items.isEmpty()) {
      // As in PostgreSQL, each item is cast, so the items need no common type.
      var itemType = new TypeName(cast.target().name(), elementType);
      return context.createCall(
          name, items.stream().map(item -> bindArrayItem(new Node.Cast(item, itemType))).toList());
    }
    Expression operand = bindExpression(cast.operand());
    StringType target = findStringType(cast, cast.target().type());
    if (cast.target().fractionDigits() == TypeName.ALL_FRACTION_DIGITS
        && !cast.target().name().startsWith("reg")
        && target == context.strings.getType(cast.operand())
        && operand.type().equals(cast.target().type())) {
      context.syntax.addResolution(cast, cast.operand());
    }
    return convertCastOperand(operand, cast);
  }

  private Expression bindArrayItem(Node.Cast cast) {
    Expression item = bindExpression(cast.operand());
    if (item.type().elementType() != null) {
      throw SqlErrors.createUnsupportedError("a multidimensional array");
    }
    return bindCast(convertCastOperand(item, cast), cast.target());
  }

  private Expression convertCastOperand(Expression operand, Node.Cast cast) {
    StringType target = findStringType(cast, cast.target().type());
    return target == StringType.NONE
        ? operand
        : context.strings.convertValue(operand, context.strings.getType(cast.operand()), target);
  }

  /**
   * As in PostgreSQL, several items that read no column are converted to one string type along with
   * the tested value, which is the first of {@code nodes}. Other items are compared one by one.
   */
  private Expression bindInList(List<Node> nodes) {
    StringOperands strings = context.strings;
    List<Expression> operands = bindAll(nodes.subList(0, 1));
    List<Node> unifiedNodes = new ArrayList<>(List.of(nodes.getFirst()));
    BitSet unifiedIndexes = new BitSet();
    for (Node node : nodes.subList(1, nodes.size())) {
      int referenceCount = inputReferenceCount;
      Expression item = bindExpression(node);
      if (referenceCount == inputReferenceCount && Expressions.collectColumns(item).isEmpty()) {
        unifiedNodes.add(node);
        unifiedIndexes.set(operands.size());
      }
      operands.add(item);
    }
    if (nodes.stream().allMatch(node -> strings.getType(node) == StringType.NONE)) {
      return context.createCall("in", context.objectIdentifiers.convertArguments("in", operands));
    }
    StringType unifiedType = strings.findCommonType(unifiedNodes);
    // An untyped parameter keeps the type of its comparison with the unified items.
    boolean infersType =
        unifiedNodes.size() > 2
            && nodes.getFirst() instanceof Node.Placeholder
            && operands.getFirst().type().equals(DataType.UNKNOWN);
    StringType valueType =
        infersType
            ? StringType.NONE.findComparisonType(unifiedType)
            : strings.getType(nodes.getFirst());
    Expression value =
        infersType
            ? strings.convertComparand(operands.getFirst(), StringType.NONE, unifiedType)
            : operands.getFirst();
    Map<StringType, List<Expression>> listsByType = new EnumMap<>(StringType.class);
    Map<Expression, List<Expression>> listsByValue = new LinkedHashMap<>();
    for (int index = 1; index < nodes.size(); index++) {
      Expression item = operands.get(index);
      StringType itemType = strings.getType(nodes.get(index));
      if (unifiedNodes.size() > 2 && unifiedIndexes.get(index)) {
        item = strings.convertValue(item, itemType, unifiedType);
        itemType = unifiedType;
      }
      listsByType
          .computeIfAbsent(
              itemType,
              type ->
                  listsByValue.computeIfAbsent(
                      strings.convertComparand(value, valueType, type),
                      converted -> new ArrayList<>(List.of(converted))))
          .add(strings.convertComparand(item, itemType, valueType));
    }
    return context.createCall(
        "or", listsByValue.values().stream().map(list -> context.createCall("in", list)).toList());
  }

  /** The result keeps trailing spaces that the comparison ignores. */
  private Expression bindNullIf(List<Node> nodes) {
    StringOperands strings = context.strings;
    List<Expression> values = context.objectIdentifiers.convertArguments("nullif", bindAll(nodes));
    List<Expression> operands = strings.convertArguments("=", nodes, values);
    StringType type = strings.getType(nodes.getFirst());
    StringType resultType = type.findComparisonType(strings.getType(nodes.getLast()));
    Expression value = values.getFirst();
    if (resultType != StringType.BPCHAR || value.equals(operands.getFirst())) {
      Expression result = context.createCall("nullif", operands);
      return resultType != StringType.BPCHAR && result.type().hasBlankPadding()
          ? context.createCast(result, DataType.TEXT)
          : result;
    }
    DataType nullType =
        value.type().equals(DataType.UNKNOWN) ? operands.getFirst().type() : value.type();
    return context.createCall(
        "case", List.of(context.createCall("=", operands), new Constant(null, nullType), value));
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
    if ((context.executing && !RollupBinder.dependsOnRowAlone(value))
        || !Expressions.collectColumns(value).isEmpty()) {
      throw SqlException.of(
          SqlState.INVALID_COLUMN_REFERENCE, "a row count in %s must be constant", clause);
    }
    return context.executing ? (Long) ExpressionEvaluator.evaluateConstant(value) : Long.valueOf(0);
  }

  /** Implements {@link EnclosingScope.ColumnResolver}. */
  @Nullable Expression findColumn(Node name) {
    if (name instanceof Node.FunctionCall call) {
      return input.isReadBy(call)
          ? bindExpression(call)
          : enclosing.outerColumns().findColumn(call);
    }
    Expression column = input.findColumn(name);
    inputReferenceCount += column != null ? 1 : 0;
    readsOuterColumn |= column == null;
    return column != null ? markColumn(column) : enclosing.outerColumns().findColumn(name);
  }

  /** Whether {@code value} reads columns of FROM, and no others. */
  boolean readsInputOnly(Expression value) {
    Set<ColumnReference> columns = new HashSet<>(Expressions.collectColumns(value));
    return !columns.isEmpty() && input.plan().outputs().containsAll(columns);
  }

  /**
   * Whether a subquery that reads {@code outerNames} can be joined with the rows of FROM. Unless it
   * reads those, it may be evaluated after an aggregate.
   */
  boolean canJoinFor(Set<Node> outerNames) {
    return stage == Stage.INPUT || outerNames.stream().anyMatch(input::isReadBy);
  }

  /** As in PostgreSQL, an aggregate belongs to the innermost query whose columns it reads. */
  private @Nullable Expression findOuterAggregate(Node.FunctionCall call) {
    if (enclosing.outerRelations().isEmpty()
        || SyntaxNodes.containsSubquery(call)
        || input.isReadBy(call)) {
      return null;
    }
    Expression value = enclosing.outerColumns().findColumn(call);
    if (value == null) {
      return null;
    }
    boolean readsChar =
        SyntaxNodes.listNodes(call, Node.Cast.class).stream()
            .anyMatch(cast -> cast.target().type().hasBlankPadding());
    for (Node.ColumnName name : SyntaxNodes.listNodes(call, Node.ColumnName.class)) {
      readsChar |= resolveColumn(name).stringType() == StringType.BPCHAR;
    }
    // The string type of the result is known only where the arguments are bound.
    if (readsChar && StringType.of(value.type()) != StringType.NONE) {
      throw SqlErrors.createUnsupportedError(
          "an aggregate of an outer query's character(n) values in a subquery");
    }
    readsOuterColumn = true;
    return value;
  }

  private Expression bindAggregate(Node.FunctionCall call) {
    DeferredCalls target = requireStage(Stage.GROUPED, SqlState.GROUPING_ERROR, "aggregate");
    return AggregateBinder.bindResult(
        call, allowCalls(target, Stage.INPUT, "the arguments of an aggregate"), target);
  }

  /** Returns null unless {@code node} is an IN or NOT IN with too many values for a list. */
  private @Nullable Expression bindLargeMembership(Node.Quantified node) {
    SubqueryJoins target = findSubqueryJoins();
    Expression membership =
        target != null
                && node.operator().equals(node.all() ? "<>" : "=")
                && node.array() instanceof Node.Subquery set
                && set.kind() == Node.SubqueryKind.SET
            ? new SubqueryBinder(this, set).bindLargeMembership(node.left(), target)
            : null;
    return membership != null && node.all()
        ? context.createCall("not", List.of(membership))
        : membership;
  }

  Expression markColumn(Expression inputColumn) {
    return marksOrigins ? context.origins.markColumn(inputColumn) : inputColumn;
  }

  /** Whether the expressions bound so far read columns, all of which belong to outer queries. */
  boolean readsOnlyOuterColumns() {
    return readsOuterColumn && inputReferenceCount == 0;
  }

  private Expression bindColumn(Node.ColumnName name) {
    Expression column = findColumn(name);
    if (column != null) {
      Relation.NamedColumn resolved = resolveColumn(name);
      context.strings.setType(name, resolved.stringType());
      context.fractionDigits.copyDigits(resolved.value(), name);
      return column;
    }
    throw name.qualifier() != null
        ? Relation.createMissingTableError(name.qualifier())
        : SqlException.of(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", name.name());
  }

  private Expression bindOperation(String name, List<Expression> operands) {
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
      target.usedWindowNames.add(call.window().baseName());
      WindowCall window =
          new WindowBinder(
                  allowCalls(target, Stage.GROUPED, "window functions"), target.namedWindows)
              .bindCall(call, call.window());
      return target.windows.computeIfAbsent(
          window, _ -> context.plans.allocateColumn(WindowBinder.getResultType(window)));
    }
    if (context.factory.isAggregate(call.name())) {
      Expression outerValue = findOuterAggregate(call);
      return outerValue != null ? outerValue : bindAggregate(call);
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
              .shareSubqueries(sharedSubqueries)
              .markOrigins(marksOrigins);
      List<Expression> keys = call.arguments().stream().map(binder::bindValue).toList();
      if (binder.readsOnlyOuterColumns()) {
        throw SqlErrors.createUnsupportedError(
            "grouping of an outer query's columns in a subquery");
      }
      return target.groupings.computeIfAbsent(
          keys, _ -> context.plans.allocateColumn(DataType.INTEGER));
    }
    if (call.name().equals("nullif") && call.arguments().size() == 2) {
      return bindSharing(call.arguments().subList(0, 1), () -> bindNullIf(call.arguments()));
    }
    List<Expression> arguments = bindArguments(call.name(), call.arguments());
    if (SetFunctions.isSetFunction(call)) {
      DeferredCalls target =
          setCalls != null
              ? setCalls
              : requireStage(Stage.PROJECTION, SqlState.FEATURE_NOT_SUPPORTED, "set-returning");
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
    if (call.name().equals("substring")
        && arguments.size() == 3
        && arguments.stream()
            .allMatch(argument ->
                argument.type().kind() == TypeKind.TEXT
                    || argument.type().kind() == TypeKind.UNKNOWN)) {
      // As in PostgreSQL, strings are a SIMILAR TO pattern and its escape, even if they are digits.
      arguments =
          List.of(
              arguments.getFirst(),
              bindScalarFunction("similar_to_escape", arguments.subList(1, 3)));
    }
    if (call.name().equals(ArrayRemoval.FUNCTION)) {
      return ArrayRemoval.bindCall(arguments, context);
    }
    return context.objectIdentifiers.convertResult(
        call.name(), bindScalarFunction(call.name(), arguments));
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

  private Expression bindCast(Expression source, TypeName target) {
    DataType type = target.type();
    Expression alias =
        context.objectIdentifiers.bindCast(source, target.name(), type.kind() == TypeKind.ARRAY);
    if (alias != null) {
      return alias;
    }
    if (type.equals(DataType.REGPROC)) {
      return bindScalarFunction("regprocin", List.of(source));
    }
    Expression operand =
        StringType.of(type) == StringType.NONE
            ? source
            : context.objectIdentifiers.convertToName(source);
    if (type.kind() == TypeKind.TEXT && CatalogVectors.isVector(operand)) {
      return context.createCast(CatalogVectors.bindText(operand, context), type);
    }
    if (target.fractionDigits() != TypeName.ALL_FRACTION_DIGITS) {
      Expression digitCount = new Constant((long) target.fractionDigits(), DataType.INTEGER);
      return context.createCall(
          "round_timestamp", List.of(context.createCast(operand, type), digitCount));
    }
    DataType elementType = type.elementType();
    if (elementType != null
        && elementType.precision() > 0
        && (elementType.kind() == TypeKind.NUMERIC || elementType.kind() == TypeKind.TEXT)) {
      // The array parser neither rounds a NUMERIC nor truncates a varchar; an element cast does.
      DataType baseType = Parameters.removeModifiers(type);
      Expression array = context.createCast(context.createCast(operand, baseType), type);
      return elementType.kind() == TypeKind.NUMERIC
          ? context
              .environment
              .getDeclaredNumerics()
              .recordCast(context.createCast(array, baseType), type)
          : array;
    }
    if (type.kind() == TypeKind.NUMERIC) {
      // The modifiers apply to this conversion alone.
      Expression rounded = context.createCast(context.createCast(operand, DataType.NUMERIC), type);
      return context
          .environment
          .getDeclaredNumerics()
          .recordCast(context.createCast(rounded, DataType.NUMERIC), type);
    }
    return context.createCast(operand, type);
  }

  private Expression bindQuantified(Node.Quantified node, @Nullable Expression subquery) {
    Expression left = bindExpression(node.left());
    Expression array = subquery != null ? subquery : bindExpression(node.array());
    StringOperands strings = context.strings;
    StringType leftType = strings.getType(node.left());
    StringType rightType = strings.getType(node.array());
    left = strings.convertLeftOperand(node.operator(), left, leftType, rightType);
    array =
        strings.convertArrayComparand(
            array, rightType, StringOperands.getLeftType(node.operator(), leftType));
    if (node.operator().equals(node.all() ? "<>" : "=")) {
      Expression membership = context.createCall("any", List.of(left, array));
      return node.all() ? context.createCall("not", List.of(membership)) : membership;
    }
    if (array.type().equals(DataType.UNKNOWN)) {
      left = context.resolveUnknownType(left);
      array = context.createCast(array, DataType.ofArray(Parameters.removeModifiers(left.type())));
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
        Expression operand =
            strings.convertLeftOperand(
                node.operator(), bindExpression(node.left()), leftType, rightType);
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
