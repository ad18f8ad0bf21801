package dev.skipline.planner.binder;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.planner.optimizer.RowEstimates;
import dev.skipline.sql.FromItem;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.SqlErrors;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds a join whose right input reads columns of the left, by a {@link LateralRewrite} if it can
 * and otherwise as a {@link Correlation}.
 */
final class LateralJoin {
  /** A row travels between two operators as one opaque value. */
  private static final DataType ROW_TYPE = DataType.ofArray(DataType.TEXT);

  private final BindContext context;
  private final FromItem.Join join;
  private final Relation left;
  private final Correlation correlation;
  private final BiFunction<BindContext, EnclosingScope.ColumnResolver, Relation> rightBinder;
  private final EnclosingScope enclosing;

  /** {@code rightBinder} binds the right input, given the columns of the left. */
  LateralJoin(
      BindContext context,
      EnclosingScope enclosing,
      FromItem.Join join,
      Relation left,
      BiFunction<BindContext, EnclosingScope.ColumnResolver, Relation> rightBinder) {
    this.context = context;
    this.enclosing = enclosing;
    this.join = join;
    this.left = left;
    this.rightBinder = rightBinder;
    correlation = new Correlation(context, left::findColumn);
  }

  /** Whether {@code item} has a part that may read the FROM items before it. */
  static boolean mayBeLateral(FromItem item) {
    return switch (item) {
      case FromItem.Lateral _, FromItem.TableFunction _ -> true;
      case FromItem.Aliased aliased -> mayBeLateral(aliased.item());
      case FromItem.Join join -> mayBeLateral(join.left()) || mayBeLateral(join.right());
      case FromItem.Named _, FromItem.Derived _ -> false;
    };
  }

  /**
   * Returns null if the right input reads no column of the left.
   *
   * @param consumer the query in whose FROM clause the join is
   */
  @Nullable Relation bindJoin(@Nullable Query consumer) {
    Relation checked = correlation.checkQuery(rightBinder);
    if (correlation.getOuterColumns().isEmpty()) {
      return null;
    }
    if (join.kind().preservesRight()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the join type must be INNER or LEFT for a LATERAL reference");
    }
    if (!join.usingColumns().isEmpty()) {
      throw SqlErrors.createUnsupportedError("USING with a LATERAL reference");
    }
    FromBinder.checkDistinctRelations(left, checked);

    if (context.executing) {
      Relation rewritten =
          new LateralRewrite(context, enclosing, join, left, rightBinder)
              .bindJoin(checked, () -> estimateLeftRows(consumer));
      if (rewritten != null) {
        return rewritten;
      }
      // Like a CTE, the right input may read outer columns that the plan does not show.
      context.addCommonTable();
    }
    List<DataType> types = Lists.transform(checked.columns(), column -> column.value().type());
    var _ = correlation.checkQuery((pass, resolver) -> bindMatches(pass, resolver, types));
    Function<List<@Nullable Object>, Batch> results =
        correlation.cacheResults(values ->
            correlation.runQuery(values, (pass, resolver) -> bindMatches(pass, resolver, types)));
    Expression matches =
        correlation.bindCall(
            DataType.ofArray(ROW_TYPE),
            List.of(),
            arguments -> viewRows(results.apply(arguments.values())));

    ColumnReference row = context.plans.allocateColumn(ROW_TYPE);
    Plan pairs = createUnnest(left.plan(), List.of(matches), List.of(row), join, context);
    List<Expression> fields = new ArrayList<>();
    for (DataType type : types) {
      int index = fields.size();
      fields.add(
          context.plans.createBrokerCall(
              checked.columns().get(index).name(),
              BrokerFunction.of(type, arguments -> arguments.getArray(0).get(index), ROW_TYPE),
              List.of(row)));
    }
    List<ColumnReference> outputs = context.plans.allocateColumns(fields);
    List<Relation.NamedColumn> columns = new ArrayList<>(left.columns());
    Iterator<ColumnReference> values = outputs.iterator();
    for (Relation.NamedColumn column : checked.columns()) {
      columns.add(
          new Relation.NamedColumn(
              column.relation(),
              column.name(),
              values.next(),
              column.stringType(),
              column.qualifiedOnly(),
              column.deniedRelation()));
      context.fractionDigits.copyDigits(column.value(), columns.getLast().value());
      if (context.view != null) {
        context.view.recordCopy(column, columns.getLast());
      }
    }
    List<ColumnReference> leftOutputs = left.plan().outputs();
    Relation joined =
        new Relation(
            new Plan.Project(
                pairs,
                PlanExpressions.concatenate(leftOutputs, fields),
                PlanExpressions.concatenate(leftOutputs, outputs)),
            columns);
    if (join.condition() != null) {
      // Reports a name that both inputs have.
      var _ =
          new ExpressionBinder(context.startCheckingPass(), joined, enclosing, "JOIN conditions")
              .bindPredicate(join.condition());
    }
    return joined;
  }

