package dev.skipline.planner.binder;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.pgcatalog.ComputedTable;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanExpressions;
import dev.skipline.planner.sql.FromItem;
import dev.skipline.planner.sql.Identifiers;
import dev.skipline.planner.sql.JoinKind;
import dev.skipline.planner.sql.Node;
import dev.skipline.planner.sql.Query;
import dev.skipline.planner.sql.RelationName;
import dev.skipline.planner.sql.SqlErrors;
import dev.skipline.planner.sql.SqlLimits;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Binds FROM clauses. */
final class FromBinder {
  /** A function in PostgreSQL, and a catalog table here. */
  private static final FromItem KEYWORD_FUNCTION =
      new FromItem.TableFunction(Node.ofFunction("pg_get_keywords", List.of()), false);

  private final BindContext context;
  private final EnclosingScope enclosing;

  FromBinder(BindContext context, EnclosingScope enclosing) {
    this.context = context;
    this.enclosing = enclosing;
  }

  Relation bindItem(FromItem item) {
    context.enterNode();
    Relation relation =
        switch (item) {
          case FromItem.Named(RelationName name) -> bindName(name);
          case FromItem.Derived(Query query) -> {
            BoundQuery bound = new QueryBinder(context).bindQuery(query, enclosing);
            yield Relation.of(bound.plan(), null, bound.names());
          }
          case FromItem.TableFunction function -> bindFunction(function, function.call().name());
          case FromItem.Aliased(FromItem inner, String alias, var columnNames) ->
              (inner instanceof FromItem.TableFunction function
                      ? bindFunction(function, alias)
                      : bindItem(inner))
                  .withAlias(alias, columnNames);
          case FromItem.Join join -> bindJoin(join);
        };
    context.countNodes(relation.columns().size());
    context.exitNode();
    return relation;
  }

  private Relation bindName(RelationName name) {
    CommonTableBinding commonTable =
        name.schema() == null ? enclosing.findCommonTable(name.name()) : null;
    if (commonTable != null) {
      return commonTable.bindReference(context);
    }
    ComputedTable computed = context.environment.findComputedTable(name);
    if (computed != null) {
      RelationName fullName = computed.getFullName();
      List<ColumnReference> outputs =
          context.plans.allocateColumns(Lists.transform(computed.columns(), Column::toReference));
      Plan source =
          new Plan.Source(
              fullName.toString(), () -> context.environment.readComputedTable(computed), outputs);
      return Relation.of(source, fullName, Lists.transform(computed.columns(), Column::name));
    }
    Table table = context.environment.findTable(name);
    if (table == null) {
      return bindMaterializedView(name);
    }
    if (context.executing) {
      context.environment.checkReadPrivilege();
    }
    List<Column> columns = table.schema().columns();
    int idOffset = context.plans.allocateColumnIds(columns.getLast().id() + 1);
    List<ColumnReference> outputs = new ArrayList<>(columns.size());
    for (Column column : columns) {
      outputs.add(new ColumnReference(idOffset + column.id(), column.type()));
    }
    return Relation.of(
        new Plan.Scan(table, idOffset, outputs),
        new RelationName(RelationName.PUBLIC_SCHEMA, name.name()),
        Lists.transform(columns, Column::name));
  }

  private Relation bindMaterializedView(RelationName name) {
    Projection.Rollup rollup = context.environment.findRollup(name);
    if (rollup == null) {
      throw SqlErrors.createUndefinedRelationError(name);
    }
    BoundQuery view = RollupBinder.bindView(rollup, context);
    return Relation.of(
        view.plan(), new RelationName(RelationName.PUBLIC_SCHEMA, name.name()), view.names());
  }

  private Relation bindFunction(FromItem.TableFunction function, String name) {
    ExpressionBinder binder =
        new ExpressionBinder(context, Relation.SINGLE_ROW, enclosing, "functions in FROM");
    Node.FunctionCall call = function.call();
    RelationName relation = new RelationName(null, name);
    if (function.equals(KEYWORD_FUNCTION)) {
      return bindName(new RelationName(RelationName.CATALOG_SCHEMA, call.name()));
    }
    if (!SetFunctions.isSetFunction(call)) {
      if (function.withOrdinality()) {
        throw SqlErrors.createUnsupportedError("WITH ORDINALITY on a scalar function");
      }
      return Relation.of(
          context.plans.createProject(Plan.Values.SINGLE_ROW, List.of(binder.bindValue(call))),
          relation,
          List.of(name));
    }
    Expression array =
        SetFunctions.bindArray(call.name(), binder.bindAll(call.arguments()), context);
    List<Expression> arrays =
        function.withOrdinality()
            ? List.of(array, SetFunctions.bindSubscripts(array, DataType.BIGINT, context))
            : List.of(array);
    List<ColumnReference> elements =
        arrays.stream().map(each -> SetFunctions.allocateElement(each, context)).toList();
    return Relation.of(
        new Plan.Unnest(Plan.Values.SINGLE_ROW, arrays, elements),
        relation,
        List.of(name, "ordinality"));
  }

  private Relation bindJoin(FromItem.Join join) {
    Relation left = bindItem(join.left());
    Relation right = createRightBinder(left, join.right()).bindItem(join.right());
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
      List<Expression> values =
          List.of(getUsingColumn(left, name, "left"), getUsingColumn(right, name, "right"));
      conditions.add(context.createCall("=", values));
      Expression merged = context.createCall("coalesce", values);
      if (join.kind() != JoinKind.FULL) {
        merged =
            context.createCast(
                join.kind() == JoinKind.RIGHT ? values.getLast() : values.getFirst(),
                merged.type());
      }
      columns.replaceAll(column ->
          column.name().equals(name)
              ? new Relation.NamedColumn(column.relation(), name, column.value(), true)
              : column);
      columns.addFirst(new Relation.NamedColumn(null, name, merged, false));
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

  /** A function in FROM is implicitly LATERAL, so a column of {@code left} hides an outer one. */
  private FromBinder createRightBinder(Relation left, FromItem right) {
    if (!((right instanceof FromItem.Aliased aliased ? aliased.item() : right)
        instanceof FromItem.TableFunction)) {
      return this;
    }
    EnclosingScope.ColumnResolver resolver =
        name -> {
          if (left.findColumn(name) != null) {
            throw SqlErrors.createUnsupportedError("a LATERAL reference in a function in FROM");
          }
          return enclosing.outerColumns().findColumn(name);
        };
    return new FromBinder(context, new EnclosingScope(resolver, enclosing.commonTables()));
  }

  private static long countTables(Plan plan) {
    return plan instanceof Plan.Join join
        ? countTables(join.left()) + countTables(join.right())
        : 1;
  }

  private static Expression getUsingColumn(Relation relation, String name, String side) {
    Expression column = relation.findColumn(new Node.ColumnName(null, name));
    if (column == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table",
          name,
          side);
    }
    return column;
  }

  private static void checkDistinctRelations(Relation left, Relation right) {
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
