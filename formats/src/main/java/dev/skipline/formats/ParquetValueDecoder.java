package dev.skipline.formats;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Decodes the bodies of one column's Parquet pages. Every value becomes one 64-bit word: an
 * integer, the bits of a double, the microseconds of an INT96, or {@code start << 32 | end} of a
 * range in the buffer's bytes. Pages with byte values stay in that buffer, so that no value is
 * copied.
 */
final class ParquetValueDecoder {
  private static final int INT96_BYTES = 12;
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  private final ParquetField field;
  private final VectorBuffer buffer;
  private final int maxTextLength;
  private byte[] bytes = {};
  private int position;
  private int limit;

  /** The length of the prefix of {@code bytes} to which words refer. */
  private int retainedLength;

  private long[] dictionary = {};
  private byte[] validity = {};
  private boolean isPlainText;

  ParquetValueDecoder(ParquetField field, VectorBuffer buffer) {
    this.field = field;
    this.buffer = buffer;
    isPlainText = !field.column().type().hasBlankPadding();
    int precision = field.column().type().precision();
    maxTextLength = precision > 0 ? precision : InputBlockReader.MAX_RECORD_BYTES;
  }

  /**
   * Returns whether all byte values so far are ASCII without NUL, within the length limit, and of a
   * type without padding to trim.
   */
  boolean isPlainText() {
    return isPlainText;
  }

  int getRetainedLength() {
    return retainedLength;
  }

  /** Returns the offset in the buffer's bytes at which the caller stores the next page. */
  int allocatePage(long size) {
    bytes = buffer.getBytes(retainedLength + size + PackedBits.PADDING_BYTES);
    position = retainedLength;
    limit = (int) (position + size);
    return position;
  }

  int readLength() {
    return PackedBits.readInt(bytes, consumeBytes(Integer.BYTES));
  }

  /** Advances past {@code length} bytes of the page and returns their offset. */
  private int consumeBytes(long length) {
    checkArgument(length >= 0 && length <= limit - position, "a page is shorter than its values");
    int start = position;
    position += (int) length;
    return start;
  }

  /** Throws if bytes follow the values, as when the schema does not describe the page. */
  private void checkPageEnd(boolean allowsZeros) {
    while (allowsZeros && position < limit && bytes[position] == 0) {
      position++;
    }
    checkArgument(position == limit, "a page has %s bytes after its values", limit - position);
  }

  void clearDictionary() {
    dictionary = new long[0];
  }

  long[] readDictionary(int count) {
    checkArgument(
        count >= 0 && count / Byte.SIZE <= limit - position, "a dictionary has %s values", count);
    dictionary = new long[count];
    readPlain(dictionary, 0, count);
    return dictionary;
  }

  /** Returns the bitmap of the last {@link #readValidity}, in which 1 means not NULL. */
  byte[] getValidity() {
    return validity;
  }

  /** Decodes {@code length} bytes of one-bit definition levels, and returns the non-NULL count. */
  int readValidity(int length, int rowCount) {
    int pageLimit = limit;
    position = consumeBytes(length);
    limit = position + length;
    validity = ByteArrays.grow(validity, rowCount / Byte.SIZE + PackedBits.PADDING_BYTES, 0);
    int valueCount = 0;
    long pendingBits = 0;
    for (int row = 0; row < rowCount; ) {
      long header = readRunHeader();
      int runLength = computeRunLength(header, rowCount - row);
      boolean isPacked = (header & 1) != 0;
      int offset = consumeBytes(isPacked ? PackedBits.computeLength(runLength, 1) : 1);
      long repeatedBits = bytes[offset] == 0 ? 0 : -1;
      for (int end = row + runLength; row < end; offset += Long.BYTES - 1) {
        int count = Math.min(Long.SIZE - Byte.SIZE, end - row);
        long bits =
            (isPacked ? LittleEndian.getLong(bytes, offset) : repeatedBits) & (-1L >>> -count);
        valueCount += Long.bitCount(bits);
        pendingBits |= bits << (row & 7);
        LittleEndian.putLong(validity, row >>> 3, pendingBits);
        pendingBits >>>= ((row & 7) + count) & -Byte.SIZE;
        row += count;
      }
    }
    position = limit;
    limit = pageLimit;
    return valueCount;
  }

