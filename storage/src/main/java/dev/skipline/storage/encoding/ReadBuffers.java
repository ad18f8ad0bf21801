package dev.skipline.storage.encoding;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One thread's temporary arrays for decoding. No array is live across calls from outside the
 * package.
 */
final class ReadBuffers {
  private static final int CAPACITY = ColumnChunk.PAGE_ROWS;
  private static final int MAX_WORDS = ColumnChunk.MAX_ROWS / Long.SIZE;

  private static final ThreadLocal<ReadBuffers> INSTANCES =
      ThreadLocal.withInitial(ReadBuffers::new);

  /** The arrays of the sequences at one depth, which stay live while they call their children. */
  static final class Level {
    // Kernels read up to a vector past the last value.
    final long[] values = new long[CAPACITY + Long.SIZE];
    final int[] positions = new int[CAPACITY + Long.SIZE];
    final long[] positionWords = new long[MAX_WORDS];
    final long[] childMatches = new long[MAX_WORDS + 2];
  }

  /**
   * A copy of mapped bytes; see {@link ChecksummedFile} for why kernels do not read the mapping.
   */
  final byte[] packed = new byte[CAPACITY * Long.BYTES + UnpackKernels.PADDING_BYTES];

  final long[] longs = new long[CAPACITY];
  final int[] ints = new int[CAPACITY];
  final boolean[] flags = new boolean[CAPACITY];
  final long[] matches = new long[MAX_WORDS];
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
