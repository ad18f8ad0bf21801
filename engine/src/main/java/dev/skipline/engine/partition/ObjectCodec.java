package dev.skipline.engine.partition;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimal128;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.io.LittleEndian;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Converts between an OBJECT column and the TEXT of its encoded values. A NULL is empty. Any other
 * value starts with a tag byte:
 *
 * <pre>
 * NARROW_DECIMAL  scale (1 byte), unscaled value (8 bytes)
 * WIDE_DECIMAL    scale (1 byte), low and high word of the unscaled value (16 bytes)
 * MESSAGE         a one-row ObjectVector as RecordCodec encodes it
 * </pre>
 */
final class ObjectCodec {
  private static final byte NARROW_DECIMAL = 0;
  private static final byte WIDE_DECIMAL = 1;
  private static final byte MESSAGE = 2;
  private static final int HEADER_BYTES = 2;

  private ObjectCodec() {}

  static Vector encodeValues(ObjectVector column) {
    VectorBuilder encoded = new VectorBuilder(DataType.TEXT, column.size());
    UnboxedDecimals decimals = UnboxedDecimals.find(column);
    Decimal128 number = new Decimal128();
    byte[] buffer = new byte[HEADER_BYTES + 2 * Long.BYTES];
    for (int row = 0; row < column.size(); row++) {
      if (column.isNull(row)) {
        encoded.appendText(buffer, 0, 0);
      } else if (decimals != null) {
        decimals.readRow(row, number);
        encoded.appendText(buffer, 0, encodeDecimal(number, buffer));
      } else if (column.getValue(row) instanceof BigDecimal value && number.setValue(value)) {
        encoded.appendText(buffer, 0, encodeDecimal(number, buffer));
      } else {
        ByteBuffer message =
            RecordCodec.encode(ObjectVector.class, column.selectRows(new int[] {row}, 1));
        byte[] bytes = new byte[1 + message.remaining()];
        bytes[0] = MESSAGE;
        message.get(bytes, 1, bytes.length - 1);
        encoded.appendText(bytes, 0, bytes.length);
      }
    }
    return encoded.build();
  }

  /** Returns the number of bytes written to {@code buffer}. */
  private static int encodeDecimal(Decimal128 number, byte[] buffer) {
    buffer[0] = number.fitsLong() ? NARROW_DECIMAL : WIDE_DECIMAL;
    buffer[1] = (byte) number.getScale();
    LittleEndian.putLong(buffer, HEADER_BYTES, number.getLow());
    LittleEndian.putLong(buffer, HEADER_BYTES + Long.BYTES, number.getHigh());
    return number.fitsLong() ? HEADER_BYTES + Long.BYTES : buffer.length;
  }

  static Vector decodeValues(DataType type, TextVector encoded) {
    Vector decimals = decodeDecimals(encoded);
    if (decimals != null) {
      return decimals;
    }
    VectorBuilder builder = new VectorBuilder(type, encoded.size());
    for (int row = 0; row < encoded.size(); row++) {
      int start = encoded.starts()[row];
      if (encoded.getLength(row) == 0) {
        builder.appendNull();
      } else if (encoded.bytes()[start] == MESSAGE) {
        builder.appendVector(
            RecordCodec.decode(
                ObjectVector.class,
                ByteBuffer.wrap(encoded.bytes(), start + 1, encoded.getLength(row) - 1)));
      } else {
        builder.appendValue(
            Decimal128.toBigDecimal(
                readHigh(encoded.bytes(), start),
                LittleEndian.getLong(encoded.bytes(), start + HEADER_BYTES),
                encoded.bytes()[start + 1]));
      }
    }
    return builder.build();
  }

  /** Returns null unless there is a decimal, and every other value is one too or NULL. */
  private static @Nullable Vector decodeDecimals(TextVector encoded) {
    byte[] bytes = encoded.bytes();
    int rowCount = encoded.size();
    long[] lows = new long[rowCount];
    long[] highs = new long[rowCount];
    byte[] scales = new byte[rowCount];
    boolean[] nulls = null;
    int firstRow = -1;
    boolean isWide = false;
    boolean hasMixedScales = false;
    for (int row = 0; row < rowCount; row++) {
      int start = encoded.starts()[row];
      if (encoded.getLength(row) == 0) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        nulls[row] = true;
      } else if (bytes[start] == MESSAGE) {
        return null;
      } else {
        firstRow = firstRow < 0 ? row : firstRow;
        lows[row] = LittleEndian.getLong(bytes, start + HEADER_BYTES);
        highs[row] = readHigh(bytes, start);
        scales[row] = bytes[start + 1];
        isWide |= bytes[start] == WIDE_DECIMAL;
        hasMixedScales |= scales[row] != scales[firstRow];
      }
    }
    return firstRow < 0
        ? null
        : ObjectVector.ofUnboxed(
            rowCount,
            new UnboxedDecimals(
                lows, isWide ? highs : null, hasMixedScales ? scales : null, scales[firstRow]),
            nulls);
  }

  private static long readHigh(byte[] bytes, int start) {
    return bytes[start] == WIDE_DECIMAL
        ? LittleEndian.getLong(bytes, start + HEADER_BYTES + Long.BYTES)
        : LittleEndian.getLong(bytes, start + HEADER_BYTES) >> 63;
  }
}
