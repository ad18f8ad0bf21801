package dev.skipline.broker.session;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.schema.WorkloadSettings.Limit;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.operator.RowCollector;
import dev.skipline.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What spans the sessions of all brokers: activity tables, signals and connection limits. A broker
 * that does not answer in time is left out. Thread-safe.
 */
final class ClusterSessions {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(2);

  /** A login waits for this long if a broker is paused. */
  private static final Duration COUNT_TIMEOUT = Duration.ofMillis(500);

  private static final RpcMethod<SignalRequest, SignalResult> SIGNAL =
      new RpcMethod<>("session.signal", SignalRequest.class, SignalResult.class);
  private static final RpcMethod<CountRequest, SessionCounts> COUNT =
      new RpcMethod<>("session.count", CountRequest.class, SessionCounts.class);

  /**
   * The user on whose behalf a broker asks, without the password's verifier.
   *
   * @param acceptsLaterColumns whether the broker accepts rows with columns after {@code broker}.
   *     One of protocol version 4 does not.
   */
  public record Caller(
      String name,
      long id,
      boolean isAdministrator,
      @Tag(Tag.FIRST_HINT) boolean acceptsLaterColumns) {
    static Caller of(User user) {
      return new Caller(user.name(), user.id(), user.hasPrivilege(User.Privilege.ADMIN), true);
    }

    /** Query text may hold personal data, so only administrators have access to other users. */
    boolean mayAccess(User owner) {
      return isAdministrator || (id == owner.id() && name.equals(owner.name()));
    }
  }

  public enum Signal {
    @Tag(1)
    CANCEL,
    @Tag(2)
    TERMINATE
  }

  /** Without a {@code caller}, it is a client's cancel request, which must have the secret key. */
  public record SignalRequest(
      int processId, Signal signal, @Nullable Caller caller, int secretKey) {}

  public record SignalResult(boolean isFound, boolean isPermitted) {}

  public record CountRequest(String userName, @Nullable String groupName) {}

  public record SessionCounts(long userCount, long groupCount) {}

  public record Rows(Batch batch) {}

  private final SessionManager manager;
  private final BrokerPeers peers;

  ClusterSessions(SessionManager manager, BrokerPeers peers) {
    this.manager = manager;
    this.peers = peers;
    peers.registerHandler(SIGNAL, this::signalLocalSession);
    peers.registerHandler(COUNT, this::countLocalSessions);
  }

  /**
   * Defines a table of the rows that {@code localRows} gives on each broker. Those rows omit the
   * column {@code broker text} of {@code columnList}. Brokers of two releases exchange rows by
   * position, so a new column must come last; it is NULL in the rows of an older broker.
   */
  ComputedTable defineTable(
      String schema,
      String name,
      String columnList,
      Function<Caller, Stream<List<@Nullable Object>>> localRows) {
    RpcMethod<Caller, Rows> method =
        new RpcMethod<>("session.list." + name, Caller.class, Rows.class).asBulk();
    List<String> columns = Splitter.on(',').trimResults().splitToList(columnList);
    int brokerIndex = columns.indexOf("broker text");
    Function<Caller, Stream<List<@Nullable Object>>> addressedRows =
        caller ->
            localRows
                .apply(caller)
                .map(row -> {
                  List<@Nullable Object> addressed = new ArrayList<>(row);
                  addressed.add(brokerIndex, peers.getLocalAddress());
                  return addressed;
                });
    ComputedTable table =
        ComputedTable.define(
            schema,
            name,
            columnList,
            session -> {
              Caller caller = Caller.of(session.getUser());
              return Stream.concat(
                  addressedRows.apply(caller),
                  peers.callPeers(method, caller, LISTING_TIMEOUT).stream()
                      .flatMap(rows -> streamRows(rows.batch, columns.size())));
            });
    peers.registerHandler(
        method,
        caller -> {
          Batch batch =
              RowCollector.buildBatch(
                  Lists.transform(table.columns(), Column::type),
                  addressedRows.apply(caller).toList());
          int columnCount = caller.acceptsLaterColumns ? columns.size() : brokerIndex + 1;
          return new Rows(new Batch(batch.rowCount(), batch.columns().subList(0, columnCount)));
        });
    return table;
  }

  private static Stream<List<@Nullable Object>> streamRows(Batch batch, int columnCount) {
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row -> {
          List<@Nullable Object> values = new ArrayList<>(columnCount);
          for (int column = 0; column < columnCount; column++) {
            values.add(
                column < batch.columns().size() ? batch.getColumn(column).getValue(row) : null);
          }
          return values;
        });
  }

  SignalResult signalSession(SignalRequest request) {
    SignalResult local = signalLocalSession(request);
    return local.isFound
        ? local
        : peers.callPeers(SIGNAL, request, SIGNAL_TIMEOUT).stream()
            .filter(SignalResult::isFound)
            .findAny()
            .orElse(local);
  }

  private SignalResult signalLocalSession(SignalRequest request) {
    SqlSession target = manager.findSession(request.processId);
    Caller caller = request.caller;
    if (target == null
        || (caller == null
            ? target.getSecretKey() != request.secretKey
            : !caller.mayAccess(target.loginUser))) {
      return new SignalResult(target != null, false);
    }
    if (request.signal == Signal.TERMINATE) {
      target.control.terminateSession(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
    } else {
      target.control.cancelStatements(caller != null);
    }
    return new SignalResult(true, true);
  }

  /**
   * Throws if the sessions of {@code user} or of its group, with a new one that is already
   * registered, exceed their limit. As in PostgreSQL, administrators are exempt, and logins that
   * race for the last connection may all fail.
   */
  void checkConnectionLimits(User user, WorkloadSettings workloads) {
    int userLimit = workloads.getUserProfile(user.name()).getLimit(Limit.CONNECTION_LIMIT);
    int groupLimit = workloads.getGroupProfile(user.name()).getLimit(Limit.CONNECTION_LIMIT);
    if ((userLimit < 0 && groupLimit < 0) || user.hasPrivilege(User.Privilege.ADMIN)) {
      return;
    }
    CountRequest request =
        new CountRequest(user.name(), workloads.getUserProfile(user.name()).groupName());
    List<SessionCounts> counts = new ArrayList<>(peers.callPeers(COUNT, request, COUNT_TIMEOUT));
    counts.add(countLocalSessions(request));
    if (userLimit >= 0 && counts.stream().mapToLong(SessionCounts::userCount).sum() > userLimit) {
      throw SqlException.of(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many connections for role \"%s\" (its limit is %d)",
          user.name(),
          userLimit);
    }
    if (groupLimit >= 0
        && counts.stream().mapToLong(SessionCounts::groupCount).sum() > groupLimit) {
      throw SqlException.of(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many connections for workload group \"%s\" (its limit is %d)",
          Objects.requireNonNull(request.groupName),
          groupLimit);
    }
  }

  private SessionCounts countLocalSessions(CountRequest request) {
    WorkloadSettings workloads = manager.database.getWorkloadSettings();
    List<String> userNames = manager.streamSessions().map(each -> each.loginUser.name()).toList();
    return new SessionCounts(
        userNames.stream().filter(request.userName::equals).count(),
        userNames.stream()
            .filter(name ->
                Objects.equals(request.groupName, workloads.getUserProfile(name).groupName()))
            .count());
  }
}