  /** Does the same for the deprecated BIT_PACKED encoding, which has no runs and no length. */
  int readPackedValidity(int rowCount) {
    int length = PackedBits.computeLength(rowCount, 1);
    int offset = consumeBytes(length);
    validity = ByteArrays.grow(validity, length + PackedBits.PADDING_BYTES, 0);
    int valueCount = 0;
    for (int index = 0; index < length; index++) {
      int bits = bytes[offset + index];
      bits =
          field.hasLittleEndianLevels()
              ? bits
              : Integer.reverse(bits) >>> (Integer.SIZE - Byte.SIZE);
      bits &= (1 << Math.min(Byte.SIZE, rowCount - index * Byte.SIZE)) - 1;
      validity[index] = (byte) bits;
      valueCount += Integer.bitCount(bits);
    }
    return valueCount;
  }

  static boolean usesDictionary(Encoding encoding) {
    return encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
  }

  /** Decodes dictionary indexes or Boolean values into {@link ShortCodes}. */
  void readIndexes(Encoding encoding, byte[] codes, int count) {
    if (encoding == Encoding.PLAIN) {
      ShortCodes.unpackCodes(
          bytes, consumeBytes(PackedBits.computeLength(count, 1)), 1, 0, 0, codes, 0, count);
      checkPageEnd(field.hasPaddedPages());
      return;
    }
    int width = readRunWidth(encoding, Short.SIZE);
    for (int index = 0; index < count; ) {
      long header = readRunHeader();
      int runLength = computeRunLength(header, count - index);
      if ((header & 1) == 0) {
        ShortCodes.fillCodes(codes, index, runLength, (int) readRepeatedValue(width));
      } else {
        int start = consumePackedRun(header, runLength, width);
        ShortCodes.unpackCodes(bytes, start, width, 0, 0, codes, index, runLength);
      }
      index += runLength;
    }
    checkPageEnd(true);
  }

  private int readRunWidth(Encoding encoding, int maxWidth) {
    if (usesDictionary(encoding)) {
      int width = bytes[consumeBytes(1)];
      checkArgument(width >= 0 && width <= maxWidth, "dictionary indexes have %s bits", width);
      return width;
    }
    checkArgument(
        encoding == Encoding.RLE && field.physicalType() == PhysicalType.BOOLEAN,
        "%s values have the encoding %s",
        field.physicalType(),
        encoding);
    consumeBytes(Integer.BYTES);
    return 1;
  }

  private long readRepeatedValue(int width) {
    return LittleEndian.getLong(bytes, consumeBytes(PackedBits.computeLength(1, width)))
        & ((1L << width) - 1);
  }

  void readValues(Encoding encoding, long[] words, int from, int count) throws IOException {
    switch (encoding) {
      case PLAIN -> readPlain(words, from, count);
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> {
        readRuns(encoding, words, from, count);
        long[] entries = dictionary;
        for (int i = from; i < from + count; i++) {
          words[i] = entries[(int) words[i]];
        }
      }
      case RLE -> readRuns(encoding, words, from, count);
      case DELTA_BINARY_PACKED -> readDeltas(words, from, count);
      case BYTE_STREAM_SPLIT -> {
        interleaveStreams(count);
        readPlain(words, from, count);
      }
      case DELTA_LENGTH_BYTE_ARRAY -> readLengthsAndBytes(words, from, count);
      case DELTA_BYTE_ARRAY, BIT_PACKED, ALP, UNKNOWN ->
          throw new IOException("unsupported encoding " + encoding);
    }
  }

