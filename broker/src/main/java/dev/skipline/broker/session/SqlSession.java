package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.skipline.broker.copy.CopyFromResult;
import dev.skipline.broker.copy.CopyToResult;
import dev.skipline.broker.copy.DeleteExecutor;
import dev.skipline.broker.copy.InsertExecutor;
import dev.skipline.broker.copy.ParquetCopyResult;
import dev.skipline.broker.definition.DefinitionExecutor;
import dev.skipline.broker.pgcatalog.ColumnOrigin;
import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.query.ExplainCommand;
import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.settings.LoadSettings;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.broker.settings.Settings;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.statement.SharedSnapshot;
import dev.skipline.broker.statement.StatementDescription;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.broker.transaction.SessionCursors;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.broker.transaction.TransactionStatus;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.RowCollector;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.sql.Query;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import dev.skipline.storage.part.Table;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Dispatches one client's statements. */
final class SqlSession implements Session {
  private static final Pattern LOAD_KEYWORD = Pattern.compile("(?i)\\b(COPY|INSERT)\\b");
  private static final Pattern SAVEPOINT_KEYWORD = Pattern.compile("(?i)(^|;)\\s*+SAVEPOINT\\b");
  private static final SecureRandom RANDOM = new SecureRandom();

  final SessionManager manager;

  /** The user as of the login. {@link RunningStatement#getRights} has the current privileges. */
  final User loginUser;

  final SessionDatabase database;
  final SessionControl control;
  final SessionActivity activity;

  private final int processId;
  private final int secretKey = RANDOM.nextInt();
  private final SessionCursors cursors;
  private final Transaction transaction;
  private final SessionStatements statements;
  private @Nullable RunningStatement lastStatement;

  /** The greatest load version of the statements before {@link #lastStatement}. */
  private long earlierLoadVersion;

  SqlSession(SessionManager manager, int processId, User loginUser, Settings settings) {
    this.manager = manager;
    this.processId = processId;
    this.loginUser = loginUser;
    control = new SessionControl(manager);
    activity = new SessionActivity(settings);
    cursors = new SessionCursors(control::suspendResults);
    database = manager.database.openSession(control::terminateSession, control.getMemory());
    this.transaction = new Transaction(settings, cursors, database);
    statements = new SessionStatements(this, transaction, transaction::chooseSnapshot);
  }

  @Override
  public List<ParsedStatement> parseStatements(String sql) {
    try {
      return control.parseStatements(sql, transaction.getSettings().getTimeoutMillis());
    } catch (SqlException failure) {
      if (LOAD_KEYWORD.matcher(sql).find()) {
        transaction.recordLoadAttempt();
      }
      // Drivers expect only a syntax error to prevent a SAVEPOINT. The protocol runs a leading one.
      int prefixLength = ParsedStatement.findSavepointPrefixLength(sql);
      String skipped = prefixLength == sql.length() ? sql : sql.substring(prefixLength);
      if (failure.getState() != SqlState.SYNTAX_ERROR
          && SAVEPOINT_KEYWORD.matcher(skipped).find()) {
        transaction.recordSavepointFailure(ParsedStatement.hasOdbcSavepoint(skipped));
      }
      throw failure;
    }
  }

  @Override
  public StatementDescription describeStatement(
      ParsedStatement parsed, List<DataType> declaredTypes) {
    checkRunnable(parsed.statement());
    Parameters parameters = Parameters.ofTypes(declaredTypes, parsed.parameterCount());
    List<Column> columns = null;
    List<ColumnOrigin> origins = List.of();
    BoundQuery bound =
        StatementQueries.hasQuery(parsed.statement())
            ? analyzeStatement(
                parsed,
                processor ->
                    processor.describeQuery(
                        StatementQueries.createBinder(parsed.statement(), processor), parameters))
            : null;
    switch (parsed.statement()) {
      case Query _ -> {
        columns = requireNonNull(bound).listColumns();
        origins = ColumnOrigin.listOrigins(bound.plan());
      }
      case SqlStatement.FetchRows fetch when !fetch.discardsRows() ->
          columns = cursors.getRows(fetch.name()).columns();
      case SqlStatement.Explain _ -> columns = ExplainCommand.COLUMNS;
      case SqlStatement.Show show -> columns = showSettings(show).columns();
      default -> {}
    }
    return new StatementDescription(parameters.listTypes(), columns, origins);
  }

