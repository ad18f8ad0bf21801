package dev.skipline.engine.operator;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.WindowSlicing;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.engine.sort.WindowSort;
import dev.skipline.engine.vector.Vectors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What window functions on other rows need to know of consecutive sorted rows of one partition.
 *
 * @param head the first rows: one, and as many more as a frame reaches
 * @param tail the last rows, as many as a frame reaches
 * @param states for each window, its aggregate's partials of the rows before {@code tail}
 */
public record PartitionSummary(
    long rowCount, long peerGroupCount, Batch head, Batch tail, List<List<Batch>> states) {
  /** Summarizes rows in their order. No peer group may span two summaries that are added. */
  static final class Builder implements AutoCloseable {
    private final WindowSort sort;
    private final int marginRows;
    private final Map<Plan.Window, PrefixAggregate> aggregates = new HashMap<>();
    private long rowCount;
    private long peerGroupCount;
    private Batch head;
    private Batch tail;
    private @Nullable Batch lastRow;

    Builder(WindowSort sort, OperatorContext context) {
      this.sort = sort;
      marginRows = (int) WindowSlicing.findMargin(sort.windows());
      head = Vectors.concatenateBatches(sort.getTypes(), List.of());
      tail = head;
      for (Plan.Window window : sort.windows()) {
        if (WindowSlicing.isPrefixAggregate(window)) {
          aggregates.put(window, new PrefixAggregate(window, sort.getInput().outputs(), context));
        }
      }
    }

    void addRows(Batch rows) {
      if (rows.rowCount() == 0) {
        return;
      }
      boolean continuesPeerGroup =
          lastRow != null && RowComparator.compareRows(lastRow, 0, rows, 0, sort.order()) == 0;
      peerGroupCount +=
          SortedRuns.of(rows, sort.order()).runOfRow()[rows.rowCount() - 1]
              + (continuesPeerGroup ? 0 : 1);
      lastRow = rows.sliceRows(rows.rowCount() - 1, 1);
      rowCount += rows.rowCount();
      extendHead(rows);
      extendTail(rows, marginRows);
    }

    void addSummary(PartitionSummary summary) {
      rowCount += summary.rowCount;
      peerGroupCount += summary.peerGroupCount;
      extendHead(summary.head);
      if (summary.rowCount > summary.tail.rowCount()) {
        extendTail(tail.sliceRows(0, 0), 0);
        aggregates.forEach((window, aggregate) ->
            aggregate.mergeStates(summary.states.get(sort.windows().indexOf(window))));
      }
      extendTail(summary.tail, marginRows);
    }

    private void extendHead(Batch rows) {
      int count = Math.min(rows.rowCount(), marginRows + 1 - head.rowCount());
      head = count == 0 ? head : concatenate(head, rows.sliceRows(0, count));
    }

    private void extendTail(Batch rows, int maxRowCount) {
      Batch joined = tail.rowCount() == 0 ? rows : concatenate(tail, rows);
      int droppedCount = Math.max(0, joined.rowCount() - maxRowCount);
      aggregates
          .values()
          .forEach(aggregate -> aggregate.addRows(joined.sliceRows(0, droppedCount)));
      tail = joined.sliceRows(droppedCount, joined.rowCount() - droppedCount);
    }

    private Batch concatenate(Batch first, Batch second) {
      return Vectors.concatenateBatches(sort.getTypes(), List.of(first, second));
    }

    /** Without {@code keepsTail}, the states cover all rows. It may be called once. */
    PartitionSummary build(boolean keepsTail) {
      extendTail(tail.sliceRows(0, 0), keepsTail ? marginRows : 0);
      return new PartitionSummary(
          rowCount,
          peerGroupCount,
          Vectors.compactText(head),
          Vectors.compactText(tail),
          sort.windows().stream()
              .map(aggregates::get)
              .map(aggregate -> aggregate == null ? List.<Batch>of() : aggregate.copyStates())
              .toList());
    }

    @Override
    public void close() {
      aggregates.values().forEach(PrefixAggregate::close);
    }
  }
}
