package dev.skipline.server.http;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The body of {@code POST /v1/query}.
 *
 * @param parameters the values of $1, $2 and so on; each acts as a quoted literal
 * @param settings session settings, as for SET
 * @param maxRows the number of rows after which the result is truncated
 * @param format "json" or "csv"
 * @param errorTrailer whether a response that fails midway ends with the error, instead of a
 *     disconnect
 */
record QueryRequest(
    @Nullable String sql,
    @Nullable List<@Nullable String> parameters,
    @Nullable Map<String, String> settings,
    @Nullable Long maxRows,
    @Nullable String format,
    @Nullable Boolean errorTrailer) {
  private static final int MAX_TOKEN_COUNT = 100_000;
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  static QueryRequest read(HttpExchange exchange) throws IOException {
    // A page of another origin cannot send this content type, which prevents request forgery.
    String contentType = exchange.request.headers().get("Content-Type");
    if (contentType == null
        || !contentType.toLowerCase(Locale.ROOT).startsWith(HttpService.JSON_TYPE)) {
      throw new HttpError(
          415, SqlState.PROTOCOL_VIOLATION, "Content-Type must be application/json");
    }
    byte[] body = exchange.readBody();
    QueryRequest request;
    try {
      request = JSON.readValue(body, QueryRequest.class);
    } catch (JacksonException malformed) {
      request = null;
    }
    if (request == null
        || request.sql == null
        || request.getMaxRows() < 0
        || !(request.format == null
            || request.format.equals("json")
            || (request.isCsv() && request.maxRows == null))
        || request.getSettings().values().stream().anyMatch(Objects::isNull)) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "the request body must be a JSON object with a string \"sql\" and optionally a non-negative integer \"max_rows\", an array of scalars \"parameters\", an object of scalars \"settings\", a boolean \"error_trailer\" and, without \"max_rows\", the \"format\" \"csv\"");
    }
    checkText(request.sql);
    request.getSettings().values().forEach(QueryRequest::checkText);
    if (request.parameters != null) {
      request.parameters.forEach(QueryRequest::checkText);
    }
    return request;
  }

  /** JSON can escape a zero byte and an unpaired surrogate, which no SQL text can hold. */
  private static void checkText(@Nullable String text) {
    if (text != null
        && text.codePoints()
            .anyMatch(code -> code == 0 || Character.getType(code) == Character.SURROGATE)) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "a string in the request body has a zero byte or an unpaired UTF-16 surrogate");
    }
  }

  Map<String, String> getSettings() {
    return settings == null ? Map.of() : settings;
  }

  boolean isCsv() {
    return "csv".equals(format);
  }

  long getMaxRows() {
    return maxRows == null ? Long.MAX_VALUE : maxRows;
  }

  List<Expression.Constant> getConstants() {
    return parameters == null
        ? List.of()
        : parameters.stream().map(text -> new Expression.Constant(text, DataType.UNKNOWN)).toList();
  }
}
