package dev.skipline.planner.session;

import com.google.common.collect.Lists;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.execution.RowCollector;
import dev.skipline.planner.pgcatalog.ComputedTable;
import dev.skipline.planner.sql.Query;
import dev.skipline.planner.sql.SqlParser;
import dev.skipline.planner.sql.SqlStatement;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Dispatches one client's statements. */
final class SqlSession implements Session {
  final SessionManager manager;

  /** The user as of the login. {@link RunningStatement#getUser} has the current privileges. */
  final User loginUser;

  private final int processId;
  private final Transaction transaction;
  private final Set<RunningStatement> openStatements = ConcurrentHashMap.newKeySet();
  private @Nullable RunningStatement lastStatement;

  SqlSession(SessionManager manager, int processId, User loginUser, Settings settings) {
    this.manager = manager;
    this.processId = processId;
    this.loginUser = loginUser;
    this.transaction = new Transaction(settings);
  }

  @Override
  public List<ParsedStatement> parseStatements(String sql) {
    return SqlParser.parseStatements(sql, ParsedStatement::new);
  }

  @Override
  public StatementDescription describeStatement(
      ParsedStatement parsed, List<DataType> declaredTypes) {
    checkRunnable(parsed.statement());
    Parameters parameters = Parameters.ofTypes(declaredTypes, parsed.parameterCount());
    List<Column> columns = null;
    switch (parsed.statement()) {
      case Query query -> columns = describeQuery(parsed, query, parameters);
      case SqlStatement.CopyTo copy -> describeQuery(parsed, copy.query(), parameters);
      case SqlStatement.Explain explain -> {
        describeQuery(parsed, explain.query(), parameters);
        columns = ExplainCommand.COLUMNS;
      }
      case SqlStatement.Show show -> columns = showSettings(show).columns();
      default -> {}
    }
    return new StatementDescription(parameters.listTypes(), columns);
  }

  private List<Column> describeQuery(ParsedStatement parsed, Query query, Parameters parameters) {
    try (RunningStatement statement = startStatement(parsed.text(), List.of())) {
      statement.logOnlyFailure();
      return statement.runStep(() -> createProcessor(statement).describeQuery(query, parameters));
    }
  }

  @Override
  public StatementResult executeStatement(ParsedStatement parsed, List<Constant> parameters) {
    checkRunnable(parsed.statement());
    if (parsed.statement() instanceof SqlStatement.SessionCommand command) {
      return command instanceof SqlStatement.Show show
          ? showSettings(show)
          : new StatementResult.Command(executeCommand(command));
    }
    RunningStatement statement = startStatement(parsed.text(), parameters);
    return statement.runStep(() -> startExecution(parsed.statement(), parameters, statement));
  }

  @Override
  public void checkTransactionAccepts(ParsedStatement parsed) {
    if (transaction.getStatus() == TransactionStatus.FAILED) {
      checkRunnable(parsed.statement());
    }
  }

  private void checkRunnable(SqlStatement tree) {
    if (!(tree instanceof SqlStatement.Commit
        || tree instanceof SqlStatement.Rollback
        || tree instanceof SqlStatement.RollbackToSavepoint)) {
      transaction.checkAcceptsStatements();
    }
  }

  private StatementResult startExecution(
      SqlStatement tree, List<Constant> parameters, RunningStatement statement) {
    QueryProcessor processor = createProcessor(statement);
    return switch (tree) {
      case Query query -> {
        QueryProcessor.PlannedQuery planned = processor.planQuery(query, parameters);
        yield new StatementResult.Rows(
            "SELECT", planned.columns(), statement.attachCursor(planned.openCursor()));
      }
      case SqlStatement.Explain(Query query, var options) -> {
        Batch lines =
            ExplainCommand.ofOptions(options)
                .explainQuery(() -> processor.planQuery(query, parameters), statement);
        yield new StatementResult.Rows(
            "EXPLAIN",
            ExplainCommand.COLUMNS,
            statement.attachCursor(BatchCursor.of(List.of(lines))));
      }
      case SqlStatement.CopyTo(Query query, var options) ->
          new CopyToResult(processor.planQuery(query, parameters), options, statement);
      case SqlStatement.CopyFrom copy -> new CopyFromResult(copy, statement, transaction);
      case SqlStatement.Definition definition -> {
        transaction.checkWritable();
        DefinitionExecutor executor = new DefinitionExecutor(statement, processor);
        String tag = executor.resolveDefinition(definition);
        statement.releaseSnapshot();
        transaction.addDefinition(executor::commitChanges, statement.context);
        statement.close();
        yield new StatementResult.Command(tag);
      }
      case SqlStatement.SessionCommand _ ->
          throw new IllegalArgumentException("a session command needs no snapshot");
    };
  }

