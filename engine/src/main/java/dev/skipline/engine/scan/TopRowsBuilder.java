package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.sort.SortBounds;
import dev.skipline.engine.sort.Sorter;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.part.FileId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first N rows of an order. Workers share one sorter that holds only sort keys and row
 * locations; its N-th row is a filter on later chunks, and the other columns are read at the end
 * for the N rows alone.
 */
final class TopRowsBuilder implements ResultBuilder {
  private static final int MAX_BOUND_KEYS = 2;

  /**
   * Larger results stay in the pieces and the order in which they were read, which saves a copy.
   */
  private static final long MAX_CONCATENATED_BYTES = 8 << 20;

  private record VisitedChunk(FileId segmentId, int chunk, long readPages) {}

  private final ScanOutput.Rows output;
  private final MemoryReservation rowMemory;
  private final List<Expression> keys = new ArrayList<>();
  private final List<VisitedChunk> visitedChunks = new ArrayList<>();

  /** Holds the keys, then the index into {@link #visitedChunks} times 2^32 plus the row. */
  private final Sorter sorter;

  TopRowsBuilder(ScanOutput.Rows output, MemoryBudget memory) {
    this.output = output;
    rowMemory = new MemoryReservation(memory);
    List<SortKey> order = new ArrayList<>();
    for (SortKey key : output.order()) {
      order.add(new SortKey(keys.size(), key.descending(), key.nullsFirst()));
      keys.add(output.columns().get(key.column()));
    }
    List<DataType> types = Vectors.getTypes(keys);
    types.add(DataType.BIGINT);
    sorter = new Sorter(types, order, output.limit(), memory);
  }

  @Override
  public Collector createCollector(ChunkReader reader) {
    return new KeyCollector(reader);
  }

  @Override
  public synchronized List<Batch> buildResult(ChunkReader reader, SegmentSource segments) {
    try (sorter) {
      List<Batch> batches = new ArrayList<>();
      for (Batch sorted : sorter.buildBatches()) {
        batches.addAll(materializeRows(sorted, reader, segments));
      }
      return batches;
    }
  }

  private List<Batch> materializeRows(Batch sorted, ChunkReader reader, SegmentSource segments) {
    long[] unsortedLocations = Vectors.toSortKeys(sorted.getColumn(keys.size()));
    int[] storageOrder =
        RowSorter.sortRows(sorted, List.of(new SortKey(keys.size(), false, false)));
    int[] resultOrder = new int[storageOrder.length];
    Map<Integer, IntArrayList> rowsByChunk = new LinkedHashMap<>();
    for (int i = 0; i < storageOrder.length; i++) {
      long location = unsortedLocations[storageOrder[i]];
      rowsByChunk
          .computeIfAbsent((int) (location >>> 32), _ -> new IntArrayList())
          .add((int) location);
      resultOrder[storageOrder[i]] = i;
    }
    List<ChunkExpression> columns = ChunkExpression.compileAll(output.columns(), reader);
    BlockSplitter splitter = BlockSplitter.forExpressions(columns);
    List<Batch> pieces = new ArrayList<>();
    Map<Integer, SegmentSource.ChunkRows> chunks = new LinkedHashMap<>();
    rowsByChunk.forEach((index, rows) -> {
      VisitedChunk visited = visitedChunks.get(index);
      chunks.put(
          index,
          new SegmentSource.ChunkRows(
              visited.segmentId, visited.chunk, RowBlock.ofRows(rows.toIntArray())));
    });
    Runnable readChunks =
        () ->
            chunks.forEach((index, chunk) ->
                segments.readRows(
                    chunk,
                    output.columns(),
                    segment -> {
                      reader.beginChunk(segment, chunk.chunk());
                      splitter.forEachPiece(
                          chunk.rows(), block -> pieces.add(readPiece(columns, block)));
                      reader.endChunk(visitedChunks.get(index).readPages);
                      return true;
                    }));
    segments.runWithPrefetch(readChunks, chunks.values(), output.columns());
    if (pieces.stream().mapToLong(piece -> piece.estimateCopyBytes(0, piece.rowCount())).sum()
        > MAX_CONCATENATED_BYTES) {
      return pieces;
    }
    return List.of(
        Vectors.concatenateBatches(Vectors.getTypes(output.columns()), pieces)
            .selectRows(resultOrder, resultOrder.length));
  }

