package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.DiskWaitListener;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.ReadPlan;
import dev.skipline.storage.segment.Segment;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Gives guarded access to a request's segments and attributes their failures. */
record SegmentSource(
    Function<FileId, Segment> segments, PrefetchPool prefetchPool, ScanContext context) {
  private static final int MAX_PARALLEL_READS = 8;

  record ChunkRows(FileId segmentId, int chunk, RowBlock rows) {
    ReadPlan createPlan(int[] columnIds) {
      BitSet chunks = new BitSet();
      chunks.set(chunk);
      long pages = 0;
      int[] rowIndexes = rows.listRows();
      for (int index = 0; index < rows.getCount(); index++) {
        pages |= 1L << (rowIndexes[index] / ColumnChunk.PAGE_ROWS);
      }
      return new ReadPlan(columnIds, chunks, pages);
    }
  }

  /** Runs {@code task} on another thread, as part of this request. */
  CompletableFuture<?> startPrefetch(Runnable task, DiskWaitListener listener) {
    return prefetchPool.startTask(
        () ->
            context.callBound(() -> {
              task.run();
              return true;
            }),
        listener);
  }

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
                  startPrefetch(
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
    int[] columnIds = ChunkPrefetcher.listIds(columns);
    // Small column chunks come first and whole, since adjacent ones share a read.
    chunks.forEach(chunk ->
        reads.add(() ->
            readSegment(
                chunk.segmentId,
                segment -> {
                  segment.prefetchColumns(chunk.createPlan(columnIds));
                  return true;
                })));
    runConcurrently(reads);
    chunks.forEach(chunk -> columns.forEach(column -> reads.add(() -> readColumn(chunk, column))));
    runConcurrently(reads);
  }

  /** Runs {@code reader}, which evaluates {@code outputs} for the rows of {@code chunk}. */
  <T> T readRows(ChunkRows chunk, List<Expression> outputs, Function<Segment, T> reader) {
    return ScopedValue.where(
            ReadPlan.CURRENT,
            () ->
                chunk.createPlan(
                    ChunkPrefetcher.listIds(ChunkPrefetcher.collectColumns(outputs.stream()))))
        .call(() -> readSegment(chunk.segmentId, reader));
  }

  private void runConcurrently(Queue<Runnable> reads) {
    Runnable drainReads =
        () -> {
          for (Runnable read = reads.poll(); read != null; read = reads.poll()) {
            read.run();
          }
        };
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    while (tasks.size() + 1 < Math.min(MAX_PARALLEL_READS, reads.size())) {
      tasks.add(startPrefetch(drainReads, () -> {}));
    }
    drainReads.run();
    tasks.forEach(PrefetchPool::awaitTask);
  }

  private void readColumn(ChunkRows chunk, Expression.ColumnReference column) {
    var _ =
        readSegment(
            chunk.segmentId,
            segment -> {
              ColumnChunk values = segment.openColumn(chunk.chunk, column.column(), column.type());
              new BlockSplitter(List.of(values::estimateTextBytes))
                  .forEachPiece(
                      chunk.rows,
                      block -> {
                        // The result is dropped at once, so it only has to fit.
                        TaskMemory.chargeBuffer(
                            values.estimateTextBytes(block.getFirstRow(), block.getLastRow() + 1));
                        var _ = values.readVector(block.listRows(), block.getCount());
                      });
              return true;
            });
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