  /** Returns the command tag. */
  private String executeCommand(SqlStatement.SessionCommand command) {
    switch (command) {
      case SqlStatement.SetSetting set ->
          transaction.setValue(Setting.getByName(set.name()), set.value(), set.local());
      case SqlStatement.SetTransaction set -> setValues(set.settings(), set.local());
      case SqlStatement.ResetAll _ -> transaction.resetSettings();
      case SqlStatement.DiscardAll _ -> {
        transaction.checkOutsideBlock();
        transaction.resetSettings();
      }

      case SqlStatement.Begin begin -> {
        setValues(begin.settings(), true);
        transaction.beginBlock();
      }
      case SqlStatement.Commit _ -> {
        if (transaction.getStatus() == TransactionStatus.FAILED) {
          return executeCommand(new SqlStatement.Rollback());
        }
        commitTransaction();
      }
      case SqlStatement.Rollback _ -> transaction.end(false);
      case SqlStatement.CreateSavepoint(String name) -> transaction.createSavepoint(name);
      case SqlStatement.ReleaseSavepoint(String name) -> transaction.releaseSavepoint(name);
      case SqlStatement.RollbackToSavepoint(String name) -> transaction.rollBackToSavepoint(name);
      // The protocol layer holds the prepared statements and drops them itself.
      case SqlStatement.Deallocate _, SqlStatement.Show _ -> {}
    }
    return command.getTag();
  }

  private void setValues(Map<String, String> values, boolean local) {
    values.forEach((name, value) -> transaction.setValue(Setting.getByName(name), value, local));
  }

  private StatementResult.Rows showSettings(SqlStatement.Show show) {
    Settings settings = transaction.getSettings();
    List<Column> columns;
    List<List<@Nullable Object>> rows;
    if (show.name() == null) {
      columns =
          List.of(new Column(1, "name", DataType.TEXT), new Column(2, "setting", DataType.TEXT));
      rows =
          Arrays.stream(Setting.values())
              .map(setting -> ComputedTable.createRow(setting.sqlName, settings.getValue(setting)))
              .toList();
    } else {
      Setting setting = Setting.getByName(show.name());
      columns = List.of(new Column(1, setting.sqlName, DataType.TEXT));
      rows = List.of(ComputedTable.createRow(settings.getValue(setting)));
    }
    return new StatementResult.Rows(
        show.getTag(),
        columns,
        BatchCursor.of(
            List.of(RowCollector.buildBatch(Lists.transform(columns, Column::type), rows))));
  }

  @Override
  public void commitImplicitTransaction() {
    if (transaction.getStatus() == TransactionStatus.IDLE) {
      commitTransaction();
    }
  }

  private void commitTransaction() {
    boolean succeeded = false;
    try {
      if (transaction.hasPendingChange()) {
        try (RunningStatement statement = startStatement("COMMIT", List.of())) {
          if (transaction.getStatus() == TransactionStatus.IN_BLOCK) {
            // A block may stay open past the removal of its user.
            var _ = statement.runStep(statement::getUser);
            statement.releaseSnapshot();
          }
          statement
              .runStep(() -> transaction.commitChange(statement.context))
              .ifPresent(statement::setLoadVersion);
        }
      }
      succeeded = true;
    } finally {
      transaction.end(succeeded);
    }
  }

  private RunningStatement startStatement(String text, List<Constant> parameters) {
    RunningStatement statement =
        new RunningStatement(this, transaction.getSettings(), text, parameters);
    lastStatement = statement;
    openStatements.add(statement);
    manager.history.addRunning(statement);
    return statement;
  }

  void removeStatement(RunningStatement statement) {
    openStatements.remove(statement);
  }

  private QueryProcessor createProcessor(RunningStatement statement) {
    return new QueryProcessor(statement, transaction.getStartTime());
  }

  @Override
  public void failTransaction() {
    transaction.fail();
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return transaction.getStatus();
  }

  @Override
  public Map<String, String> getReportedSettings() {
    return transaction.getSettings().getReported();
  }

  @Override
  public ZoneId getTimeZone() {
    return transaction.getSettings().getTimeZone();
  }

  @Override
  public long getLastLoadVersion() {
    return lastStatement == null ? 0 : lastStatement.getLoadVersion();
  }

  @Override
  public QueryStatistics getLastStatistics() {
    return lastStatement == null ? new QueryStatistics() : lastStatement.context.getStatistics();
  }

  @Override
  public int getSavepointCount() {
    return transaction.getSavepointCount();
  }

  @Override
  public void suspendResults() {
    openStatements.forEach(RunningStatement::suspendResult);
  }

  @Override
  public void cancelStatement() {
    for (RunningStatement statement : openStatements) {
      statement.cancelUnlessSuspended();
    }
  }

  @Override
  public void close() {
    manager.removeSession(this);
    openStatements.forEach(RunningStatement::close);
    transaction.end(false);
  }
}
