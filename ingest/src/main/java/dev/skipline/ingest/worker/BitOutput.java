package dev.skipline.ingest.worker;

import dev.skipline.formats.PackedBits;
import dev.skipline.formats.ShortCodes;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;

/** A growing array of {@link PackedBits}. */
final class BitOutput {
  private final VectorBuffer storage = new VectorBuffer();
  private byte[] bytes = storage.getBytes(1 << 12);
  private long bitCount;

  byte[] getBytes() {
    return bytes;
  }

  /** Rounds the length up to whole bytes and returns it. */
  int alignToByte() {
    bitCount = (bitCount + 7) & -8L;
    return (int) (bitCount >>> 3);
  }

  void clear() {
    bitCount = 0;
  }

  byte[] toPaddedArray() {
    return Arrays.copyOf(bytes, alignToByte() + PackedBits.PADDING_BYTES);
  }

  /** Appends {@code length} bytes of unspecified content, and returns their offset. */
  int allocateBytes(long length) {
    int offset = alignToByte();
    reserveBits(length * Byte.SIZE);
    bitCount += length * Byte.SIZE;
    return offset;
  }

  /** Appends {@code value}, which has no more than {@code width} bits, 56 at most. */
  void writeBits(long value, int width) {
    reserveBits(width);
    int offset = (int) (bitCount >>> 3);
    int usedBits = (int) (bitCount & 7);
    LittleEndian.putLong(
        bytes, offset, (bytes[offset] & ((1L << usedBits) - 1)) | (value << usedBits));
    bitCount += width;
  }

  /** Appends the differences of {@code values} from {@code base}, from a byte boundary. */
  void packValues(long[] values, int count, long base, int width) {
    int offset = allocateBytes(BitPacker.countBytes(count, width));
    BitPacker.packValues(values, 0, count, base, width, bytes, offset);
  }

  /** Does the same for {@link ShortCodes}. */
  void packCodes(byte[] codes, int count, int base, int width) {
    int offset = allocateBytes(BitPacker.countBytes(count, width));
    ShortCodes.packCodes(codes, count, base, width, bytes, offset);
  }

  /** Appends {@code count} bits of {@code source}, which must be padded, from bit {@code start}. */
  void copyBits(CheckedRange source, long start, long count) {
    int headBits = (int) Math.min(count, -bitCount & 7);
    writeBits(RunColumn.readBits(source, start, headBits), headBits);
    long remainingBits = count - headBits;
    if (remainingBits == 0) {
      return;
    }
    reserveBits(remainingBits + 2 * Long.SIZE);
    byte[] target = bytes;
    int targetOffset = (int) (bitCount >>> 3);
    long sourceOffset = (start + headBits) >>> 3;
    int shift = (int) ((start + headBits) & 7);
    int length = (int) ((remainingBits + 7) >>> 3);
    source.copyBytes(sourceOffset, target, targetOffset, shift == 0 ? length : length + 1);
    for (int i = targetOffset; shift > 0 && i < targetOffset + length; i += Long.BYTES) {
      LittleEndian.putLong(
          target,
          i,
          (LittleEndian.getLong(target, i) >>> shift)
              | ((long) target[i + Long.BYTES] << (Long.SIZE - shift)));
    }
    bitCount += remainingBits;
  }

  void copyBytes(CheckedRange source, long start, int length) {
    int offset = allocateBytes(length);
    source.copyBytes(start, bytes, offset, length);
  }

  void reserveBits(long count) {
    long requiredLength = ((bitCount + count) >>> 3) + PackedBits.PADDING_BYTES;
    if (requiredLength > bytes.length) {
      bytes = storage.getBytes(requiredLength);
    }
  }
}
