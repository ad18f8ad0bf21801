package dev.skipline.server.pgwire;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.skipline.broker.session.Session;
import dev.skipline.broker.session.SessionControl;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.StatementDescription;
import dev.skipline.broker.transaction.TransactionStatus;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.PostgresType;
import dev.skipline.server.session.StatementMetrics;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The message flow of an authenticated connection.
 *
 * <pre>
 * Simple:    Query    → ([RowDescription DataRow*] CommandComplete)* ReadyForQuery
 * Extended:  Parse    → ParseComplete
 *            Bind     → BindComplete
 *            Describe → [ParameterDescription] (RowDescription | NoData)
 *            Execute  → DataRow* (CommandComplete | PortalSuspended)
 *            Sync     → ReadyForQuery
 * </pre>
 *
 * An ErrorResponse may take the place of any reply, also after some DataRow messages. In the
 * extended flow, messages are then discarded until Sync.
 */
final class QueryProtocol implements AutoCloseable {
  private static final int[] NO_OIDS = {};

  /** A body is read in pieces, joined and decoded. */
  private static final int MESSAGE_COPIES = 4;

  /** A body up to this size, such as a driver's SAVEPOINT, is read even without free memory. */
  private static final int MAX_UNCHARGED_BODY_BYTES = 256;

  private final Session session;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final StatementMetrics metrics;
  private final StallTracker stalls;
  private final NamedObjects<PreparedStatement> statements;
  private final NamedObjects<Portal> portals;
  private final SessionControl control;
  private final MemoryReservation messageMemory;

  private Map<String, String> reportedSettings = Map.of();
  private boolean isSkippingToSync;
  private boolean isTransactionTracked;

  /** The text to which the position of an error in the current message refers. */
  private String currentSql = "";

  /** Whether an error in the current message would stop a load; true while that is unknown. */
  private boolean mayAddRows;

  /** A Describe that is answered when the next message shows whether the portal is to be run. */
  private @Nullable Portal portalToDescribe;

  /** The portal of the Execute message being handled. It cannot resume after an error. */
  private @Nullable Portal executingPortal;

  QueryProtocol(
      Session session,
      MessageReader reader,
      MessageWriter writer,
      StatementMetrics metrics,
      StallTracker stalls) {
    this.session = session;
    this.reader = reader;
    this.writer = writer;
    this.metrics = metrics;
    this.stalls = stalls;
    control = session.getControl();
    statements = NamedObjects.forStatements(control.getMemory());
    portals = NamedObjects.forPortals(control.getMemory());
    messageMemory = new MemoryReservation(control.getMemory());
  }

  /** Handles the message whose header has been read. Returns whether ReadyForQuery is due. */
  boolean handleMessage(int type) throws IOException {
    control.throwIfTerminated();
    control.beginMessage();
    if (isSkippingToSync && type != 'S') {
      if (session.hasLoadSettings() && isSkippedLoad(type)) {
        session.recordLoadAttempt();
        session.failTransaction();
      }
      return false;
    }
    boolean endsRequest = type == 'Q' || type == 'S' || type == 'F';
    isSkippingToSync = false;
    executingPortal = null;
    try {
      if (type != 'E') {
        answerDeferredDescribe(null);
      }
      mayAddRows = type == 'Q' || type == 'P' || type == 'B';
      dispatchMessage(type);
    } catch (RuntimeException | AssertionError | VirtualMachineError failure) {
      control.throwIfTerminated();
      control.failStatements(failure);
      isSkippingToSync = !endsRequest;
      portalToDescribe = null;
      if (session.getTransactionStatus() != TransactionStatus.FAILED) {
        portals.removeIf(portal -> portal.equals(executingPortal));
      }
      if (session.getSavepointCount() == 0) {
        portals.forEach(Portal::close);
      }
      if (mayAddRows) {
        session.recordLoadAttempt();
      }
      session.failTransaction();
      writer.writeError("ERROR", metrics.recordFailure(failure), currentSql);
    } finally {
      endMessage();
    }
    return endsRequest;
  }

  private void endMessage() {
    currentSql = "";
    mayAddRows = false;
    messageMemory.setBytes(0);
    control.endMessage();
  }

