package dev.skipline.engine.collect;

import java.util.function.ObjLongConsumer;

/**
 * Cuts bitmaps and gaps into <i>stripes</i> of adjacent integers by copying their bytes. Every node
 * must agree on the stripe of a value.
 */
final class Stripes {
  private static final int STRIPE_BITS = 18;
  private static final int STRIPE_WORDS = 1 << (STRIPE_BITS - 6);

  /** A smaller slice does not repay its header. */
  private static final int MIN_SLICE_BYTES = 64;

  private Stripes() {}

  static long findStripe(long value) {
    return value >> STRIPE_BITS;
  }

  /**
   * Passes sections with the values of {@code section}, and the stripe of each. Returns false and
   * passes none unless it is a bitmap, or gaps with enough values per stripe.
   */
  static boolean sliceSection(ByteRange section, ObjLongConsumer<ByteRange> consumer) {
    LongSection kind = LongSection.readKind(section);
    if (kind == LongSection.BITMAP) {
      sliceBitmap(section, consumer);
      return true;
    }
    if (kind != LongSection.GAPS
        || findStripe(LongSection.getLong(section, 1)) - findStripe(LongSection.getLong(section, 0))
            > section.getLength() / MIN_SLICE_BYTES) {
      return false;
    }
    LongGaps.sliceSection(
        section,
        (1L << STRIPE_BITS) - 1,
        (slice, last) -> consumer.accept(slice, findStripe(last)));
    return true;
  }

  private static void sliceBitmap(ByteRange section, ObjLongConsumer<ByteRange> consumer) {
    long firstWord = LongSection.getLong(section, 0);
    int wordCount = LongSection.countLongs(section) - 1;
    for (int start = 0, end; start < wordCount; start = end) {
      end =
          Math.min(
              wordCount, start + STRIPE_WORDS - Math.floorMod(firstWord + start, STRIPE_WORDS));
      while (start < end && LongSection.getLong(section, start + 1) == 0) {
        start++;
      }
      if (start < end) {
        ByteRange slice = LongSection.BITMAP.allocate((end - start + 1L) * Long.BYTES);
        LongSection.putLong(slice, 0, firstWord + start);
        int offset = LongSection.HEADER_BYTES + Long.BYTES;
        System.arraycopy(
            section.bytes(),
            section.start() + offset + start * Long.BYTES,
            slice.bytes(),
            offset,
            (end - start) * Long.BYTES);
        consumer.accept(slice, findStripe((firstWord + start) << 6));
      }
    }
  }
}
