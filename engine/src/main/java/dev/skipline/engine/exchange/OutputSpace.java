package dev.skipline.engine.exchange;

import dev.skipline.engine.spill.SpillSpace;
import java.util.concurrent.atomic.AtomicLong;

/** The heap and disk that task outputs share. Thread-safe. */
public final class OutputSpace {
  private final SpillSpace spillSpace;
  private final long maxMemoryBytes;
  private final AtomicLong memoryBytes = new AtomicLong();

  /** Outputs spill once they hold over {@code maxMemoryBytes} of heap together. */
  public OutputSpace(SpillSpace spillSpace, long maxMemoryBytes) {
    this.spillSpace = spillSpace;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  public SpillSpace getSpillSpace() {
    return spillSpace;
  }

  boolean isMemoryFull() {
    return memoryBytes.get() > maxMemoryBytes;
  }

  void addMemoryBytes(long bytes) {
    memoryBytes.addAndGet(bytes);
  }
}
