package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import org.jspecify.annotations.Nullable;

/** Reads blocks of one column in a {@link ChunkReader}'s current chunk, and records the pages. */
final class ColumnReader {
  private final ChunkReader owner;
  private final Expression.ColumnReference column;
  private @Nullable ColumnChunk chunk;
  private long readPages;
  private long[] longs = {};
  private double[] doubles = {};
  private boolean[] nulls = {};

  ColumnReader(ChunkReader owner, Expression.ColumnReference column) {
    this.owner = owner;
    this.column = column;
  }

  /** Returns the encoded column, of which the caller is about to read {@code pages}. */
  ColumnChunk accessPages(long pages) {
    if (chunk == null) {
      chunk = owner.openColumn(this, column);
    }
    readPages |= pages;
    return chunk;
  }

  Segment getSegment() {
    return owner.getSegment();
  }

  long getReadPages() {
    return readPages;
  }

  /** Leaves the current chunk and returns the bytes read from it. */
  int endChunk() {
    int byteCount = chunk == null || readPages == 0 ? 0 : chunk.countBytes(readPages);
    chunk = null;
    readPages = 0;
    return byteCount;
  }

  /** Returns the values of {@code block} in a new vector. */
  Vector readVector(RowBlock block) {
    ColumnChunk source = accessPages(block.pages());
    int[] rows = block.rows();
    return rows == null
        ? source.readVector(block.from(), block.getEnd())
        : source.readVector(rows, block.count());
  }

  /** Returns the values of {@code block} in buffers that the next call overwrites. */
  Vector readTransient(RowBlock block) {
    ColumnChunk source = accessPages(block.pages());
    int[] rows = block.rows();
    int count = block.count();
    return switch (column.type().getRepresentation()) {
      case LONG -> {
        longs = longs.length < count ? new long[selectCapacity(count)] : longs;
        if (rows == null) {
          source.readLongs(block.from(), block.getEnd(), longs);
        } else {
          source.readLongs(rows, count, longs);
        }
        yield new LongVector(count, longs, readNulls(source, block));
      }
      case DOUBLE -> {
        doubles = doubles.length < count ? new double[selectCapacity(count)] : doubles;
        if (rows == null) {
          source.readDoubles(block.from(), block.getEnd(), doubles);
        } else {
          source.readDoubles(rows, count, doubles);
        }
        yield new DoubleVector(count, doubles, readNulls(source, block));
      }
      default -> readVector(block);
    };
  }

  void readCodes(RowBlock block, int[] codes) {
    int[] rows = block.rows();
    if (rows == null) {
      accessPages(block.pages()).readCodes(block.from(), block.getEnd(), codes);
    } else {
      accessPages(block.pages()).readCodes(rows, block.count(), codes);
    }
  }

  private boolean @Nullable [] readNulls(ColumnChunk source, RowBlock block) {
    if (source.getNullCount() == 0) {
      return null;
    }
    nulls = nulls.length < block.count() ? new boolean[selectCapacity(block.count())] : nulls;
    int[] rows = block.rows();
    if (rows == null) {
      source.readNulls(block.from(), block.getEnd(), nulls);
    } else {
      source.readNulls(rows, block.count(), nulls);
    }
    return nulls;
  }

  private static int selectCapacity(int count) {
    return Math.min(4 * count, RowBlock.MAX_ROWS);
  }
}
