package dev.skipline.broker.copy;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.planner.binder.AssignmentBinder;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowDeletion;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.sql.FromItem;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs DELETE, as a staged change of its transaction.
 *
 * <p>Storage nodes evaluate the conjuncts of WHERE that depend on a row alone. If there are others,
 * an ordinary query finds the matching rows, and their values in the columns that those conjuncts
 * read become the keys of a {@link RowSelector}.
 */
public final class DeleteExecutor {
  private final SqlStatement.Delete delete;
  private final QueryProcessor processor;
  private final TableSchema table;
  private final FromItem target;

  public DeleteExecutor(SqlStatement.Delete delete, QueryProcessor processor) {
    this.delete = delete;
    this.processor = processor;
    table = processor.getTable(delete.table());
    FromItem named = new FromItem.Named(delete.table());
    target =
        delete.alias() == null ? named : new FromItem.Aliased(named, delete.alias(), List.of());
  }

  /** Returns the function that checks the statement's names, types and SELECT privileges. */
  public Function<BindContext, BoundQuery> createBinder() {
    FromItem using = delete.using();
    FromItem from =
        using == null ? target : new FromItem.Join(JoinKind.INNER, target, using, null, List.of());
    return pass -> pass.bindQuery(createQuery(List.of(Node.NULL), from, delete.where()));
  }

  /**
   * Returns the binder of the stored values of {@code keyColumns}, once for each matching row. All
   * passes share one syntax tree, since the result of a subquery is found by its node's identity.
   */
  private Function<BindContext, BoundQuery> createKeyBinder(List<Column> keyColumns) {
    FromItem using = delete.using();
    Node condition =
        using == null
            ? delete.where()
            : new Node.Subquery(
                Node.SubqueryKind.EXISTS, createQuery(List.of(Node.NULL), using, delete.where()));
    if (keyColumns.isEmpty()) {
      Query query = createQuery(List.of(Node.ofString("")), target, condition);
      return pass -> pass.bindQuery(query);
    }
    String qualifier = requireNonNullElse(delete.alias(), delete.table().name());
    List<Node> keys =
        keyColumns.stream()
            .<Node>map(column -> new Node.ColumnName(qualifier, column.name()))
            .toList();
    Query query = createQuery(keys, target, condition);
    return pass -> AssignmentBinder.bindRows(query, keyColumns, true, pass);
  }

  private static Query createQuery(
      List<Node> values, @Nullable FromItem from, @Nullable Node where) {
    List<QueryBody.SelectItem> items =
        values.stream().map(value -> new QueryBody.SelectItem(value, null)).toList();
    return new Query(
        List.of(),
        new QueryBody.Select(false, List.of(), items, from, where, null, null, Map.of()),
        List.of(),
        null,
        null);
  }

  /** Stages the deletion, and returns the number of its rows. */
  public long deleteRows(
      List<Constant> parameters, RunningStatement statement, Transaction transaction) {
    Transaction.checkUpgraded(statement.getDatabase(), "DELETE");
    transaction.checkLoadable(table);
    QueryContext context = statement.getContext();
    context.addAuthorization(
        statement.authorizeRequirements(
            List.of(Requirement.of(Securable.ofTable(table), ObjectPrivilege.DELETE))));
    if (delete.readsRows()) {
      var _ = processor.checkQuery(createBinder(), parameters);
    }
    if (delete.purges()) {
      stageErasure(statement, transaction);
    }
    long rowCount = stageDeletion(parameters, context, transaction);
    if (rowCount == 0) {
      statement.getDatabase().checkMove(table);
    }
    statement.addRows(rowCount);
    return rowCount;
  }

  private long stageDeletion(
      List<Constant> parameters, QueryContext context, Transaction transaction) {
    boolean retainsRows = !delete.purges();
    List<Expression> rowConditions = new ArrayList<>();
    List<Node> keyConditions = new ArrayList<>();
    for (Node conjunct : splitConjuncts(delete.where())) {
      Expression condition =
          bindRowCondition(conjunct, new BindContext(processor, Parameters.ofValues(parameters)));
      if (condition != null) {
        rowConditions.add(condition);
      } else {
        keyConditions.add(conjunct);
      }
    }
    Expression predicate = Expressions.combineConjuncts(rowConditions);
    boolean needsKeys = delete.using() != null || !keyConditions.isEmpty();
    List<Column> keyColumns =
        needsKeys
            ? listKeyColumns(
                keyConditions, new BindContext(processor, Parameters.ofValues(parameters)))
            : List.of();
    try (MatchedKeys keys = new MatchedKeys(keyColumns, context.getMemory())) {
      RowDeletion deletion;
      if (needsKeys) {
        readKeys(processor.planQuery(createKeyBinder(keyColumns), parameters), keys, context);
        if (keys.getRowCount() == 0) {
          return 0;
        }
        deletion =
            new RowDeletion(
                keys.createSelector(predicate, processor.getFactory()),
                new RowDeletion.Matches(
                    keys.getRowCount(), processor.getSnapshot().getLoadVersion()),
                retainsRows);
      } else {
        deletion =
            new RowDeletion(
                RowSelector.ofFilter(FilterTranslator.translate(predicate)), null, retainsRows);
      }
      return transaction.stageDeletion(table, deletion, context);
    }
  }

  /** Returns the columns whose values decide whether a row satisfies {@code conditions}. */
  private List<Column> listKeyColumns(List<Node> conditions, BindContext pass) {
    List<Node> operands = new ArrayList<>(conditions);
    operands.addAll(Collections.nCopies(2, new Node.Literal(Expression.TRUE)));
    Query query =
        createQuery(List.of(Node.NULL), delete.using(), new Node.Operation("and", operands));
    Set<String> names = AssignmentBinder.collectOuterColumnNames(target, query, pass);
    return table.columns().stream()
        .filter(column -> pass.hasVolatileCall() || names.contains(column.name()))
        .toList();
  }

  /** An erasure without a matching row still covers the rows that were removed earlier. */
  private void stageErasure(RunningStatement statement, Transaction transaction) {
    if (table.isTemporary()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "WITH PURGE is not supported for a temporary table");
    }
    statement.getContext().addAuthorization(statement.authorizeChange(User.Privilege.ADMIN));
    transaction.stageErasure(
        new SchemaChange.BeginErasure(table.id(), processor.getSnapshot().getLoadVersion()),
        statement.getContext());
  }

  private static List<Node> splitConjuncts(@Nullable Node condition) {
    return condition instanceof Node.Operation(String name, var operands) && name.equals("and")
        ? operands.stream().flatMap(operand -> splitConjuncts(operand).stream()).toList()
        : Stream.ofNullable(condition).toList();
  }

  private @Nullable Expression bindRowCondition(Node conjunct, BindContext pass) {
    try {
      return AssignmentBinder.bindRowPredicate(
          createQuery(List.of(Node.NULL), target, conjunct), pass);
    } catch (SqlException failure) {
      // It names a joined table or needs a subquery's result; the query raises any real error.
      if (failure.getState() == SqlState.UNDEFINED_COLUMN
          || failure.getState() == SqlState.UNDEFINED_TABLE
          || BindContext.mayNeedConstant(failure)) {
        return null;
      }
      throw failure;
    }
  }

  private static void readKeys(
      QueryProcessor.PlannedQuery query, MatchedKeys keys, QueryContext context) {
    try (BatchCursor rows = query.openCursor()) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        context.checkCancellation();
        keys.addRows(batch);
      }
    }
  }
}
