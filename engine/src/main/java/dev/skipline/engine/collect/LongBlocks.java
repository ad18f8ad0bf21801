package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import it.unimi.dsi.fastutil.chars.CharArrays;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of longs whose bitmap would not fit the CPU cache. Each <i>block</i> of 65,536 integers has
 * a list, to which the low 16 bits of its values are appended, with their repeats. Bits are set one
 * block at a time, in the L1 cache: when the set is read, and when a list outgrows the block's
 * bitmap.
 */
final class LongBlocks implements BoundedLongSet {
  static final int BLOCK_WORDS = 1 << (Character.SIZE - 6);

  private static final int BLOCK_BYTES = Long.BYTES * BLOCK_WORDS;
  private static final int BYTES_PER_DIRECTORY_ENTRY = 36;
  private static final int LINE_VALUES = 32;
  private static final int MIN_LIST_LENGTH = 32;
  private static final int MAX_LIST_LENGTH = BLOCK_BYTES / Character.BYTES;

  /** One in so many full lists is checked for repeats, unless the last check found many. */
  private static final int LISTS_PER_SAMPLE = 32;

  /** From this density on, sending a bitmap takes less CPU time than coding and decoding gaps. */
  private static final int MIN_BITMAP_VALUES_PER_WORD = 4;

  private final MemoryReservation memory;
  private long chargedBytes;

  /** All zeros between calls. */
  private final long[] scratchBitmap = new long[BLOCK_WORDS];

  private long firstBlock;
  private char[][] lists = {};
  private int[] sizes = {};
  private long[] @Nullable [] bitmaps = {};

  /** Keeps the compiler from removing the loads of {@link #prefetchLists}. */
  int prefetchedBits;

  private int fullListCount;
  private boolean hasRepeats;

  LongBlocks(MemoryReservation memory) {
    this.memory = memory;
    chargeBytes(BLOCK_BYTES);
  }

  private void chargeBytes(long byteCount) {
    memory.addBytes(byteCount);
    chargedBytes += byteCount;
  }

  private static long toBlock(long word) {
    return Math.floorDiv(word, BLOCK_WORDS);
  }

  @Override
  public boolean coversWords(long first, long wordCount) {
    return toBlock(first) >= firstBlock
        && toBlock(first + wordCount - 1) < firstBlock + sizes.length;
  }

  @Override
  public void growRange(long first, long wordCount) {
    long margin = Math.ceilDiv(wordCount, MARGIN_DIVISOR * BLOCK_WORDS);
    long start = toBlock(first) - margin;
    long end = toBlock(first + wordCount - 1) + 1 + margin;
    if (sizes.length > 0) {
      start = Math.min(start, firstBlock);
      end = Math.max(end, firstBlock + sizes.length);
    }
    int count = Math.toIntExact(end - start);
    int shift = sizes.length > 0 ? (int) (firstBlock - start) : 0;
    chargeBytes((long) BYTES_PER_DIRECTORY_ENTRY * (count - sizes.length));
    char[][] newLists = new char[count][];
    Arrays.fill(newLists, CharArrays.EMPTY_ARRAY);
    int[] newSizes = new int[count];
    long[][] newBitmaps = new long[count][];
    System.arraycopy(lists, 0, newLists, shift, sizes.length);
    System.arraycopy(bitmaps, 0, newBitmaps, shift, sizes.length);
    System.arraycopy(sizes, 0, newSizes, shift, sizes.length);
    lists = newLists;
    sizes = newSizes;
    bitmaps = newBitmaps;
    firstBlock = start;
  }

  @Override
  public void releaseMemory() {
    chargeBytes(-chargedBytes);
  }

  @Override
  public int getMinBatchSize() {
    return 8 * sizes.length;
  }

  @Override
  public int addValues(long[] values, int from, int to) {
    if (to - from >= getMinBatchSize()) {
      prefetchLists((to - from) / sizes.length);
    }
    int index = appendValues(values, from, to);
    for (; index < to; index = appendValues(values, index, to)) {
      long block = (values[index] >> Character.SIZE) - firstBlock;
      if (Long.compareUnsigned(block, sizes.length) >= 0) {
        break;
      }
      freeList((int) block);
    }
    return index;
  }

  /**
   * Loads the cache lines that about {@code valueCount} more values of each list will fill. The
   * misses of these loads overlap, while each miss of a store would stall the appending loop.
   */
  private void prefetchLists(int valueCount) {
    int bits = 0;
    for (int block = 0; block < sizes.length; block++) {
      char[] list = lists[block];
      int end = Math.min(list.length, sizes[block] + valueCount + valueCount / 2 + LINE_VALUES);
      for (int index = sizes[block]; index < end; index += LINE_VALUES) {
        bits |= list[index];
      }
    }
    prefetchedBits = bits;
  }

  /** Stops at a value outside the range or with a full list, so that the loop contains no call. */
  private int appendValues(long[] values, int from, int to) {
    char[][] listsByBlock = lists;
    int[] sizesByBlock = sizes;
    long first = firstBlock;
    for (int i = from; i < to; i++) {
      long block = (values[i] >> Character.SIZE) - first;
      if (Long.compareUnsigned(block, sizesByBlock.length) >= 0) {
        return i;
      }
      char[] list = listsByBlock[(int) block];
      int size = sizesByBlock[(int) block];
      if (size >= list.length) {
        return i;
      }
      list[size] = (char) values[i];
      sizesByBlock[(int) block] = size + 1;
    }
    return to;
  }