  @Override
  public List<Constant> resolveParameters(ParsedStatement parsed, List<Constant> parameters) {
    return StatementQueries.hasQuery(parsed.statement())
        ? analyzeStatement(
            parsed,
            processor ->
                processor.resolveParameters(
                    StatementQueries.createBinder(parsed.statement(), processor), parameters))
        : parameters;
  }

  @Override
  public @Nullable StatementDescription describeCursor(String name) {
    if (!cursors.hasCursor(name)) {
      return null;
    }
    StatementResult.Rows rows = cursors.getRows(name);
    return new StatementDescription(List.of(), rows.columns(), rows.origins());
  }

  @Override
  public boolean holdsSnapshot() {
    return !cursors.isEmpty() || transaction.hasSnapshot();
  }

  @Override
  public boolean hasUncommittedChange() {
    return transaction.hasPendingChange();
  }

  /** Implements {@code set_config}, which takes effect with the next statement. */
  String changeSetting(String name, String value, boolean isLocal) {
    Setting setting = Setting.getByName(name);
    transaction.setValue(setting, value, isLocal);
    return transaction.getSettings().getValue(setting);
  }

  private <T> T analyzeStatement(ParsedStatement parsed, Function<QueryProcessor, T> analyzer) {
    try (RunningStatement statement = startStatement(parsed.text(), List.of(), 0)) {
      statement.logOnlyFailure();
      return statement.runStep(() -> {
        prepareSnapshot(parsed.statement(), statement);
        return analyzer.apply(createProcessor(statement));
      });
    }
  }

  @Override
  public StatementResult executeStatement(ParsedStatement parsed, List<Constant> parameters) {
    long parseMillis = control.takeParseMillis();
    activity.beginStatement(parsed.text());
    if (parsed.addsRows()) {
      recordLoadAttempt();
    }
    checkRunnable(parsed.statement());
    if (parsed.statement() instanceof SqlStatement.SessionCommand command) {
      return command instanceof SqlStatement.Show show
          ? showSettings(show)
          : new StatementResult.Command(executeCommand(command));
    }
    if (parsed.statement() instanceof SqlStatement.FetchRows fetch) {
      return cursors.fetchRows(fetch);
    }
    RunningStatement statement = startStatement(parsed.text(), parameters, parseMillis);
    Supplier<StatementResult> firstStep = () -> startExecution(parsed, parameters, statement);
    // A transaction cannot undo the staging of its changes or the choice of its snapshot.
    return parsed.statement() instanceof Query
            && !transaction.hasPendingChange()
            && !SettingValues.REPEATABLE_READ.equals(
                statement.getSettings().getValue(Setting.TRANSACTION_ISOLATION))
        ? statement.runOptimisticStep(firstStep)
        : statement.runStep(firstStep);
  }

  @Override
  public void checkTransactionAccepts(ParsedStatement parsed) {
    checkRunnable(parsed.statement());
  }

  @Override
  public void recordLoadAttempt() {
    transaction.recordLoadAttempt();
  }

  @Override
  public boolean hasLoadSettings() {
    return !LoadSettings.of(transaction.getSettings()).values().isEmpty();
  }

  private void checkRunnable(SqlStatement tree) {
    if (!(tree instanceof SqlStatement.Commit
        || tree instanceof SqlStatement.Rollback
        || tree instanceof SqlStatement.RollbackToSavepoint)) {
      transaction.checkAcceptsStatements();
    }
  }

  /** Lets the statement's snapshot have the definitions of its transaction. */
  private void prepareSnapshot(SqlStatement tree, RunningStatement statement) {
    transaction.stageDefinition(statement.getContext());
    if (tree instanceof SqlStatement.Insert insert
        && !insert.readsRelations()
        && transaction.isInsertTarget(insert.table())) {
      // The commit detects a change of the table or of the user's privileges.
      statement.acceptCachedSnapshot();
    }
  }

