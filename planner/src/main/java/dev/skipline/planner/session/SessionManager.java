package dev.skipline.planner.session;

import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.planner.pgcatalog.ComputedTable;
import dev.skipline.planner.pgcatalog.InformationSchemaTables;
import dev.skipline.planner.pgcatalog.PgCatalogTables;
import dev.skipline.planner.sql.RelationName;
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
import org.jspecify.annotations.Nullable;

/** The sessions of one broker and what they share. Thread-safe. */
public final class SessionManager implements AutoCloseable {

  /** The heap that all running statements together may use; one may use half of it. */
  private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 2;

  final Database database;
  final QueryHistory history = new QueryHistory();
  final QueryLog log;
  final Map<RelationName, ComputedTable> computedTables;

  private final MemoryBudget memory = new MemoryBudget("broker", MEMORY_BYTES, null);
  private final Map<Integer, SqlSession> sessions = new ConcurrentHashMap<>();

  /** Two threads may sync and compress the query log while the third enforces timeouts. */
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          3, Thread.ofPlatform().name("session-timer-", 0).daemon().factory());

  public SessionManager(
      Database database, List<VirtualTable> systemTables, QueryLogArchive queryLogArchive) {
    this.database = database;
    log = new QueryLog(queryLogArchive);
    List<ComputedTable> tables = new ArrayList<>(PgCatalogTables.listTables());
    tables.addAll(InformationSchemaTables.listTables());
    tables.addAll(List.of(history.defineTable(), defineUserTable(), defineSettingTable()));
    systemTables.forEach(table -> tables.add(ComputedTable.of(table)));
    computedTables = Maps.uniqueIndex(tables, ComputedTable::getFullName);
    timer.setRemoveOnCancelPolicy(true);
    var _ = timer.scheduleWithFixedDelay(log::syncLines, 1, 1, TimeUnit.SECONDS);
    var _ =
        timer.scheduleWithFixedDelay(() -> log.archiveFiles(Instant.now()), 0, 1, TimeUnit.MINUTES);
  }

  /**
   * Opens a session for an authenticated user.
   *
   * @param startupParameters the startup message's parameters, {@code options} included
   */
  public Session openSession(User user, Map<String, String> startupParameters) {
    Settings settings = Settings.ofStartupParameters(startupParameters);
    while (true) {
      // IDs are random, so that one taken from another broker is unlikely to denote a session here.
      SqlSession session =
          new SqlSession(
              this, ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE), user, settings);
      if (sessions.putIfAbsent(session.getProcessId(), session) == null) {
        return session;
      }
    }
  }

  @Nullable SqlSession findSession(int processId) {
    return sessions.get(processId);
  }

  void removeSession(SqlSession session) {
    sessions.remove(session.getProcessId());
  }

  MemoryBudget createStatementBudget() {
    return new MemoryBudget("query", MEMORY_BYTES / 2, memory);
  }

  Future<?> scheduleTimeout(QueryContext context, long millis) {
    return timer.schedule(
        () ->
            context.cancel(
                new SqlException(
                    SqlState.QUERY_CANCELED, "canceling statement due to statement timeout")),
        millis,
        TimeUnit.MILLISECONDS);
  }

  private static ComputedTable defineUserTable() {
    return ComputedTable.define(
        "system",
        "users",
        "name text, can_read bool, can_load bool, is_admin bool",
        session ->
            session.getSnapshot().getUsers().values().stream()
                .map(user ->
                    ComputedTable.createRow(
                        user.name(),
                        user.hasPrivilege(User.Privilege.READ),
                        user.hasPrivilege(User.Privilege.LOAD),
                        user.hasPrivilege(User.Privilege.ADMIN))));
  }

  private static ComputedTable defineSettingTable() {
    return ComputedTable.define(
        RelationName.CATALOG_SCHEMA,
        "pg_settings",
        "name text, setting text",
        session ->
            Arrays.stream(Setting.values())
                .map(setting ->
                    ComputedTable.createRow(setting.sqlName, session.getSetting(setting.sqlName))));
  }

  @Override
  public void close() {

    timer.shutdownNow();
    log.close();
  }
}
