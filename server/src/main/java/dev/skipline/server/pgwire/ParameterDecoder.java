package dev.skipline.server.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.skipline.broker.session.Session;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.BinaryFormat;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.PostgresType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the parameter values of a Bind message to boxed values. */
final class ParameterDecoder {
  private ParameterDecoder() {}

  /**
   * Returns an infinite date or timestamp as an untyped literal, which a comparison accepts as a
   * bound; null for any other value.
   */
  static Expression.@Nullable Constant decodeInfinity(
      DataType type, byte[] bytes, boolean isBinary) {
    if (!type.kind().isDateTime()) {
      return null;
    }
    String text = null;
    if (!isBinary) {
      text = Ascii.toLowerCase(new String(bytes, UTF_8).strip());
    } else if (bytes.length == PostgresType.getLength(type)) {
      // They are the greatest and the least value of that width.
      long value = new BigInteger(bytes).longValue();
      long max = Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * bytes.length);
      text = value == max ? "infinity" : value == ~max ? "-infinity" : null;
    }
    return "infinity".equals(text) || "-infinity".equals(text)
        ? new Expression.Constant(text, DataType.UNKNOWN)
        : null;
  }

  /** A bpchar parameter keeps its trailing spaces, which the parser of a CHAR(n) would drop. */
  private static DataType getParsedType(DataType type) {
    DataType elementType = type.elementType();
    if (elementType != null) {
      return DataType.ofArray(getParsedType(elementType));
    }
    return type.hasBlankPadding() ? DataType.TEXT : type;
  }

  static Object decodeText(DataType declaredType, byte[] bytes, TextFormat textFormat) {
    DataType type = getParsedType(declaredType);
    VectorBuilder builder = new VectorBuilder(type, 1);
    textFormat.parseInto(type, bytes, 0, bytes.length, builder);
    return requireNonNull(builder.build().getValue(0));
  }

  /** Reads a date or timestamp as a literal, which may also be {@code now} or {@code today}. */
  static Object decodeDateTime(
      DataType type, byte[] bytes, TextFormat textFormat, Session session) {
    ExpressionFactory factory =
        new ExpressionFactory(
            session.getTimeZone(),
            ChronoUnit.MICROS.between(Instant.EPOCH, session.getTransactionStartTime()));
    Expression literal =
        new Expression.Constant(decodeText(DataType.TEXT, bytes, textFormat), DataType.UNKNOWN);
    return requireNonNull(ExpressionEvaluator.evaluateConstant(factory.createCast(literal, type)));
  }

  static Object decodeBinary(DataType declaredType, byte[] bytes) {
    DataType type = getParsedType(declaredType);
    if (type.kind() != TypeKind.INTERVAL && type.kind() != TypeKind.ARRAY) {
      VectorBuilder builder = new VectorBuilder(type, 1);
      BinaryFormat.parseInto(type, bytes, 0, bytes.length, builder);
      return requireNonNull(builder.build().getValue(0));
    }
    MessageBody body = new MessageBody(bytes);
    DataType elementType = type.elementType();
    Object value = elementType == null ? readInterval(body) : readArray(elementType, body);
    body.checkEnd();
    return value;
  }

  private static Interval readInterval(MessageBody body) {
    long microseconds = body.readLong();
    int days = body.readInt();
    return new Interval(body.readInt(), days, microseconds);
  }

  private static List<@Nullable Object> readArray(DataType elementType, MessageBody body) {
    int dimensionCount = body.readInt();
    body.readInt(); // The NULL flag, which the elements' lengths make redundant.
    int elementOid = body.readInt();
    if (PostgresType.toDataType(elementOid).kind() != elementType.kind()) {
      throw SqlException.of(
          SqlState.DATATYPE_MISMATCH,
          "binary array has element OID %d, expected type %s",
          elementOid,
          elementType);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (dimensionCount == 0) {
      return elements;
    }
    int elementCount = body.readInt();
    if (dimensionCount != 1 || body.readInt() != 1 || elementCount < 0) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "an array must have one dimension with lower bound 1");
    }
    for (int index = 0; index < elementCount; index++) {
      byte[] element = body.readValue();
      elements.add(element == null ? null : decodeBinary(elementType, element));
    }
    return elements;
  }
}
