package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.Progress;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.GroupFilter;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.vector.LongBounds;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.DiskWaitListener;
import dev.skipline.storage.part.KeyHash;
import dev.skipline.storage.segment.ReadPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link KeyedScan} for one of its {@link KeyRanges} after another. A range's groups fit the
 * CPU cache, and are final once the range has been read in all days. Several threads may each read
 * a cursor of their own.
 */
public final class KeyedAggregation implements AutoCloseable {

  private static final int MAX_ADDED_BLOCK_ROWS = 4096;

  private static final DiskWaitListener SCHEDULER =
      new DiskWaitListener() {
        @Override
        public void beginWait() {
          CpuScheduler.beginWait();
        }

        @Override
        public void endWait() {
          CpuScheduler.endWait();
        }
      };

  private final KeyedScan keyed;
  private final SegmentSource segments;
  private final ScanContext context;

  /** Null unless the groups of {@link KeyedScan#settledScans} are cached. */
  private final SettledGroupsCache.@Nullable Entry settled;

  /** The scans that {@link #settled} does not answer, and their chunks. */
  private final List<SegmentScan> scans;

  private final KeyRanges ranges;
  private final Progress progress;
  private final List<ColumnReference> inputColumns;
  private final MemoryReservation inputMemory;

  /** The rows that {@link #addRows} has added to each range. */
  private final List<List<Batch>> inputByRange = new ArrayList<>();

  private final AtomicInteger nextRange = new AtomicInteger();
  private final AtomicReference<ScanStatistics> statistics =
      new AtomicReference<>(ScanStatistics.ZERO);

  KeyedAggregation(
      KeyedScan keyed, SegmentSource segments, SettledGroupsCache cache, Progress progress) {
    this.progress = progress;
    this.keyed = keyed;
    this.segments = segments;
    context = segments.context();
    settled = cache.acquireEntry(keyed, this::divideSettledChunks);
    scans =
        settled == null
            ? Stream.concat(keyed.settledScans().stream(), keyed.scans().stream()).toList()
            : keyed.scans();
    try {
      ranges =
          settled == null
              ? KeyRanges.divideChunks(describeChunks(scans), keyed.rangeRowCount())
              : settled.ranges.withChunks(describeChunks(scans));
    } catch (RuntimeException | Error failure) {
      releaseSettled();
      throw failure;
    }
    progress.expectSteps(ranges.getCount());
    inputColumns = KeyedScan.listInputColumns(keyed.groups());
    inputMemory = new MemoryReservation(context.getMemory());
    while (inputByRange.size() < ranges.getCount()) {
      inputByRange.add(new ArrayList<>());
    }
  }

  private List<KeyRanges.Chunk> describeChunks(List<SegmentScan> described) {
    return callBound(() -> KeyRanges.describeChunks(described, keyed.key(), segments));
  }

  private KeyRanges divideSettledChunks() {
    List<KeyRanges.Chunk> chunks = describeChunks(keyed.settledScans());
    long otherCount = keyed.scans().stream().mapToLong(scan -> scan.chunks().length).sum();
    return KeyRanges.divideChunks(
        chunks, keyed.rangeRowCount() * chunks.size() / (1 + chunks.size() + otherCount));
  }

  private void releaseSettled() {
    if (settled != null) {
      settled.close();
    }
  }

  private <T> T callBound(Supplier<T> work) {
    return ScopedValue.where(DiskWaitListener.CURRENT, SCHEDULER)
        .call(() -> context.callBound(work));
  }

  /** Returns what ends the work of all cursors within a chunk. */
  public Cancellation getCancellation() {
    return context.getCancellation();
  }

  public int getRangeCount() {
    return ranges.getCount();
  }

