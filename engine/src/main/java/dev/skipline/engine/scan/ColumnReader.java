package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.CodeMapper;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.DomainTranslations;
import dev.skipline.storage.segment.Segment;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Reads blocks of one column in a {@link ChunkReader}'s current chunk, and records the pages. */
final class ColumnReader implements ColumnChunk.RangeEstimator {
  private final ChunkReader owner;
  private final Expression.ColumnReference column;
  private final ScanWorkerMemory.Charge charge;
  private @Nullable ColumnChunk chunk;
  private @Nullable Segment translatedSegment;
  private @Nullable DomainTranslations translations;
  private long readPages;
  private @Nullable RowBlock transientBlock;
  private @Nullable Vector transientValues;
  private final ScratchArrays scratchArrays = new ScratchArrays();
  private final Buffers transientBuffers = new Buffers();

  ColumnReader(ChunkReader owner, Expression.ColumnReference column) {
    this.owner = owner;
    this.column = column;
    charge = owner.getMemory().createCharge();
  }

  /** Returns the encoded column, of which the caller is about to read {@code pages}. */
  ColumnChunk accessPages(long pages) {
    if (chunk == null) {
      chunk = owner.openColumn(this, column);
      if (column.type().getRepresentation() == Representation.TEXT) {
        chunk.shareTranslations(findTranslations());
      }
    }
    readPages |= pages;
    return chunk;
  }

  private DomainTranslations findTranslations() {
    if (translations == null || !getSegment().equals(translatedSegment)) {
      translations = new DomainTranslations();
      translatedSegment = getSegment();
    }
    return translations;
  }

  @Override
  public long estimateTextBytes(int from, int to) {
    return accessPages(0).estimateTextBytes(from, to);
  }

  DataType getType() {
    return column.type();
  }

  Domain getNonNullDomain() {
    return Domain.ofValues(column.type(), Collections.singleton(null)).complement();
  }

  /** Also counts the pages of {@code selection} as read. */
  void removeNulls(RowSelection selection) {
    long pages = selection.getPages();
    ColumnChunk source = accessPages(pages);
    if (source.getNullCount() > 0) {
      selection.retainPages(source.retainMatches(getNonNullDomain(), pages, selection.getBitmap()));
    }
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
    transientBlock = null;
    transientValues = null;
    return byteCount;
  }

  /** Returns the values of {@code block} in a new vector. */
  Vector readVector(RowBlock block) {
    ColumnChunk source = accessPages(block.getPages());
    int count = block.getCount();
    long[] bitmap = block.findBitmap();
    // A read by bitmap leaves a page of unused capacity in the result.
    if (bitmap != null && count >= ColumnChunk.PAGE_ROWS && Vectors.hasSortKeys(column.type())) {
      return readNumbers(block, bitmap, true, new Buffers());
    }
    int from = Long.numberOfTrailingZeros(block.getPages()) * ColumnChunk.PAGE_ROWS;
    int to =
        Math.min(
            source.getRowCount(),
            (Long.SIZE - Long.numberOfLeadingZeros(block.getPages())) * ColumnChunk.PAGE_ROWS);
    Vector values =
        to - from == count
            ? source.readVector(from, to)
            : source.readVector(block.listRows(), count);
    if (values instanceof TextVector) {
      // Includes the dictionary, if the chunk has decoded it.
      charge.declareBytes(values.estimateBytes());
    }
    return values;
  }

  /** Returns the values of {@code block} in buffers that reading another block overwrites. */
  Vector readTransient(RowBlock block) {
    return readTransient(block, true);
  }

  /** Skips the search for NULLs unless {@code mayHaveNulls}. */
  Vector readTransient(RowBlock block, boolean mayHaveNulls) {
    if (transientValues == null || !block.equals(transientBlock)) {
      long[] bitmap = block.findBitmap();
      transientValues =
          bitmap != null && Vectors.hasSortKeys(column.type())
              ? readNumbers(block, bitmap, mayHaveNulls, transientBuffers)
              : scratchArrays.callReusing(() -> readVector(block));
      transientBlock = block;
      charge.declareBytes(
          Math.max(transientValues.estimateBytes(), scratchArrays.getRetainedBytes()));
    }
    return transientValues;
  }

  void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
    long[] bitmap = block.findBitmap();
    if (bitmap == null) {
      accessPages(block.getPages()).readCodes(block.listRows(), block.getCount(), codes);
      mapper.mapCodes(codes, block.getCount());
    } else {
      accessPages(block.getPages()).readCodes(block.getPages(), bitmap, mapper, codes);
    }
  }

  /** Like {@link #readCodes}, for the offsets in the chunk's {@link ColumnChunk#findKeyRange}. */
  void readOffsets(RowBlock block, CodeMapper mapper, int[] offsets) {
    readCodes(block, accessPages(0).createOffsetMapper(block.getCount()).andThen(mapper), offsets);
  }

  /** Returns the offsets of {@code block} in a buffer that any column's next call overwrites. */
  int[] readTransientOffsets(RowBlock block) {
    OffsetBuffer buffer = owner.getOffsetBuffer();
    if (!equals(buffer.column) || !block.equals(buffer.block)) {
      buffer.offsets = IntArrays.grow(buffer.offsets, block.getCapacity(), 0);
      readOffsets(block, CodeMapper.IDENTITY, buffer.offsets);
      buffer.column = this;
      buffer.block = block;
    }
    return buffer.offsets;
  }

  /** The columns of a reader share one buffer, so that it stays in the L1 cache. */
  static final class OffsetBuffer {
    private int[] offsets = {};
    private @Nullable ColumnReader column;
    private @Nullable RowBlock block;
  }

  private Vector readNumbers(RowBlock block, long[] bitmap, boolean mayHaveNulls, Buffers buffers) {
    ColumnChunk source = accessPages(block.getPages());
    boolean[] nulls = null;
    if (mayHaveNulls && source.getNullCount() > 0) {
      buffers.nulls = BooleanArrays.grow(buffers.nulls, block.getCapacity(), 0);
      nulls = buffers.nulls;
    }
    if (column.type().getRepresentation() == Representation.LONG) {
      buffers.longs = LongArrays.grow(buffers.longs, block.getCapacity(), 0);
      int count = source.readLongs(block.getPages(), bitmap, buffers.longs, nulls);
      return new LongVector(count, buffers.longs, dropUnusedFlags(nulls, count));
    }
    buffers.doubles = DoubleArrays.grow(buffers.doubles, block.getCapacity(), 0);
    int count = source.readDoubles(block.getPages(), bitmap, buffers.doubles, nulls);
    return new DoubleVector(count, buffers.doubles, dropUnusedFlags(nulls, count));
  }

  private static boolean @Nullable [] dropUnusedFlags(boolean @Nullable [] nulls, int count) {
    return nulls == null || DenseKernels.countFlags(nulls, count) == 0 ? null : nulls;
  }

  private static final class Buffers {
    long[] longs = {};
    double[] doubles = {};
    boolean[] nulls = {};
  }
}
