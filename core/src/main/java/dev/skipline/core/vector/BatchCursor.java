package dev.skipline.core.vector;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A blocking stream of batches for one consumer. Closing it early cancels the remaining work. */
public interface BatchCursor extends AutoCloseable {
  /** Returns the next batch, or null once the complete result has been returned. */
  @Nullable Batch readBatch();

  @Override
  default void close() {}

  static BatchCursor of(List<Batch> batches) {
    Iterator<Batch> iterator = batches.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }
}
