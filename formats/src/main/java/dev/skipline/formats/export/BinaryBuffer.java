package dev.skipline.formats.export;

import dev.hardwood.internal.encoding.BinaryDictionaryEncoder;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** BYTE_ARRAY or FIXED_LEN_BYTE_ARRAY values. */
final class BinaryBuffer implements ValueBuffer {
  static final int MAX_DICTIONARY_BYTES = 1 << 20;

  /** Longer bounds would inflate the footer. */
  private static final int MAX_BOUND_BYTES = 64;

  private final ColumnSchema schema;

  /** Value {@code i} is {@code bytes[offsets[i]..offsets[i + 1])}. */
  private byte[] bytes = {};

  private int[] offsets = {0};
  private int valueCount;

  BinaryBuffer(ColumnSchema schema) {
    this.schema = schema;
  }

  /** Ensures the capacity for {@code count} more values with {@code byteCount} bytes in total. */
  void reserveValues(int count, long byteCount, MemoryReservation memory) {
    bytes = memory.growArray(bytes, offsets[valueCount] + byteCount);
    offsets = memory.growArray(offsets, valueCount + 1L + count);
  }

  void appendBytes(byte[] source, int start, int length) {
    System.arraycopy(source, start, bytes, offsets[valueCount], length);
    offsets[valueCount + 1] = offsets[valueCount] + length;
    valueCount++;
  }

  @Override
  public int getValueCount() {
    return valueCount;
  }

  @Override
  public long getByteCount() {
    return offsets[valueCount] + (long) Integer.BYTES * valueCount;
  }

  @Override
  public long computePlainBytes(int start, int end) {
    long prefixBytes = hasLengthPrefix() ? (long) Integer.BYTES * (end - start) : 0;
    return prefixBytes + offsets[end] - offsets[start];
  }

  @Override
  public void writePlain(int start, int end, ByteBuffer target) {
    for (int index = start; index < end; index++) {
      if (hasLengthPrefix()) {
        target.putInt(getLength(index));
      }
      target.put(bytes, offsets[index], getLength(index));
    }
  }

  @Override
  public @Nullable ValueBuffer buildDictionary(int[] indexes, int maxCount) {
    BinaryDictionaryEncoder dictionary = new BinaryDictionaryEncoder();
    for (int index = 0; index < valueCount; index++) {
      Cancellation.checkCurrent();
      if (dictionary.contentBytes() + getLength(index) > MAX_DICTIONARY_BYTES) {
        return null;
      }
      indexes[index] = dictionary.intern(bytes, offsets[index], offsets[index + 1]);
      if (dictionary.size() > maxCount) {
        return null;
      }
    }
    BinaryBuffer entries = new BinaryBuffer(schema);
    entries.bytes = new byte[(int) dictionary.contentBytes()];
    entries.offsets = new int[dictionary.size() + 1];
    for (int index = 0; index < dictionary.size(); index++) {
      entries.appendBytes(dictionary.values()[index], 0, dictionary.values()[index].length);
    }
    return entries;
  }

  @Override
  public @Nullable Bounds computeBounds() {
    int minimum = 0;
    int maximum = 0;
    for (int index = 1; index < valueCount; index++) {
      if (compareValues(index, minimum) < 0) {
        minimum = index;
      } else if (compareValues(index, maximum) > 0) {
        maximum = index;
      }
    }
    return Math.max(getLength(minimum), getLength(maximum)) > MAX_BOUND_BYTES
        ? null
        : new Bounds(copyValue(minimum), copyValue(maximum));
  }

  /** Decimals are big-endian two's complement numbers; all other values compare as unsigned. */
  private int compareValues(int left, int right) {
    if (schema.logicalType() instanceof LogicalType.DecimalType
        && bytes[offsets[left]] != bytes[offsets[right]]) {
      return Byte.compare(bytes[offsets[left]], bytes[offsets[right]]);
    }
    return Arrays.compareUnsigned(
        bytes, offsets[left], offsets[left + 1], bytes, offsets[right], offsets[right + 1]);
  }

  private byte[] copyValue(int index) {
    return Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]);
  }

  private int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  private boolean hasLengthPrefix() {
    return schema.type() == PhysicalType.BYTE_ARRAY;
  }
}
