package dev.skipline.server.pgwire;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.pgcatalog.ColumnOrigin;
import dev.skipline.broker.session.Session;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.StatementDescription;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.PostgresType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.ObjectVector;
import java.lang.ref.SoftReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The result of a Parse message. It is analyzed only if the client needs the inferred types. */
final class PreparedStatement {
  /** The client would decode rows with the column types that it was told earlier. */
  static final class ResultTypeChangedException extends SqlException {
    ResultTypeChangedException() {
      super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
  }

  private static final Set<String> BINDING_ERROR_CLASSES = Set.of("0A", "22", "42");

  private static final int NO_MODIFIER = -1;

  private final String sql;

  /**
   * Null for an empty query. Connection pools keep many statements, and a tree is many times the
   * size of its text, so the garbage collector may drop it.
   */
  private @Nullable SoftReference<ParsedStatement> tree;

  private final int[] parameterOids;
  private final DataType[] parameterTypes;
  private final boolean hasRepeatedParameter;
  private final boolean addsRows;
  private @Nullable List<Column> firstColumns;

  /**
   * The type modifiers that describe {@link #firstColumns}. pgjdbc rounds values to their scale.
   */
  private int[] modifiers = {};

  /** {@code parsed} is the statement of {@code sql}, or null for an empty query. */
  PreparedStatement(String sql, @Nullable ParsedStatement parsed, int[] declaredOids) {
    this.sql = sql;
    hasRepeatedParameter = parsed != null && parsed.hasRepeatedParameter();
    addsRows = parsed != null && parsed.addsRows();
    tree = parsed == null ? null : new SoftReference<>(parsed);
    parameterOids =
        Arrays.copyOf(
            declaredOids,
            Math.max(declaredOids.length, parsed == null ? 0 : parsed.parameterCount()));
    parameterTypes = new DataType[parameterOids.length];
    Arrays.setAll(parameterTypes, index -> PostgresType.toDataType(parameterOids[index]));
  }

  String getSql() {
    return sql;
  }

  boolean addsRows() {
    return addsRows;
  }

  /** Returns the syntax tree, parsing the text again if needed, or null for an empty query. */
  @Nullable ParsedStatement loadParsed(Session session) {
    if (tree == null) {
      return null;
    }
    ParsedStatement parsed = tree.get();
    if (parsed == null) {
      parsed = session.parseStatements(sql).getFirst();
      tree = new SoftReference<>(parsed);
    }
    return parsed;
  }

  /** Returns the size that counts against the session's limit. */
  int getSize() {
    return 8 * parameterOids.length + sql.length();
  }

  /** Returns the heap bytes without the syntax tree. */
  long estimateBytes() {
    return 256L + getSize();
  }

  /** Complete only after {@link #inferTypes}. */
  int[] getParameterOids() {
    return parameterOids;
  }

  /** Fixes the types of undeclared parameters and describes the result. */
  StatementDescription inferTypes(Session session) {
    ParsedStatement parsed = loadParsed(session);
    if (parsed == null) {
      return new StatementDescription(List.of(), null, List.of());
    }
    StatementDescription description = session.describeStatement(parsed, List.of(parameterTypes));
    for (int index = 0; index < description.parameterTypes().size(); index++) {
      if (parameterTypes[index].kind() == TypeKind.UNKNOWN) {
        parameterOids[index] = PostgresType.getOid(description.parameterTypes().get(index));
        // Going through the OID drops any precision, which would round or truncate the value.
        parameterTypes[index] = PostgresType.toDataType(parameterOids[index]);
      }
    }
    checkResultColumns(description.columns(), description.origins());
    return description;
  }

  /**
   * An untyped value acts as a literal, which would take another type in each of its uses. Returns
   * false if the statement does not bind without its values.
   */
  private boolean inferRepeatedTypes(Session session) {
    try {
      if (hasRepeatedParameter && List.of(parameterTypes).contains(DataType.UNKNOWN)) {
        inferTypes(session);
      }
      return true;
    } catch (SqlException failure) {
      rethrowUnlessBindingError(failure);
      return false;
    }
  }

  /** Keeps the {@code literals} if one type for each does not fit all their uses. */
  private List<Expression.Constant> resolveLiterals(
      List<Expression.Constant> literals, Session session) {
    try {
      return session.resolveParameters(requireNonNull(loadParsed(session)), literals);
    } catch (SqlException failure) {
      // Execution reports any error that remains.
      rethrowUnlessBindingError(failure);
      return literals;
    }
  }

