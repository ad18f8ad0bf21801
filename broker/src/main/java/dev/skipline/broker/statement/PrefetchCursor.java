package dev.skipline.broker.statement;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import org.jspecify.annotations.Nullable;

/** Reads the first batch on construction, and keeps it or its failure for the first read. */
final class PrefetchCursor implements BatchCursor {
  private final BatchCursor input;
  private boolean hasPrefetched = true;
  private @Nullable Batch firstBatch;
  private @Nullable RuntimeException failure;

  PrefetchCursor(BatchCursor input) {
    this.input = input;
    try {
      firstBatch = input.readBatch();
    } catch (RuntimeException readFailure) {
      failure = readFailure;
    }
  }

  boolean hasFailed() {
    return failure != null;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (failure != null) {
      throw failure;
    }
    if (!hasPrefetched) {
      return input.readBatch();
    }
    Batch batch = firstBatch;
    hasPrefetched = false;
    firstBatch = null;
    return batch;
  }

  @Override
  public void close() {
    firstBatch = null;
    input.close();
  }
}
