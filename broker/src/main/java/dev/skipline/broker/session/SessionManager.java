package dev.skipline.broker.session;

import com.google.common.collect.Maps;
import dev.skipline.broker.definition.WorkloadDefinitions;
import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.pgcatalog.InformationSchemaTables;
import dev.skipline.broker.pgcatalog.PgCatalogTables;
import dev.skipline.broker.querylog.QueryLog;
import dev.skipline.broker.querylog.QueryLogArchive;
import dev.skipline.broker.querylog.QueryRecord;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.Settings;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.sql.RelationName;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions of one broker and what they share. Thread-safe. */
public final class SessionManager implements AutoCloseable {

  /** The heap that all statements and sessions together may use; each may use half of it. */
  private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /** A client that is active at DROP USER gets the reason as an error before it is disconnected. */
  private static final long DROPPED_USER_DELAY_MILLIS = 5000;

  final Database database;
  private final SpillSpace spillSpace;
  final QueryHistory history = new QueryHistory();
  final QueryLog log;
  final ClusterSessions cluster;
  final QueryWarmUp warmUp;
  final Map<RelationName, ComputedTable> computedTables;

  private final MemoryBudget memory = MemoryBudget.createNodePool("broker", MEMORY_BYTES);
  private final Map<Integer, SqlSession> sessions = new ConcurrentHashMap<>();

  /** Two threads may sync and compress the query log while the third enforces timeouts. */
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          3, Thread.ofPlatform().name("session-timer-", 0).daemon().factory());

  public SessionManager(
      Database database,
      BrokerPeers peers,
      QueryWarmUp warmUp,
      List<VirtualTable> systemTables,
      SpillSpace spillSpace,
      QueryLogArchive queryLogArchive) {
    this.database = database;
    this.spillSpace = spillSpace;
    log = new QueryLog(queryLogArchive);
    this.warmUp = warmUp;
    cluster = new ClusterSessions(this, peers);
    List<ComputedTable> tables = new ArrayList<>(PgCatalogTables.listTables());
    tables.addAll(InformationSchemaTables.listTables());
    tables.addAll(
        List.of(
            history.defineTable(cluster),
            SessionActivity.defineTable(this, cluster),
            WorkloadDefinitions.defineGroupTable(database),
            defineUserTable(database),
            defineSettingTable()));
    systemTables.forEach(table -> tables.add(ComputedTable.of(table)));
    computedTables = Maps.uniqueIndex(tables, ComputedTable::getFullName);
    timer.setRemoveOnCancelPolicy(true);
    var _ =
        timer.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(this::syncLog), 1, 1, TimeUnit.SECONDS);
    var _ =
        timer.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(this::terminateDroppedUsers), 1, 1, TimeUnit.SECONDS);
    var _ =
        timer.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> log.archiveFiles(Instant.now())),
            0,
            1,
            TimeUnit.MINUTES);
  }

  public SpillSpace getSpillSpace() {
    return spillSpace;
  }

  /**
   * Opens a session for an authenticated user.
   *
   * @param startupParameters the startup message's parameters, {@code options} included
   */
  public Session openSession(User user, Map<String, String> startupParameters) {
    WorkloadSettings workloads = database.getWorkloadSettings();
    SqlSession session =
        registerSession(
            user,
            Settings.ofStartupParameters(
                workloads.resolveDefaults(user.name()), startupParameters));
    try {
      cluster.checkConnectionLimits(user, workloads);
    } catch (SqlException refusal) {
      session.close();
      throw refusal;
    }
    return session;
  }

  /** Handles a client's cancel request, which may name a session of any broker. */
  public void cancelStatement(int processId, int secretKey) {
    var _ =
        cluster.signalSession(
            new ClusterSessions.SignalRequest(
                processId, ClusterSessions.Signal.CANCEL, null, secretKey));
  }

  /** Returns a test for whether the statements that run now have ended and are recorded. */
  public BooleanSupplier watchRunningStatements() {
    return history.watchRunning();
  }

  /** Removes the literals and parameters of finished statements from memory and from the disk. */
  public void redactStatements() throws IOException {
    warmUp.deleteSamples();
    history.redactRecords();
    streamSessions().forEach(session -> session.activity.redactStatement());
    synchronized (this) {
      log.deleteRunning();
    }
    log.redactLines();
  }

  private synchronized void syncLog() {
    List<QueryRecord> running = history.streamRunning().toList();
    log.syncLines();
    log.storeRunning(running);
  }

  private void terminateDroppedUsers() {
    for (SqlSession session : sessions.values()) {
      try {
        var _ = session.resolveUser(database.getCachedUsers());
      } catch (SqlException reason) {
        var _ =
            scheduleTask(() -> session.control.terminateSession(reason), DROPPED_USER_DELAY_MILLIS);
      }
    }
  }

  Stream<SqlSession> streamSessions() {
    return sessions.values().stream();
  }

  private SqlSession registerSession(User user, Settings settings) {
    while (true) {
      // IDs are random, so that two brokers are unlikely to have the same one.
      SqlSession session =
          new SqlSession(
              this, ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE), user, settings);
      if (sessions.putIfAbsent(session.getProcessId(), session) == null) {
        return session;
      }
      session.control.close();
    }
  }

  @Nullable SqlSession findSession(int processId) {
    return sessions.get(processId);
  }

  void removeSession(SqlSession session) {
    sessions.remove(session.getProcessId());
  }

  public MemoryBudget createBudget(String name) {
    return createBudget(name, WorkloadGroup.DEFAULT);
  }

  MemoryBudget createBudget(String name, WorkloadGroup group) {
    return new MemoryBudget(name, MEMORY_BYTES / 2, memory.getGroupPool(group));
  }

  /** Returns the heap bytes that statements and sessions have reserved. */
  public long getReservedBytes() {
    return memory.getReservedBytes();
  }

  Future<?> scheduleTask(Runnable task, long delayMillis) {
    return timer.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  private static ComputedTable defineUserTable(Database database) {
    return ComputedTable.define(
        "system",
        "users",
        """
        name text, can_read bool, can_load bool, is_admin bool, workload_group text,
        connection_limit int, settings text
        """,
        session -> {
          WorkloadSettings workloads = database.getWorkloadSettings();
          return session
              .getCatalog()
              .streamUsers()
              .map(user ->
                  ComputedTable.createRow(
                      user.name(),
                      session
                          .getCatalog()
                          .resolveRights(user.name())
                          .hasPrivilege(User.Privilege.READ),
                      session
                          .getCatalog()
                          .resolveRights(user.name())
                          .hasPrivilege(User.Privilege.LOAD),
                      user.hasPrivilege(User.Privilege.ADMIN),
                      workloads.getUserProfile(user.name()).groupName(),
                      workloads
                          .getUserProfile(user.name())
                          .getLimit(WorkloadSettings.Limit.CONNECTION_LIMIT),
                      WorkloadDefinitions.formatDefaults(workloads.resolveDefaults(user.name()))));
        });
  }

  private static ComputedTable defineSettingTable() {
    return ComputedTable.define(
        RelationName.CATALOG_SCHEMA,
        "pg_settings",
        "name text, setting text",
        session ->
            Arrays.stream(Setting.values())
                .map(setting ->
                    ComputedTable.createRow(
                        setting.getSqlName(), session.getSetting(setting.getSqlName()))));
  }

  @Override
  public void close() {

    timer.shutdownNow();
    syncLog();
    log.close();
  }
}
