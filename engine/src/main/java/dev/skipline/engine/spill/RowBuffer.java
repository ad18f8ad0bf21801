package dev.skipline.engine.spill;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Batches that an operator holds in memory, charged at the size of their concatenation. */
public final class RowBuffer implements AutoCloseable {
  private final List<DataType> types;
  private final MemoryReservation memory;
  private final List<Batch> batches = new ArrayList<>();
  private long rowCount;
  private long byteCount;

  public RowBuffer(List<DataType> types, MemoryBudget budget) {
    this.types = types;
    memory = new MemoryReservation(budget);
  }

  public void addBatch(Batch batch) {
    Batch compact =
        new Batch(
            batch.rowCount(),
            batch.columns().stream()
                .map(column -> UnboxedDecimals.unboxValues(Vectors.compactText(column)))
                .toList());
    // A row without columns still takes an entry in every array that an operator builds.
    byteCount +=
        Math.max(compact.estimateBytes(), compact.estimateCopyBytes(0, compact.rowCount()))
            + (long) Integer.BYTES * batch.rowCount();
    memory.setBytes(byteCount);
    batches.add(compact);
    rowCount += batch.rowCount();
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Empties the buffer. The result stays charged until the next change of the buffer. */
  public Batch drainRows() {
    Batch rows = batches.size() == 1 ? batches.getFirst() : concatenateRows();
    batches.clear();
    rowCount = 0;
    byteCount = 0;
    return rows;
  }

  private Batch concatenateRows() {
    memory.checkAvailable(byteCount);
    return Vectors.concatenateBatches(types, batches);
  }

  /** Empties the buffer without a copy. */
  public void drainBatches(Consumer<Batch> consumer) {
    List<Batch> drained = List.copyOf(batches);
    close();
    drained.forEach(consumer);
  }

  /** Empties the buffer, which stays usable. */
  @Override
  public void close() {
    batches.clear();
    rowCount = 0;
    byteCount = 0;
    memory.close();
  }
}
