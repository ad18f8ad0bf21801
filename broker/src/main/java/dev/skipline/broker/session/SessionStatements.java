package dev.skipline.broker.session;

import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.query.LoadTargets;
import dev.skipline.broker.query.QueryEnvironment;
import dev.skipline.broker.querylog.QueryRecord;
import dev.skipline.broker.settings.Settings;
import dev.skipline.broker.statement.ActivityClock;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.statement.SharedSnapshot;
import dev.skipline.broker.statement.StatementOwner;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SearchPath;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Starts the statements of one session, and connects them to it and to its broker. */
final class SessionStatements implements StatementOwner, QueryEnvironment {
  private final SqlSession session;
  private final SessionManager manager;
  private final Transaction transaction;
  private final UnaryOperator<SharedSnapshot> snapshotChooser;

  /** {@code snapshotChooser} implements {@link #chooseSnapshot}. */
  SessionStatements(
      SqlSession session, Transaction transaction, UnaryOperator<SharedSnapshot> snapshotChooser) {
    this.snapshotChooser = snapshotChooser;
    this.session = session;
    manager = session.manager;
    this.transaction = transaction;
  }

  RunningStatement startStatement(
      String text, List<Constant> parameters, long parseMillis, Settings settings) {
    RunningStatement statement =
        new RunningStatement(this, settings, text, parameters, parseMillis);
    session.control.addStatement(statement);
    if (logsStatements()) {
      manager.history.addRunning(statement);
    }
    return statement;
  }

  @Override
  public SessionDatabase getDatabase() {
    return session.database;
  }

  @Override
  public User getLoginUser() {
    return session.loginUser;
  }

  @Override
  public long getTimeoutMillis() {
    return transaction.getSettings().getTimeoutMillis();
  }

  @Override
  public int getProcessId() {
    return session.getProcessId();
  }

  @Override
  public @Nullable String getClientHost() {
    return session.activity.getClientHost();
  }

  @Override
  public WorkloadGroup resolveGroup(WorkloadSettings workloads) {
    return session.isWarmUp()
        ? WorkloadGroup.BACKGROUND
        : workloads.resolveGroup(session.loginUser.name());
  }

  @Override
  public User resolveUser(Map<String, User> users) {
    return session.resolveUser(users);
  }

  @Override
  public SharedSnapshot chooseSnapshot(SharedSnapshot latest) {
    return snapshotChooser.apply(latest);
  }

  @Override
  public MemoryBudget createStatementBudget(WorkloadGroup group) {
    return manager.createBudget("query", group);
  }

  @Override
  public MemoryBudget getSessionMemory() {
    return session.control.getMemory();
  }

  @Override
  public ActivityClock getSessionClock() {
    return session.control.activity;
  }

  @Override
  public Future<?> scheduleTask(Runnable task, long delayMillis) {
    return manager.scheduleTask(task, delayMillis);
  }

  @Override
  public void restartStatement(RunningStatement statement) {
    session.control.addStatement(statement);
  }

  @Override
  public void removeStatement(RunningStatement statement) {
    session.control.removeStatement(statement);
    manager.history.removeRunning(statement);
  }

  @Override
  public boolean logsStatements() {
    return !session.isWarmUp();
  }

  @Override
  public void recordStatement(QueryRecord record, List<Constant> parameters, Settings settings) {
    manager.history.addFinished(record);
    manager.log.appendRecord(record);
    if (QueryRecord.SUCCESS.equals(record.sqlState())) {
      manager.warmUp.recordSuccess(record, parameters, settings);
    }
  }

  @Override
  public LoadTargets getLoadTargets() {
    return transaction.getLoadTargets();
  }

  @Override
  public SpillSpace getSpillSpace() {
    return manager.getSpillSpace();
  }

  @Override
  public Map<RelationName, ComputedTable> getComputedTables() {
    return manager.computedTables;
  }

  @Override
  public @Nullable BrokerFunction findSessionFunction(
      String name, RunningStatement statement, SearchPath searchPath, Instant statementTime) {
    return SessionFunctions.findFunction(name, session, statement, searchPath, statementTime);
  }
}
