package dev.skipline.broker.dispatch;

import dev.skipline.core.error.SqlException;
import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The progress of one of a {@link Dispatcher}'s tasks. */
final class DispatchedTask<T> {
  final IntArrayList failedNodeIds = new IntArrayList();
  final IntArrayList activeNodeIds = new IntArrayList(1);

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
    return !isDone && activeNodeIds.isEmpty();
  }
}
