package dev.skipline.broker.copy;

import dev.skipline.broker.definition.DefinitionExecutor;
import dev.skipline.broker.definition.TableDefinitions;
import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.settings.LoadSettings;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.binder.AssignmentBinder;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.SqlStatement;
import java.util.List;
import java.util.function.Function;

/** Runs INSERT and CREATE TABLE AS. Their rows join the transaction's load of the table. */
public record InsertExecutor(
    RunningStatement statement, QueryProcessor processor, Transaction transaction) {
  /** Returns the function that binds the rows of {@code insert} with the types of their columns. */
  public static Function<BindContext, BoundQuery> createBinder(
      SqlStatement.Insert insert, QueryProcessor processor) {
    List<Column> targets = listTargets(insert, processor.getTable(insert.table()));
    return pass ->
        AssignmentBinder.bindRows(insert.query(), targets, !insert.columnNames().isEmpty(), pass);
  }

  private static List<Column> listTargets(SqlStatement.Insert insert, TableSchema table) {
    return insert.columnNames().isEmpty()
        ? table.columns()
        : TableDefinitions.resolveColumns(table.columns(), insert.columnNames());
  }

  /** Checks that the user may add rows to {@code table}, and has the commit check that again. */
  static void authorizeLoad(TableSchema table, RunningStatement statement) {
    statement
        .getContext()
        .addAuthorization(
            statement.authorizeChange(
                table.isTemporary()
                    ? User.Privilege.READ
                    : LoadSettings.of(statement.getSettings()).getRequiredPrivilege()));
  }

  /** Returns the command tag. */
  public String insertRows(SqlStatement.Insert insert, List<Constant> parameters) {
    transaction.checkWritable();
    Transaction.checkUpgraded(statement.getDatabase(), "INSERT");
    TableSchema table = processor.getTable(insert.table());
    long rowCount =
        appendRows(table, listTargets(insert, table), createBinder(insert, processor), parameters);
    transaction.addInsertTarget(insert.table());
    return "INSERT 0 " + rowCount;
  }

  private long appendRows(
      TableSchema table,
      List<Column> targets,
      Function<BindContext, BoundQuery> binder,
      List<Constant> parameters) {
    authorizeLoad(table, statement);
    QueryProcessor.PlannedQuery query = processor.planQuery(binder, parameters);
    List<Column> columns = targets.subList(0, query.columns().size());
    TableLoad load = transaction.joinLoad(table, columns);
    try (BatchCursor rows = query.openForLoad()) {
      long rowCount = load.appendRows(rows, columns, statement.getContext());
      statement.addRows(rowCount);
      return rowCount;
    }
  }

  /** Returns the command tag. */
  public String createTable(SqlStatement.CreateTableAs create, List<Constant> parameters) {
    transaction.checkWritable();
    SessionDatabase database = statement.getDatabase();
    Transaction.checkUpgraded(database, "CREATE TABLE AS");
    BoundQuery outputs = processor.checkQuery(pass -> pass.bindQuery(create.query()), parameters);
    DefinitionExecutor executor = new DefinitionExecutor(statement, processor);
    var _ =
        executor.resolveDefinition(
            new SqlStatement.CreateTable(
                create.name(),
                create.ifNotExists(),
                ResultColumns.defineColumns(
                    outputs, processor.getDeclaredNumerics(), create.columnNames()),
                create.options()));
    int stagedCount = database.getStagedCount();
    transaction.stageCreation(
        () -> executor.commitChanges(statement.getContext()), statement.getLoadVersion());
    if (!create.hasData() || database.getStagedCount() == stagedCount) {
      return "CREATE TABLE AS";
    }
    TableSchema table = database.getLastCreatedTable();
    // The query reads the statement's snapshot, in which the new table hides no other.
    return "SELECT "
        + appendRows(
            table,
            table.columns(),
            pass -> AssignmentBinder.bindRows(create.query(), table.columns(), true, pass),
            parameters);
  }
}
