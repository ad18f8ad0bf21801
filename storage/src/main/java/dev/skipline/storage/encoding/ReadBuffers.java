package dev.skipline.storage.encoding;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One thread's temporary arrays for decoding. No array is live across calls from outside the
 * package.
 */
final class ReadBuffers {
  /** A page, plus the alignment to 64 values that each level of nesting can add. */
  static final int CAPACITY = ColumnChunk.PAGE_ROWS + (LongSequence.MAX_DEPTH + 1) * Long.SIZE;

  private static final ThreadLocal<ReadBuffers> INSTANCES =
      ThreadLocal.withInitial(ReadBuffers::new);

  /** The arrays of the sequences at one depth, which stay live while they call their children. */
  static final class Level {
    final long[] values = new long[CAPACITY];
    final int[] positions = new int[CAPACITY];
    final long[] positionWords = new long[CAPACITY / Long.SIZE];
    final long[] childMatches = new long[CAPACITY / Long.SIZE + 2];
  }

  /**
   * A copy of mapped bytes; see {@link ChecksummedFile} for why kernels do not read the mapping.
   */
  final byte[] packed = new byte[CAPACITY * Long.BYTES + UnpackKernels.PADDING_BYTES];

  final long[] longs = new long[CAPACITY];
  final int[] ints = new int[CAPACITY];
  final long[] pageMatches = new long[ColumnChunk.PAGE_WORDS];
  final Level[] levels = new Level[LongSequence.MAX_DEPTH];
  private long[] codes = {};

  private ReadBuffers() {
    Arrays.setAll(levels, _ -> new Level());
  }

  static ReadBuffers get() {
    return INSTANCES.get();
  }

  /** Returns an array of at least {@code count} elements that no sequence uses internally. */
  long[] getCodes(int count) {
    codes = LongArrays.grow(codes, count, 0);
    return codes;
  }
}
