package dev.skipline.broker.dispatch;

import dev.skipline.core.error.SqlException;
import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The progress of one of a {@link Dispatcher}'s tasks. */
final class DispatchedTask<T> {
  final IntArrayList failedNodeIds = new IntArrayList();

  /** The unsent and running requests that have it. */
  final List<Attempt<T>> attempts = new ArrayList<>(1);

  /** Shrinks when chunks are stolen. */
  T value;

  StoredFile file;
  @Nullable SqlException failure;
  boolean isRelocated;
  boolean isDone;

  DispatchedTask(T value, StoredFile file) {
    this.value = value;
    this.file = file;
  }

  boolean needsRequest() {
    return !isDone && attempts.isEmpty();
  }

  boolean isActiveOn(int nodeId) {
    for (Attempt<T> attempt : attempts) {
      if (attempt.node.getId() == nodeId) {
        return true;
      }
    }
    return false;
  }
}
