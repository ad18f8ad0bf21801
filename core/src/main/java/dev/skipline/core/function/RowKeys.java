package dev.skipline.core.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Encodes a row value as text that is equal exactly for rows that are not distinct. The text is
 * valid UTF-8 and never NULL. Rollups store sets of it.
 *
 * <p>A NULL field is {@link #NULL_MARKER}. A number is its sort key, and any other field is its
 * length and its bytes. Integers are zigzag-encoded in 5-bit groups, least significant first.
 */
public final class RowKeys {
  private static final String FUNCTION = "row_key";
  private static final byte NULL_MARKER = '!';
  private static final int LAST_GROUP_BITS = 0x40;
  private static final int INNER_GROUP_BITS = 0x60;
  private static final int MAX_INTEGER_BYTES = 13;

  private byte[] bytes = new byte[64];
  private int length;

  private RowKeys() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry.defineGeneric(FUNCTION, _ -> RowKeys::encodeRows);
  }

  /** No field may be an array. */
  public static Expression createCall(List<Expression> fields) {
    return new Expression.Call(FUNCTION, fields, DataType.TEXT);
  }

  private static Vector encodeRows(Vector[] fields, int rowCount) {
    VectorBuilder keys = new VectorBuilder(DataType.TEXT, rowCount);
    RowKeys key = new RowKeys();
    for (int row = 0; row < rowCount; row++) {
      key.length = 0;
      for (Vector field : fields) {
        key.appendField(field, row);
      }
      keys.appendText(key.bytes, 0, key.length);
    }
    return keys.build();
  }

  private void appendField(Vector field, int row) {
    reserveBytes(MAX_INTEGER_BYTES);
    if (field.isNull(row)) {
      bytes[length++] = NULL_MARKER;
      return;
    }
    switch (field) {
      case LongVector longs -> appendInteger(longs.values()[row]);
      case DoubleVector doubles -> appendInteger(SortKeys.fromDouble(doubles.values()[row]));
      case TextVector text -> appendText(text.bytes(), text.starts()[row], text.getLength(row));
      case ObjectVector objects -> {
        Object value = ValueOrder.normalize(Objects.requireNonNull(objects.getValue(row)));
        byte[] text = value.toString().getBytes(UTF_8);
        appendText(text, 0, text.length);
      }
    }
  }

  private void appendInteger(long value) {
    long bits = (value << 1) ^ (value >> 63);
    for (; bits >>> 5 != 0; bits >>>= 5) {
      bytes[length++] = (byte) (INNER_GROUP_BITS | (bits & 31));
    }
    bytes[length++] = (byte) (LAST_GROUP_BITS | bits);
  }

  private void appendText(byte[] source, int start, int byteCount) {
    appendInteger(byteCount);
    reserveBytes(byteCount);
    System.arraycopy(source, start, bytes, length, byteCount);
    length += byteCount;
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.addExact(length, byteCount) + length / 2);
    }
  }
}
