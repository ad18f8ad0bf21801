package dev.skipline.ingest.coordinator;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows as an input in the binary COPY format. Each value is written as its stored
 * representation, so that a decimal or a date travels as a {@code bigint} and needs no conversion.
 */
final class RowEncoder {
  private static final byte[] HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  private final List<Column> columns;
  private ByteBuffer buffer = ByteBuffer.allocate(1 << 10).put(HEADER);

  RowEncoder(List<Column> columns) {
    this.columns = columns;
  }

  /** Returns the columns with the types under which the input is to be decoded. */
  List<Column> listEncodedColumns() {
    return columns.stream()
        .map(column ->
            new Column(
                column.id(),
                column.name(),
                switch (column.type().getRepresentation()) {
                  case DOUBLE -> DataType.DOUBLE;
                  case TEXT -> DataType.TEXT;
                  default -> DataType.BIGINT;
                }))
        .toList();
  }

  /** Appends a row of {@code vectors}, which has one per column, or null for NULLs. */
  void appendRow(@Nullable Vector[] vectors, int row) {
    reserveBytes(Short.BYTES).putShort((short) vectors.length);
    for (Vector vector : vectors) {
      reserveBytes(Integer.BYTES + Long.BYTES);
      switch (vector == null || vector.isNull(row) ? null : vector) {
        case null -> buffer.putInt(-1);
        case LongVector longs -> buffer.putInt(Long.BYTES).putLong(longs.values()[row]);
        case DoubleVector doubles -> buffer.putInt(Double.BYTES).putDouble(doubles.values()[row]);
        case TextVector text -> {
          int length = text.getLength(row);
          reserveBytes(Integer.BYTES + length)
              .putInt(length)
              .put(text.bytes(), text.starts()[row], length);
        }
        case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
      }
    }
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer =
          ByteBuffer.allocate(Math.max(2 * buffer.capacity(), buffer.position() + byteCount))
              .put(buffer.flip());
    }
    return buffer;
  }

  int getCapacity() {
    return buffer.capacity();
  }

  int getByteCount() {
    return buffer.position() - HEADER.length;
  }

  /** Returns the rows so far, and begins another input. */
  InputStream takeInput() {
    InputStream input = new ByteArrayInputStream(buffer.array(), 0, buffer.position());
    buffer = ByteBuffer.allocate(1 << 10).put(HEADER);
    return input;
  }

  /** Returns an input without rows, whose header extension has random bytes. */
  static InputStream createUniqueEmptyInput() {
    byte[] extension = UUID.randomUUID().toString().getBytes(StandardCharsets.US_ASCII);
    return new ByteArrayInputStream(
        ByteBuffer.allocate(HEADER.length + extension.length)
            .put(HEADER, 0, HEADER.length - Integer.BYTES)
            .putInt(extension.length)
            .put(extension)
            .array());
  }
}
