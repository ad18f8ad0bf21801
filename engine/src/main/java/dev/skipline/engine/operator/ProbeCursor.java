package dev.skipline.engine.operator;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins a stream of probe rows with build rows in memory, in batches of bounded size however many
 * rows share a key. It may return empty batches.
 */
final class ProbeCursor extends OperatorCursor {
  private final JoinKind kind;
  private final Batch buildRows;
  private final JoinHashTable table;
  private final JoinColumns outputs;
  private final JoinColumns conditionColumns;
  private final @Nullable BatchEvaluator conditions;
  private final int batchRows;
  private final boolean[] matchedBuildRows;
  private final ProbeHistory history;

  private Batch probeRows = new Batch(0, List.of());
  private boolean[] matchedProbeRows = {};

  // For each probe row, the positions of the candidates that it has not been paired with.
  private int[] starts = {};
  private int[] ends = {};

  /** The next probe row of the current pass over the batch. */
  private int probeRow;

  /** The most candidates per row in this pass. A semi or anti join seldom needs more than a few. */
  private int passCandidates;

  private boolean needsAnotherPass;
  private boolean hasPendingProbeRows;
  private boolean hasInputEnded;
  private int nextBuildRow;

  /**
   * What the other blocks of a build input that is joined in blocks contribute to a probe batch.
   */
  interface ProbeHistory {
    ProbeHistory SINGLE_BLOCK = _ -> true;

    /** Adds the matches of earlier blocks, and returns whether this block is the last. */
    boolean mergeMatches(boolean[] matchedRows);
  }

  ProbeCursor(
      BatchCursor input,
      Plan.HashJoin join,
      List<ColumnReference> columns,
      Batch buildRows,
      JoinHashTable table,
      ProbeHistory history,
      OperatorContext context) {
    super(input);
    this.buildRows = buildRows;
    this.table = table;
    this.history = history;
    kind = join.kind();
    outputs = new JoinColumns(join, columns);
    List<ColumnReference> operands =
        List.copyOf(Expressions.collectColumns(Expressions.combineConjuncts(join.conditions())));
    conditionColumns = new JoinColumns(join, operands);
    conditions =
        join.conditions().isEmpty()
            ? null
            : new BatchEvaluator(join.conditions(), operands, context);
    batchRows = chooseBatchRows(columns.size() + operands.size());
    matchedBuildRows = new boolean[kind.readsBuildMatches() ? buildRows.rowCount() : 0];
  }

  @Override
  public @Nullable Batch readBatch() {
    if (probeRow == starts.length && needsAnotherPass) {
      probeRow = 0;
      needsAnotherPass = false;
      passCandidates = Math.min(4 * passCandidates, batchRows);
    }
    if (probeRow < starts.length) {
      return readPairs();
    }
    if (hasPendingProbeRows) {
      hasPendingProbeRows = false;
      if (history.mergeMatches(matchedProbeRows)) {
        int[] rows = new int[matchedProbeRows.length];
        int count = selectFlagged(matchedProbeRows, kind == JoinKind.SEMI, 0, rows.length, rows);
        return outputs.gatherRows(probeRows, rows, null, rows, count);
      }
    }
    Batch next = hasInputEnded ? null : input.readBatch();
    if (next != null) {
      startProbeBatch(next);
      return readPairs();
    }
    hasInputEnded = true;
    if (nextBuildRow == matchedBuildRows.length) {
      return null;
    }
    int[] rows = new int[Math.min(batchRows, matchedBuildRows.length - nextBuildRow)];
    int count =
        selectFlagged(
            matchedBuildRows,
            kind == JoinKind.RIGHT_SEMI,
            nextBuildRow,
            nextBuildRow + rows.length,
            rows);
    nextBuildRow += rows.length;
    return outputs.gatherRows(null, rows, buildRows, rows, count);
  }

  private static int selectFlagged(boolean[] flags, boolean value, int from, int to, int[] rows) {
    int count = 0;
    for (int row = from; row < to; row++) {
      rows[count] = row;
      count += flags[row] == value ? 1 : 0;
    }
    return count;
  }

  private void startProbeBatch(Batch batch) {
    probeRows = batch;
    probeRow = 0;
    starts = new int[batch.rowCount()];
    ends = new int[batch.rowCount()];
    matchedProbeRows = new boolean[batch.rowCount()];
    table.findCandidates(batch, starts, ends);
    passCandidates = kind.returnsRightColumns() ? Integer.MAX_VALUE : 1;
    hasPendingProbeRows = kind.preservesLeft() || kind == JoinKind.SEMI;
  }

  private Batch readPairs() {
    int[] left = new int[batchRows];
    int[] right = new int[batchRows];
    int count = listCandidatePairs(left, right);
    if (conditions != null && count > 0) {
      int[] matches =
          conditions.findMatchingRows(
              conditionColumns.gatherRows(probeRows, left, buildRows, right, count));
      count = matches.length;
      for (int pair = 0; pair < count; pair++) {
        left[pair] = left[matches[pair]];
        right[pair] = right[matches[pair]];
      }
    }
    for (int pair = 0; hasPendingProbeRows && pair < count; pair++) {
      matchedProbeRows[left[pair]] = true;
    }
    for (int pair = 0; matchedBuildRows.length > 0 && pair < count; pair++) {
      matchedBuildRows[right[pair]] = true;
    }
    return outputs.gatherRows(
        probeRows,
        left,
        buildRows,
        right,
        kind.returnsLeftColumns() && kind.returnsRightColumns() ? count : 0);
  }

  private int listCandidatePairs(int[] left, int[] right) {
    int[] rowsByPosition = table.getRowsByPosition();
    boolean stopsAtMatch = !kind.returnsRightColumns();
    // Without conditions, the first probe row of a key matches all its build rows.
    boolean marksWholeKeys = !kind.returnsLeftColumns() && conditions == null;
    int count = 0;
    int row = probeRow;
    for (; row < starts.length && count < left.length; row++) {
      int start = starts[row];
      int remaining = ends[row] - start;
      if (remaining <= 0
          || (stopsAtMatch && matchedProbeRows[row])
          || (marksWholeKeys && matchedBuildRows[rowsByPosition[ends[row] - 1]])) {
        continue;
      }
      int taken = Math.min(Math.min(remaining, passCandidates), left.length - count);
      for (int i = 0; i < taken; i++) {
        left[count + i] = row;
        right[count + i] = rowsByPosition[start + i];
      }
      count += taken;
      starts[row] = start + taken;
      if (taken < remaining) {
        if (!stopsAtMatch) {
          break;
        }
        needsAnotherPass = true;
      }
    }
    probeRow = row;
    return count;
  }

  @Override
  public void close() {
    super.close();
    table.close();
  }
}
