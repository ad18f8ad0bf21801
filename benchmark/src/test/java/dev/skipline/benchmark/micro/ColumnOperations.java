package dev.skipline.benchmark.micro;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.CodeMapper;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The reads that a scan performs, applied to every chunk of one column. Results defeat dead code
 * removal.
 */
final class ColumnOperations {
  private final Segment segment;
  private final Column column;
  private final Domain domain;
  private final long[] bitmap = new long[ColumnChunk.MAX_ROWS / Long.SIZE];
  private final long[] longs = new long[2 * ColumnChunk.PAGE_ROWS];
  private final double[] doubles = new double[2 * ColumnChunk.PAGE_ROWS];
  private final int[] codes = new int[2 * ColumnChunk.PAGE_ROWS];
  private final SplittableRandom random = new SplittableRandom(1);

  ColumnOperations(Segment segment, Column column) {
    this.segment = segment;
    this.column = column;
    Vector values = openChunk(0).readVector(0, segment.getRowCount(0));
    domain =
        Domain.ofValues(
            column.type(),
            IntStream.range(0, values.size())
                .mapToObj(values::getValue)
                .filter(Objects::nonNull)
                .limit(1)
                .toList());
  }

  /** Fills the row bitmap of a whole chunk and returns its page mask. */
  static long selectAllRows(int rowCount, long[] bitmap) {
    int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
    Arrays.fill(bitmap, 0, wordCount, -1L);
    Arrays.fill(bitmap, wordCount, ColumnChunk.countPages(rowCount) * ColumnChunk.PAGE_WORDS, 0);
    bitmap[wordCount - 1] >>>= -rowCount;
    return ColumnChunk.getAllPages(rowCount);
  }

  ColumnChunk openChunk(int chunk) {
    return segment.openColumn(chunk, column.id(), column.type());
  }

  /** Tests every row for equality with the column's first value. */
  long filterRows() {
    long pages = 0;
    for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
      pages +=
          openChunk(chunk)
              .retainMatches(domain, selectAllRows(segment.getRowCount(chunk), bitmap), bitmap);
    }
    return pages;
  }

  /** Searches every row for a substring, if the encoding can do that without decoding. */
  long searchRows(byte[] substring) {
    long pages = 0;
    for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
      pages +=
          openChunk(chunk)
              .retainPossibleSuperstrings(
                  RequiredBytes.of(substring),
                  selectAllRows(segment.getRowCount(chunk), bitmap),
                  bitmap);
    }
    return pages;
  }

  /** Decodes page by page: numbers to values, and text to codes if it has any. */
  long decodeRows() {
    return decodeRows(-1L);
  }

  /** Selects the numbers and codes whose bit, by row modulo 64, is set in {@code pattern}. */
  long decodeRows(long pattern) {
    long result = 0;
    for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
      ColumnChunk reader = openChunk(chunk);
      long allPages = selectAllRows(reader.getRowCount(), bitmap);
      Arrays.setAll(bitmap, word -> bitmap[word] & pattern);
      for (long pages = allPages; pages != 0; pages &= pages - 1) {
        long page = Long.lowestOneBit(pages);
        switch (column.type().getRepresentation()) {
          case LONG -> reader.readLongs(page, bitmap, longs, null);
          case DOUBLE -> reader.readDoubles(page, bitmap, doubles, null);
          default -> {
            if (reader.getCodeCount() > 0) {
              reader.readCodes(page, bitmap, CodeMapper.IDENTITY, codes);
            } else {
              int from = Long.numberOfTrailingZeros(page) * ColumnChunk.PAGE_ROWS;
              int to = Math.min(reader.getRowCount(), from + ColumnChunk.PAGE_ROWS);
              result += reader.readVector(from, to).estimateBytes();
            }
          }
        }
      }
    }
    return result;
  }

  /** Opens a random chunk and reads one random row. */
  long readRandomRow() {
    ColumnChunk reader = openChunk(random.nextInt(segment.getChunkCount()));
    return reader.readVector(new int[] {random.nextInt(reader.getRowCount())}, 1).estimateBytes();
  }
}
