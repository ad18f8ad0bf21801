package dev.skipline.planner.access;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a lookup, whose end it reports. It can read the first ones ahead, so that a failure
 * of the scan is seen before any row has been returned.
 */
final class LookupCursor implements BatchCursor {
  private final BatchCursor source;
  private final MemoryBudget memory;
  private final long limit;
  private @Nullable LookupRecorder recorder;
  private BatchCursor bufferedRows = BatchCursor.of(List.of());
  private long rowCount;
  private boolean isExhausted;

  LookupCursor(BatchCursor source, long limit, MemoryBudget memory) {
    this.source = source;
    this.limit = limit;
    this.memory = memory;
  }

  /** Makes closing this cursor log the query. */
  LookupCursor logTo(@Nullable LookupRecorder newRecorder) {
    recorder = newRecorder;
    return this;
  }

  /** Reads ahead to the end, or to {@link LookupPolicy#MAX_BUFFERED_BYTES}. */
  void bufferRows() {
    List<Batch> batches = new ArrayList<>();
    try {
      for (long byteCount = 0; byteCount < LookupPolicy.MAX_BUFFERED_BYTES; ) {
        Batch batch = readSource();
        if (batch == null) {
          break;
        }
        batches.add(batch);
        byteCount += batch.estimateBytes();
      }
      bufferedRows = new ChargedCursor(batches, memory);
    } catch (RuntimeException failure) {
      source.close();
      throw failure;
    }
  }

  private @Nullable Batch readSource() {
    Batch batch = isExhausted ? null : source.readBatch();
    isExhausted = batch == null;
    rowCount += batch == null ? 0 : batch.rowCount();
    return batch;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = bufferedRows.readBatch();
    return batch != null ? batch : readSource();
  }

  @Override
  public void close() {
    bufferedRows.close();
    source.close();
    if (recorder != null) {
      recorder.logLookups(isExhausted && rowCount < limit ? rowCount : -1);
      recorder = null;
    }
  }
}