  /** Stages the pending changes that {@code tree} must see or follow. */
  private void stagePrecedingChanges(
      SqlStatement tree, List<Constant> parameters, RunningStatement statement) {
    prepareSnapshot(tree, statement);
    if (tree instanceof SqlStatement.Definition
        || tree instanceof SqlStatement.CreateTableAs
        || tree instanceof SqlStatement.Delete) {
      transaction.stageChanges(statement.getContext());
    } else if (transaction.hasUnstagedLoads() && StatementQueries.mayReadTables(tree)) {
      QueryProcessor processor = createProcessor(statement);
      Set<Long> tableIds =
          processor.collectReadTableIds(StatementQueries.createBinder(tree, processor), parameters);
      statement.releaseSnapshot();
      transaction.stageLoads(tableIds::contains, statement.getContext());
    }
  }

  private static StatementResult finishCommand(String tag, RunningStatement statement) {
    statement.close();
    return new StatementResult.Command(tag);
  }

  private StatementResult startExecution(
      ParsedStatement parsed, List<Constant> parameters, RunningStatement statement) {
    SqlStatement tree = parsed.statement();
    if (parsed.addsRows()
        || tree instanceof SqlStatement.CreateTableAs
        || tree instanceof SqlStatement.Definition
        || tree instanceof SqlStatement.Delete) {
      transaction.beginChange();
    }
    stagePrecedingChanges(tree, parameters, statement);
    QueryProcessor processor = createProcessor(statement);
    return switch (tree) {
      case Query query -> openRows(processor.planQuery(query, parameters), statement);
      case SqlStatement.Explain(Query query, var options) -> {
        ExplainCommand command = ExplainCommand.ofOptions(options);
        QueryProcessor explainer =
            new QueryProcessor(
                statement, statements, transaction.getStartTime(), command.getMode());
        Batch lines = command.explainQuery(() -> explainer.planQuery(query, parameters), statement);
        yield new StatementResult.Rows(
            "EXPLAIN",
            ExplainCommand.COLUMNS,
            statement.attachCursor(BatchCursor.of(List.of(lines))));
      }
      case SqlStatement.CopyTo(Query query, var options) ->
          startCopyOut(processor.planQuery(query, parameters), options, statement);
      case SqlStatement.CopyFrom copy ->
          new CopyFromResult(copy, statement, processor, transaction);
      case SqlStatement.Insert insert ->
          finishCommand(
              new InsertExecutor(statement, processor, transaction).insertRows(insert, parameters),
              statement);
      case SqlStatement.Delete delete ->
          finishCommand(
              "DELETE "
                  + new DeleteExecutor(delete, processor)
                      .deleteRows(parameters, statement, transaction),
              statement);
      case SqlStatement.CreateTableAs create ->
          finishCommand(
              new InsertExecutor(statement, processor, transaction).createTable(create, parameters),
              statement);
      case SqlStatement.Definition definition -> {
        transaction.checkWritable();
        DefinitionExecutor executor = new DefinitionExecutor(statement, processor);
        String tag = executor.resolveDefinition(definition);
        statement.releaseSnapshot();
        transaction.addDefinition(
            executor::commitChanges,
            DefinitionExecutor.classifyDefinition(definition),
            statement.getLoadVersion(),
            statement.getContext());
        yield finishCommand(tag, statement);
      }
      case SqlStatement.DeclareCursor declare -> {
        if (!declare.isHoldable() && transaction.getStatus() == TransactionStatus.IDLE) {
          throw new SqlException(
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              "DECLARE CURSOR can only be used in transaction blocks");
        }
        cursors.declareCursor(
            declare, () -> openRows(processor.planQuery(declare.query(), parameters), statement));
        yield new StatementResult.Command("DECLARE CURSOR");
      }
      case SqlStatement.SessionCommand _, SqlStatement.FetchRows _ ->
          throw new IllegalArgumentException("a session command needs no snapshot");
    };
  }

  private static StatementResult.Rows openRows(
      QueryProcessor.PlannedQuery query, RunningStatement statement) {
    return new StatementResult.Rows(
        "SELECT",
        query.columns(),
        query.origins(),
        statement.attachCursor(statement.limitRows(query.openCursor())));
  }

