package dev.skipline.broker.copy;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.skipline.broker.definition.DefinitionExecutor;
import dev.skipline.broker.definition.TableDefinitions;
import dev.skipline.broker.pgcatalog.ColumnOrigin;
import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.settings.LoadSettings;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.spill.SpillFile;
import dev.skipline.planner.binder.AssignmentBinder;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.SqlStatement;
import dev.skipline.sql.TypeName;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs INSERT and CREATE TABLE AS. Their rows join the transaction's load of the table. */
public record InsertExecutor(
    RunningStatement statement, QueryProcessor processor, Transaction transaction) {
  private static final String CREATE_TAG = "CREATE TABLE AS";

  /**
   * The stored tables that a statement reads, its text with its parameters, and the origins of its
   * result columns.
   */
  private record Sources(List<Table> tables, String text, List<ColumnOrigin> origins) {
    static final Sources NONE = new Sources(List.of(), "", List.of());

    Sources withOrigins(QueryProcessor.PlannedQuery query) {
      return new Sources(tables, text, query.origins());
    }

    /** Returns whether the time column of {@code target} gets that of a source, unchanged. */
    boolean copiesTimes(TableSchema target, List<Column> columns) {
      int index = Lists.transform(columns, Column::id).indexOf(target.timeColumnId());
      return index < 0
          || tables.stream().anyMatch(table -> origins.get(index).isTimeColumn(table.schema()));
    }
  }

  /** Returns the function that binds the rows of {@code insert} with the types of their columns. */
  public static Function<BindContext, BoundQuery> createBinder(
      SqlStatement.Insert insert, QueryProcessor processor) {
    List<Column> targets =
        listTargets(insert, processor.getLoadTarget(insert.table(), insert.columnNames(), null));
    return pass ->
        AssignmentBinder.bindRows(insert.query(), targets, !insert.columnNames().isEmpty(), pass);
  }

  private static List<Column> listTargets(SqlStatement.Insert insert, TableSchema table) {
    return insert.columnNames().isEmpty()
        ? table.columns()
        : TableDefinitions.resolveColumns(table.columns(), insert.columnNames());
  }

  /**
   * Checks that the role may add rows to {@code columns}, and has the commit check that again.
   * Replacing a load or a time range also removes rows.
   */
  static void authorizeLoad(
      TableSchema table, List<Column> columns, boolean isOverwrite, RunningStatement statement) {
    Securable object = Securable.ofTable(table);
    List<Requirement> requirements = new ArrayList<>();
    requirements.add(
        statement.getRights().hasPrivilege(object, ObjectPrivilege.INSERT)
            ? Requirement.of(object, ObjectPrivilege.INSERT)
            : new Requirement(
                object,
                columns.stream()
                    .map(column -> new Permission(ObjectPrivilege.INSERT, column.id()))
                    .toList()));
    if (isOverwrite || LoadSettings.of(statement.getSettings()).replacesLoads()) {
      requirements.add(Requirement.of(object, ObjectPrivilege.DELETE));
    }
    statement.getContext().addAuthorization(statement.authorizeRequirements(requirements));
  }

  /** Returns the command tag. */
  public String insertRows(SqlStatement.Insert insert, List<Constant> parameters) {
    Transaction.checkUpgraded(statement.getDatabase(), "INSERT");
    TableSchema table = processor.getLoadTarget(insert.table(), insert.columnNames(), null);
    transaction.checkLoadable(table);
    Function<BindContext, BoundQuery> binder = createBinder(insert, processor);
    List<Column> columns = listTargets(insert, table);
    if (!statement.getRights().hasPrivilege(Securable.ofTable(table), ObjectPrivilege.INSERT)) {
      // Only the leading columns that get a value need a privilege.
      columns =
          columns.subList(0, Math.max(1, processor.checkQuery(binder, parameters).names().size()));
    }
    authorizeLoad(table, columns, false, statement);
    Sources sources = insert.readsRelations() ? recordCopy(binder, parameters) : Sources.NONE;
    long rowCount =
        insert.query().body() instanceof QueryBody.Values && !insert.readsRelations()
            ? appendValues(table, listTargets(insert, table), binder, parameters)
            : appendQueryRows(
                table, listTargets(insert, table), binder, parameters, sources, false);
    transaction.addInsertTarget(insert.table());
    processor.addLoadTarget(insert.table(), table);
    return "INSERT 0 " + rowCount;
  }

  /**
   * Checks the first batch before the statement joins its load, which cannot discard an input. A
   * driver can then roll back a refused row to its savepoint.
   */
  private long appendValues(
      TableSchema table,
      List<Column> targets,
      Function<BindContext, BoundQuery> binder,
      List<Constant> parameters) {
    QueryProcessor.PlannedQuery query = processor.planQuery(binder, parameters);
    List<Column> columns = targets.subList(0, query.columns().size());
    try (BatchCursor rows = query.openCursor()) {
      Batch first = rows.readBatch();
      List<Integer> columnIds = columns.stream().map(Column::id).toList();
      for (Column column : table.columns()) {
        if (first != null && column.rejectsNulls()) {
          int index = columnIds.indexOf(column.id());
          table.checkNotNull(column, index < 0 ? null : first.getColumn(index), first.rowCount());
        }
      }
      Iterator<@Nullable Batch> checked = Collections.<@Nullable Batch>singleton(first).iterator();
      BatchCursor allRows = () -> checked.hasNext() ? checked.next() : rows.readBatch();
      long rowCount =
          transaction.appendValues(
              table, columns, statement.getSettings(), allRows, statement.getContext());
      statement.addRows(rowCount);
      return rowCount;
    }
  }

  private Sources recordCopy(Function<BindContext, BoundQuery> binder, List<Constant> parameters) {
    Set<Long> tableIds = processor.collectReadTableIds(binder, parameters);
    List<Table> tables =
        processor.getSnapshot().getTables().values().stream()
            .filter(table -> tableIds.contains(table.schema().id()))
            .toList();
    tables.forEach(
        table -> statement.getDatabase().recordCopy(table.schema(), processor.getSnapshot()));
    List<String> parameterTexts =
        parameters.stream()
            .map(parameter -> {
              Object value = parameter.value();
              return value == null ? "" : "=" + TextFormat.UTC.formatValue(parameter.type(), value);
            })
            .toList();
    return new Sources(
        tables, statement.createRecord(null, List.of()).text() + parameterTexts, List.of());
  }

  private long appendQueryRows(
      TableSchema table,
      List<Column> targets,
      Function<BindContext, BoundQuery> binder,
      List<Constant> parameters,
      Sources sources,
      boolean isCreation) {
    QueryProcessor.PlannedQuery query = processor.planQuery(binder, parameters);
    return appendRows(
        table,
        targets.subList(0, query.columns().size()),
        query::openForLoad,
        sources.withOrigins(query),
        isCreation);
  }

  private long appendRows(
      TableSchema table,
      List<Column> columns,
      Supplier<BatchCursor> openRows,
      Sources sources,
      boolean isCreation) {
    TableLoad load =
        isCreation
            ? transaction.beginCreationLoad(table, columns, statement.getContext())
            : transaction.joinLoad(table, columns, statement.getSettings(), statement.getContext());
    if (!sources.tables.isEmpty()) {
      load.addQuery(sources.tables, sources.text, sources.copiesTimes(table, columns));
    }
    long rowCount;
    try (BatchCursor rows = openRows.get()) {
      rowCount = load.appendRows(rows, columns, statement.getContext());
    }
    statement.addRows(rowCount);
    if (isCreation && !LoadSettings.of(statement.getSettings()).values().isEmpty()) {
      // The next rows of the table have those settings, and so form another load.
      transaction.stageLoads(tableId -> tableId == table.id(), statement.getContext());
    }
    return rowCount;
  }

  /**
   * Returns the command tag. The query reads the statement's snapshot, in which the new table hides
   * no other.
   */
  public String createTable(SqlStatement.CreateTableAs create, List<Constant> parameters) {
    transaction.checkWritable();
    SessionDatabase database = statement.getDatabase();
    Transaction.checkUpgraded(database, CREATE_TAG);
    Function<BindContext, BoundQuery> binder = pass -> pass.bindQuery(create.query());
    List<Column> columns =
        processor.checkQuery(
            pass ->
                ResultColumns.listColumns(
                    binder.apply(pass),
                    processor.getDeclaredNumerics(),
                    pass.getFractionDigits(),
                    create.columnNames()),
            parameters);
    TableSchema table =
        stageTable(
            create,
            columns,
            index ->
                MeasuredRows.isMeasured(columns.get(index))
                    ? DataType.ofWideDecimal(WideDecimals.MAX_PRECISION, MeasuredRows.MIN_SCALE)
                    : columns.get(index).type());
    if (table == null || !create.hasData()) {
      return CREATE_TAG;
    }
    // The rows commit with the table, whose creation is authorized.
    List<Column> targets = new ArrayList<>(table.columns());
    columns.stream()
        .filter(MeasuredRows::isMeasured)
        .forEach(column -> targets.set(column.id() - 1, column));
    Function<BindContext, BoundQuery> rowBinder =
        pass -> AssignmentBinder.bindRows(create.query(), targets, true, pass);
    if (targets.equals(table.columns())) {
      return "SELECT "
          + appendQueryRows(
              table, targets, rowBinder, parameters, recordCopy(binder, parameters), true);
    }
    // The provisional table has shown that the definition is valid, before the query runs.
    database.rollBackStagedChanges(database.getStagedCount() - 1);
    Sources sources = recordCopy(binder, parameters);
    QueryProcessor.PlannedQuery query = processor.planQuery(rowBinder, parameters);
    try (SpillFile file = processor.getSpillSpace().createFile();
        BatchCursor rows = query.openCursor()) {
      MeasuredRows measured = new MeasuredRows(rows, targets, file);
      table = stageTable(create, columns, measured::chooseType);
      return table == null
          ? CREATE_TAG
          : "SELECT "
              + appendRows(
                  table, table.columns(), measured::openCursor, sources.withOrigins(query), true);
    }
  }

  /** Returns the new table, or null if IF NOT EXISTS finds its name in use. */
  private @Nullable TableSchema stageTable(
      SqlStatement.CreateTableAs create, List<Column> columns, IntFunction<DataType> getType) {
    List<SqlStatement.ColumnDefinition> definitions = new ArrayList<>();
    for (Column column : columns) {
      TypeName type =
          new TypeName(
              "",
              getType.apply(definitions.size()),
              requireNonNullElse(column.fractionDigits(), TypeName.ALL_FRACTION_DIGITS));
      definitions.add(new SqlStatement.ColumnDefinition(column.name(), type, false));
    }
    DefinitionExecutor executor = new DefinitionExecutor(statement, processor);
    var _ =
        executor.resolveDefinition(
            new SqlStatement.CreateTable(
                create.name(), create.ifNotExists(), definitions, create.options()));
    SessionDatabase database = statement.getDatabase();
    int stagedCount = database.getStagedCount();
    transaction.stageCreation(
        () -> executor.commitChanges(statement.getContext()), statement.getLoadVersion());
    return database.getStagedCount() == stagedCount ? null : database.getLastCreatedTable();
  }
}
