package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.storage.part.FileId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the result of one result group from the chunks that one or more workers scan. */
interface ResultBuilder {
  /** One worker's contribution. */
  interface Collector {
    /** Consumes the selected rows, at least one, of the reader's current chunk. */
    void collectRows(FileId segmentId, RowSelection selection);

    /** Returns a filter that passes every row that could still change the result. */
    default @Nullable ChunkFilter findBoundFilter() {
      return null;
    }

    /** Hands the contribution to the builder. */
    default void flushRows() {}
  }

  Collector createCollector(ChunkReader reader);

  /** Whether no further chunk can change the result. */
  default boolean isComplete() {
    return false;
  }

  /** Whether the scan must stop with {@code ScanResult.exceedsGroupLimit}. */
  default boolean exceedsGroupLimit() {
    return false;
  }

  /** Returns the result, once every collector has been flushed. */
  List<Batch> buildResult(ChunkReader reader, SegmentSource segments);
}
