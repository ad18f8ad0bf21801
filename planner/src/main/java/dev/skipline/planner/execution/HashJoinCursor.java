package dev.skipline.planner.execution;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link Plan.HashJoin} in batches of bounded size, however many rows share a key. */
final class HashJoinCursor extends OperatorCursor {
  private static final int NO_ROW = -1;

  private final Plan.HashJoin join;
  private final Batch buildRows;
  private final BatchEvaluator keyEvaluator;
  private final BatchEvaluator conditionEvaluator;

  /** Null if the join has no keys; all rows are then in group 0. */
  private final @Nullable GroupTable keyTable;

  // The build rows of each group form a linked list.
  private final int[] firstRowOfGroup;
  private final int[] nextRowInGroup;
  private final BitSet unmatchedBuildRows = new BitSet();
  private final BitSet unmatchedProbeRows = new BitSet();
  private Batch probeRows = new Batch(0, List.of());

  /** For each probe row, the next build row to pair it with. */
  private int[] candidates = {};

  private int probeRow;

  HashJoinCursor(BatchCursor input, Plan.HashJoin join, PlanContext context, MemoryBudget memory) {
    super(input);
    this.join = join;
    buildRows = join.build().rows();
    keyEvaluator = new BatchEvaluator(join.keys(), join.input().outputs(), context);
    conditionEvaluator = new BatchEvaluator(join.conditions(), join.outputs(), context);
    keyTable = join.keys().isEmpty() ? null : new GroupTable(Vectors.getTypes(join.keys()), memory);
    int rowCount = buildRows.rowCount();
    int[] groups = new int[rowCount];
    if (keyTable != null) {
      keyTable.addKeys(join.build().keys(), groups);
    }
    firstRowOfGroup = new int[rowCount + 1];
    nextRowInGroup = new int[rowCount];
    Arrays.fill(firstRowOfGroup, NO_ROW);
    for (int row = rowCount - 1; row >= 0; row--) {
      if (!hasNull(join.build().keys(), row)) {
        nextRowInGroup[row] = firstRowOfGroup[groups[row]];
        firstRowOfGroup[groups[row]] = row;
      }
    }
    unmatchedBuildRows.set(0, rowCount, join.kind().preservesRight());
  }

  @Override
  public @Nullable Batch readBatch() {
    if (probeRow < probeRows.rowCount()) {
      return readMatches();
    }
    if (!unmatchedProbeRows.isEmpty()) {
      Batch unmatched = removeRows(probeRows, unmatchedProbeRows);
      return combineColumns(
          unmatched, createNullRows(join.build().outputs(), unmatched.rowCount()));
    }
    Batch next = input.readBatch();
    if (next != null) {
      startProbeBatch(next);
      return readMatches();
    }
    if (unmatchedBuildRows.isEmpty()) {
      return null;
    }
    Batch unmatched = removeRows(buildRows, unmatchedBuildRows);
    return combineColumns(createNullRows(join.input().outputs(), unmatched.rowCount()), unmatched);
  }

  private void startProbeBatch(Batch batch) {
    probeRows = batch;
    probeRow = 0;
    candidates = new int[batch.rowCount()];
    if (keyTable != null) {
      keyTable.findKeys(keyEvaluator.evaluateBatch(batch), candidates);
    }
    Arrays.setAll(
        candidates, row -> candidates[row] < 0 ? NO_ROW : firstRowOfGroup[candidates[row]]);
    unmatchedProbeRows.set(0, batch.rowCount(), join.kind().preservesLeft());
  }

  private Batch readMatches() {
    int[] left = new int[BATCH_ROWS];
    int[] right = new int[BATCH_ROWS];
    int pairCount = 0;
    while (pairCount < BATCH_ROWS && probeRow < probeRows.rowCount()) {
      int buildRow = candidates[probeRow];
      if (buildRow == NO_ROW) {
        probeRow++;
      } else {
        left[pairCount] = probeRow;
        right[pairCount++] = buildRow;
        candidates[probeRow] = nextRowInGroup[buildRow];
      }
    }
    Batch pairs =
        combineColumns(
            probeRows.selectRows(left, pairCount), buildRows.selectRows(right, pairCount));
    int[] matches = conditionEvaluator.findMatchingRows(pairs);
    for (int pair : matches) {
      unmatchedProbeRows.clear(left[pair]);
      unmatchedBuildRows.clear(right[pair]);
    }
    return matches.length == pairCount ? pairs : pairs.selectRows(matches, matches.length);
  }

  /** Returns a batch of the leading rows in {@code selection}, and clears them there. */
  private static Batch removeRows(Batch batch, BitSet selection) {
    int[] rows = selection.stream().limit(BATCH_ROWS).toArray();
    selection.clear(0, rows[rows.length - 1] + 1);
    return batch.selectRows(rows, rows.length);
  }

  private static Batch createNullRows(List<ColumnReference> columns, int rowCount) {
    List<@Nullable Object> nullRow = Collections.nCopies(columns.size(), null);
    return RowCollector.buildBatch(
        Vectors.getTypes(columns), Collections.nCopies(rowCount, nullRow));
  }

  private static Batch combineColumns(Batch left, Batch right) {
    return new Batch(left.rowCount(), PlanExpressions.concatenate(left.columns(), right.columns()));
  }

  private static boolean hasNull(Batch keys, int row) {
    for (Vector key : keys.columns()) {
      if (key.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    super.close();
    if (keyTable != null) {
      keyTable.close();
    }
  }
}