  private static void rethrowUnlessBindingError(SqlException failure) {
    if (!BINDING_ERROR_CLASSES.contains(failure.getState().getCode().substring(0, 2))) {
      throw failure;
    }
  }

  static int[] listModifiers(List<Column> columns) {
    return columns.stream().mapToInt(column -> PostgresType.getModifier(column.type())).toArray();
  }

  /** Returns the type modifier of each result column, after {@link #checkResultColumns}. */
  int[] getModifiers() {
    return modifiers;
  }

  /** Checks that {@code columns} have the names and types with which they were first described. */
  void checkResultColumns(@Nullable List<Column> columns, List<ColumnOrigin> origins) {
    if (columns == null) {
      firstColumns = null;
      return;
    }
    if (firstColumns == null) {
      firstColumns = columns;
      modifiers = listModifiers(columns);
      for (int index = 0; index < origins.size(); index++) {
        // The type of a computed column may depend on the values of the parameters.
        if (parameterTypes.length > 0 && origins.get(index).isComputed()) {
          modifiers[index] = NO_MODIFIER;
        }
      }
    }
    boolean isSame = firstColumns.size() == columns.size();
    for (int index = 0; isSame && index < columns.size(); index++) {
      Column first = firstColumns.get(index);
      Column current = columns.get(index);
      isSame =
          first.name().equals(current.name())
              && PostgresType.getOid(first.type()) == PostgresType.getOid(current.type())
              && (modifiers[index] == NO_MODIFIER
                  || modifiers[index] == PostgresType.getModifier(current.type()));
    }
    if (!isSame) {
      throw new ResultTypeChangedException();
    }
  }

  /** Reads the parameter formats and values of a Bind message. */
  List<Expression.Constant> readParameters(MessageBody body, Session session) {
    FormatCodes formats = FormatCodes.read(body);
    int count = body.readUnsignedShort();
    if (count != parameterTypes.length) {
      throw SqlException.of(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but the prepared statement requires %d",
          count,
          parameterTypes.length);
    }
    return decodeParameters(formats.expand(count), _ -> body.readValue(), session);
  }

  /** Converts the arguments of EXECUTE. */
  List<Expression.Constant> parseParameters(List<@Nullable String> values, Session session) {
    if (values.size() != parameterTypes.length) {
      throw SqlException.of(
          SqlState.SYNTAX_ERROR,
          "EXECUTE supplies %d parameters, but the prepared statement requires %d",
          values.size(),
          parameterTypes.length);
    }
    return decodeParameters(
        new boolean[values.size()],
        index ->
            Optional.ofNullable(values.get(index))
                .map(text -> text.getBytes(StandardCharsets.UTF_8))
                .orElse(null),
        session);
  }

  private List<Expression.Constant> decodeParameters(
      boolean[] isBinary, IntFunction<byte @Nullable []> readValue, Session session) {
    int count = isBinary.length;
    boolean needsValues = !inferRepeatedTypes(session);
    TextFormat textFormat = new TextFormat(session.getTimeZone());
    List<Expression.Constant> parameters = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      byte[] bytes = readValue.apply(index);
      if (bytes != null && isBinary[index] && parameterTypes[index].kind() == TypeKind.UNKNOWN) {
        inferTypes(session);
      }
      Expression.Constant bound =
          bytes == null
              ? null
              : ParameterDecoder.decodeInfinity(parameterTypes[index], bytes, isBinary[index]);
      if (bound != null) {
        parameters.add(bound);
        continue;
      }
      Object value = null;
      if (bytes != null && isBinary[index]) {
        value = ParameterDecoder.decodeBinary(parameterTypes[index], bytes);
      } else if (bytes != null && parameterTypes[index].kind().isDateTime()) {
        value = ParameterDecoder.decodeDateTime(parameterTypes[index], bytes, textFormat, session);
      } else if (bytes != null) {
        value = ParameterDecoder.decodeText(parameterTypes[index], bytes, textFormat);
      }
      TaskMemory.chargeBytes(ObjectVector.estimateValueBytes(value));
      parameters.add(new Expression.Constant(value, parameterTypes[index]));
    }
    return needsValues ? resolveLiterals(parameters, session) : parameters;
  }
}