  private StatementResult startCopyOut(
      QueryProcessor.PlannedQuery query, Map<String, String> options, RunningStatement statement) {
    // Text and CSV refuse these formats, and thus any other option beside them.
    return switch (options.size() == 1
        ? Ascii.toLowerCase(options.getOrDefault("format", ""))
        : "") {
      case "binary" -> new StatementResult.BinaryCopyOut(openRows(query, statement));
      case "parquet" -> new ParquetCopyResult(query, statement, manager.getSpillSpace());
      default -> new CopyToResult(query, options, statement);
    };
  }

  /** Returns the command tag. */
  private String executeCommand(SqlStatement.SessionCommand command) {
    switch (command) {
      case SqlStatement.SetSetting set ->
          setValue(Setting.getByName(set.name()), set.value(), set.local());
      case SqlStatement.SetTransaction set -> setValues(set.settings(), set.local());
      case SqlStatement.ResetAll _ -> transaction.resetSettingsExceptRole();
      case SqlStatement.DiscardTemporary _ -> dropTemporaryTables();
      case SqlStatement.DiscardAll _ -> {
        dropTemporaryTables();
        cursors.closeCursor(null);
        transaction.resetSettings();
      }

      case SqlStatement.Begin begin -> {
        setValues(begin.settings(), true);
        transaction.beginBlock();
      }
      case SqlStatement.Commit _ -> {
        if (transaction.getStatus() == TransactionStatus.FAILED) {
          transaction.endFailedBlock();
          return new SqlStatement.Rollback().getTag();
        }
        commitTransaction();
      }
      case SqlStatement.Rollback _ -> transaction.rollBackBlock();
      case SqlStatement.CreateSavepoint(String name) -> createSavepoint(name);
      case SqlStatement.ReleaseSavepoint(String name) -> transaction.releaseSavepoint(name);
      case SqlStatement.RollbackToSavepoint(String name) -> transaction.rollBackToSavepoint(name);
      case SqlStatement.CloseCursor(String name) -> cursors.closeCursor(name);
      case SqlStatement.NoOperation _ -> {}
      case SqlStatement.Prepare _, SqlStatement.ExecutePrepared _ ->
          throw SqlErrors.createUnsupportedError(
              command.getTag() + " outside the simple query protocol");
      // The protocol layer holds the prepared statements and drops them itself.
      case SqlStatement.Deallocate _, SqlStatement.Show _ -> {}
    }
    return command.getTag();
  }

  private void setValue(Setting setting, @Nullable String value, boolean isLocal) {
    // As in PostgreSQL, another session user ends SET ROLE.
    if (setting == Setting.SESSION_AUTHORIZATION) {
      transaction.setValue(Setting.ROLE, Setting.ROLE.getDefaultValue(), isLocal);
    }
    if (setting.selectsRole() && value != null && !value.equals(setting.getDefaultValue())) {
      Settings settings = transaction.getSettings().withValue(setting, value);
      // As in PostgreSQL, SET does not fix the transaction's snapshot.
      try (RunningStatement statement =
          new SessionStatements(this, transaction, SharedSnapshot::addReference)
              .startStatement("SET ROLE", List.of(), 0, settings)) {
        statement.logOnlyFailure();
        var _ =
            statement.runStep(() -> {
              transaction.stageDefinition(statement.getContext());
              return statement.getRights();
            });
      }
    }
    transaction.setValue(setting, value, isLocal);
  }

  private void dropTemporaryTables() {
    transaction.checkOutsideBlock();
    if (transaction.hasPendingChange() || !listTemporaryTableIds().isEmpty()) {
      runInternalStep(
          "DISCARD",
          context -> {
            transaction.stageDefinition(context);
            transaction.stageTemporaryDrops(listTemporaryTableIds(), context);
          });
    }
  }

  private List<Long> listTemporaryTableIds() {
    try (Snapshot snapshot = database.openCachedSnapshot()) {
      return snapshot.getTables().values().stream()
          .map(Table::schema)
          .filter(TableSchema::isTemporary)
          .map(TableSchema::id)
          .toList();
    }
  }

