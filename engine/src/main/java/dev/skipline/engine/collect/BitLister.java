package dev.skipline.engine.collect;

import java.util.function.ObjIntConsumer;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Passes the values of bitmap words to a consumer, in blocks of at least one value. */
final class BitLister {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  private final long[] block;
  private final ObjIntConsumer<long[]> consumer;
  private int count;

  BitLister(long[] block, ObjIntConsumer<long[]> consumer) {
    this.block = block;
    this.consumer = consumer;
  }

  /** Adds a multiple of 64 {@code words}. Those that are 0 cost no branch. */
  void addWords(long firstValue, long[] words) {
    for (int start = 0; start < words.length; start += Long.SIZE) {
      for (long used = findUsedWords(words, start); used != 0; used &= used - 1) {
        int word = start + Long.numberOfTrailingZeros(used);
        addWord(firstValue + ((long) word << 6), words[word]);
      }
    }
  }

  private static long findUsedWords(long[] words, int start) {
    long used = 0;
    for (int i = 0; i < Long.SIZE; i += SPECIES.length()) {
      used |=
          LongVector.fromArray(SPECIES, words, start + i).compare(VectorOperators.NE, 0).toLong()
              << i;
    }
    return used;
  }

  void addWord(long firstValue, long word) {
    if (count > block.length - Long.SIZE) {
      flushValues();
    }
    int index = count;
    count += Long.bitCount(word);
    long bits = word;
    // Steps of four bits, set or not, make the loop's end predictable in a sparse bitmap.
    do {
      for (int step = 0; step < 4; step++) {
        block[index++] = firstValue + Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
      }
    } while (bits != 0);
  }

  void flushValues() {
    if (count > 0) {
      consumer.accept(block, count);
      count = 0;
    }
  }
}
