package dev.skipline.engine.operator;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinComparison;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Narrows the candidates of a join by its conditions {@code build < probe} and {@code build >
 * probe}. Each key's rows are sorted by the first build operand. The running maximum of an operand
 * then ascends, as does the minimum of the rows that remain, so a binary search in either skips
 * rows that cannot match. This serves {@code b.time BETWEEN a.time AND a.time + x} as well as
 * {@code a.time BETWEEN b.start AND b.end}. The join still evaluates the conditions.
 */
final class RangeIndex {
  private final List<JoinComparison> comparisons;
  private final Batch operands;
  private final BatchEvaluator probeOperands;
  private final List<long[]> envelopes = new ArrayList<>();

  private RangeIndex(
      List<JoinComparison> comparisons, Batch operands, BatchEvaluator probeOperands) {
    this.comparisons = comparisons;
    this.operands = operands;
    this.probeOperands = probeOperands;
  }

  /** Returns null if no condition qualifies. */
  static @Nullable RangeIndex create(
      Plan.HashJoin join, Batch rows, OperatorContext context, MemoryReservation memory) {
    BitSet probeIds = collectColumnIds(join.left().outputs());
    BitSet buildIds = collectColumnIds(join.right().outputs());
    List<JoinComparison> comparisons =
        join.conditions().stream()
            .filter(condition -> !BrokerExpressions.requiresBroker(condition))
            .map(condition -> JoinComparison.match(condition, probeIds, buildIds))
            .filter(comparison ->
                comparison != null
                    && !comparison.isEquality()
                    && haveComparableKeys(comparison.probe().type(), comparison.build().type()))
            .toList();
    Batch operands =
        comparisons.isEmpty()
            ? null
            : tryEvaluate(
                new BatchEvaluator(
                    Lists.transform(comparisons, JoinComparison::build),
                    join.right().outputs(),
                    context),
                rows);
    if (operands == null) {
      return null;
    }
    memory.addBytes(2L * Long.BYTES * comparisons.size() * rows.rowCount());
    memory.checkAvailable((long) RowSorter.BYTES_PER_ROW * rows.rowCount());
    return new RangeIndex(
        comparisons,
        operands,
        new BatchEvaluator(
            Lists.transform(comparisons, JoinComparison::probe), join.left().outputs(), context));
  }

  private static boolean haveComparableKeys(DataType probe, DataType build) {
    return Vectors.hasSortKeys(probe)
        && ((probe.kind() == build.kind() && probe.scale() == build.scale())
            || (probe.kind().isInteger() && build.kind().isInteger()));
  }

  /** The join repeats an error if a pair of rows reaches the operand that fails. */
  private static @Nullable Batch tryEvaluate(BatchEvaluator evaluator, Batch rows) {
    try {
      return evaluator.evaluateBatch(rows);
    } catch (SqlException failure) {
      if (!failure.getState().isValueError()) {
        throw failure;
      }
      return null;
    }
  }

  int[] sortRows() {
    return RowSorter.sortRows(operands, List.of(new SortKey(0, false, false)));
  }

  /** Whether the condition needs a build operand that is at least the probe operand. */
  private boolean isLowerBound(int index) {
    return comparisons.get(index).operator().startsWith("<");
  }

  void buildEnvelopes(int[] rowsByPosition, int[] groupStarts, int groupCount) {
    for (Vector operand : operands.columns()) {
      long[] keys = Vectors.toSortKeys(operand);
      long[] envelope = new long[rowsByPosition.length];
      boolean isLower = isLowerBound(envelopes.size());
      for (int group = 0; group < groupCount; group++) {
        long extreme = isLower ? Long.MIN_VALUE : Long.MAX_VALUE;
        for (int i = groupStarts[group]; i < groupStarts[group + 1]; i++) {
          int position = isLower ? i : groupStarts[group] + groupStarts[group + 1] - 1 - i;
          int row = rowsByPosition[position];
          if (!operand.isNull(row)) {
            extreme = isLower ? Math.max(extreme, keys[row]) : Math.min(extreme, keys[row]);
          }
          envelope[position] = extreme;
        }
      }
      envelopes.add(envelope);
    }
  }

  void narrowCandidates(Batch probeRows, int[] starts, int[] ends) {
    Batch bounds = tryEvaluate(probeOperands, probeRows);
    for (int index = 0; bounds != null && index < comparisons.size(); index++) {
      Vector bound = bounds.getColumn(index);
      long[] keys = Vectors.toSortKeys(bound);
      long[] envelope = envelopes.get(index);
      boolean isLower = isLowerBound(index);
      // The search passes the positions that equal the key if they fail a lower bound or meet an
      // upper one.
      boolean passesEqualKeys = isLower != comparisons.get(index).operator().endsWith("=");
      for (int row = 0; row < starts.length; row++) {
        int low = starts[row];
        int high = ends[row];
        while (low < high) {
          int middle = (low + high) >>> 1;
          if (envelope[middle] < keys[row] || (passesEqualKeys && envelope[middle] == keys[row])) {
            low = middle + 1;
          } else {
            high = middle;
          }
        }
        (isLower ? starts : ends)[row] = low;
        ends[row] = bound.isNull(row) ? starts[row] : ends[row];
      }
    }
  }
}