  /** Unnest pads to its longest array, so in a left join one more keeps a row without elements. */
  static Plan createUnnest(
      Plan input,
      List<Expression> arrays,
      List<ColumnReference> elements,
      FromItem.Join join,
      BindContext context) {
    return join.kind().preservesLeft()
        ? new Plan.Unnest(
            input,
            PlanExpressions.concatenate(
                arrays, List.of(new Constant(List.of(1L), DataType.ofArray(DataType.INTEGER)))),
            PlanExpressions.concatenate(
                elements, List.of(context.plans.allocateColumn(DataType.INTEGER))))
        : new Plan.Unnest(input, arrays, elements);
  }

  /** Applies the conjuncts of {@code consumer} that read only the left input, and its LIMIT. */
  private double estimateLeftRows(@Nullable Query consumer) {
    RowEstimates estimates = new RowEstimates(context.plans);
    if (consumer == null || !(consumer.body() instanceof QueryBody.Select select)) {
      return estimates.estimateRows(left.plan());
    }
    List<Node> nodes = new ArrayList<>();
    if (select.where() != null) {
      SubqueryJoins.collectConjuncts(select.where(), nodes, 0);
    }
    List<Expression> conjuncts = new ArrayList<>();
    nodes.forEach(node -> tryBind(binder -> binder.bindPredicate(node)).ifPresent(conjuncts::add));
    double rowCount = estimates.estimateRows(new Plan.Selection(left.plan(), conjuncts));
    Node limit = consumer.limit();
    // Unless each left row gives a row, the LIMIT does not bound the left rows.
    boolean keepsLeftRows = join.kind().preservesLeft() && conjuncts.size() == nodes.size();
    if (limit == null || !keepsLeftRows || !consumer.order().isEmpty() || !streamsRows(select)) {
      return rowCount;
    }
    return Math.min(rowCount, tryBind(binder -> binder.bindInteger(limit)).orElse(Long.MAX_VALUE));
  }

  /** Whether {@code select} can return a row before it has read all of its input. */
  private boolean streamsRows(QueryBody.Select select) {
    return select.groupBy() == null
        && select.having() == null
        && !select.distinct()
        && SyntaxNodes.listNodes(select.items(), Node.FunctionCall.class).stream()
            .noneMatch(call -> call.window() != null || context.factory.isAggregate(call.name()));
  }

  /** Binds a clause over the left input for an estimate, in a pass that is then discarded. */
  private <T> Optional<T> tryBind(Function<ExpressionBinder, @Nullable T> clauseBinder) {
    try {
      return Optional.ofNullable(
          clauseBinder.apply(
              new ExpressionBinder(
                  context.startQuery(false), left, EnclosingScope.NONE, "an estimate")));
    } catch (SqlException _) {
      // It reads another table, or its error is raised when the clause is bound.
      Cancellation.checkCurrent();
      return Optional.empty();
    }
  }

  /** Returns the right input's rows that satisfy the join condition, converted to {@code types}. */
  private Plan bindMatches(
      BindContext pass, EnclosingScope.ColumnResolver leftColumns, List<DataType> types) {
    Relation right = rightBinder.apply(pass, leftColumns);
    Plan plan = right.plan();
    if (join.condition() != null) {
      EnclosingScope scope =
          enclosing.withOuterColumns(left, leftColumns.orElse(enclosing.outerColumns()));
      plan =
          new Plan.Selection(
              plan,
              Expressions.splitConjuncts(
                  new ExpressionBinder(pass, right, scope, "JOIN conditions")
                      .bindPredicate(join.condition())));
    }
    List<Expression> values = new ArrayList<>();
    right
        .columns()
        .forEach(column -> values.add(pass.createCast(column.value(), types.get(values.size()))));
    return pass.plans.createProject(plan, values);
  }

  /** Returns a view that boxes values on demand, so that left rows share {@code rows}. */
  private static List<List<@Nullable Object>> viewRows(Batch rows) {
    return new AbstractList<>() {
      @Override
      public List<@Nullable Object> get(int row) {
        return RowSet.boxRow(rows, row);
      }

      @Override
      public int size() {
        return rows.rowCount();
      }
    };
  }
}
