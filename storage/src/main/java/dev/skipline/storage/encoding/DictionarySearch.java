package dev.skipline.storage.encoding;

import dev.skipline.core.vector.TextRanking;
import dev.skipline.core.vector.TextVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The ranks of a sorted dictionary's entries, as runs of codes. A search decodes only the entries
 * near a change of rank, and all those of one round of bisection together.
 *
 * @param firstCodes ascending from 0
 */
record DictionarySearch(IntArrayList firstCodes, IntArrayList ranks, int entryCount) {
  /** A dictionary of up to this size is decoded whole. */
  private static final int MAX_DECODED_ENTRIES = 32;

  /** Receives the codes {@code from} (inclusive) to {@code to} (exclusive). */
  interface RunConsumer {
    void acceptRun(int from, int to, int rank);
  }

  /** {@code entryCount} is positive. */
  static DictionarySearch rankEntries(TextSequence entries, int entryCount, TextRanking ranking) {
    int[] codes =
        entryCount <= MAX_DECODED_ENTRIES ? new int[entryCount] : new int[] {0, entryCount - 1};
    for (int code = 0; code < codes.length - 1; code++) {
      codes[code] = code;
    }
    codes[codes.length - 1] = entryCount - 1;
    DictionarySearch known =
        new DictionarySearch(
            IntArrayList.wrap(codes),
            rankCodes(entries, IntArrayList.wrap(codes), ranking),
            entryCount);
    for (IntArrayList middles = known.listMiddles();
        !middles.isEmpty();
        middles = known.listMiddles()) {
      known = known.insertCodes(middles, rankCodes(entries, middles, ranking));
    }
    return known;
  }

  private static IntArrayList rankCodes(
      TextSequence entries, IntArrayList codes, TextRanking ranking) {
    IntArrayList ranks = new IntArrayList(codes.size());
    while (ranks.size() < codes.size()) {
      int from = ranks.size();
      int count =
          ColumnChunk.countReadableRows(
              codes.elements(), from, codes.size(), entries::estimateBytes);
      TextVector text =
          entries.gatherStrings(codes.subList(from, from + count).toIntArray(), count);
      for (int row = 0; row < count; row++) {
        ranks.add(ranking.findRank(text.bytes(), text.starts()[row], text.ends()[row]));
      }
    }
    return ranks;
  }

  /** Returns a code inside each interval in which the rank changes at an unknown code. */
  private IntArrayList listMiddles() {
    IntArrayList middles = new IntArrayList();
    for (int i = 1; i < firstCodes.size(); i++) {
      int low = firstCodes.getInt(i - 1);
      int high = firstCodes.getInt(i);
      if (ranks.getInt(i - 1) != ranks.getInt(i) && high - low > 1) {
        middles.add((low + high) >>> 1);
      }
    }
    return middles;
  }

  private DictionarySearch insertCodes(IntArrayList middles, IntArrayList middleRanks) {
    int capacity = firstCodes.size() + middles.size();
    DictionarySearch merged =
        new DictionarySearch(new IntArrayList(capacity), new IntArrayList(capacity), entryCount);
    for (int i = 0, middle = 0; i < firstCodes.size(); i++) {
      if (middle < middles.size() && middles.getInt(middle) < firstCodes.getInt(i)) {
        merged.appendCode(middles.getInt(middle), middleRanks.getInt(middle));
        middle++;
      }
      merged.appendCode(firstCodes.getInt(i), ranks.getInt(i));
    }
    return merged;
  }

  /** Keeps only the least and the greatest known code of each rank. */
  private void appendCode(int code, int rank) {
    int size = ranks.size();
    if (size >= 2 && ranks.getInt(size - 2) == rank) {
      firstCodes.set(size - 1, code);
    } else {
      firstCodes.add(code);
      ranks.add(rank);
    }
  }

  /** Visits all codes in ascending order. Adjacent runs may have the same rank. */
  void forEachRun(RunConsumer consumer) {
    for (int i = 0; i < firstCodes.size(); i++) {
      int to = i + 1 < firstCodes.size() ? firstCodes.getInt(i + 1) : entryCount;
      consumer.acceptRun(firstCodes.getInt(i), to, ranks.getInt(i));
    }
  }
}
