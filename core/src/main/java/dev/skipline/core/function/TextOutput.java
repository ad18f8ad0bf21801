package dev.skipline.core.function;

import static dev.skipline.core.vector.ScratchArrays.takeInts;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.vector.BatchLimits;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import org.jspecify.annotations.Nullable;

/** The text result of a kernel, written row by row within {@link BatchLimits}. */
final class TextOutput {
  /** Appends the result for one row. */
  interface RowWriter {
    void writeRow(int row, TextOutput output);
  }

  private static final int INITIAL_ROW_BYTES = 16;

  /** The text is charged, and cancellation is checked, each time it has grown by this much. */
  private static final int CHECK_INTERVAL_BYTES = 1 << 14;

  private byte[] bytes;
  private int length;
  private int checkedLength;

  private TextOutput(int rowCount) {
    bytes = ScratchArrays.takeUninitializedBytes(INITIAL_ROW_BYTES * rowCount);
  }

  /** Calls {@code writer} for each row that is not flagged in {@code nulls}. */
  static TextVector writeRows(int rowCount, boolean @Nullable [] nulls, RowWriter writer) {
    TextOutput output = new TextOutput(rowCount);
    int[] starts = takeInts(rowCount);
    int[] ends = takeInts(rowCount);
    LoopCopies.selectLoops(writer, rowCount)
        .writeTexts(writer, output, nulls, starts, ends, rowCount);
    Kernels.checkTextLength(output.length);
    return new TextVector(rowCount, output.bytes, starts, ends, nulls);
  }

  int getLength() {
    return length;
  }

  /** Appends the bytes in reverse order. */
  void appendReversed(byte[] source, int start, int end) {
    int position = extend(end - start);
    int remainingEnd = end;
    for (; remainingEnd - start >= Long.BYTES; remainingEnd -= Long.BYTES, position += Long.BYTES) {
      ByteWords.writeWord(
          bytes,
          position,
          Long.reverseBytes(ByteWords.readWord(source, remainingEnd - Long.BYTES)));
    }
    while (remainingEnd > start) {
      bytes[position++] = source[--remainingEnd];
    }
  }

  /** Appends two lowercase hexadecimal digits for each of the four bytes from {@code start}. */
  void appendHex(byte[] source, int start) {
    int position = extend(Long.BYTES);
    long spread = Long.expand(ByteWords.readWord(source, start), 0x0F0F0F0F0F0F0F0FL);
    long digits =
        (spread >>> Byte.SIZE & 0x00FF00FF00FF00FFL) | (spread & 0x00FF00FF00FF00FFL) << Byte.SIZE;
    long letters = ((digits + 6 * ByteWords.LOW_BITS) >>> 4) & ByteWords.LOW_BITS;
    ByteWords.writeWord(
        bytes, position, digits + '0' * ByteWords.LOW_BITS + letters * ('a' - '0' - 10));
  }

  void appendBytes(byte[] source, int start, int end) {
    int position = extend(end - start);
    ByteWords.copyBytes(source, start, bytes, position, end - start);
  }

  void appendRow(TextVector source, int row) {
    appendBytes(source.bytes(), source.starts()[row], source.ends()[row]);
  }

  void appendByte(int value) {
    int position = extend(1);
    bytes[position] = (byte) value;
  }

  /** Appends the last {@code digitCount} digits of {@code value}, which is not negative. */
  void appendDigits(int value, int digitCount) {
    int position = extend(digitCount);
    int remaining = value;
    for (int i = position + digitCount - 1; i >= position; i--) {
      bytes[i] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
  }

  private int extend(int count) {
    if (count > checkedLength - length) {
      reserveBytes((long) length + count);
    }
    length += count;
    return length - count;
  }

  private void reserveBytes(long required) {
    Cancellation.checkCurrent();
    int accepted = Kernels.checkTextLength(required);
    if (accepted > bytes.length) {
      byte[] grown = ScratchArrays.takeUninitializedBytes(Math.max(accepted, 2 * length));
      System.arraycopy(bytes, 0, grown, 0, length);
      bytes = grown;
    }
    checkedLength = (int) Math.min(bytes.length, required + CHECK_INTERVAL_BYTES);
  }
}