  private Batch readPiece(List<ChunkExpression> columns, RowBlock block) {
    List<Vector> vectors = new ArrayList<>(columns.size());
    for (ChunkExpression column : columns) {
      vectors.add(Vectors.compactText(column.readVector(block)));
      rowMemory.addBytes(vectors.getLast().estimateBytes());
    }
    return new Batch(block.getCount(), vectors);
  }

  private synchronized @Nullable Batch findLastRow() {
    return sorter.findLastRow();
  }

  private synchronized void addCandidates(Batch candidates) {
    sorter.addBatch(candidates);
  }

  private synchronized int addVisitedChunk(VisitedChunk chunk) {
    visitedChunks.add(chunk);
    return visitedChunks.size() - 1;
  }

  private synchronized void setVisitedChunk(int index, VisitedChunk chunk) {
    visitedChunks.set(index, chunk);
  }

  private final class KeyCollector implements Collector {
    private final ChunkReader reader;
    private final List<ChunkExpression> keyExpressions;
    private final BlockSplitter splitter;

    KeyCollector(ChunkReader reader) {
      this.reader = reader;
      keyExpressions = ChunkExpression.compileAll(keys, reader);
      splitter = BlockSplitter.forExpressions(keyExpressions);
    }

    @Override
    public @Nullable ChunkFilter findBoundFilter() {
      Batch lastRow = reader.isPruningEnabled() ? findLastRow() : null;
      return lastRow == null ? null : new ChunkFilter(createBound(lastRow, 0), reader);
    }

    /**
     * Returns a superset of the rows that precede {@code lastRow} by the keys from {@code index}.
     */
    private Filter createBound(Batch lastRow, int index) {
      if (index == MAX_BOUND_KEYS
          || !(keys.get(index) instanceof Expression.ColumnReference column)) {
        return Filter.ALL;
      }
      SortKey key = output.order().get(index);
      Filter before =
          new Filter.InDomain(
              column, SortBounds.createDomain(key, lastRow.getColumn(index), false));
      if (index == keys.size() - 1) {
        return before;
      }
      Filter notAfter =
          new Filter.InDomain(column, SortBounds.createDomain(key, lastRow.getColumn(index), true));
      return Filter.allOf(
          List.of(notAfter, Filter.anyOf(List.of(before, createBound(lastRow, index + 1)))));
    }

    @Override
    public void collectRows(FileId segmentId, RowSelection selection) {
      int index = addVisitedChunk(new VisitedChunk(segmentId, reader.getChunk(), 0));
      int rowCount = selection.countRows();
      keyExpressions.forEach(key -> key.prepareChunk(rowCount));
      // Sorting every n-th row first gives a bound that few others pass, whatever the stored order.
      int stride =
          Math.min(64, Integer.highestOneBit((int) Math.sqrt((double) rowCount / output.limit())));
      if (stride >= 4) {
        long pattern = Long.divideUnsigned(-1L, -1L >>> -stride);
        RowSelection sample = selection.getScratch();
        sample.copyFrom(selection);
        sample.retainPattern(pattern);
        sample.forEachBlock(splitter, block -> collectBlock(index, block));
        selection.retainPattern(~pattern);
        ChunkFilter bound = findBoundFilter();
        if (bound != null) {
          selection.retainPages(bound.prunePages(selection.getPages()));
          bound.retainMatches(selection);
        }
      }
      selection.forEachBlock(splitter, block -> collectBlock(index, block));
      setVisitedChunk(index, new VisitedChunk(segmentId, reader.getChunk(), reader.getReadPages()));
    }

    private void collectBlock(int chunkIndex, RowBlock block) {
      List<Vector> columns = new ArrayList<>();
      keyExpressions.forEach(key -> columns.add(key.readVector(block)));
      long[] locations = new long[block.getCount()];
      for (int i = 0; i < locations.length; i++) {
        locations[i] = ((long) chunkIndex << 32) + block.listRows()[i];
      }
      columns.add(LongVector.of(locations));
      addCandidates(new Batch(block.getCount(), columns));
    }
  }
}
