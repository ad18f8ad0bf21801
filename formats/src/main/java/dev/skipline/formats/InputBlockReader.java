package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.TaskMemory;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A sliding buffer over an input, from whose front blocks of whole records are removed. */
final class InputBlockReader {
  static final int MAX_RECORD_BYTES = 16 << 20;
  static final int BLOCK_BYTES = 1 << 20;
  private static final int INITIAL_BYTES = 1 << 16;

  /** The whole records at the front of a buffer. */
  record Records(int byteCount, int recordCount) {
    static final Records NONE = new Records(0, 0);
  }

  /** Finds record boundaries. */
  interface RecordScanner {
    Records scanRecords(byte[] bytes, int length, boolean isEndOfInput, long firstRow);
  }

  private final InputStream input;
  private final String fileName;
  private byte[] bytes = new byte[INITIAL_BYTES];
  private int length;
  private long nextRow = 1;

  /** The byte after the buffer, or -1 at the end of the input. */
  private int nextByte;

  InputBlockReader(InputStream input, String fileName) throws IOException {
    this.input = input;
    this.fileName = fileName;
    nextByte = input.read();
    fillBuffer(BLOCK_BYTES);
  }

  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  /** Returns whether the buffer holds the rest of the input. */
  boolean isAtEnd() {
    return nextByte < 0;
  }

  /** Doubles the buffer's length, or returns false at the end of the input or at the limit. */
  boolean extendBuffer() throws IOException {
    int previousLength = length;
    fillBuffer(Math.min(2 * length, MAX_RECORD_BYTES));
    return length > previousLength;
  }

  /** Removes {@code records} from the front of the buffer and refills it. */
  void skipRecords(Records records) throws IOException {
    length -= records.byteCount;
    nextRow += records.recordCount;
    System.arraycopy(bytes, records.byteCount, bytes, 0, length);
    fillBuffer(BLOCK_BYTES);
  }

  /** Passes the rest of the input to {@code sink}. */
  void transferSplits(
      RecordScanner scanner,
      Function<List<RecordSplit.Block>, InputSplit> splitFactory,
      SplitSink sink)
      throws IOException {
    List<RecordSplit.Block> blocks = new ArrayList<>();
    boolean isFinished = false;
    int maxBlockLength = BLOCK_BYTES;
    while (!isFinished) {
      int blockLength = Math.min(length, maxBlockLength);
      isFinished = isAtEnd() && blockLength == length;
      Records records = scanner.scanRecords(bytes, blockLength, isFinished, nextRow);
      if (records.byteCount > 0) {
        sink.appendBytes(bytes, 0, records.byteCount);
        blocks.add(new RecordSplit.Block(records.byteCount, nextRow));
        skipRecords(records);
        maxBlockLength = BLOCK_BYTES;
      } else if (blockLength < MAX_RECORD_BYTES) {
        maxBlockLength = Math.min(2 * maxBlockLength, MAX_RECORD_BYTES);
        fillBuffer(maxBlockLength);
      } else {
        throw SqlException.of(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "%s, row %d: the row exceeds %d MiB, or a quote is not closed",
            fileName,
            nextRow,
            MAX_RECORD_BYTES >> 20);
      }
      if (!blocks.isEmpty()
          && (isFinished
              || sink.isSplitFull()
              || nextRow - blocks.getFirst().firstRow() >= InputSplit.TARGET_ROW_COUNT)) {
        sink.finishSplit(splitFactory.apply(List.copyOf(blocks)));
        blocks.clear();
      }
    }
  }

  /** Charges a buffer beyond {@link #BLOCK_BYTES}, which every input's reservation covers. */
  private void growBuffer(int capacity) {
    int previousCapacity = bytes.length;
    TaskMemory.chargeBytes(capacity > BLOCK_BYTES ? capacity : 0);
    bytes = Arrays.copyOf(bytes, capacity);
    TaskMemory.chargeBytes(previousCapacity > BLOCK_BYTES ? -previousCapacity : 0);
  }

  private void fillBuffer(int targetLength) throws IOException {
    while (nextByte >= 0 && length < targetLength) {
      if (length == bytes.length) {
        growBuffer(targetLength);
      }
      bytes[length++] = (byte) nextByte;
      length += input.readNBytes(bytes, length, Math.min(bytes.length, targetLength) - length);
      nextByte = input.read();
    }
  }
}
