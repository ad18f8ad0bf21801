package dev.skipline.core.vector;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A computed result that keeps each batch charged until the one after it is read. */
public final class ChargedCursor implements BatchCursor {
  private final Deque<Batch> batches;
  private final MemoryReservation memory;
  private long currentBytes;

  public ChargedCursor(List<Batch> batches, MemoryBudget budget) {
    this.batches = new ArrayDeque<>(batches);
    memory = new MemoryReservation(budget);
    long byteCount = 0;
    for (Batch batch : batches) {
      byteCount += batch.estimateOwnBytes();
    }
    memory.setBytes(byteCount);
  }

  @Override
  public @Nullable Batch readBatch() {
    memory.addBytes(-currentBytes);
    Batch batch = batches.pollFirst();
    currentBytes = batch == null ? 0 : batch.estimateOwnBytes();
    return batch;
  }

  @Override
  public void close() {
    batches.clear();
    currentBytes = 0;
    memory.close();
  }
}