  /** Runs {@code step} with the timeout and cancellation of a statement. */
  private void runInternalStep(String text, Consumer<QueryContext> step) {
    try (RunningStatement statement = startStatement(text, List.of(), 0)) {
      statement.logOnlyFailure();
      statement.runStep(() -> {
        step.accept(statement.getContext());
        return text;
      });
    }
  }

  private void createSavepoint(String name) {
    try {
      if (transaction.hasPendingChange()) {
        runInternalStep("SAVEPOINT", transaction::prepareSavepoint);
      }
      transaction.createSavepoint(name);
    } catch (RuntimeException | Error failure) {
      transaction.recordSavepointFailure(ParsedStatement.hasOdbcSavepoint(name));
      throw failure;
    }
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
              .map(setting ->
                  ComputedTable.createRow(setting.getSqlName(), settings.getValue(setting)))
              .toList();
    } else {
      Setting setting = Setting.getByName(show.name());
      columns = List.of(new Column(1, setting.getSqlName(), DataType.TEXT));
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
        try (RunningStatement statement = startStatement("COMMIT", List.of(), 0)) {
          if (transaction.getStatus() == TransactionStatus.IN_BLOCK) {
            // A block may stay open past the removal of its user.
            var _ = statement.runStep(statement::getUser);
            statement.releaseSnapshot();
          }
          statement
              .runStep(() -> transaction.commitChange(statement.getContext()))
              .ifPresent(statement::setLoadVersion);
        }
      }
      succeeded = true;
    } finally {
      transaction.end(succeeded);
    }
  }

  private RunningStatement startStatement(
      String text, List<Constant> parameters, long parseMillis) {
    if (lastStatement != null) {
      earlierLoadVersion = getLastLoadVersion();
    }
    lastStatement =
        statements.startStatement(text, parameters, parseMillis, transaction.getSettings());
    return lastStatement;
  }

  /** Returns the session's user among {@code users}, or throws if it was dropped. */
  User resolveUser(Map<String, User> users) {
    return isWarmUp() ? loginUser : Authorization.of(loginUser, null).checkUser(users);
  }

  boolean isWarmUp() {
    return loginUser.hasSameIdentity(QueryWarmUp.USER);
  }

  private QueryProcessor createProcessor(RunningStatement statement) {
    return new QueryProcessor(statement, statements, transaction.getStartTime());
  }

  @Override
  public void failTransaction() {
    control.clearCancelRequest();
    transaction.fail();
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  @Override
  public int getSecretKey() {
    return secretKey;
  }

  @Override
  public void setClientAddress(InetSocketAddress address) {
    activity.setClientAddress(address);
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
  public Instant getTransactionStartTime() {
    return transaction.getStartTime();
  }

  @Override
  public ZoneOffsets getTimeZone() {
    return transaction.getSettings().getTimeZone();
  }

  @Override
  public long getLastLoadVersion() {
    if (lastStatement != null) {
      return Math.max(earlierLoadVersion, lastStatement.getLoadVersion());
    }
    try (RunningStatement statement = startStatement("SHOW", List.of(), 0)) {
      statement.logOnlyFailure();
      return statement.runStep(statement::getSnapshot).getLoadVersion();
    }
  }

  @Override
  public QueryStatistics getLastStatistics() {
    return lastStatement == null
        ? new QueryStatistics()
        : lastStatement.getContext().getStatistics().redactFigures();
  }

  @Override
  public int getSavepointCount() {
    return transaction.getSavepointCount();
  }

  @Override
  public void suspendResults() {
    control.suspendResults();
  }

  @Override
  public void cancelStatement() {
    control.cancelStatements(false);
  }

  @Override
  public SessionControl getControl() {
    return control;
  }

  @Override
  public void beginIdlePeriod() {
    activity.beginIdlePeriod(transaction.getStatus(), transaction.getSettings());
    var _ = control.takeParseMillis();
    if (transaction.getStatus() != TransactionStatus.IDLE) {
      long millis =
          SettingValues.parseMillis(
              transaction.getSettings().getValue(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT));
      if (millis > 0) {
        control.startIdleTimeout(millis);
      }
    }
  }

  @Override
  public void close() {
    manager.removeSession(this);
    cursors.closeCursor(null);
    control.close();
    transaction.end(false);
    database.dropTemporaryTables();
  }
}