  /** Leaves room for at least one value in the full list of {@code block}. */
  private void freeList(int block) {
    int length = lists[block].length;
    if (length == MAX_LIST_LENGTH || (bitmaps[block] != null && length >= MAX_LIST_LENGTH / 4)) {
      flushList(block);
      return;
    }
    if (length > 0 && (hasRepeats || ++fullListCount % LISTS_PER_SAMPLE == 0)) {
      removeRepeats(block);
      hasRepeats = 2 * sizes[block] <= length;
      if (hasRepeats) {
        return;
      }
    }
    int newLength = Math.max(MIN_LIST_LENGTH, 2 * length);
    chargeBytes((long) Character.BYTES * (newLength - length));
    lists[block] = Arrays.copyOf(lists[block], newLength);
  }

  private void removeRepeats(int block) {
    char[] list = lists[block];
    long[] words = scratchBitmap;
    int end = 0;
    for (int i = 0, size = sizes[block]; i < size; i++) {
      char offset = list[i];
      long word = words[offset >>> 6];
      words[offset >>> 6] = word | 1L << offset;
      list[end] = offset;
      end += (int) (~word >>> offset & 1);
    }
    sizes[block] = end;
    for (int i = 0; i < end; i++) {
      words[list[i] >>> 6] = 0;
    }
  }

  /** Moves the list of {@code block} to its bitmap, and returns that. */
  private long[] flushList(int block) {
    long[] words = bitmaps[block];
    if (words == null) {
      chargeBytes(BLOCK_BYTES);
      words = new long[BLOCK_WORDS];
      bitmaps[block] = words;
    }
    setBits(lists[block], sizes[block], words);
    sizes[block] = 0;
    return words;
  }

  private static void setBits(char[] offsets, int count, long[] words) {
    for (int i = 0; i < count; i++) {
      words[offsets[i] >>> 6] |= 1L << offsets[i];
    }
  }

  @Override
  public void addAscending(long[] values, int count) {
    for (int start = 0, end; start < count; start = end) {
      long last = values[start] | Character.MAX_VALUE;
      int position =
          values[count - 1] <= last ? count - 1 : Arrays.binarySearch(values, start, count, last);
      end = position < 0 ? ~position : position + 1;
      long[] words = bitmaps[(int) ((last >> Character.SIZE) - firstBlock)];
      if (words == null) {
        addValues(values, start, end);
      } else {
        for (int i = start; i < end; i++) {
          words[(char) values[i] >>> 6] |= 1L << values[i];
        }
      }
    }
  }

  @Override
  public void addSection(ByteRange section) {
    long shift = LongSection.getLong(section, 0) - firstBlock * BLOCK_WORDS;
    int wordCount = LongSection.countLongs(section) - 1;
    for (int index = 0; index < wordCount; ) {
      long[] words = flushList((int) ((shift + index) / BLOCK_WORDS));
      int firstWord = (int) ((shift + index) % BLOCK_WORDS);
      int count = Math.min(BLOCK_WORDS - firstWord, wordCount - index);
      for (int i = 0; i < count; i++) {
        words[firstWord + i] |= LongSection.getLong(section, index + i + 1);
      }
      index += count;
    }
  }

  @Override
  public long countValues() {
    for (int block = 0; block < sizes.length; block++) {
      if (bitmaps[block] == null) {
        removeRepeats(block);
      }
    }
    return estimateValueCount();
  }

  @Override
  public long estimateValueCount() {
    long count = 0;
    for (int block = 0; block < sizes.length; block++) {
      count += bitmaps[block] == null ? sizes[block] : LongBitmap.countBits(flushList(block));
    }
    return count;
  }

  /** Passes the bitmap of each block that may have values, which is valid during the call only. */
  private void visitBitmaps(ObjIntConsumer<long[]> visitor) {
    for (int block = 0; block < sizes.length; block++) {
      if (bitmaps[block] != null) {
        visitor.accept(flushList(block), block);
      } else if (sizes[block] > 0) {
        setBits(lists[block], sizes[block], scratchBitmap);
        visitor.accept(scratchBitmap, block);
        Arrays.fill(scratchBitmap, 0);
      }
    }
  }

  @Override
  public void readValues(ObjIntConsumer<long[]> consumer) {
    BitLister lister = new BitLister(new long[LongSection.BLOCK_VALUES], consumer);
    visitBitmaps((words, block) -> lister.addWords((firstBlock + block) << Character.SIZE, words));
    lister.flushValues();
  }

  @Override
  public ByteRange serialize() {
    // An unused margin may lie beyond the range of long.
    int start = 0;
    int end = sizes.length;
    while (sizes[start] == 0 && bitmaps[start] == null) {
      start++;
    }
    while (sizes[end - 1] == 0 && bitmaps[end - 1] == null) {
      end--;
    }
    long wordCount = (long) BLOCK_WORDS * (end - start);
    long valueCount = estimateValueCount();
    if (valueCount < MIN_BITMAP_VALUES_PER_WORD * wordCount) {
      LongGaps writer = new LongGaps(valueCount, Long.SIZE * wordCount);
      readValues(writer::appendValues);
      return writer.buildSection();
    }
    ByteRange section = LongSection.BITMAP.allocate((wordCount + 1) * Long.BYTES);
    LongSection.putLong(section, 0, (firstBlock + start) * BLOCK_WORDS);
    int startBlock = start;
    visitBitmaps((words, block) -> {
      for (int word = 0; word < BLOCK_WORDS; word++) {
        LongSection.putLong(section, (block - startBlock) * BLOCK_WORDS + word + 1, words[word]);
      }
    });
    return section;
  }
}