  /** Decodes Parquet's hybrid of run-length encoding and bit packing. */
  private void readRuns(Encoding encoding, long[] words, int from, int count) {
    int width = readRunWidth(encoding, Integer.SIZE);
    for (int index = from, end = from + count; index < end; ) {
      long header = readRunHeader();
      int runLength = computeRunLength(header, end - index);
      if ((header & 1) == 0) {
        Arrays.fill(words, index, index + runLength, readRepeatedValue(width));
      } else {
        int start = consumePackedRun(header, runLength, width);
        PackedBits.unpackValues(bytes, start, width, 0, words, index, runLength);
      }
      index += runLength;
    }
    checkPageEnd(true);
  }

  /** Returns the offset of a bit-packed run, and skips the unused values that a last run has. */
  private int consumePackedRun(long header, int runLength, int width) {
    int start = consumeBytes(PackedBits.computeLength(runLength, width));
    position = (int) Math.min(limit, start + (header >>> 1) * width);
    return start;
  }

  private long readRunHeader() {
    long header = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = bytes[consumeBytes(1)];
      header |= (next & 0x7fL) << shift;
      if (next >= 0) {
        checkArgument(header > 1, "a run has no values");
        return header;
      }
    }
    throw new IllegalArgumentException("a run header exceeds 32 bits");
  }

  /** An odd header counts bit-packed groups of 8 values, an even one repetitions of one value. */
  private static int computeRunLength(long header, int remainingCount) {
    return (int) Math.min(remainingCount, (header & 1) == 0 ? header >>> 1 : (header >>> 1) * 8);
  }

  private void readPlain(long[] words, int from, int count) {
    PhysicalType type = field.physicalType();
    int width = getValueBytes();
    int start =
        consumeBytes(
            type == PhysicalType.BOOLEAN
                ? PackedBits.computeLength(count, 1)
                : (long) count * width);
    byte[] page = bytes;
    switch (type) {
      case BOOLEAN -> PackedBits.unpackValues(page, start, 1, 0, words, from, count);
      case INT32 -> {
        for (int i = 0; i < count; i++) {
          words[from + i] = PackedBits.readInt(page, start + Integer.BYTES * i);
        }
      }
      case INT64, DOUBLE ->
          ByteBuffer.wrap(page, start, count * width)
              .order(ByteOrder.LITTLE_ENDIAN)
              .asLongBuffer()
              .get(words, from, count);
      case FLOAT -> {
        for (int i = 0; i < count; i++) {
          words[from + i] =
              Double.doubleToRawLongBits(
                  Float.intBitsToFloat(PackedBits.readInt(page, start + Integer.BYTES * i)));
        }
      }
      case INT96 -> {
        for (int i = 0; i < count; i++) {
          long nanosOfDay = LittleEndian.getLong(page, start + INT96_BYTES * i);
          long day =
              PackedBits.readInt(page, start + INT96_BYTES * i + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
          words[from + i] =
              LongMath.saturatedAdd(
                  LongMath.saturatedMultiply(day, Timestamps.MICROS_PER_DAY),
                  Math.floorDiv(nanosOfDay, 1000));
        }
      }
      case FIXED_LEN_BYTE_ARRAY -> {
        for (int i = 0; i < count; i++) {
          words[from + i] = retainRange(start + width * i, width);
        }
      }
      case BYTE_ARRAY -> {
        for (int i = 0; i < count; i++) {
          int length = readLength();
          words[from + i] = retainRange(consumeBytes(length), length);
        }
      }
    }
    checkPageEnd(field.hasPaddedPages());
  }

  private int getValueBytes() {
    return switch (field.physicalType()) {
      case BOOLEAN, BYTE_ARRAY -> 0;
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> INT96_BYTES;
      case FIXED_LEN_BYTE_ARRAY -> field.typeLength();
    };
  }

  private long retainRange(int start, int length) {
    int end = start + length;
    long flags = 0;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      // Subtracting 1 sets the high bit of a zero byte; the shift drops the bytes past the end.
      long word = LittleEndian.getLong(bytes, offset);
      flags |=
          (word | (word - 0x0101010101010101L))
              << (Byte.SIZE * Math.max(0, offset + Long.BYTES - end));
    }
    if ((flags & 0x8080808080808080L) != 0 || length > maxTextLength) {
      checkArgument(length <= InputBlockReader.MAX_RECORD_BYTES, "a value has %s bytes", length);
      isPlainText = false;
    }
    retainedLength = end;
    return ((long) start << Integer.SIZE) | end;
  }

  private byte[] copyPage() {
    return Arrays.copyOfRange(bytes, position, limit);
  }

  private void readDeltas(long[] words, int from, int count) throws IOException {
    PhysicalType type = field.physicalType();
    checkArgument(
        type == PhysicalType.INT32 || type == PhysicalType.INT64, "deltas must be integers");
    DeltaBinaryPackedDecoder deltas = new DeltaBinaryPackedDecoder(bytes, position, limit);
    for (int i = from; i < from + count; i++) {
      words[i] = type == PhysicalType.INT32 ? (int) deltas.readLong() : deltas.readLong();
    }
  }

  private void interleaveStreams(int count) {
    byte[] streams = copyPage();
    int width = getValueBytes();
    checkArgument((long) count * width == streams.length, "a page does not hold %s values", count);
    for (int stream = 0; stream < width; stream++) {
      for (int i = 0; i < count; i++) {
        bytes[position + i * width + stream] = streams[stream * count + i];
      }
    }
  }

  private void readLengths(long[] lengths, int from, int count) {
    DeltaBinaryPackedDecoder deltas = new DeltaBinaryPackedDecoder(bytes, position, limit);
    for (int i = from; i < from + count; i++) {
      lengths[i] = (int) deltas.readLong();
    }
    consumeBytes(deltas.getPos() - position);
  }

  private void readLengthsAndBytes(long[] words, int from, int count) throws IOException {
    checkArgument(field.hasByteValues(), "the encoding needs a byte array type");
    readLengths(words, from, count);
    for (int i = from; i < from + count; i++) {
      words[i] = retainRange(consumeBytes(words[i]), (int) words[i]);
    }
  }

  /**
   * Decodes DELTA_BYTE_ARRAY, whose values may be far larger than their page. Only the values
   * {@code [firstKept, endKept)} are stored. Once their long ones exceed {@code maxLongBytes},
   * further ones get only their lengths, with which the caller's {@link ColumnLimit} ends the
   * range.
   */
  void readPrefixedValues(
      long[] words, int from, int count, int firstKept, int endKept, long maxLongBytes)
      throws IOException {
    checkArgument(field.hasByteValues(), "the encoding needs a byte array type");
    long[] prefixLengths = new long[count];
    long[] suffixLengths = new long[count];
    readLengths(prefixLengths, 0, count);
    readLengths(suffixLengths, 0, count);
    ByteBuffer suffixes = ByteBuffer.wrap(copyPage());
    byte[] value = {};
    Arrays.fill(words, from, from + count, 0);
    long longBytes = 0;
    for (int i = 0; i < endKept; i++) {
      checkArgument(
          prefixLengths[i] >= 0
              && prefixLengths[i] <= value.length
              && suffixLengths[i] >= 0
              && suffixLengths[i] <= suffixes.remaining(),
          "a value's prefix or suffix is out of bounds");
      value = Arrays.copyOf(value, (int) (prefixLengths[i] + suffixLengths[i]));
      suffixes.get(value, (int) prefixLengths[i], (int) suffixLengths[i]);
      boolean isLong = value.length > ColumnLimit.MAX_SHORT_TEXT_BYTES;
      if (i >= firstKept && isLong && longBytes > maxLongBytes) {
        words[from + i] = value.length;
      } else if (i >= firstKept) {
        int start = allocatePage(value.length);
        System.arraycopy(value, 0, bytes, start, value.length);
        words[from + i] = retainRange(start, value.length);
        longBytes += isLong ? value.length : 0;
      }
    }
  }
}