  /** Reads a message that follows an error, and returns whether it may belong to a load. */
  private boolean isSkippedLoad(int type) throws IOException {
    if (type != 'Q' && type != 'P' && type != 'B' && type != 'E') {
      return false;
    }
    try {
      MessageBody body = readBody();
      String firstField = body.readString();
      return switch (type) {
        case 'B' -> {
          PreparedStatement statement = statements.find(body.readString());
          yield statement != null && statement.addsRows();
        }
        case 'E' -> {
          Portal portal = portals.find(firstField);
          yield portal != null && portal.getStatement().addsRows();
        }
        default ->
            session.parseStatements(type == 'Q' ? firstField : body.readString()).stream()
                .anyMatch(this::addsRows);
      };
    } catch (SqlException _) {
      return true;
    } finally {
      endMessage();
    }
  }

  /** An EXECUTE of an unknown name counts, since its request may prepare it. */
  private boolean addsRows(ParsedStatement parsed) {
    if (parsed.statement() instanceof SqlStatement.ExecutePrepared(String name, _)) {
      PreparedStatement prepared = statements.find(name);
      return prepared == null || prepared.addsRows();
    }
    return parsed.addsRows();
  }

  /** Attributes the errors of the current message to {@code statement}. */
  private void selectStatement(PreparedStatement statement) {
    currentSql = statement.getSql();
    mayAddRows = statement.addsRows();
  }

  /** For text that does not parse, the session itself detects a load. */
  private List<ParsedStatement> parseStatements(String sql) {
    mayAddRows = false;
    List<ParsedStatement> parsed = session.parseStatements(sql);
    mayAddRows = parsed.stream().anyMatch(this::addsRows);
    return parsed;
  }

  /** The stall timeout limits how long an idle client delays deletions of files and erasures. */
  private void trackTransaction() {
    if (isTransactionTracked != (session.holdsSnapshot() || session.hasUncommittedChange())) {
      isTransactionTracked = !isTransactionTracked;
      if (isTransactionTracked) {
        stalls.beginStatement();
      } else {
        stalls.endStatement();
      }
    }
  }

  void sendReadyForQuery() throws IOException {
    TransactionStatus status = session.getTransactionStatus();
    if (status == TransactionStatus.IDLE) {
      portals.clear();
    }
    trackTransaction();
    Map<String, String> settings = session.getReportedSettings();
    if (!settings.equals(reportedSettings)) {
      for (Map.Entry<String, String> setting : settings.entrySet()) {
        if (!setting.getValue().equals(reportedSettings.get(setting.getKey()))) {
          writer.writeParameterStatus(setting.getKey(), setting.getValue());
        }
      }
    }
    reportedSettings = settings;
    writer.writeReadyForQuery(status);
    session.beginIdlePeriod();
  }

  @Override
  public void close() {
    control.abortStatements();
    portals.clear();
  }

