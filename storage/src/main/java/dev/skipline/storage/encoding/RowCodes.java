package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import org.jspecify.annotations.Nullable;

/**
 * The code of each row of a column chunk, and the code bounds of the chunk and its pages. Codes
 * ascend with the values, so every encoding filters and prunes by ranges of codes.
 *
 * @param byteCount the encoded size of the whole column chunk
 * @param minCode the least code of a non-NULL row; greater than {@code maxCode} if there is none
 * @param nullCode the code of NULL rows, which exceeds {@code maxCode} if there are any
 * @param nullPages the pages that have a NULL
 * @param pageBounds the least and greatest non-NULL code of each page, {@code nullCode} as the
 *     least if it has none; null if every page has the chunk's bounds
 */
record RowCodes(
    int rowCount,
    int byteCount,
    int nullCount,
    long minCode,
    long maxCode,
    long nullCode,
    long nullPages,
    @Nullable LongSequence pageBounds,
    LongSequence sequence) {

  static RowCodes open(ChecksummedFile file, ByteCursor descriptor, int rowCount, int byteCount) {
    int nullCount = descriptor.readVarInt(rowCount);
    long minCode = descriptor.readSignedVarLong();
    long maxCode = minCode + descriptor.readSignedVarLong();
    long nullCode = maxCode + descriptor.readVarLong();
    long nullPages =
        nullCount == 0 ? 0 : descriptor.readVarLong() ^ ColumnChunk.getAllPages(rowCount);
    LongSequence pageBounds =
        descriptor.readByte() == 0
            ? null
            : LongSequence.open(file, descriptor, 2 * ColumnChunk.countPages(rowCount));
    return new RowCodes(
        rowCount,
        byteCount,
        nullCount,
        minCode,
        maxCode,
        nullCode,
        nullPages,
        pageBounds,
        LongSequence.open(file, descriptor, rowCount));
  }

  static RowCodes ofNulls(ChecksummedFile file, int rowCount) {
    return new RowCodes(
        rowCount,
        0,
        rowCount,
        0,
        -1,
        0,
        ColumnChunk.getAllPages(rowCount),
        null,
        new PackedSequence(file, 0, rowCount, 0, 0));
  }

  boolean isNull(long code) {
    return code == nullCode && nullCount > 0;
  }
}