  /**
   * Adds those of {@code rows}, which have the {@link KeyedScan#listInputColumns}, that belong to
   * the bucket. No cursor may be open yet.
   */
  public void addRows(BatchCursor rows) {
    List<Batch> pending = new ArrayList<>();
    long rowCount = 0;
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      inputMemory.addBytes(batch.estimateBytes());
      pending.add(batch);
      rowCount += batch.rowCount();
      // Each range gets batches of a useful size.
      if (rowCount >= Math.min(1 << 18, 256L * ranges.getCount())) {
        divideRows(pending);
        rowCount = 0;
      }
    }
    divideRows(pending);
  }

  /** Moves the rows of {@code batches} to their ranges. */
  private void divideRows(List<Batch> batches) {
    Batch rows = Vectors.concatenateBatches(Vectors.getTypes(inputColumns), batches);
    batches.clear();
    LongVector keys = (LongVector) rows.getColumn(inputColumns.indexOf(keyed.key()));
    IntArrayList[] rowsByRange = new IntArrayList[ranges.getCount()];
    Arrays.setAll(rowsByRange, _ -> new IntArrayList());
    for (int row = 0; row < rows.rowCount(); row++) {
      int hash = keys.isNull(row) ? 0 : KeyHash.hashNumber(keys.values()[row]);
      if (hash >= keyed.startHash() && hash < keyed.endHash()) {
        rowsByRange[keys.isNull(row) ? 0 : ranges.findRange(keys.values()[row])].add(row);
      }
    }
    for (int range = 0; range < rowsByRange.length; range++) {
      int[] selected = rowsByRange[range].toIntArray();
      for (int from = 0; from < selected.length; from += MAX_ADDED_BLOCK_ROWS) {
        int to = Math.min(selected.length, from + MAX_ADDED_BLOCK_ROWS);
        inputByRange
            .get(range)
            .add(rows.selectRows(Arrays.copyOfRange(selected, from, to), to - from));
      }
    }
  }

  /**
   * Returns one thread's share of the result.
   *
   * @param isTransient whether a batch need only be valid until the next read
   */
  public BatchCursor openCursor(boolean isTransient) {
    return new RangeCursor(isTransient);
  }

  /** Makes every cursor end after its current range. */
  public void discardRemaining() {
    nextRange.set(ranges.getCount());
  }

  /** Returns what the closed cursors have read. */
  public ScanStatistics getStatistics() {
    return requireNonNull(statistics.get()).withDiskUsage(context.getDisk().getUsage());
  }

  @Override
  public void close() {
    inputMemory.close();
    releaseSettled();
  }

  private final class RangeCursor implements BatchCursor {
    private final ChunkReader reader = new ChunkReader(context);
    private final Aggregator aggregator = new Aggregator(keyed.groups(), context.getMemory());
    private final GroupFilter groupFilter = new GroupFilter(keyed.conjuncts());
    private final RowSelection selection = new RowSelection();
    private final IdentityHashMap<Filter, ChunkFilter> filters = new IdentityHashMap<>();
    private final boolean isTransient;

    /** The unread groups of the last range. */
    private BatchCursor results = BatchCursor.of(List.of());

    private boolean isClosed;

    /** Null unless the key of the index is a group key. */
    private final @Nullable RunAggregator runs =
        keyed.groups().keys().contains(keyed.key()) ? new RunAggregator(aggregator, reader) : null;

    /**
     * The partials of the ranges so far if the scan counts its key; null once they are returned.
     */
    private @Nullable Aggregator counts =
        KeyedScan.countsKey(keyed.groups(), keyed.key())
            ? new Aggregator(KeyedScan.replaceSets(keyed.groups()), context.getMemory())
            : null;

    RangeCursor(boolean isTransient) {
      this.isTransient = isTransient;
    }

    @Override
    public @Nullable Batch readBatch() {
      return callBound(this::readResults).orElse(null);
    }

    private Optional<Batch> readResults() {
      while (true) {
        Batch batch = results.readBatch();
        if (batch != null) {
          return Optional.of(batch);
        }
        int range = nextRange.getAndIncrement();
        if (range < ranges.getCount()) {
          progress.addSteps(1);
          results = aggregateRange(range);
        } else if (counts == null) {
          return Optional.empty();
        } else {
          try (Aggregator finished = counts) {
            counts = null;
            results = BatchCursor.of(finished.buildPartialBatches());
          }
        }
      }
    }

    private BatchCursor aggregateRange(int range) {
      List<Batch> settledPartials = settled == null ? List.of() : readSettled(settled, range);
      aggregateChunks(scans, ranges, range);
      settledPartials.forEach(aggregator::mergePartialWithScratch);
      for (Batch rows : inputByRange.set(range, List.of())) {
        aggregator.addInput(id -> rows.getColumn(findInputIndex(id)), rows.rowCount());
      }
      if (counts == null) {
        return groupFilter.openMatches(aggregator, isTransient);
      }
      if (aggregator.getGroupCount() > 0) {
        counts.mergePartial(aggregator.buildCountedPartial());
      }
      return BatchCursor.of(List.of());
    }

    private List<Batch> readSettled(SettledGroupsCache.Entry entry, int range) {
      List<Batch> partials = entry.findPartials(range);
      if (partials == null) {
        aggregateChunks(keyed.settledScans(), entry.ranges, range);
        partials = aggregator.buildPartialBatches(Aggregator.TRANSIENT_BATCH_ROWS);
        entry.addPartials(range, partials);
      }
      return partials;
    }

    /** Replaces the groups with those of one range of {@code source}, which divides the scans. */
    private void aggregateChunks(List<SegmentScan> sourceScans, KeyRanges source, int range) {
      aggregator.clearGroups();
      long minKey = source.getMinKey(range);
      long maxKey = source.getMaxKey(range);
      if (runs != null) {
        LongBounds bounds = source.findKeyBounds(range);
        aggregator.expectSortedRows(
            keyed.groups().keys().indexOf(keyed.key()), bounds.min(), bounds.max());
        runs.clearDictionaries();
      }
      Map<Integer, List<KeyRanges.Chunk>> chunksByScan =
          source.listChunks(range).stream()
              .collect(
                  Collectors.groupingBy(
                      KeyRanges.Chunk::scanIndex, TreeMap::new, Collectors.toList()));
      ChunkAggregator chunkAggregator =
          runs == null ? new ChunkAggregator(aggregator, reader) : null;
      ChunkFilter keyFilter =
          new ChunkFilter(
              new Filter.InDomain(keyed.key(), LongDomain.ofRange(minKey, maxKey)), reader);
      chunksByScan.forEach((scanIndex, scanChunks) -> {
        SegmentScan scan = sourceScans.get(scanIndex);
        segments.readSegment(
            scan.segment(),
            segment -> {
              for (KeyRanges.Chunk chunk : scanChunks) {
                ScopedValue.where(ReadPlan.CURRENT, () -> createReadPlan(chunk))
                    .run(() -> {
                      reader.beginChunk(segment, chunk.index());
                      boolean isInside = minKey <= chunk.minKey() && chunk.maxKey() <= maxKey;
                      addChunk(isInside ? null : keyFilter, scan, chunkAggregator);
                      reader.endChunk(0);
                    });
              }
              return true;
            });
      });
      if (chunkAggregator != null) {
        chunkAggregator.flushStates();
      }
    }

    private void addChunk(
        @Nullable ChunkFilter keyFilter,
        SegmentScan scan,
        @Nullable ChunkAggregator chunkAggregator) {
      Cancellation.checkCurrent();
      ChunkFilter filter =
          filters.computeIfAbsent(scan.filter(), rowFilter -> new ChunkFilter(rowFilter, reader));
      int rowCount = reader.getRowCount();
      long pages = ColumnChunk.getAllPages(rowCount);
      selection.selectPages(
          filter.prunePages(keyFilter == null ? pages : keyFilter.prunePages(pages)), rowCount);
      selection.removeDeletedRows(scan.deletedRows(), reader.getChunk());
      if (keyFilter != null) {
        keyFilter.retainMatches(selection);
      }
      filter.retainMatches(selection);
      if (selection.isEmpty()) {
        return;
      }
      reader.setSelectedPages(selection.getPages());
      if (runs == null) {
        requireNonNull(chunkAggregator).addRows(selection);
      } else {
        runs.addRows(selection);
      }
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        statistics.accumulateAndGet(reader.getStatistics(), ScanStatistics::plus);
        aggregator.close();
        if (counts != null) {
          counts.close();
        }
        reader.close();
      }
    }
  }

  private int findInputIndex(int columnId) {
    return Iterables.indexOf(inputColumns, column -> column.column() == columnId);
  }

  private ReadPlan createReadPlan(KeyRanges.Chunk chunk) {
    BitSet chunks = new BitSet();
    chunks.set(chunk.index());
    return new ReadPlan(
        inputColumns.stream().mapToInt(ColumnReference::column).toArray(),
        chunks,
        ReadPlan.ALL_PAGES);
  }
}
