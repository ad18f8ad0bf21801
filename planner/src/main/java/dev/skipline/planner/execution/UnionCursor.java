package dev.skipline.planner.execution;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads its inputs one after another. */
final class UnionCursor implements BatchCursor {
  private final Deque<BatchCursor> inputs;

  UnionCursor(List<BatchCursor> inputs) {
    this.inputs = new ArrayDeque<>(inputs);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!inputs.isEmpty()) {
      Batch batch = inputs.getFirst().readBatch();
      if (batch != null) {
        return batch;
      }
      inputs.removeFirst().close();
    }
    return null;
  }

  @Override
  public void close() {
    inputs.forEach(BatchCursor::close);
  }
}
