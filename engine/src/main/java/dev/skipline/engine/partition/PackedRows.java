package dev.skipline.engine.partition;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The rows of a batch whose keys hash to one partition, in a compact form: row {@code index} of a
 * <i>packed batch</i>. Millions of groups are kept and sent this way, because it takes a few bytes
 * per row and a few objects per batch.
 *
 * <p>A packed batch has a TEXT column of <i>cells</i> and a BIGINT column with the partition times
 * 2^32 plus the row count. The latter repeats if the original has two columns too, so that the
 * column count tells the forms apart. A cell is read from its end, and holds for each original
 * column:
 *
 * <pre>
 * the bytes of all strings, if the column is TEXT
 * a NULL flag byte per row, with HAS_NULLS
 * per row the value, raw double bits or string length, less the base, in width bytes
 * base (8 bytes), width (1 byte), format bits (1 byte)
 * </pre>
 *
 * Protocol 5 adds two forms of TEXT. With PACKED_TEXT, the values are those of {@code NumericText},
 * and no strings precede them. With DICTIONARY, they are indexes of the preceding strings, after
 * which come the length of each and then their number, in 2 bytes each. It also adds two forms of
 * the numbers. With BIT_PACKED, they are a {@link BitPacking} whose bit count is the width. With
 * COPY, they equal those of the column that is width columns later.
 *
 * <p>An OBJECT column is packed as the TEXT that {@link ObjectCodec} makes of it.
 */
public record PackedRows(Batch batch, int index) {
  static final int PARTITION_BITS = 9;
  public static final int PARTITION_COUNT = 1 << PARTITION_BITS;

  /** Follows the numbers, so that each can be accessed as a whole long. */
  static final int TRAILER_BYTES = 10;

  /** The feature level from which all nodes read PACKED_TEXT, DICTIONARY, BIT_PACKED and COPY. */
  public static final int COMPACT_TEXT_FEATURE_LEVEL = 5;

  static final int HAS_NULLS = 1;
  static final int PACKED_TEXT = 2;
  static final int DICTIONARY = 4;
  static final int BIT_PACKED = 8;
  static final int COPY = 16;

  public static boolean isPacked(Batch batch, List<DataType> originalTypes) {
    return batch.columns().size() != originalTypes.size();
  }

  /** Returns the partition of the rows with a hash of {@code KeyHashes}. */
  static int selectPartition(long hash) {
    return (int) (hash >>> (Long.SIZE - PARTITION_BITS));
  }

  public int getPartition() {
    return (int) (getHeader() >>> 32);
  }

  public int getRowCount() {
    return (int) getHeader();
  }

  public int getByteCount() {
    return getCells().getLength(index);
  }

  /** Copies {@code cells}, which are not empty and have equal types, into one packed batch. */
  public static Batch concatenateCells(List<PackedRows> cells) {
    int[] starts = new int[cells.size()];
    int[] ends = new int[cells.size()];
    long[] headers = new long[cells.size()];
    byte[] bytes = new byte[Math.toIntExact(sumBytes(cells))];
    int end = 0;
    for (int i = 0; i < cells.size(); i++) {
      PackedRows cell = cells.get(i);
      TextVector source = cell.getCells();
      System.arraycopy(
          source.bytes(), source.starts()[cell.index], bytes, end, cell.getByteCount());
      starts[i] = end;
      end += cell.getByteCount();
      ends[i] = end;
      headers[i] = cell.getHeader();
    }
    List<Vector> columns =
        new ArrayList<>(
            Collections.nCopies(cells.getFirst().batch.columns().size(), LongVector.of(headers)));
    columns.set(0, new TextVector(cells.size(), bytes, starts, ends, null));
    return new Batch(cells.size(), columns);
  }

  public static long sumBytes(List<PackedRows> cells) {
    long byteCount = 0;
    for (PackedRows cell : cells) {
      byteCount += cell.getByteCount();
    }
    return byteCount;
  }

  TextVector getCells() {
    return (TextVector) batch.getColumn(0);
  }

  private long getHeader() {
    return ((LongVector) batch.columns().getLast()).values()[index];
  }

  public static List<PackedRows> listAll(Batch packed) {
    List<PackedRows> rows = new ArrayList<>(packed.rowCount());
    for (int index = 0; index < packed.rowCount(); index++) {
      rows.add(new PackedRows(packed, index));
    }
    return rows;
  }
}
