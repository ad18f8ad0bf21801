package dev.skipline.core.type;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** Reads PostgreSQL's binary form of scalar values. */
public final class BinaryFormat {
  /** PostgreSQL counts dates and times from 2000-01-01. */
  private static final long EPOCH_DAY = 10_957;

  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final int NUMERIC_BASE = 10_000;
  private static final int MAX_NUMERIC_DIGITS = 1000;

  private BinaryFormat() {}

  /** Appends the value in {@code bytes[start..end)} to {@code output}. */
  public static void parseInto(
      DataType type, byte[] bytes, int start, int end, VectorBuilder output) {
    if (type.getRepresentation() == Representation.TEXT && !type.kind().isEncodedAsString()) {
      output.appendText(bytes, start, TextFormat.checkText(type, bytes, start, end));
      return;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes, start, end - start);
    try {
      switch (type.kind()) {
        case BOOLEAN -> output.appendLong(input.get() == 0 ? 0 : 1);
        case SMALLINT -> output.appendLong(input.getShort());
        case INTEGER -> output.appendLong(input.getInt());
        case BIGINT -> output.appendLong(input.getLong());
        case REAL -> output.appendDouble(input.getFloat());
        case DOUBLE -> output.appendDouble(input.getDouble());
        case DECIMAL -> output.appendLong(Decimals.toUnscaled(readNumeric(input), type));
        case NUMERIC -> output.appendValue(readNumeric(input));
        case WIDE_DECIMAL -> output.appendValue(WideDecimals.encodeValue(readNumeric(input), type));
        case UUID -> output.appendValue(Uuids.readBinary(input));
        case INET -> {
          NetworkAddress value = NetworkAddress.readBinary(input, type.equals(DataType.CIDR));
          if (value == null) {
            throw createFormatError(type);
          }
          output.appendValue(value.encodeValue());
        }
        case DATE -> output.appendLong(Timestamps.checkDate(input.getInt() + EPOCH_DAY));
        case TIME -> {
          long micros = input.getLong();
          if (micros < 0 || micros > Timestamps.MICROS_PER_DAY) {
            throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
          }
          output.appendLong(micros);
        }
        // A sum that wraps around is far outside the valid range too.
        case TIMESTAMP, TIMESTAMPTZ ->
            output.appendLong(
                Timestamps.checkTimestamp(input.getLong() + EPOCH_DAY * Timestamps.MICROS_PER_DAY));
        default -> throw createFormatError(type);
      }
    } catch (BufferUnderflowException _) {
      throw createFormatError(type);
    }
    if (input.hasRemaining()) {
      throw createFormatError(type);
    }
  }

  /**
   * Reads int16 fields: digit count, weight of the first digit, sign, scale, base-10,000 digits.
   */
  public static BigDecimal readNumeric(ByteBuffer input) {
    int digitCount = input.getChar();
    int weight = input.getShort();
    int sign = input.getChar();
    int scale = input.getChar();
    if ((sign != 0 && sign != NUMERIC_NEGATIVE)
        || Math.max(Math.max(digitCount, scale), Math.abs(weight)) > MAX_NUMERIC_DIGITS) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric value is NaN, infinite or too long");
    }
    BigInteger unscaled = BigInteger.ZERO;
    for (int i = 0; i < digitCount; i++) {
      int digit = input.getChar();
      if (digit >= NUMERIC_BASE) {
        throw createFormatError(DataType.NUMERIC);
      }
      unscaled = unscaled.multiply(BigInteger.valueOf(NUMERIC_BASE)).add(BigInteger.valueOf(digit));
    }
    return new BigDecimal(sign == 0 ? unscaled : unscaled.negate(), 4 * (digitCount - 1 - weight))
        .setScale(scale, RoundingMode.DOWN);
  }

  private static SqlException createFormatError(DataType type) {
    return SqlException.of(
        SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type %s", type);
  }
}
