package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.FromItem;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds FROM clauses. */
final class FromBinder {
  /** A function in PostgreSQL, and a catalog table here. */
  private static final FromItem KEYWORD_FUNCTION =
      new FromItem.TableFunction(Node.ofFunction("pg_get_keywords", List.of()), false);

  private final BindContext context;
  private final EnclosingScope enclosing;

  /**
   * The scope of functions and LATERAL subqueries, in which earlier FROM items hide outer queries.
   */
  private final EnclosingScope lateralScope;

  /** The query of the FROM clause, which is used only for estimates. */
  private final @Nullable Query consumer;

  FromBinder(BindContext context, EnclosingScope enclosing, @Nullable Query consumer) {
    this(context, enclosing, enclosing, consumer);
  }

  private FromBinder(
      BindContext context,
      EnclosingScope enclosing,
      EnclosingScope lateralScope,
      @Nullable Query consumer) {
    this.consumer = consumer;
    this.context = context;
    this.enclosing = enclosing;
    this.lateralScope = lateralScope;
  }

  Relation bindItem(FromItem item) {
    context.enterNode();
    Relation relation =
        switch (item) {
          case FromItem.Named(RelationName name) -> bindName(name);
          case FromItem.Derived(Query query) -> bindDerived(query, enclosing);
          case FromItem.Lateral(Query query) -> bindDerived(query, lateralScope);
          case FromItem.TableFunction function -> bindFunction(function, function.call().name());
          case FromItem.Aliased aliased -> bindAliased(aliased);
          case FromItem.Join join -> bindJoin(join);
        };
    context.countNodes(relation.columns().size());
    context.exitNode();
    return relation;
  }

  private Relation bindAliased(FromItem.Aliased aliased) {
    Relation relation =
        aliased.item() instanceof FromItem.TableFunction function
            ? bindFunction(function, aliased.alias())
            : bindItem(aliased.item());
    Relation renamed = relation.withAlias(aliased.alias(), aliased.columnNames());
    context.recordReads(renamed.columns().subList(0, aliased.columnNames().size()), true);
    return renamed;
  }

  private Relation bindDerived(Query query, EnclosingScope scope) {
    BoundQuery bound = new QueryBinder(context).bindQuery(query, scope);
    context.strings.resolveUntypedOutputs(bound);
    return Relation.of(bound, null);
  }

  private Relation bindName(RelationName name) {
    EnclosingScope.VisibleTable commonTable =
        name.schema() == null ? enclosing.findCommonTable(name.name()) : null;
    if (commonTable != null) {
      return commonTable.binder().apply(context);
    }
    return context.view == null
        ? RelationBinder.bindName(name, context)
        : context.view.bindSource(name, context);
  }

  private Relation bindFunction(FromItem.TableFunction function, String name) {
    ExpressionBinder binder =
        new ExpressionBinder(context, Relation.SINGLE_ROW, lateralScope, "functions in FROM");
    Node.FunctionCall call = function.call();
    RelationName relation = new RelationName(null, name);
    if (function.equals(KEYWORD_FUNCTION)) {
      return RelationBinder.bindName(
          new RelationName(RelationName.CATALOG_SCHEMA, call.name()), context);
    }
    if (call.name().equals("pg_options_to_table") && call.arguments().size() == 1) {
      return bindOptions(binder.bindValue(call.arguments().getFirst()), relation);
    }
    if (!SetFunctions.isSetFunction(call)) {
      if (function.withOrdinality()) {
        throw SqlErrors.createUnsupportedError("WITH ORDINALITY on a scalar function");
      }
      return Relation.of(
          context.plans.createProject(Plan.Values.SINGLE_ROW, List.of(binder.bindValue(call))),
          relation,
          List.of(name),
          List.of(context.strings.getType(call)));
    }
    Expression array =
        SetFunctions.bindArray(call.name(), binder.bindAll(call.arguments()), context);
    Plan input = Plan.Values.SINGLE_ROW;
    if (function.withOrdinality() && BrokerExpressions.isVolatile(array)) {
      input = context.plans.createProject(input, List.of(array));
      array = input.outputs().getFirst();
    }
    List<Expression> arrays =
        function.withOrdinality()
            ? List.of(array, SetFunctions.bindSubscripts(array, DataType.BIGINT, context))
            : List.of(array);
    List<ColumnReference> elements =
        arrays.stream().map(each -> SetFunctions.allocateElement(each, context)).toList();
    return Relation.of(
        Plan.Project.selectColumns(new Plan.Unnest(input, arrays, elements), elements),
        relation,
        List.of(name, "ordinality"),
        List.of(
            context.strings.findResultType(
                call.name(), call.arguments(), elements.getFirst().type()),
            StringType.NONE));
  }

