package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteSink;

/** Writes {@link RowCodes}. */
final class RowCodesEncoder {
  private final ByteSink descriptor;
  private final SequenceEncoder sequences;
  private final long[] pageBounds = new long[2 * Long.SIZE];
  private final long[] pageCodes = new long[ColumnChunk.PAGE_ROWS];

  RowCodesEncoder(ByteSink descriptor, SequenceEncoder sequences) {
    this.descriptor = descriptor;
    this.sequences = sequences;
  }

  /**
   * Writes {@code codes[0..rowCount)}, of which {@code nullCount}, but not all, are {@code
   * nullCode}.
   */
  void writeCodes(long[] codes, int rowCount, int nullCount, long nullCode) {
    int pageCount = ColumnChunk.countPages(rowCount);
    long minCode = Long.MAX_VALUE;
    long maxCode = Long.MIN_VALUE;
    long nullPages = 0;
    boolean boundsDiffer = false;
    for (int page = 0; page < pageCount; page++) {
      int from = page * ColumnChunk.PAGE_ROWS;
      int count = Math.min(ColumnChunk.PAGE_ROWS, rowCount - from);
      ArrayKernels.findBounds(codes, from, from + count, pageBounds, page);
      long low = pageBounds[2 * page];
      if (nullCount > 0 && pageBounds[2 * page + 1] == nullCode) {
        nullPages |= 1L << page;
        System.arraycopy(codes, from, pageCodes, 0, count);
        ArrayKernels.scaleCodes(pageCodes, count, 0, 1, nullCode, low);
        ArrayKernels.findBounds(pageCodes, 0, count, pageBounds, page);
      }
      long high = pageBounds[2 * page + 1];
      if (nullCount == 0 || low != nullCode) {
        minCode = Math.min(minCode, low);
        maxCode = Math.max(maxCode, high);
      }
      boundsDiffer |= low != pageBounds[0] || high != pageBounds[1];
    }
    descriptor.writeVarLong(nullCount);
    descriptor.writeSignedVarLong(minCode);
    descriptor.writeSignedVarLong(maxCode - minCode);
    descriptor.writeVarLong(nullCode - maxCode);
    if (nullCount > 0) {
      descriptor.writeVarLong(nullPages ^ ColumnChunk.getAllPages(rowCount));
    }
    descriptor.writeByte(boundsDiffer ? 1 : 0);
    if (boundsDiffer) {
      sequences.writePacked(pageBounds, 2 * pageCount);
    }
    sequences.writeSequence(codes, rowCount);
  }
}
