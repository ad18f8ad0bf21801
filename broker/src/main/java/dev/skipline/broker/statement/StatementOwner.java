package dev.skipline.broker.statement;

import dev.skipline.broker.querylog.QueryRecord;
import dev.skipline.broker.settings.Settings;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.SessionDatabase;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What a {@link RunningStatement} needs from its session. */
public interface StatementOwner {
  SessionDatabase getDatabase();

  /**
   * Returns the user as of the login. {@link RunningStatement#getRights} has current privileges.
   */
  User getLoginUser();

  int getProcessId();

  /** Returns the session's current {@code statement_timeout}; 0 for none. */
  long getTimeoutMillis();

  @Nullable String getClientHost();

  WorkloadGroup resolveGroup(WorkloadSettings workloads);

  /** Returns the session's user among {@code users}, or throws if it was dropped. */
  User resolveUser(Map<String, User> users);

  /** Returns a new reference to {@code latest}, or to the snapshot that the transaction keeps. */
  SharedSnapshot chooseSnapshot(SharedSnapshot latest);

  MemoryBudget createStatementBudget(WorkloadGroup group);

  MemoryBudget getSessionMemory();

  ActivityClock getSessionClock();

  Future<?> scheduleTask(Runnable task, long delayMillis);

  /** Applies the session's cancel requests to the context with which {@code statement} restarts. */
  void restartStatement(RunningStatement statement);

  /** Called once, after {@code statement} has released its resources. */
  void removeStatement(RunningStatement statement);

  /** Whether finished statements are passed to {@link #recordStatement}. */
  boolean logsStatements();

  void recordStatement(QueryRecord record, List<Constant> parameters, Settings settings);
}
