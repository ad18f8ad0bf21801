package dev.skipline.cluster.input;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.BinaryFormat;
import dev.skipline.core.vector.Batch;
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
  public Batch decodeBlock(byte[] block, long firstRow) {
    List<VectorBuilder> builders =
        columns.stream().map(column -> new VectorBuilder(column.type(), 256)).toList();
    ByteBuffer buffer = ByteBuffer.wrap(block);
    int rowCount = 0;
    for (int position = 0; position < block.length; rowCount++) {
      position += Short.BYTES;
      for (int index = 0; index < columns.size(); index++) {
        int length = buffer.getInt(position);
        position += Integer.BYTES;
        if (length < 0) {
          builders.get(index).appendNull();
          continue;
        }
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
    return new Batch(rowCount, builders.stream().map(VectorBuilder::build).toList());
  }
}
