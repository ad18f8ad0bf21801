package dev.skipline.server.pgwire;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.NetworkAddress;
import dev.skipline.core.type.PostgresType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.Uuids;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;

/** PostgreSQL's binary output format. */
final class BinaryEncoder {
  /** The binary format counts from 2000-01-01. */
  private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();

  private static final int NUMERIC_BASE = 10_000;
  private static final int NUMERIC_NEGATIVE = 0x4000;

  private BinaryEncoder() {}

  /** Appends a row that is not NULL. */
  static void appendValue(DataType type, Vector vector, int row, OutputBuffer output) {
    switch (vector) {
      case LongVector longs -> appendLongValue(type, longs.values()[row], output);
      case TextVector text when type.kind().isEncodedAsString() ->
          appendEncodedValue(type, requireNonNull(text.getValue(row)), output);
      case TextVector text ->
          output.appendBytes(text.bytes(), text.starts()[row], text.getLength(row));
      case DoubleVector doubles -> {
        if (type.kind() == TypeKind.REAL) {
          output.appendInt(Float.floatToRawIntBits((float) doubles.values()[row]));
        } else {
          output.appendLong(Double.doubleToRawLongBits(doubles.values()[row]));
        }
      }
      case ObjectVector objects -> appendObject(type, objects.values()[row], output);
    }
  }

  private static void appendLongValue(DataType type, long value, OutputBuffer output) {
    switch (type.kind()) {
      case BOOLEAN -> output.appendByte((int) value);
      case SMALLINT -> output.appendShort((int) value);
      case INTEGER -> output.appendInt((int) value);
      case DECIMAL -> appendDecimal(value, type.scale(), output);
      case DATE -> output.appendInt((int) (value - EPOCH_DAY));
      case TIMESTAMP, TIMESTAMPTZ ->
          output.appendLong(value - EPOCH_DAY * Timestamps.MICROS_PER_DAY);
      default -> output.appendLong(value);
    }
  }

  private static void appendEncodedValue(DataType type, String value, OutputBuffer output) {
    if (type.kind() == TypeKind.WIDE_DECIMAL) {
      appendNumeric(WideDecimals.decodeValue(value, type.scale()), output);
      return;
    }
    byte[] bytes =
        type.kind() == TypeKind.UUID
            ? Uuids.toBinary(value)
            : NetworkAddress.decodeValue(value).toBinary(type.equals(DataType.CIDR));
    output.appendBytes(bytes, 0, bytes.length);
  }

  private static void appendObject(DataType type, Object value, OutputBuffer output) {
    switch (value) {
      case Interval interval -> {
        output.appendLong(interval.microseconds());
        output.appendInt(interval.days());
        output.appendInt(interval.months());
      }
      case List<?> elements -> appendArray(requireNonNull(type.elementType()), elements, output);
      default -> appendNumeric((BigDecimal) value, output);
    }
  }

  /** Dimension count, NULL flag, element OID, length and lower bound if not empty, elements. */
  private static void appendArray(DataType elementType, List<?> elements, OutputBuffer output) {
    Vector vector = VectorBuilder.buildVector(elementType, elements);
    boolean isOid = elementType.equals(DataType.OID);
    output.appendInt(elements.isEmpty() ? 0 : 1);
    output.appendInt(vector.nulls() == null ? 0 : 1);
    output.appendInt(isOid ? PostgresType.OID.getOid() : PostgresType.getOid(elementType));
    if (!elements.isEmpty()) {
      output.appendInt(elements.size());
      output.appendInt(1);
    }
    for (int row = 0; row < vector.size(); row++) {
      int lengthOffset = output.size();
      output.appendInt(-1);
      if (!vector.isNull(row)) {
        appendValue(isOid ? DataType.INTEGER : elementType, vector, row, output);
        output.setInt(lengthOffset, output.size() - lengthOffset - 4);
      }
    }
  }

  /** Equivalent to {@link #appendNumeric}, without allocation for values of up to 15 digits. */
  static void appendDecimal(long unscaled, int scale, OutputBuffer output) {
    if (Math.abs(unscaled) >= Decimals.getPowerOfTen(15)) {
      appendNumeric(BigDecimal.valueOf(unscaled, scale), output);
      return;
    }
    int fractionDigitCount = Math.ceilDiv(scale, 4);
    long aligned = Math.abs(unscaled) * Decimals.getPowerOfTen(4 * fractionDigitCount - scale);
    while (aligned != 0 && aligned % NUMERIC_BASE == 0) {
      aligned /= NUMERIC_BASE;
      fractionDigitCount--;
    }
    int digitCount = 0;
    for (long rest = aligned; rest != 0; rest /= NUMERIC_BASE) {
      digitCount++;
    }
    appendNumericHeader(
        digitCount, digitCount - fractionDigitCount - 1, unscaled < 0, scale, output);
    for (int digit = digitCount - 1; digit >= 0; digit--) {
      output.appendShort((int) (aligned / Decimals.getPowerOfTen(4 * digit) % NUMERIC_BASE));
    }
  }

  /** Digits are in base 10,000, aligned at the decimal point, most significant first. */
  static void appendNumeric(BigDecimal value, OutputBuffer output) {
    int scale = Math.max(value.scale(), 0);
    int fractionDigitCount = Math.ceilDiv(scale, 4);
    String decimal = value.abs().movePointRight(4 * fractionDigitCount).toBigInteger().toString();
    decimal = "0".repeat(Math.floorMod(-decimal.length(), 4)) + decimal;
    int end = decimal.length();
    while (decimal.startsWith("0000", end - 4)) {
      end -= 4;
    }
    appendNumericHeader(
        end / 4, decimal.length() / 4 - fractionDigitCount - 1, value.signum() < 0, scale, output);
    for (int start = 0; start < end; start += 4) {
      output.appendShort(Integer.parseInt(decimal, start, start + 4, 10));
    }
  }

  /** {@code weight} is the base-10,000 exponent of the first digit. */
  private static void appendNumericHeader(
      int digitCount, int weight, boolean isNegative, int scale, OutputBuffer output) {
    output.appendShort(digitCount);
    output.appendShort(digitCount == 0 ? 0 : weight);
    output.appendShort(isNegative ? NUMERIC_NEGATIVE : 0);
    output.appendShort(scale);
  }
}
