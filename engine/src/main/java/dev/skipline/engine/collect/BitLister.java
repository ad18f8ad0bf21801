package dev.skipline.engine.collect;

import java.util.function.ObjIntConsumer;

/** Passes the values of bitmap words to a consumer, in blocks of at least one value. */
final class BitLister {
  private final long[] block;
  private final ObjIntConsumer<long[]> consumer;
  private int count;

  BitLister(long[] block, ObjIntConsumer<long[]> consumer) {
    this.block = block;
    this.consumer = consumer;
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
