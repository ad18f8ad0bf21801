package dev.skipline.benchmark.micro;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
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
  private final long[] longs = new long[ColumnChunk.PAGE_ROWS];
  private final double[] doubles = new double[ColumnChunk.PAGE_ROWS];
  private final int[] codes = new int[ColumnChunk.PAGE_ROWS];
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

  ColumnChunk openChunk(int chunk) {
    return segment.openColumn(chunk, column.id(), column.type());
  }

  /** Tests every row for equality with the column's first value. */
  long filterRows() {
    long pages = 0;
    for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
      int rowCount = segment.getRowCount(chunk);
      Arrays.fill(bitmap, 0, rowCount / Long.SIZE, -1L);
      Arrays.fill(
          bitmap,
          rowCount / Long.SIZE,
          ColumnChunk.countPages(rowCount) * ColumnChunk.PAGE_WORDS,
          0);
      pages += openChunk(chunk).retainMatches(domain, ColumnChunk.getAllPages(rowCount), bitmap);
    }
    return pages;
  }

  /** Decodes page by page: numbers to values, and text to codes if it has any. */
  long decodeRows() {
    long result = 0;
    for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
      ColumnChunk reader = openChunk(chunk);
      for (int from = 0; from < reader.getRowCount(); from += ColumnChunk.PAGE_ROWS) {
        int to = Math.min(reader.getRowCount(), from + ColumnChunk.PAGE_ROWS);
        switch (column.type().getRepresentation()) {
          case LONG -> reader.readLongs(from, to, longs);
          case DOUBLE -> reader.readDoubles(from, to, doubles);
          default -> {
            if (reader.getCodeCount() > 0) {
              reader.readCodes(from, to, codes);
            } else {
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
