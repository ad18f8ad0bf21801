package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.disk.DiskAccount;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.segment.ReadPlan;
import dev.skipline.storage.segment.Segment;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates whole segments on the calling thread, for work that is no query. It passes on its
 * groups whenever they reach a size, so a key may occur more than once.
 */
public final class GroupScanner implements AutoCloseable {
  /** The group IDs of pending chunks take at most this fraction of {@code maxGroupBytes}. */
  private static final int PENDING_BYTES_DIVISOR = 16;

  private final ScanOutput output;
  private final long maxGroupBytes;
  private final Consumer<List<Batch>> consumer;
  private final ScanContext context;
  private final ChunkReader reader;
  private @Nullable ColumnwiseAggregator chunkAggregator;

  /**
   * Creates a scanner.
   *
   * @param output {@code Groups} or {@code MergedGroups}
   * @param consumer receives partial batches
   */
  public GroupScanner(
      ScanOutput output, long maxGroupBytes, MemoryBudget memory, Consumer<List<Batch>> consumer) {
    this.output = output;
    this.maxGroupBytes = maxGroupBytes;
    this.consumer = consumer;
    context = new ScanContext(true, memory, DiskAccount.getCurrent());
    reader = new ChunkReader(context);
  }

  /** Returns what ends {@link #addSegment} within a chunk. */
  public Cancellation getCancellation() {
    return context.getCancellation();
  }

  /**
   * Adds the rows that pass {@code filter}, without {@code deletedRows}. It calls {@code
   * beforeChunk}, which may throw.
   */
  public void addSegment(
      Segment segment, Filter filter, @Nullable DeletedRows deletedRows, Runnable beforeChunk) {
    ChunkFilter chunkFilter = context.callBound(() -> new ChunkFilter(filter, reader));
    for (int nextChunk = 0; nextChunk < segment.getChunkCount(); ) {
      int firstChunk = nextChunk;
      nextChunk =
          context.callBound(() ->
              ReadPlan.readAllRows(
                  segment,
                  () -> addChunks(segment, firstChunk, chunkFilter, deletedRows, beforeChunk)));
      if (requireNonNull(chunkAggregator).estimateBytes() >= maxGroupBytes) {
        flushGroups();
      }
    }
  }

  /** Adds consecutive chunks as far as memory allows, and returns the index after the last. */
  private int addChunks(
      Segment segment,
      int firstChunk,
      ChunkFilter filter,
      @Nullable DeletedRows deletedRows,
      Runnable beforeChunk) {

    if (chunkAggregator == null) {
      chunkAggregator = new ColumnwiseAggregator(output, reader, context.getMemory());
    }
    int chunk = firstChunk;
    do {
      beforeChunk.run();
      reader.beginChunk(segment, chunk);
      int rowCount = reader.getRowCount();
      RowSelection selection = new RowSelection();
      selection.selectPages(filter.prunePages(ColumnChunk.getAllPages(rowCount)), rowCount);
      selection.removeDeletedRows(deletedRows, chunk);
      filter.retainMatches(selection);
      if (!selection.isEmpty()) {
        chunkAggregator.addChunk(selection);
      }
      reader.endChunk(0);
    } while (++chunk < segment.getChunkCount()
        && chunkAggregator.estimateBytes() < maxGroupBytes
        && chunkAggregator.getPendingBytes() < maxGroupBytes / PENDING_BYTES_DIVISOR);
    chunkAggregator.aggregateChunks(segment, beforeChunk);
    return chunk;
  }

  /** Passes on the groups so far, if there are any. */
  public void flushGroups() {
    if (chunkAggregator == null) {
      return;
    }
    List<Batch> batches;
    try (ColumnwiseAggregator finished = chunkAggregator) {
      chunkAggregator = null;
      batches = context.callBound(finished::buildPartialBatches);
    }
    if (!batches.isEmpty()) {
      consumer.accept(batches);
    }
  }

  @Override
  public void close() {
    if (chunkAggregator != null) {
      chunkAggregator.close();
    }
    reader.close();
  }
}
