package dev.skipline.broker.session;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.planner.binder.AssignmentBinder;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.ColumnNames;
import dev.skipline.sql.FromItem;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs DELETE, and UPDATE as a deletion and a load of the new rows.
 *
 * <p>Storage nodes evaluate the conjuncts of WHERE that depend on a row alone. If there are others,
 * an ordinary query finds the matching rows, and their values in the columns that those conjuncts
 * name become the keys of a {@link RowSelector}.
 */
final class ChangeExecutor {
  private final SqlStatement.ChangeRows change;
  private final QueryProcessor processor;
  private final TableSchema table;
  private final FromItem target;

  ChangeExecutor(SqlStatement.ChangeRows change, QueryProcessor processor) {
    this.change = change;
    this.processor = processor;
    table = processor.getTable(change.table());
    FromItem named = new FromItem.Named(change.table());
    target =
        change.alias() == null ? named : new FromItem.Aliased(named, change.alias(), List.of());
  }

  /** Checks the statement and infers the types of its parameters. */
  BoundQuery describeChange(Parameters parameters) {
    return processor.describeQuery(createBinder(List.of(), false), parameters);
  }

  /**
   * Binds the new values of the matching rows, if any, and then their {@code keyColumns}.
   *
   * @param usesSemiJoin whether a row that joins several others appears once
   */
  private Function<BindContext, BoundQuery> createBinder(
      List<Column> keyColumns, boolean usesSemiJoin) {
    List<String> assignedNames =
        Lists.transform(change.assignments(), SqlStatement.Assignment::columnName);
    if (Set.copyOf(assignedNames).size() < assignedNames.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "multiple assignments to the same column");
    }
    TableDefinitions.resolveColumns(table.columns(), assignedNames);
    // A query needs an output, so a DELETE has one even without keys.
    List<Column> outputs =
        new ArrayList<>(
            isUpdate()
                ? table.columns()
                : keyColumns.isEmpty() ? table.columns().subList(0, 1) : List.of());
    List<Node> values = new ArrayList<>();
    for (Column column : outputs) {
      int index = assignedNames.indexOf(column.name());
      values.add(index < 0 ? nameColumn(column) : change.assignments().get(index).value());
    }
    outputs.addAll(keyColumns);
    keyColumns.forEach(column -> values.add(nameColumn(column)));
    FromItem from = change.from();
    Query query;
    if (from != null && usesSemiJoin) {
      query =
          createQuery(
              values,
              target,
              new Node.Subquery(
                  Node.SubqueryKind.EXISTS, createQuery(List.of(Node.NULL), from, change.where())));
    } else {
      query =
          createQuery(
              values,
              from == null
                  ? target
                  : new FromItem.Join(JoinKind.INNER, target, from, null, List.of()),
              change.where());
    }
    return pass -> AssignmentBinder.bindUpdatedRows(query, outputs, pass);
  }

  private boolean isUpdate() {
    return !change.assignments().isEmpty();
  }

  private Node nameColumn(Column column) {
    return new Node.ColumnName(
        requireNonNullElse(change.alias(), change.table().name()), column.name());
  }

  private static Query createQuery(List<Node> values, FromItem from, @Nullable Node where) {
    List<QueryBody.SelectItem> items =
        values.stream().map(value -> new QueryBody.SelectItem(value, null)).toList();
    return new Query(
        List.of(),
        new QueryBody.Select(false, List.of(), items, from, where, null, null, Map.of()),
        List.of(),
        null,
        null);
  }

  /** Stages the change and returns its command tag. The table must be locked. */
  String changeRows(List<Constant> parameters, RunningStatement statement) {
    if (change.purges() && table.isTemporary()) {
      throw SqlErrors.createUnsupportedError("WITH PURGE on a temporary table");
    }
    describeChange(Parameters.ofTypes(Lists.transform(parameters, Constant::type), 0));
    List<Expression> rowConditions = new ArrayList<>();
    Set<String> keyNames = new HashSet<>();
    boolean needsKeys = change.from() != null;
    for (Node conjunct : splitConjuncts(change.where())) {
      BindContext pass = new BindContext(processor, Parameters.ofValues(parameters));
      Expression condition = bindRowCondition(conjunct, pass);
      if (condition != null) {
        rowConditions.add(condition);
      } else {
        needsKeys = true;
        keyNames.addAll(
            AssignmentBinder.hasVolatileCall(pass)
                ? Set.of(ColumnNames.ALL)
                : ColumnNames.collectNames(conjunct));
      }
    }
    Expression predicate = Expressions.combineConjuncts(rowConditions);
    List<Column> keyColumns =
        table.columns().stream()
            .filter(
                column -> keyNames.contains(column.name()) || keyNames.contains(ColumnNames.ALL))
            .toList();

    SessionDatabase database = statement.session.database;
    QueryContext context = statement.context;
    long rowCount = 0;
    try (MatchedKeys keys = new MatchedKeys(keyColumns, context.getMemory());
        TableLoad load = isUpdate() ? database.beginLoad(table, null, List.of()) : null) {
      boolean runsQuery = needsKeys || isUpdate();
      if (runsQuery) {
        readMatches(
            processor.planQuery(createBinder(keyColumns, !isUpdate()), parameters),
            keys,
            load,
            context);
      }
      if (!runsQuery || keys.getRowCount() > 0) {
        RowSelector selector =
            needsKeys
                ? keys.createSelector(predicate, processor.getFactory())
                : RowSelector.ofFilter(FilterTranslator.translate(predicate));
        rowCount = database.deleteRows(processor.getSnapshot(), table, selector, context);
      }
      if (runsQuery) {
        checkRowCounts(keys.getRowCount(), rowCount);
      }
      if (load != null && rowCount > 0) {
        database.stageChanges(() -> load.commit(context));
      }
    }
    if (change.purges()) {
      database.stageChanges(
          () -> database.changeSchema(new SchemaChange.BeginErasure(table.id()), context));
    }
    statement.addRows(rowCount);
    return (isUpdate() ? "UPDATE " : "DELETE ") + rowCount;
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

  private void readMatches(
      QueryProcessor.PlannedQuery query,
      MatchedKeys keys,
      @Nullable TableLoad load,
      QueryContext context) {
    try (BatchCursor rows = query.openCursor()) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        context.checkCancellation();
        keys.addRows(batch);
        if (load != null) {
          load.appendRows(BatchCursor.of(List.of(batch)), table.columns(), context);
        }
      }
    }
  }

  private static void checkRowCounts(long matchedCount, long deletedCount) {
    if (matchedCount != deletedCount) {
      throw SqlException.of(
          SqlState.CARDINALITY_VIOLATION,
          "the statement matches %d times but would change %d rows: a row joins several rows of FROM, or a volatile condition chooses among equal rows",
          matchedCount,
          deletedCount);
    }
  }
}
