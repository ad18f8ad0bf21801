package dev.skipline.storage.encoding;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import java.util.Arrays;

/**
 * Up to 65,536 encoded integers with random access. A descriptor is a tag byte and the encoding's
 * fields, which include the descriptors of nested sequences; the parent supplies the length.
 */
abstract sealed class LongSequence
    permits PackedSequence, BlockedSequence, RunLengthSequence, PatchedSequence {
  /** The depth at which only {@link PackedSequence} is allowed. */
  static final int MAX_DEPTH = 3;

  // A tag from 0 to 64 is the width of a PackedSequence.
  static final int BLOCKED_TAG = 65;
  static final int RUN_LENGTH_TAG = 66;
  static final int PATCHED_TAG = 67;

  /** The least number of indexes that repays the fixed cost of a bulk read or a batch lookup. */
  private static final int MIN_BULK_COUNT = 6;

  static LongSequence open(ChecksummedFile file, ByteCursor descriptor, int length) {
    return open(file, descriptor, length, 0);
  }

  static LongSequence open(ChecksummedFile file, ByteCursor descriptor, int length, int depth) {
    int tag = descriptor.readByte();
    if (tag <= BitPacker.MAX_UNALIGNED_WIDTH || tag == Long.SIZE) {
      long base = descriptor.readSignedVarLong();
      return new PackedSequence(file, tag == 0 ? 0 : descriptor.readOffset(), length, tag, base);
    }
    Corruption.check(depth < MAX_DEPTH, "sequence encodings are nested too deeply");
    return switch (tag) {
      case BLOCKED_TAG -> new BlockedSequence(file, descriptor, length);
      case RUN_LENGTH_TAG -> new RunLengthSequence(file, descriptor, length, depth);
      case PATCHED_TAG -> new PatchedSequence(file, descriptor, length, depth);
      default -> throw Corruption.createError("unknown sequence encoding " + tag);
    };
  }

  abstract long get(int index);

  /** Writes the values {@code from} to {@code to} (exclusive) to {@code output[offset..]}. */
  final void readLongs(int from, int to, long[] output, int offset) {
    readLongs(from, to, 0, output, offset);
  }

  /** Reads the values plus {@code addend}, which costs nothing extra. */
  abstract void readLongs(int from, int to, long addend, long[] output, int offset);

  /**
   * Writes the values at {@code indexes[from..to)}, plus {@code addend}, to {@code
   * output[offset..]}, and reads only the blocks that hold them. The indexes are at most {@link
   * SelectedRange#MAX_ROWS} and do not descend.
   */
  abstract void lookUpLongs(
      int[] indexes, int from, int to, long addend, long[] output, int offset);

  /** Returns the number of values that a bulk read decodes in the time of one batch lookup. */
  abstract int getLookupCost();

  /** Like {@link #readLongs}, for sequences whose values all fit an int. */
  abstract void readInts(int from, int to, int[] output, int offset);

  /**
   * Writes one bit per value, set if the value is in {@code codes}, to {@code bitmap[firstWord..]}.
   * The excess bits of the last word are unspecified.
   *
   * @param from a multiple of 64
   * @param to exclusive
   */
  abstract void findMatches(CodeSet codes, int from, int to, long[] bitmap, int firstWord);

  /**
   * Reads, plus {@code addend}, the values that {@code pages} and {@code bitmap} select, as in
   * {@link ColumnChunk}.
   */
  final int selectLongs(long pages, long[] bitmap, int length, long addend, long[] output) {
    int count = 0;
    for (long rest = pages; rest != 0; ) {
      SelectedRange range = findFirstRange(rest, bitmap, length);
      selectLongs(range, addend, output, count);
      count += range.count();
      rest &= ~ColumnChunk.getAllPages(range.to());
    }
    return count;
  }

  /** Like {@link #selectLongs}, for the results of {@code mapper}. */
  final int selectInts(long pages, long[] bitmap, int length, CodeMapper mapper, int[] output) {
    boolean mapsStoredValues = !mapper.equals(CodeMapper.IDENTITY) && repeatsStoredValues();
    int count = 0;
    for (long rest = pages; rest != 0; ) {
      SelectedRange range = findFirstRange(rest, bitmap, length);
      if (mapsStoredValues) {
        selectMappedInts(range, mapper, output, count);
      } else {
        selectInts(range, output, count);
      }
      count += range.count();
      rest &= ~ColumnChunk.getAllPages(range.to());
    }
    if (!mapsStoredValues) {
      mapper.mapCodes(output, count);
    }
    return count;
  }

  /** Whether one stored value serves many indexes, so that {@link #selectMappedInts} is faster. */
  boolean repeatsStoredValues() {
    return false;
  }

  /** Like {@link #selectIntsInBulk}, and applies {@code mapper} to each stored value. */
  void selectMappedInts(SelectedRange range, CodeMapper mapper, int[] output, int offset) {
    throw new UnsupportedOperationException("the sequence stores a value for each index");
  }

  private static SelectedRange findFirstRange(long pages, long[] bitmap, int length) {
    int firstPage = Long.numberOfTrailingZeros(pages);
    int from = firstPage * ColumnChunk.PAGE_ROWS;
    int runLength = Long.numberOfTrailingZeros(~(pages >>> firstPage)) * ColumnChunk.PAGE_ROWS;
    int to = Math.min(length, from + Math.min(runLength, SelectedRange.MAX_ROWS));
    return SelectedRange.of(bitmap, from / Long.SIZE, from, to);
  }

  /** Writes the selected values to {@code output[offset..]}, and may change one more page. */
  final void selectLongs(SelectedRange range, long addend, long[] output, int offset) {
    if (range.count() == range.getLength()) {
      readLongs(range.from(), range.to(), addend, output, offset);
    } else if (prefersBulkRead(range.count(), range.getLength())) {
      selectLongsInBulk(range, addend, output, offset);
    } else {
      lookUpBatch(range.listIndexes(), 0, range.count(), addend, output, offset);
    }
  }

  final void selectInts(SelectedRange range, int[] output, int offset) {
    if (range.count() == range.getLength()) {
      readInts(range.from(), range.to(), output, offset);
    } else if (prefersBulkRead(range.count(), range.getLength())) {
      selectIntsInBulk(range, output, offset);
    } else {
      long[] values = ReadBuffers.get().longs;
      lookUpBatch(range.listIndexes(), 0, range.count(), 0, values, 0);
      ArrayKernels.narrowLongs(values, range.count(), output, offset);
    }
  }

  final boolean prefersBulkRead(int count, int span) {
    return count >= MIN_BULK_COUNT && count * getLookupCost() >= span;
  }

  private void lookUpBatch(
      int[] indexes, int from, int to, long addend, long[] output, int offset) {
    if (to - from >= MIN_BULK_COUNT) {
      lookUpLongs(indexes, from, to, addend, output, offset);
      return;
    }
    for (int i = from; i < to; i++) {
      output[offset + i - from] = get(indexes[i]) + addend;
    }
  }

  /** Decodes each page in place and drops the unselected values. */
  void selectLongsInBulk(SelectedRange range, long addend, long[] output, int offset) {
    for (int start = range.from(), next = offset;
        start < range.to();
        start += ColumnChunk.PAGE_ROWS) {
      SelectedRange page = range.slicePage(start);
      readLongs(start, page.to(), addend, output, next);
      BitmapKernels.compressValues(page, output, next);
      next += page.count();
    }
  }

  void selectIntsInBulk(SelectedRange range, int[] output, int offset) {
    int[] values = ReadBuffers.get().ints;
    readInts(range.from(), range.to(), values, 0);
    BitmapKernels.compressValues(range, values, 0, output, offset);
  }

  /** Reads the values at the strictly ascending {@code indexes[0..count)}. */
  final void gatherLongs(int[] indexes, int count, long[] output) {
    for (int start = 0, end; start < count; start = end) {
      end = Math.min(count, start + SelectedRange.MAX_ROWS);
      if (prefersBulkRead(end - start, indexes[end - 1] + 1 - indexes[start])) {
        gatherWindows(indexes, start, end, output);
      } else {
        lookUpBatch(indexes, start, end, 0, output, start);
      }
    }
  }

  /** Decodes a page at a time, except where the indexes are sparse. */
  private void gatherWindows(int[] indexes, int first, int limit, long[] output) {
    for (int start = first, end; start < limit; start = end) {
      end = findWindowEnd(indexes, start, limit);
      int from = indexes[start];
      int span = indexes[end - 1] + 1 - from;
      if (!prefersBulkRead(end - start, span)) {
        lookUpBatch(indexes, start, end, 0, output, start);
      } else if (span == end - start) {
        readLongs(from, from + span, output, start);
      } else {
        long[] window = ReadBuffers.get().longs;
        readLongs(from, from + span, window, 0);
        for (int i = start; i < end; i++) {
          output[i] = window[indexes[i] - from];
        }
      }
    }
  }

  /** Returns the end of the indexes that are less than a page after {@code indexes[start]}. */
  private static int findWindowEnd(int[] indexes, int start, int count) {
    int limit = indexes[start] + ColumnChunk.PAGE_ROWS;
    if (indexes[count - 1] < limit) {
      return count;
    }
    int position = Arrays.binarySearch(indexes, start, count, limit);
    return position < 0 ? ~position : position;
  }

  /** Returns the 64 bits of {@code bitmap} from bit {@code position} on. */
  static long extractBits(long[] bitmap, int position) {
    int word = position >>> 6;
    return (bitmap[word] >>> position) | ((bitmap[word + 1] << 1) << ~position);
  }
}
