package dev.skipline.formats.export;

import dev.hardwood.internal.encoding.LongDictionaryEncoder;
import dev.hardwood.metadata.PhysicalType;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** BOOLEAN, INT32 and INT64 values, or the bits of FLOAT and DOUBLE values widened to double. */
final class WordBuffer implements ValueBuffer {
  private final PhysicalType type;
  private long[] words;
  private int valueCount;

  WordBuffer(PhysicalType type) {
    this(type, new long[0], 0);
  }

  private WordBuffer(PhysicalType type, long[] words, int valueCount) {
    this.type = type;
    this.words = words;
    this.valueCount = valueCount;
  }

  /** Ensures the capacity for {@code count} more calls of {@link #appendWord}. */
  void reserveValues(int count, MemoryReservation memory) {
    words = memory.growArray(words, (long) valueCount + count);
  }

  void appendWord(long word) {
    words[valueCount++] = word;
  }

  @Override
  public int getValueCount() {
    return valueCount;
  }

  @Override
  public long getByteCount() {
    return (long) Long.BYTES * valueCount;
  }

  @Override
  public long computePlainBytes(int start, int end) {
    long count = (long) end - start;
    return switch (type) {
      case BOOLEAN -> Math.ceilDiv(count, Byte.SIZE);
      case INT32, FLOAT -> count * Integer.BYTES;
      default -> count * Long.BYTES;
    };
  }

  @Override
  public void writePlain(int start, int end, ByteBuffer target) {
    switch (type) {
      case BOOLEAN -> {
        for (int first = start; first < end; first += Byte.SIZE) {
          int bits = 0;
          for (int index = first; index < Math.min(end, first + Byte.SIZE); index++) {
            bits |= (int) words[index] << (index - first);
          }
          target.put((byte) bits);
        }
      }
      case INT32 -> {
        for (int index = start; index < end; index++) {
          target.putInt((int) words[index]);
        }
      }
      case FLOAT -> {
        for (int index = start; index < end; index++) {
          target.putFloat((float) Double.longBitsToDouble(words[index]));
        }
      }
      default -> {
        for (int index = start; index < end; index++) {
          target.putLong(words[index]);
        }
      }
    }
  }

  @Override
  public @Nullable ValueBuffer buildDictionary(int[] indexes, int maxCount) {
    if (type == PhysicalType.BOOLEAN) {
      return null;
    }
    LongDictionaryEncoder dictionary = new LongDictionaryEncoder();
    for (int index = 0; index < valueCount; index++) {
      Cancellation.checkCurrent(index);
      int entry = dictionary.indexOf(words[index]);
      indexes[index] = entry >= 0 ? entry : dictionary.add(words[index]);
      if (dictionary.size() > maxCount) {
        return null;
      }
    }
    return new WordBuffer(type, dictionary.values(), dictionary.size());
  }

  @Override
  public @Nullable Bounds computeBounds() {
    if (type == PhysicalType.FLOAT || type == PhysicalType.DOUBLE) {
      return computeFloatingPointBounds();
    }
    var summary = Arrays.stream(words, 0, valueCount).summaryStatistics();
    return new Bounds(encodeWord(summary.getMin()), encodeWord(summary.getMax()));
  }

  /** Readers disagree on the order of NaN. A zero bound must include both signs of zero. */
  private @Nullable Bounds computeFloatingPointBounds() {
    double minimum = Double.POSITIVE_INFINITY;
    double maximum = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < valueCount; index++) {
      double value = Double.longBitsToDouble(words[index]);
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    return Double.isNaN(minimum)
        ? null
        : new Bounds(
            encodeWord(Double.doubleToRawLongBits(minimum == 0 ? -0.0 : minimum)),
            encodeWord(Double.doubleToRawLongBits(maximum == 0 ? 0.0 : maximum)));
  }

  private byte[] encodeWord(long word) {
    ByteBuffer bytes =
        ByteBuffer.allocate((int) computePlainBytes(0, 1)).order(ByteOrder.LITTLE_ENDIAN);
    new WordBuffer(type, new long[] {word}, 1).writePlain(0, 1, bytes);
    return bytes.array();
  }
}
