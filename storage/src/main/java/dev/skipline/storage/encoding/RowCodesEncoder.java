package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteSink;
import java.util.Arrays;

/** Writes {@link RowCodes}. */
final class RowCodesEncoder {
  private final ByteSink descriptor;
  private final SequenceEncoder sequences;
  private final long[] pageBounds = new long[2 * Long.SIZE];

  RowCodesEncoder(ByteSink descriptor, SequenceEncoder sequences) {
    this.descriptor = descriptor;
    this.sequences = sequences;
  }

  /**
   * Writes one of {@code codes} for each of {@code rows}, at least one, and {@code nullCode} for
   * the others.
   */
  void writeCodes(long[] codes, ValueRows rows, long nullCode) {
    int pageCount = ColumnChunk.countPages(rows.rowCount());
    long minCode = Long.MAX_VALUE;
    long maxCode = Long.MIN_VALUE;
    long pagesWithoutNulls = 0;
    boolean boundsDiffer = false;
    int from = 0;
    for (int page = 0; page < pageCount; page++) {
      int firstRow = page * ColumnChunk.PAGE_ROWS;
      int endRow = Math.min(rows.rowCount(), firstRow + ColumnChunk.PAGE_ROWS);
      int to = rows.countValuesBefore(endRow);
      if (to == from) {
        Arrays.fill(pageBounds, 2 * page, 2 * page + 2, nullCode);
      } else {
        ArrayKernels.findBounds(codes, from, to, pageBounds, page);
        minCode = Math.min(minCode, pageBounds[2 * page]);
        maxCode = Math.max(maxCode, pageBounds[2 * page + 1]);
      }
      pagesWithoutNulls |= to - from == endRow - firstRow ? 1L << page : 0;
      boundsDiffer |= !Arrays.equals(pageBounds, 0, 2, pageBounds, 2 * page, 2 * page + 2);
      from = to;
    }
    descriptor.writeVarLong(rows.getNullCount());
    descriptor.writeSignedVarLong(minCode);
    descriptor.writeSignedVarLong(maxCode - minCode);
    descriptor.writeVarLong(nullCode - maxCode);
    if (rows.getNullCount() > 0) {
      descriptor.writeVarLong(pagesWithoutNulls);
    }
    descriptor.writeByte(boundsDiffer ? 1 : 0);
    if (boundsDiffer) {
      sequences.writePacked(pageBounds, 2 * pageCount);
    }
    sequences.writeSparse(codes, rows, nullCode);
  }
}