  private void dispatchMessage(int type) throws IOException {
    switch (type) {
      case 'Q' -> handleQuery(readBody());
      case 'P' -> handleParse(readBody());
      case 'B' -> handleBind(readBody());
      case 'D' -> handleDescribe(readBody());
      case 'E' -> handleExecute(readBody());
      case 'C' -> handleClose(readBody());
      case 'H' -> writer.flush();
      case 'S' -> session.commitImplicitTransaction();
      // The rest of a COPY that has already failed.
      case 'd', 'c', 'f' -> {}
      case 'F' ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "FunctionCall messages are not supported");
      default -> throw new ProtocolException("invalid frontend message type " + type);
    }
  }

  private MessageBody readBody() throws IOException {
    if (reader.getBodyLength() > MAX_UNCHARGED_BODY_BYTES) {
      messageMemory.setBytes(
          (long) MESSAGE_COPIES
              * Math.min(reader.getBodyLength(), MessageReader.MAX_MESSAGE_BYTES));
    }
    return reader.readBody();
  }

  private void handleQuery(MessageBody body) throws IOException {
    String sql = body.readString();
    body.checkEnd();
    currentSql = sql;
    statements.remove("");
    portals.remove("");
    List<ParsedStatement> parsed;
    try {
      parsed = parseStatements(sql);
    } catch (SqlException failure) {
      // PostgreSQL raises any other error only after the statements before it, and drivers rely on
      // that.
      String prefix = sql.substring(0, ParsedStatement.findSavepointPrefixLength(sql));
      if (failure.getState() == SqlState.SYNTAX_ERROR
          ? ParsedStatement.hasOdbcSavepoint(prefix)
          : !prefix.isEmpty()) {
        for (ParsedStatement savepoint : session.parseStatements(prefix)) {
          try (Portal portal = createSimplePortal(sql, savepoint)) {
            completeCommand(
                portal, requireNonNull(portal.execute(reader, writer, Long.MAX_VALUE, false)));
          }
        }
      }
      throw failure;
    }
    int lastLoadIndex = Lists.transform(parsed, this::addsRows).lastIndexOf(true);
    if (parsed.isEmpty()) {
      session.commitImplicitTransaction();
      writer.writeEmptyMessage(MessageWriter.EMPTY_QUERY_RESPONSE);
    }
    for (int index = 0; index < parsed.size(); index++) {
      mayAddRows = index <= lastLoadIndex;
      try (Portal portal = createSimplePortal(sql, parsed.get(index))) {
        if (portal.getResultColumns() != null) {
          portal.describeResult(writer, true);
        }
        String tag = requireNonNull(portal.execute(reader, writer, Long.MAX_VALUE, false));
        updateNamedObjects(portal);
        // Nothing may fail after the commit.
        if (index == parsed.size() - 1) {
          session.commitImplicitTransaction();
        }
        completeCommand(portal, tag);
      }
    }
  }

  /** PREPARE and EXECUTE share their statements with Parse and Bind messages. pg_dump uses them. */
  private Portal createSimplePortal(String sql, ParsedStatement parsed) {
    if (parsed.statement() instanceof SqlStatement.ExecutePrepared(String name, var values)) {
      mayAddRows |= addsRows(parsed);
      session.checkTransactionAccepts(parsed);
      PreparedStatement statement = statements.get(name);
      if (statement.loadParsed(session) == null) {
        throw SqlErrors.createUnsupportedError("EXECUTE of an empty statement");
      }
      currentSql = statement.getSql();
      List<Expression.Constant> parameters =
          TaskMemory.callBound(
              control.getMemory(), () -> statement.parseParameters(values, session));
      return new Portal(
          session,
          stalls,
          statement,
          statement.loadParsed(session),
          parameters,
          FormatCodes.ALL_TEXT,
          0);
    }
    currentSql = sql;
    ParsedStatement remaining = parsed;
    if (parsed.statement()
        instanceof SqlStatement.Prepare(String name, var types, String queryText)) {
      currentSql = queryText;
      PreparedStatement statement =
          new PreparedStatement(
              queryText,
              session.parseStatements(queryText).getFirst(),
              types.stream().mapToInt(type -> PostgresType.getOid(type.type())).toArray());
      var _ = statement.inferTypes(session);
      statements.put(name, statement);
      remaining =
          new ParsedStatement(parsed.text(), new SqlStatement.NoOperation("PREPARE"), 0, false);
    }
    return new Portal(
        session,
        stalls,
        new PreparedStatement(sql, remaining, NO_OIDS),
        remaining,
        List.of(),
        FormatCodes.ALL_TEXT,
        0);
  }

  private void handleParse(MessageBody body) throws IOException {
    String name = body.readString();
    String sql = body.readString();
    int[] parameterOids = new int[body.readUnsignedShort()];
    Arrays.setAll(parameterOids, _ -> body.readInt());
    body.checkEnd();
    currentSql = sql;
    if (name.isEmpty()) {
      // Also if parsing fails, so that a later Bind cannot run the previous statement.
      statements.remove(name);
    }
    List<ParsedStatement> parsed = parseStatements(sql);
    if (parsed.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    parsed.forEach(session::checkTransactionAccepts);
    statements.put(
        name,
        new PreparedStatement(sql, parsed.isEmpty() ? null : parsed.getFirst(), parameterOids));
    writer.writeEmptyMessage(MessageWriter.PARSE_COMPLETE);
  }

  private void handleBind(MessageBody body) throws IOException {
    String portalName = body.readString();
    PreparedStatement statement = statements.get(body.readString());
    mayAddRows = statement.addsRows();
    ParsedStatement parsed = statement.loadParsed(session);
    checkTransactionAccepts(parsed);
    List<Expression.Constant> parameters =
        TaskMemory.callBound(control.getMemory(), () -> statement.readParameters(body, session));
    FormatCodes resultFormats = FormatCodes.read(body);
    body.checkEnd();
    portals.put(
        portalName,
        new Portal(
            session,
            stalls,
            statement,
            parsed,
            parameters,
            resultFormats,
            body.getLength() + statement.getSize()));
    writer.writeEmptyMessage(MessageWriter.BIND_COMPLETE);
  }

  private void handleDescribe(MessageBody body) throws IOException {
    boolean isPortal = readIsPortal(body);
    String name = body.readString();
    body.checkEnd();
    StatementDescription cursor = isPortal ? session.describeCursor(name) : null;
    if (cursor != null) {
      writer.writeRowDescription(
          cursor.columns(),
          cursor.origins(),
          PreparedStatement.listModifiers(requireNonNull(cursor.columns())),
          FormatCodes.ALL_TEXT);
      return;
    }
    if (isPortal) {
      portalToDescribe = portals.get(name);
      return;
    }
    PreparedStatement statement = statements.get(name);
    selectStatement(statement);
    StatementDescription description = statement.inferTypes(session);
    writer.writeParameterDescription(statement.getParameterOids());
    writer.writeRowDescription(
        description.columns(),
        description.origins(),
        statement.getModifiers(),
        FormatCodes.ALL_TEXT);
  }

  private void answerDeferredDescribe(@Nullable Portal portalToExecute) throws IOException {
    Portal portal = portalToDescribe;
    if (portal != null) {
      portalToDescribe = null;
      selectStatement(portal.getStatement());
      portal.describeResult(writer, portal.equals(portalToExecute));
    }
  }

  private void handleExecute(MessageBody body) throws IOException {
    String name = body.readString();
    int maxRows = body.readInt();
    body.checkEnd();
    executingPortal = portals.find(name);
    answerDeferredDescribe(executingPortal);
    Portal portal = portals.get(name);
    selectStatement(portal.getStatement());
    checkTransactionAccepts(portal.getParsed());
    if (portal.getParsed() == null) {
      writer.writeEmptyMessage(MessageWriter.EMPTY_QUERY_RESPONSE);
      return;
    }
    String tag = portal.execute(reader, writer, maxRows > 0 ? maxRows : Long.MAX_VALUE, true);
    if (tag == null) {
      session.suspendResults();
      writer.writeEmptyMessage(MessageWriter.PORTAL_SUSPENDED);
      return;
    }
    updateNamedObjects(portal);
    completeCommand(portal, tag);
  }

  private void checkTransactionAccepts(@Nullable ParsedStatement statement) {
    if (statement != null) {
      session.checkTransactionAccepts(statement);
    }
  }

  private void handleClose(MessageBody body) throws IOException {
    NamedObjects<?> objects = readIsPortal(body) ? portals : statements;
    objects.remove(body.readString());
    body.checkEnd();
    writer.writeEmptyMessage(MessageWriter.CLOSE_COMPLETE);
  }

  /** Applies the effect of the portal's finished statement on prepared statements and portals. */
  private void updateNamedObjects(Portal portal) {
    switch (requireNonNull(portal.getParsed()).statement()) {
      case SqlStatement.Deallocate(String name) when name != null -> {
        statements.get(name);
        statements.remove(name);
      }
      case SqlStatement.Deallocate _, SqlStatement.DiscardAll _ -> statements.removeNamed();
      case SqlStatement.Commit _, SqlStatement.Rollback _ -> portals.clear();
      case SqlStatement.ReleaseSavepoint _ -> portals.forEach(Portal::updateSavepointDepth);
      case SqlStatement.RollbackToSavepoint _ -> portals.removeIf(Portal::isNewerThanLastSavepoint);
      default -> {}
    }
  }

  private void completeCommand(Portal portal, String tag) throws IOException {
    trackTransaction();
    metrics.recordSuccess(portal.getStartNanos());
    writer.writeCommandComplete(tag);
  }

  private static boolean readIsPortal(MessageBody body) {
    int kind = body.readByte();
    if (kind != 'P' && kind != 'S') {
      throw SqlException.of(SqlState.PROTOCOL_VIOLATION, "invalid message subtype %d", kind);
    }
    return kind == 'P';
  }
}
