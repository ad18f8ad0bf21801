package dev.skipline.formats.export;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** The bytes of a file that are encoded and not yet sent, charged to a budget. */
final class OutputQueue implements AutoCloseable {
  /** The array header, the buffer and its slot in the queue. */
  private static final int OVERHEAD_BYTES = 96;

  private final Queue<ByteBuffer> buffers = new ArrayDeque<>();
  private final MemoryReservation memory;
  private long endOffset;

  OutputQueue(MemoryBudget budget) {
    memory = new MemoryReservation(budget);
  }

  /** Returns the number of bytes ever added. */
  long getEndOffset() {
    return endOffset;
  }

  boolean isEmpty() {
    return buffers.isEmpty();
  }

  /** Takes ownership of {@code bytes}. */
  void addBytes(byte[] bytes) {
    memory.addBytes(OVERHEAD_BYTES + (long) bytes.length);
    buffers.add(ByteBuffer.wrap(bytes));
    endOffset += bytes.length;
  }

  /** Moves bytes from the head of the queue to {@code target}, and returns their number. */
  int removeBytes(byte[] target) {
    int length = 0;
    while (length < target.length && !buffers.isEmpty()) {
      ByteBuffer head = buffers.element();
      int count = Math.min(target.length - length, head.remaining());
      head.get(target, length, count);
      length += count;
      if (!head.hasRemaining()) {
        memory.addBytes(-OVERHEAD_BYTES - (long) buffers.remove().capacity());
      }
    }
    return length;
  }

  @Override
  public void close() {
    buffers.clear();
    memory.close();
  }
}
