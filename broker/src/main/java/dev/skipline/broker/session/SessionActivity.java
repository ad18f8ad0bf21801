package dev.skipline.broker.session;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;

import dev.skipline.broker.pgcatalog.CatalogObjects;
import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.Settings;
import dev.skipline.broker.transaction.TransactionStatus;
import dev.skipline.core.type.TextTruncation;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlParser;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A session's row of {@code pg_stat_activity}. The session writes it, and any thread reads it. */
final class SessionActivity {
  /** PostgreSQL's default {@code track_activity_query_size}. */
  private static final int MAX_TEXT_LENGTH = 1024;

  private static final String ACTIVE = "active";

  private record Status(
      String state,
      Instant changeTime,
      @Nullable Instant transactionTime,
      @Nullable Instant queryTime,
      String text,
      String applicationName) {}

  private final Instant loginTime = Instant.now();
  private volatile @Nullable InetSocketAddress clientAddress;
  private volatile Status status;

  SessionActivity(Settings settings) {
    status =
        new Status("idle", loginTime, null, null, "", settings.getValue(Setting.APPLICATION_NAME));
  }

  @Nullable String getClientHost() {
    InetSocketAddress client = clientAddress;
    return client == null ? null : client.getAddress().getHostAddress();
  }

  void setClientAddress(InetSocketAddress address) {
    clientAddress = address;
  }

  synchronized void redactStatement() {
    Status previous = status;
    status =
        new Status(
            previous.state,
            previous.changeTime,
            previous.transactionTime,
            previous.queryTime,
            SqlParser.redactLiterals(previous.text),
            previous.applicationName);
  }

  synchronized void beginStatement(String text) {
    Instant now = Instant.now();
    Status previous = status;
    status =
        new Status(
            ACTIVE,
            now,
            previous.transactionTime == null ? now : previous.transactionTime,
            now,
            text.length() > MAX_TEXT_LENGTH
                ? TextTruncation.truncateText(text, MAX_TEXT_LENGTH, "...")
                : text,
            previous.applicationName);
  }

  synchronized void beginIdlePeriod(TransactionStatus transaction, Settings settings) {
    Status previous = status;
    status =
        new Status(
            switch (transaction) {
              case IDLE -> "idle";
              case IN_BLOCK -> "idle in transaction";
              case FAILED -> "idle in transaction (aborted)";
            },
            Instant.now(),
            transaction == TransactionStatus.IDLE ? null : previous.transactionTime,
            previous.queryTime,
            previous.text,
            settings.getValue(Setting.APPLICATION_NAME));
  }

  static ComputedTable defineTable(SessionManager manager, ClusterSessions cluster) {
    return cluster.defineTable(
        RelationName.CATALOG_SCHEMA,
        "pg_stat_activity",
        """
        datid oid, datname text, pid int, leader_pid int, usesysid oid, usename text,
        application_name text, client_addr text, client_hostname text, client_port int,
        backend_start timestamptz, xact_start timestamptz, query_start timestamptz,
        state_change timestamptz, wait_event_type text, wait_event text, state text,
        backend_xid bigint, backend_xmin bigint, query_id bigint, query text, backend_type text,
        workload_group text, broker text
        """,
        caller ->
            manager
                .streamSessions()
                .filter(session -> caller.mayAccess(session.loginUser))
                .map(session -> session.activity.describeSession(session)));
  }

  private List<@Nullable Object> describeSession(SqlSession session) {
    Status current = status;
    InetSocketAddress client = clientAddress;
    boolean isActive = current.state.equals(ACTIVE);
    String userName = session.loginUser.name();
    return createRow(
        CatalogObjects.DATABASE_OID,
        RelationName.DATABASE,
        session.getProcessId(),
        null,
        CatalogObjects.deriveOid(userName),
        userName,
        current.applicationName,
        getClientHost(),
        null,
        client == null ? null : (Object) client.getPort(),
        toMicros(loginTime),
        toMicros(current.transactionTime),
        toMicros(current.queryTime),
        toMicros(current.changeTime),
        isActive ? null : "Client",
        isActive ? null : "ClientRead",
        current.state,
        null,
        null,
        null,
        current.text,
        "client backend",
        session.manager.database.getWorkloadSettings().getUserProfile(userName).groupName());
  }

  private static @Nullable Long toMicros(@Nullable Instant time) {
    return time == null ? null : (Long) ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }
}
