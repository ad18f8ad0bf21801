package dev.skipline.server.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sun.net.httpserver.HttpExchange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.session.ParsedStatement;
import dev.skipline.planner.session.Session;
import dev.skipline.planner.session.StatementResult;
import dev.skipline.server.session.BrokerServices;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.json.JsonMapper;

/** {@code POST /v1/query}: runs one statement in a session of its own and streams the result. */
public final class QueryEndpoint {
  private final BrokerServices services;

  private QueryEndpoint(BrokerServices services) {
    this.services = services;
  }

  public static void register(HttpService http, BrokerServices services) {
    http.addRoute("POST", "/v1/query", new QueryEndpoint(services)::handleRequest);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try {
      User user = HttpCredentials.authenticateUser(exchange, services.authenticator());
      QueryRequest request = QueryRequest.read(exchange);
      try (Session session = services.sessions().openSession(user, request.getSettings())) {
        DeferredResponse response = new DeferredResponse(exchange);
        // Closed only on success, because closing a generator completes the open JSON structures.
        JsonGenerator json = JsonMapper.shared().createGenerator(response);
        runStatement(session, request, json, response);
        json.writeRaw('\n').close();
        response.finishResponse();
      }
    } catch (JacksonIOException disconnect) {
      throw requireNonNull(disconnect.getCause());
    } catch (RuntimeException | AssertionError | VirtualMachineError failure) {
      throw services.metrics().recordFailure(failure);
    }
  }

  private void runStatement(
      Session session, QueryRequest request, JsonGenerator json, OutputStream response)
      throws IOException {
    long startNanos = System.nanoTime();
    List<ParsedStatement> statements = session.parseStatements(requireNonNull(request.sql()));
    if (statements.size() != 1) {
      throw SqlException.of(
          SqlState.SYNTAX_ERROR, "\"sql\" must hold one statement, not %d", statements.size());
    }
    ParsedStatement statement = statements.getFirst();
    List<Expression.Constant> parameters = request.getConstants();
    if (parameters.size() != statement.parameterCount()) {
      throw SqlException.of(
          SqlState.PROTOCOL_VIOLATION,
          "the request supplies %d parameters, but the statement requires %d",
          parameters.size(),
          statement.parameterCount());
    }
    json.writeStartObject();
    try (StatementResult result = session.executeStatement(statement, parameters)) {
      switch (result) {
        case StatementResult.Command command -> json.writeStringProperty("command", command.tag());
        case StatementResult.Rows rows ->
            writeRows(
                rows, request.getMaxRows(), new TextFormat(session.getTimeZone()), json, response);
        case StatementResult.CopyIn _, StatementResult.CopyOut _ ->
            throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "COPY needs the PostgreSQL protocol");
      }
    }
    session.commitImplicitTransaction();
    json.writeNumberProperty("load_version", session.getLastLoadVersion());
    json.writeNumberProperty(
        "elapsed_ms", QueryStatistics.toMillis(System.nanoTime() - startNanos));
    json.writePOJOProperty("statistics", session.getLastStatistics().listFigures());
    json.writeEndObject();
    services.metrics().recordSuccess(startNanos);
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