  /** Splits each element of {@code options} at its first equals sign. */
  private Relation bindOptions(Expression options, RelationName relation) {
    ColumnReference option = SetFunctions.allocateElement(options, context);
    List<Expression> parts =
        Stream.of("^[^=]*", "=(.*)")
            .map(pattern ->
                context.createCall(
                    "substring", List.of(option, new Expression.Constant(pattern, DataType.TEXT))))
            .toList();
    Plan elements = new Plan.Unnest(Plan.Values.SINGLE_ROW, List.of(options), List.of(option));
    return Relation.of(
        context.plans.createProject(elements, parts),
        relation,
        List.of("option_name", "option_value"));
  }

  private Relation bindJoin(FromItem.Join join) {
    Relation left = bindItem(join.left());
    if (LateralJoin.mayBeLateral(join.right())) {
      Relation lateral =
          new LateralJoin(
                  context,
                  enclosing,
                  join,
                  left,
                  (pass, leftColumns) ->
                      new FromBinder(
                              pass,
                              enclosing,
                              lateralScope.withOuterColumns(
                                  left, leftColumns.orElse(lateralScope.outerColumns())),
                              consumer)
                          .bindItem(join.right()))
              .bindJoin(consumer);
      if (lateral != null) {
        return lateral;
      }
    }
    Relation right = bindItem(join.right());
    SqlLimits.checkCount(
        countTables(left.plan()) + countTables(right.plan()),
        SqlLimits.MAX_JOINED_TABLES,
        "tables in a FROM clause");
    checkDistinctRelations(left, right);
    Identifiers.checkDistinctColumns(join.usingColumns());
    List<Relation.NamedColumn> columns =
        PlanExpressions.concatenate(left.columns(), right.columns());
    List<Expression> conditions = new ArrayList<>();
    for (String name : join.usingColumns().reversed()) {
      Relation.NamedColumn first = getUsingColumn(left, name, "left");
      Relation.NamedColumn second = getUsingColumn(right, name, "right");
      context.recordReads(List.of(first, second), false);
      StringOperands strings = context.strings;
      conditions.add(
          context.createCall(
              "=",
              List.of(
                  strings.convertComparand(first.value(), first.stringType(), second.stringType()),
                  strings.convertComparand(
                      second.value(), second.stringType(), first.stringType()))));
      List<Expression> values =
          List.of(
              first.value(),
              strings.convertValue(second.value(), second.stringType(), first.stringType()));
      Expression merged =
          context.fractionDigits.mergeSides(
              List.of(first.value(), second.value()),
              mergeUsingColumns(join.kind(), values, first.stringType() == second.stringType()));
      columns.replaceAll(column ->
          column.name().equals(name)
              ? new Relation.NamedColumn(
                  column.relation(),
                  name,
                  column.value(),
                  column.stringType(),
                  true,
                  column.deniedRelation())
              : column);
      columns.addFirst(
          new Relation.NamedColumn(null, name, merged, first.stringType(), false, null));
    }
    Relation joined =
        new Relation(new Plan.Join(join.kind(), left.plan(), right.plan(), conditions), columns);
    if (join.condition() != null) {
      conditions.addAll(
          Expressions.splitConjuncts(
              new ExpressionBinder(context, joined, enclosing, "JOIN conditions")
                  .bindPredicate(join.condition())));
    }
    return joined;
  }

  /** Returns the value of a USING column, which for GROUP BY is the same key as the chosen side. */
  private Expression mergeUsingColumns(
      JoinKind kind, List<Expression> values, boolean haveEqualStringTypes) {
    Expression merged = context.createCall("coalesce", values);
    if (kind == JoinKind.FULL) {
      return merged;
    }
    // As in PostgreSQL, an inner join prefers the first side that needs no conversion.
    DataType leftType = values.getFirst().type();
    DataType rightType = values.getLast().type();
    DataType type =
        rightType.equals(DataType.UNLIMITED_VARCHAR) && haveEqualStringTypes
            ? rightType
            : merged.type();
    boolean usesRight =
        kind == JoinKind.RIGHT
            || (kind == JoinKind.INNER
                && haveEqualStringTypes
                && !leftType.equals(type)
                && rightType.equals(type));
    return context.createCast(usesRight ? values.getLast() : values.getFirst(), type);
  }

  private static long countTables(Plan plan) {
    return plan instanceof Plan.Join join
        ? countTables(join.left()) + countTables(join.right())
        : 1;
  }

  private static Relation.NamedColumn getUsingColumn(Relation relation, String name, String side) {
    Relation.NamedColumn column = relation.findNamedColumn(new Node.ColumnName(null, name));
    if (column == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table",
          name,
          side);
    }
    return column;
  }

  static void checkDistinctRelations(Relation left, Relation right) {
    Set<RelationName> rightNames = right.listNames();
    for (RelationName first : left.listNames()) {
      for (RelationName second : rightNames) {
        if (first.name().equals(second.name())
            && (first.schema() == null || second.schema() == null || first.equals(second))) {
          throw SqlException.of(
              SqlState.DUPLICATE_ALIAS, "table name \"%s\" specified more than once", first.name());
        }
      }
    }
  }
}
