package dev.skipline.storage.encoding;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One thread's temporary arrays for decoding. No array is live across calls from outside the
 * package.
 */
final class ReadBuffers {
  /** A range, a page of slack, and a word for the alignment of each nested range. */
  private static final int CAPACITY =
      SelectedRange.MAX_ROWS + ColumnChunk.PAGE_ROWS + LongSequence.MAX_DEPTH * Long.SIZE;

  private static final int MAX_WORDS = ColumnChunk.MAX_ROWS / Long.SIZE;

  private static final ThreadLocal<ReadBuffers> INSTANCES =
      ThreadLocal.withInitial(ReadBuffers::new);

  /** The arrays of the sequences at one depth, which stay live while they call their children. */
  static final class Level {
    // Kernels read up to a vector past the last value.
    final long[] values = new long[CAPACITY + Long.SIZE];
    final int[] positions = new int[CAPACITY + Long.SIZE];
    final int[] targets = new int[CAPACITY];
    final long[] positionWords = new long[MAX_WORDS];
    final long[] childMatches = new long[MAX_WORDS + 2];
    final long[] outputWords = new long[CAPACITY / Long.SIZE];
  }

  final byte[] symbolTableBytes = new byte[SymbolTable.BYTE_COUNT];
  final long[] longs = new long[CAPACITY];
  final int[] ints = new int[CAPACITY];
  final boolean[] flags = new boolean[CAPACITY];
  final long[] blockBases = new long[CAPACITY / BlockedSequence.BLOCK_LENGTH];
  final byte[] blockWidthSums = new byte[blockBases.length * Short.BYTES + Long.BYTES];
  final int[] symbolOffsets = new int[SymbolTable.BLOCK_CODES + 1];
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
