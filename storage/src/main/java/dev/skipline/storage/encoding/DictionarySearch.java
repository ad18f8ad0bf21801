package dev.skipline.storage.encoding;

import dev.skipline.core.vector.TextVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The <i>ranks</i> of a sorted dictionary's entries: how many of some ascending bounds are at most
 * each. A search decodes only entries near a change of rank, those of each round of bisection
 * together.
 */
final class DictionarySearch {
  /** A dictionary of up to this size is decoded whole. */
  private static final int MAX_DECODED_ENTRIES = 32;

  /** Receives the codes {@code from} (inclusive) to {@code to} (exclusive). */
  interface RunConsumer {
    void acceptRun(int from, int to, int rank);
  }

  /** The least and the greatest known code of each rank, between those just outside the range. */
  private IntArrayList codes;

  private IntArrayList ranks;

  DictionarySearch(TextSequence entries, int entryCount, byte[][] bounds) {
    codes = IntArrayList.of(-1, entryCount);
    ranks = IntArrayList.of(0, bounds.length);
    int[] probes = entryCount <= MAX_DECODED_ENTRIES ? new int[entryCount] : listMiddles();
    if (entryCount <= MAX_DECODED_ENTRIES) {
      Arrays.setAll(probes, code -> code);
    }
    for (; probes.length > 0; probes = listMiddles()) {
      insertProbes(probes, entries, bounds);
    }
  }

  /** Returns a code inside each interval in which the rank changes at an unknown code. */
  private int[] listMiddles() {
    int[] middles = new int[codes.size()];
    int count = 0;
    for (int i = 1; i < middles.length; i++) {
      int low = codes.getInt(i - 1);
      int high = codes.getInt(i);
      middles[count] = (low + high) >> 1;
      count += high - low > 1 && ranks.getInt(i - 1) != ranks.getInt(i) ? 1 : 0;
    }
    return Arrays.copyOf(middles, count);
  }

  private void insertProbes(int[] probes, TextSequence entries, byte[][] bounds) {
    IntArrayList knownCodes = codes;
    IntArrayList knownRanks = ranks;
    codes = new IntArrayList(knownCodes.size() + probes.length);
    ranks = new IntArrayList(knownCodes.size() + probes.length);
    int known = 0;
    for (int from = 0, count; from < probes.length; from += count) {
      count = ColumnChunk.countReadableRows(probes, from, probes.length, entries::estimateBytes);
      TextVector text =
          entries.gatherStrings(Arrays.copyOfRange(probes, from, from + count), count);
      for (int row = 0; row < count; row++) {
        for (; knownCodes.getInt(known) < probes[from + row]; known++) {
          appendCode(knownCodes.getInt(known), knownRanks.getInt(known));
        }
        appendCode(
            probes[from + row],
            findRank(bounds, ranks.topInt(), knownRanks.getInt(known), text, row));
      }
    }
    for (; known < knownCodes.size(); known++) {
      appendCode(knownCodes.getInt(known), knownRanks.getInt(known));
    }
  }

  private static int findRank(byte[][] bounds, int minRank, int maxRank, TextVector text, int row) {
    int low = minRank;
    int high = maxRank;
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] bound = bounds[middle];
      if (Arrays.compareUnsigned(
              bound, 0, bound.length, text.bytes(), text.starts()[row], text.ends()[row])
          <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void appendCode(int code, int rank) {
    int size = ranks.size();
    if (size >= 2 && ranks.getInt(size - 2) == rank) {
      codes.set(size - 1, code);
    } else {
      codes.add(code);
      ranks.add(rank);
    }
  }

  /** Visits all codes in ascending order. Adjacent runs may have the same rank, or be empty. */
  void forEachRun(RunConsumer consumer) {
    for (int i = 1; i < codes.size(); i++) {
      consumer.acceptRun(Math.max(0, codes.getInt(i - 1)), codes.getInt(i), ranks.getInt(i - 1));
    }
  }
}
