package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.binder.AssignmentBinder;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;
import dev.skipline.sql.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Runs INSERT and CREATE TABLE AS. Their rows join the transaction's load of the table. */
final class InsertExecutor {
  private final RunningStatement statement;
  private final QueryProcessor processor;
  private final Transaction transaction;

  InsertExecutor(RunningStatement statement, QueryProcessor processor, Transaction transaction) {
    this.statement = statement;
    this.processor = processor;
    this.transaction = transaction;
  }

  /** Returns the function that binds the rows of {@code insert} with the types of their columns. */
  static Function<BindContext, BoundQuery> createBinder(
      SqlStatement.Insert insert, TableSchema table) {
    List<Column> targets = listTargets(insert, table);
    return pass ->
        AssignmentBinder.bindRows(insert.query(), targets, !insert.columnNames().isEmpty(), pass);
  }

  private static List<Column> listTargets(SqlStatement.Insert insert, TableSchema table) {
    return insert.columnNames().isEmpty()
        ? table.columns()
        : TableDefinitions.resolveColumns(table.columns(), insert.columnNames());
  }

  /** Returns the command tag. */
  String insertRows(SqlStatement.Insert insert, List<Constant> parameters) {
    transaction.checkWritable();
    TableSchema table = processor.getTable(insert.table());
    long rowCount =
        appendRows(
            table,
            listTargets(insert, table),
            processor.planQuery(createBinder(insert, table), parameters));
    transaction.keepDefinitions(insert.table(), processor.getSnapshot());
    return "INSERT 0 " + rowCount;
  }

  private long appendRows(
      TableSchema table, List<Column> targets, QueryProcessor.PlannedQuery query) {
    List<Column> columns = targets.subList(0, query.columns().size());
    TableLoad load = transaction.joinLoad(table, columns);
    try (BatchCursor rows = query.openCursor()) {
      long rowCount = load.appendRows(rows, columns, statement.context);
      statement.addRows(rowCount);
      return rowCount;
    }
  }

  /** Returns the command tag. */
  String createTable(SqlStatement.CreateTableAs create, List<Constant> parameters) {
    transaction.checkWritable();
    RelationName name = TableDefinitions.resolveNewName(create.name(), processor);
    if (create.ifNotExists() && processor.getCatalog().findRelation(name) != null) {
      return "CREATE TABLE AS";
    }
    List<Column> outputs =
        processor
            .describeQuery(
                create.query(), Parameters.ofTypes(Lists.transform(parameters, Constant::type), 0))
            .listColumns();
    SchemaChange creation =
        TableDefinitions.bindCreateTable(
            name,
            new SqlStatement.CreateTable(
                name, false, defineColumns(outputs, create.columnNames()), create.options()));
    SessionDatabase database = statement.session.database;
    database.stageChanges(() -> database.changeSchema(creation, statement.context));
    if (!create.hasData()) {
      return "CREATE TABLE AS";
    }
    TableSchema table;
    try (Snapshot created = database.openSnapshot(statement.context)) {
      table = requireNonNull(created.getTables().get(name.name())).schema();
    }
    // The query reads the statement's snapshot, in which the new table hides no other.
    return "SELECT "
        + appendRows(
            table,
            table.columns(),
            processor.planQuery(
                pass -> AssignmentBinder.bindRows(create.query(), table.columns(), true, pass),
                parameters));
  }

  private static List<SqlStatement.ColumnDefinition> defineColumns(
      List<Column> outputs, List<String> names) {
    if (names.size() > outputs.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    List<SqlStatement.ColumnDefinition> columns = new ArrayList<>();
    for (Column output : outputs) {
      DataType type = output.type();
      // A sum of integers or decimals has a fixed scale; a value of over 18 digits is then an
      // error.
      if (type.kind() == TypeKind.NUMERIC
          && type.precision() > 0
          && type.scale() <= DataType.MAX_DECIMAL_PRECISION) {
        type = DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, type.scale());
      }
      columns.add(
          new SqlStatement.ColumnDefinition(
              columns.size() < names.size() ? names.get(columns.size()) : output.name(),
              new TypeName("", type),
              false));
    }
    return columns;
  }
}
