package dev.skipline.engine.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.WindowSlicing;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.engine.sort.WindowSort;
import dev.skipline.engine.spill.RowBuffer;
import dev.skipline.engine.spill.SpillFile;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes window functions on one partition that does not fit in memory, or on one task's slice of
 * it. The first pass writes it to disk, counts its rows and computes the aggregates of the whole
 * partition. The second evaluates slices, each with the neighboring rows that its frames reach and
 * the aggregate states of all rows before those.
 */
final class SpilledWindowPartition implements BatchCursor {
  private final List<Plan.Window> windows;
  private final List<ColumnReference> columns;

  private final List<SortKey> order;
  private final OperatorContext context;
  private final SpillFile file;
  private final WindowSlice.@Nullable Boundary boundary;
  private final MemoryReservation blockMemory;
  private final Deque<Supplier<Batch>> blocks = new ArrayDeque<>();
  private final RowBuffer buffer;
  private final int marginRows;

  /** Whether a function reads peer groups, which slices then must not split. */
  private final boolean readsPeers;

  private final Map<Plan.Window, PrefixAggregate> totals = new HashMap<>();
  private final Map<Plan.Window, PrefixAggregate> prefixes = new HashMap<>();
  private final Map<Plan.Window, Vector> totalValues = new HashMap<>();
  private long rowCount;
  private @Nullable Batch firstRow;
  private @Nullable Batch lastRow;

  // The rows of the partition before the buffer, and the leading rows of the buffer already
  // returned.
  private long droppedRowCount;
  private int returnedRowCount;

  private long returnedPeerGroupCount;

  /**
   * Takes rows in the form of {@code sort}.
   *
   * @param boundary set if other tasks have some rows of the partition
   */
  SpilledWindowPartition(
      WindowSort sort, WindowSlice.@Nullable Boundary boundary, OperatorContext context) {
    windows = sort.windows();
    order = sort.order();
    this.boundary = boundary;
    this.context = context;
    columns = sort.getInput().outputs();
    file = context.spillSpace().createFile();
    buffer = new RowBuffer(sort.getTypes(), context.memory());
    blockMemory = new MemoryReservation(context.memory());
    marginRows = (int) WindowSlicing.findMargin(windows);
    readsPeers = windows.stream().anyMatch(window -> WindowSlicing.readsPeers(window.call()));
    for (Plan.Window window : windows) {
      if (WindowSlicing.isPrefixAggregate(window)) {
        (WindowSlicing.isWholePartition(window.call()) ? totals : prefixes)
            .put(window, new PrefixAggregate(window, columns, context));
      }
    }
    if (boundary != null) {
      resumeAt(boundary);
    }
  }

  private void resumeAt(WindowSlice.Boundary start) {
    PartitionSummary preceding = start.preceding();
    rowCount = start.whole().rowCount();
    totals.forEach(
        (window, total) -> total.mergeStates(start.whole().states().get(windows.indexOf(window))));
    prefixes.forEach(
        (window, prefix) -> prefix.mergeStates(preceding.states().get(windows.indexOf(window))));
    buffer.addBatch(preceding.tail());
    returnedRowCount = preceding.tail().rowCount();
    droppedRowCount = preceding.rowCount() - returnedRowCount;
    returnedPeerGroupCount = preceding.peerGroupCount();
  }

  /** Adds the next rows of the partition. All must be added before the first read. */
  void addRows(Batch rows) {
    if (rows.rowCount() == 0) {
      return;
    }
    if (boundary == null) {
      rowCount += rows.rowCount();
      firstRow = firstRow == null ? copyInputRow(rows, 0) : firstRow;
      lastRow = copyInputRow(rows, rows.rowCount() - 1);
      totals.values().forEach(total -> total.addRows(rows));
    }
    if (boundary == null || context.shouldSpill(blockMemory.getUsedBytes())) {
      SpillFile.Block block = file.appendBatch(rows);
      blocks.add(() -> file.readBatch(block));
    } else {
      blockMemory.addBytes(rows.estimateBytes());
      blocks.add(() -> rows);
    }
  }

  private Batch copyInputRow(Batch rows, int row) {
    return Vectors.compactText(
        new Batch(1, rows.sliceRows(row, 1).columns().subList(0, columns.size())));
  }

  @Override
  public @Nullable Batch readBatch() {
    if (blocks.isEmpty()) {
      return null;
    }
    // Doubling bounds the work for rows that wait, such as those of a large peer group.
    long targetRowCount = 2 * buffer.getRowCount();
    do {
      buffer.addBatch(blocks.removeFirst().get());
    } while (!blocks.isEmpty() && buffer.getRowCount() < targetRowCount);
    int end = (int) buffer.getRowCount();
    if (blocks.isEmpty() && boundary != null) {
      buffer.addBatch(boundary.followingRows());
    }
    Batch rows = buffer.drainRows();
    SortedRuns peers = SortedRuns.of(rows, order);

    if (!blocks.isEmpty()) {
      end = Math.max(returnedRowCount, end - marginRows - 1);
      end = readsPeers ? peers.getStart(end) : end;
    }
    Batch result = end == returnedRowCount ? rows.sliceRows(0, 0) : evaluateSlice(rows, peers, end);
    int dropCount = Math.max(0, end - marginRows);
    prefixes.values().forEach(prefix -> prefix.addRows(rows.sliceRows(0, dropCount)));
    buffer.addBatch(rows.sliceRows(dropCount, rows.rowCount() - dropCount));
    droppedRowCount += dropCount;
    returnedRowCount = end - dropCount;
    return result;
  }

  private Batch evaluateSlice(Batch rows, SortedRuns peers, int end) {
    int count = end - returnedRowCount;
    long droppedPeerGroupCount = returnedPeerGroupCount - peers.runOfRow()[returnedRowCount];
    returnedPeerGroupCount = droppedPeerGroupCount + peers.runOfRow()[end - 1] + 1;
    Batch inputs = new Batch(rows.rowCount(), rows.columns().subList(0, columns.size()));
    var functions =
        new WindowFunctions(
            inputs,
            columns,
            SortedRuns.of(rows, List.of()),
            peers,
            new WindowFunctions.Slice(
                droppedRowCount, droppedPeerGroupCount, rowCount - rows.rowCount()),
            context);
    List<Vector> results = new ArrayList<>(inputs.sliceRows(returnedRowCount, count).columns());
    for (Plan.Window window : windows) {
      if (WindowSlicing.readsPartitionEdge(window.call())) {
        Batch edgeRow = window.call().kind() == WindowCall.Kind.FIRST_VALUE ? firstRow : lastRow;
        results.add(
            functions
                .selectEdgeValues(window.call(), requireNonNull(edgeRow))
                .sliceRows(returnedRowCount, count));
        continue;
      }
      PrefixAggregate total = totals.get(window);
      PrefixAggregate prefix = prefixes.get(window);
      results.add(
          total != null
              ? totalValues
                  .computeIfAbsent(window, _ -> total.buildResult())
                  .selectRows(new int[count], count)
              : functions
                  .computeResult(
                      window.call(),
                      window.result().type(),
                      prefix == null ? List.of() : prefix.copyStates())
                  .sliceRows(returnedRowCount, count));
    }
    return new Batch(count, results);
  }

  @Override
  public void close() {
    Iterables.concat(totals.values(), prefixes.values()).forEach(PrefixAggregate::close);
    buffer.close();
    blockMemory.close();
    file.close();
  }
}
