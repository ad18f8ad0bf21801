package dev.skipline.server.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.skipline.broker.session.Session;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.server.session.BrokerServices;
import dev.skipline.sql.Query;
import dev.skipline.sql.SqlStatement;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.json.JsonMapper;

/** {@code POST /v1/query}: runs one statement in a session of its own and streams the result. */
public final class QueryEndpoint {
  /** The receive buffer as it grows, the complete body and the parsed strings. */
  private static final int BODY_COPY_COUNT = 4;

  private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);
  private static final Map<String, String> CSV_OPTIONS =
      Map.of("format", "csv", "header", "on", "escape_formulas", "on");

  private final BrokerServices services;

  private QueryEndpoint(BrokerServices services) {
    this.services = services;
  }

  public static void register(HttpService http, BrokerServices services) {
    QueryEndpoint endpoint = new QueryEndpoint(services);
    http.addRoute("POST", "/v1/query", endpoint::handleRequest);
    http.addRoute("POST", "/v1/token", endpoint::sendToken);
    http.addRoute("POST", "/v1/logout", endpoint::revokeToken);
  }

  /** Needs the password, so that a token cannot extend its own life. */
  private void sendToken(HttpExchange exchange) {
    User user = HttpCredentials.authenticatePassword(exchange, services.authenticator());
    String token = services.authenticator().createToken(user, Instant.now().plus(TOKEN_LIFETIME));
    exchange.sendResponse(
        200, HttpService.JSON_TYPE, JsonMapper.shared().writeValueAsBytes(Map.of("token", token)));
  }

  private void revokeToken(HttpExchange exchange) {
    HttpCredentials.revokeToken(exchange, services.authenticator());
    exchange.sendResponse(
        200, HttpService.JSON_TYPE, JsonMapper.shared().writeValueAsBytes(Map.of()));
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (MemoryBudget requestMemory = services.sessions().createBudget("HTTP request")) {
      User user = HttpCredentials.authenticateUser(exchange, services.authenticator());
      requestMemory.reserveBytes(BODY_COPY_COUNT * exchange.getMaxBodyBytes());
      QueryRequest request = QueryRequest.read(exchange);
      exchange.sql = requireNonNull(request.sql());
      exchange.hasErrorTrailer = Boolean.TRUE.equals(request.errorTrailer());
      DeferredResponse response =
          new DeferredResponse(exchange, services.sessions().getSpillSpace());
      try (Session session = services.sessions().openSession(user, request.getSettings())) {
        var _ = exchange.disconnect.thenRun(session::cancelStatement);
        session.getControl().addTerminationListener(_ -> exchange.closeConnection());
        long startNanos = System.nanoTime();
        ParsedStatement statement = parseStatement(session, request);
        if (request.isCsv()) {
          exchange.streamContentType = "text/csv; charset=utf-8";
          writeCsv(session, statement, request, response);
        } else {
          writeJson(session, statement, request, startNanos, response);
        }
        services.metrics().recordSuccess(startNanos);
        response.finishResponse();
      } finally {
        response.releaseSpillFile();
      }
    } catch (JacksonIOException disconnect) {
      throw requireNonNull(disconnect.getCause());
    } catch (RuntimeException | AssertionError | VirtualMachineError failure) {
      throw services.metrics().recordFailure(failure);
    }
  }

  private static ParsedStatement parseStatement(Session session, QueryRequest request) {
    List<ParsedStatement> statements = session.parseStatements(requireNonNull(request.sql()));
    if (statements.size() != 1) {
      throw SqlException.of(
          SqlState.SYNTAX_ERROR, "\"sql\" must hold one statement, not %d", statements.size());
    }
    ParsedStatement statement = statements.getFirst();
    if (statement.statement() instanceof SqlStatement.SessionCommand command
        && !(command instanceof SqlStatement.Show)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has no effect over HTTP, where each statement commits in a session of its own; pass settings in \"settings\", or use the PostgreSQL protocol",
          command.getTag());
    }
    if (statement.statement() instanceof SqlStatement.DeclareCursor) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "a cursor needs the PostgreSQL protocol");
    }
    List<Expression.Constant> parameters = request.getConstants();
    if (parameters.size() != statement.parameterCount()) {
      throw SqlException.of(
          SqlState.PROTOCOL_VIOLATION,
          "the request supplies %d parameters, but the statement requires %d",
          parameters.size(),
          statement.parameterCount());
    }
    return statement;
  }

  private interface ResultConsumer {
    void acceptResult(StatementResult result) throws IOException;
  }

  private static void consumeResult(
      Session session, ParsedStatement statement, QueryRequest request, ResultConsumer consumer)
      throws IOException {
    StatementResult result = session.executeStatement(statement, request.getConstants());
    try {
      consumer.acceptResult(result);
    } catch (IOException | RuntimeException failure) {
      session.getControl().failStatements(failure);
      throw failure;
    } finally {
      result.close();
    }
  }

  private static void writeCsv(
      Session session, ParsedStatement statement, QueryRequest request, OutputStream response)
      throws IOException {
    if (!(statement.statement() instanceof Query query)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "only a query has a CSV form");
    }
    ParsedStatement copy =
        new ParsedStatement(
            statement.text(),
            new SqlStatement.CopyTo(query, CSV_OPTIONS),
            statement.parameterCount(),
            statement.hasRepeatedParameter());
    consumeResult(
        session, copy, request, result -> ((StatementResult.CopyOut) result).writeRows(response));
  }

  private static void writeJson(
      Session session,
      ParsedStatement statement,
      QueryRequest request,
      long startNanos,
      OutputStream response)
      throws IOException {
    // Closed only on success, because closing a generator completes the open JSON structures.
    JsonGenerator json = JsonMapper.shared().createGenerator(response);
    json.writeStartObject();
    consumeResult(
        session,
        statement,
        request,
        result -> {
          switch (result) {
            case StatementResult.Command command ->
                json.writeStringProperty("command", command.tag());
            case StatementResult.Rows rows ->
                writeRows(
                    rows,
                    request.getMaxRows(),
                    new TextFormat(session.getTimeZone()),
                    json,
                    response);
            case StatementResult.CopyIn _,
                StatementResult.CopyOut _,
                StatementResult.BinaryCopyOut _ ->
                throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "COPY needs the PostgreSQL protocol");
          }
        });
    session.commitImplicitTransaction();
    json.writeNumberProperty("load_version", session.getLastLoadVersion());
    json.writeNumberProperty(
        "elapsed_ms", QueryStatistics.toMillis(System.nanoTime() - startNanos));
    json.writePOJOProperty("statistics", session.getLastStatistics().listFigures());
    json.writeEndObject();
    json.writeRaw('\n').close();
  }

  private static void writeRows(
      StatementResult.Rows rows,
      long maxRows,
      TextFormat textFormat,
      JsonGenerator json,
      OutputStream response)
      throws IOException {
    List<Column> columns = rows.columns();
    json.writeArrayPropertyStart("columns");
    for (Column column : columns) {
      json.writeStartObject()
          .writeStringProperty("name", column.name())
          .writeStringProperty("type", column.type().toString())
          .writeEndObject();
    }
    json.writeEndArray().writeArrayPropertyStart("rows").flush();
    JsonRowWriter writer =
        new JsonRowWriter(Lists.transform(columns, Column::type), textFormat, response);
    long rowCount = 0;
    boolean isTruncated = false;
    while (!isTruncated) {
      Batch batch = rows.cursor().readBatch();
      if (batch == null) {
        break;
      }
      int count = (int) Math.min(batch.rowCount(), maxRows - rowCount);
      writer.writeRows(batch, count);
      rowCount += count;
      isTruncated = count < batch.rowCount();
    }
    json.writeEndArray().writeNumberProperty("row_count", rowCount);
    json.writeBooleanProperty("truncated", isTruncated);
  }
}
