package dev.skipline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextBlock;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes rows as the elements of a JSON array, each an array of its values. */
final class JsonRowWriter {
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final int MAX_ESCAPE_BYTES = 6;

  /** The most that a value's separator, quotes or keyword add to its text. */
  private static final int MAX_OVERHEAD_BYTES = 6;

  private static final boolean[] ESCAPED_BYTES = new boolean[256];

  static {
    Arrays.fill(ESCAPED_BYTES, 0, ' ', true);
    ESCAPED_BYTES['"'] = true;
    ESCAPED_BYTES['\\'] = true;
  }

  private final TypeKind[] kinds;
  private final boolean[] needsEscapes;
  private final TextBlock block;
  private final OutputStream output;
  private byte[] buffer = {};
  private boolean hasRows;

  JsonRowWriter(List<DataType> types, TextFormat format, OutputStream output) {
    this.output = output;
    kinds = types.stream().map(DataType::kind).toArray(TypeKind[]::new);
    needsEscapes = new boolean[kinds.length];
    block = new TextBlock(types, format);
  }

  /** Writes the first {@code rowCount} rows of {@code batch}. */
  void writeRows(Batch batch, int rowCount) throws IOException {
    for (int startRow = 0; startRow < rowCount; ) {
      int count = block.formatRows(batch, startRow, rowCount);
      int expansion = 1;
      for (int column = 0; column < kinds.length; column++) {
        needsEscapes[column] =
            !kinds[column].isNumeric() && block.containsAny(column, ESCAPED_BYTES);
        expansion = needsEscapes[column] ? MAX_ESCAPE_BYTES : expansion;
      }
      long capacity =
          (long) block.getByteCount() * expansion
              + count * (kinds.length + 1L) * MAX_OVERHEAD_BYTES;
      buffer = ByteArrays.grow(buffer, Math.toIntExact(capacity + TextBlock.PADDING_BYTES), 0);
      int position = 0;
      for (int row = 0; row < count; row++) {
        position = writeRow(row * kinds.length, position);
      }
      output.write(buffer, 0, position);
      startRow += count;
    }
  }

  private int writeRow(int firstField, int position) {
    if (hasRows) {
      buffer[position++] = ',';
    }
    hasRows = true;
    buffer[position++] = '[';
    for (int column = 0; column < kinds.length; column++) {
      position = writeValue(column, firstField + column, position);
      buffer[position++] = ',';
    }
    position -= kinds.length > 0 ? 1 : 0;
    buffer[position] = ']';
    return position + 1;
  }

  private int writeValue(int column, int field, int position) {
    int start = block.getStart(field);
    int length = block.getLength(field);
    if (length == TextBlock.NULL_LENGTH) {
      return writeBytes(NULL, position);
    }
    if (kinds[column] == TypeKind.BOOLEAN) {
      return writeBytes(block.getBytes()[start] == 't' ? TRUE : FALSE, position);
    }
    // NaN and the infinities, for which JSON has no number, become strings.
    if (kinds[column].isNumeric() && block.getBytes()[start + length - 1] <= '9') {
      return block.copyField(field, buffer, position);
    }
    buffer[position++] = '"';
    position =
        needsEscapes[column]
            ? writeBytes(
                JsonStringEncoder.getInstance()
                    .quoteAsUTF8(new String(block.getBytes(), start, length, UTF_8)),
                position)
            : block.copyField(field, buffer, position);
    buffer[position] = '"';
    return position + 1;
  }

  private int writeBytes(byte[] bytes, int position) {
    System.arraycopy(bytes, 0, buffer, position, bytes.length);
    return position + bytes.length;
  }
}
