package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.BinaryFormat;
import dev.skipline.core.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;

/**
 * Decodes blocks of PostgreSQL's binary format, whose framing {@link BinarySplitter} has checked.
 */
final class BinaryBlockDecoder implements BlockDecoder {
  private static final int MAX_SHOWN_BYTES = 32;

  private final String fileName;
  private final List<Column> columns;

  BinaryBlockDecoder(String fileName, List<Column> columns) {
    this.fileName = fileName;
    this.columns = columns;
  }

  @Override
  public void decodeBlock(VectorBuffer input, int byteCount, long firstRow, ColumnSink sink) {
    byte[] block = input.getBytes(0);
    // A field takes at least the four bytes of its length.
    long[][] validity =
        new long[columns.size()][byteCount / Integer.BYTES / columns.size() / Long.SIZE + 1];
    List<VectorBuilder> builders =
        columns.stream().map(column -> new VectorBuilder(column.type(), 256)).toList();
    ByteBuffer buffer = ByteBuffer.wrap(block);
    int rowCount = 0;
    for (int position = 0; position < byteCount; rowCount++) {
      position += Short.BYTES;
      for (int index = 0; index < columns.size(); index++) {
        int length = buffer.getInt(position);
        position += Integer.BYTES;
        if (length < 0) {
          continue;
        }
        validity[index][rowCount >>> 6] |= 1L << rowCount;
        try {
          BinaryFormat.parseInto(
              columns.get(index).type(), block, position, position + length, builders.get(index));
        } catch (SqlException failure) {
          String value =
              "\\x"
                  + HexFormat.of()
                      .formatHex(block, position, position + Math.min(length, MAX_SHOWN_BYTES));
          throw InputErrors.createValueError(
              fileName, firstRow + rowCount, columns.get(index), value, failure);
        }
        position += length;
      }
    }
    for (int index = 0; index < columns.size(); index++) {
      sink.appendRows(index, rowCount, validity[index], builders.get(index).build());
    }
  }
}
