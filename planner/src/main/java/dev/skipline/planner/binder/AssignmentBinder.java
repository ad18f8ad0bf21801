package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.sql.FromItem;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds the queries whose rows a statement stores or deletes. */
public final class AssignmentBinder {
  private AssignmentBinder() {}

  /**
   * Binds {@code query} with each output converted to the type of its target column.
   *
   * @param needsAllTargets false if the query may fill only the leading {@code targets}
   */
  public static BoundQuery bindRows(
      Query query, List<Column> targets, boolean needsAllTargets, BindContext context) {
    if (query.body() instanceof QueryBody.Values(var nodes)
        && query.commonTables().isEmpty()
        && query.order().isEmpty()
        && query.limit() == null
        && query.offset() == null) {
      // Each value takes the type of its column, not one that is common to the rows.
      ExpressionBinder binder =
          new ExpressionBinder(context, Relation.SINGLE_ROW, EnclosingScope.NONE, "VALUES");
      List<List<Expression>> rows = new ArrayList<>(nodes.size());
      for (List<Node> row : nodes) {
        if (row.size() != nodes.getFirst().size()) {
          throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        rows.add(coerceValues(binder.bindAll(row), targets, needsAllTargets, context));
      }
      return nameOutputs(
          new Plan.Values(rows, context.plans.allocateColumns(rows.getFirst())), targets);
    }
    // Unlike a statement's results, assigned CHAR(n) values are not padded.
    BoundQuery source = new QueryBinder(context).bindQuery(query, EnclosingScope.NONE);
    List<Expression> values =
        coerceValues(QueryBinder.listOutputValues(source), targets, needsAllTargets, context);
    return nameOutputs(context.plans.createProject(source.plan(), values), targets);
  }

  /**
   * Returns the WHERE clause of {@code query}, a SELECT from one table, over that table's column
   * IDs; null if it needs more than a row's own values.
   */
  public static @Nullable Expression bindRowPredicate(Query query, BindContext context) {
    Plan plan = context.bindQuery(query).plan();
    while (plan instanceof Plan.Project project) {
      plan = project.input();
    }
    if (!(plan instanceof Plan.Selection(Plan.Scan scan, List<Expression> conjuncts))
        || context.hasVolatileCall()
        || SyntaxNodes.containsSubquery(query)
        || !conjuncts.stream().allMatch(RollupBinder::dependsOnRowAlone)) {
      return null;
    }
    return Expressions.rewrite(
        Expressions.combineConjuncts(conjuncts),
        node ->
            node instanceof Expression.ColumnReference(int id, DataType type)
                ? new Expression.ColumnReference(id - scan.idOffset(), type)
                : null);
  }

  /**
   * Returns the names of the columns of {@code target} that {@code subquery} reads as outer
   * columns.
   */
  public static Set<String> collectOuterColumnNames(
      FromItem target, Query subquery, BindContext context) {
    Relation outer = new FromBinder(context, EnclosingScope.NONE, null).bindItem(target);
    Correlation correlation = new Correlation(context, outer::findColumn);
    var _ =
        correlation.checkQuery((pass, resolver) ->
            new QueryBinder(pass)
                .bindQuery(subquery, EnclosingScope.NONE.withOuterColumns(outer, resolver)));
    return correlation.getOuterColumns().keySet().stream()
        .map(name -> ((Node.ColumnName) name).name())
        .collect(Collectors.toSet());
  }

  private static BoundQuery nameOutputs(Plan plan, List<Column> targets) {
    List<Column> columns = targets.subList(0, plan.outputs().size());
    return new BoundQuery(
        plan,
        columns.stream().map(Column::name).toList(),
        Map.of(),
        Collections.nCopies(columns.size(), StringType.NONE));
  }

  private static List<Expression> coerceValues(
      List<Expression> values, List<Column> targets, boolean needsAllTargets, BindContext context) {
    if (values.size() > targets.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (values.isEmpty() || (needsAllTargets && values.size() < targets.size())) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    List<Expression> coerced = new ArrayList<>(values.size());
    for (Expression value : values) {
      Column target = targets.get(coerced.size());
      context.parameters.checkInferredType(value, target.type());
      try {
        // The text of a regclass is its name.
        Expression source =
            target.type().kind() == TypeKind.TEXT
                ? context.objectIdentifiers.convertToName(value)
                : value;
        coerced.add(context.coerceToType(source, target.type()));
      } catch (SqlException failure) {
        throw failure.getState() != SqlState.DATATYPE_MISMATCH
            ? failure
            : SqlException.of(
                SqlState.DATATYPE_MISMATCH,
                "column \"%s\" is of type %s but expression is of type %s",
                target.name(),
                target.type(),
                value.type());
      }
    }
    return coerced;
  }
}
