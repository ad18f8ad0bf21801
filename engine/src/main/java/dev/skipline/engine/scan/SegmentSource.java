package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.storage.io.DiskWaitListener;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Gives guarded access to a request's segments and attributes their failures. */
record SegmentSource(Function<FileId, Segment> segments, PrefetchPool prefetchPool) {
  private static final int MAX_PARALLEL_READS = 8;

  record ChunkRows(FileId segmentId, int chunk, RowBlock rows) {}

  /** Runs {@code reader}. Its first wait for the disk starts to prefetch the rows that it reads. */
  void runWithPrefetch(Runnable reader, Collection<ChunkRows> chunks, List<Expression> outputs) {
    DiskWaitListener scheduler = DiskWaitListener.getCurrent();
    DiskWaitListener listener =
        new DiskWaitListener() {
          private boolean hasStarted;

          @Override
          public void beginWait() {
            if (!hasStarted) {
              hasStarted = true;
              var _ =
                  prefetchPool.startTask(
                      () -> prefetchRows(chunks, ChunkPrefetcher.collectColumns(outputs.stream())),
                      () -> {});
            }
            scheduler.beginWait();
          }

          @Override
          public void endWait() {
            scheduler.endWait();
          }
        };
    ScopedValue.where(DiskWaitListener.CURRENT, listener).run(reader);
  }

  /**
   * Brings {@code columns} of some rows into the page cache, by reading them on several threads.
   */
  void prefetchRows(Collection<ChunkRows> chunks, Set<Expression.ColumnReference> columns) {
    Queue<Runnable> reads = new ConcurrentLinkedQueue<>();
    chunks.forEach(chunk -> columns.forEach(column -> reads.add(() -> readRows(chunk, column))));
    Runnable drainReads =
        () -> {
          for (Runnable read = reads.poll(); read != null; read = reads.poll()) {
            read.run();
          }
        };
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    while (tasks.size() + 1 < Math.min(MAX_PARALLEL_READS, reads.size())) {
      tasks.add(prefetchPool.startTask(drainReads, () -> {}));
    }
    drainReads.run();
    tasks.forEach(PrefetchPool::awaitTask);
  }

  private void readRows(ChunkRows chunk, Expression.ColumnReference column) {
    var _ =
        readSegment(
            chunk.segmentId,
            segment ->
                segment
                    .openColumn(chunk.chunk, column.column(), column.type())
                    .readVector(chunk.rows.listRows(), chunk.rows.getCount()));
  }

  <T> T readSegment(FileId id, Function<Segment, T> reader) {
    try {
      Segment segment = segments.apply(id);
      return segment.readGuarded(() -> reader.apply(segment));
    } catch (SqlException | UncheckedIOException failure) {
      SqlException error = SqlException.from(failure);
      throw switch (error.getState()) {
        case DATA_CORRUPTED, UNDEFINED_FILE, IO_ERROR -> new SegmentException(id, error);
        default -> error;
      };
    }
  }
}
