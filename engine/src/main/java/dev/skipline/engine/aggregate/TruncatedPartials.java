package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.GroupRanking;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Partial batches from which each source has omitted its groups of little weight. A source's
 * <i>bound</i> is positive and at least the weight of every omitted group, or 0 if there is none.
 *
 * <p>The batches have two more columns, which merge like counts. The first is the source's bound in
 * every row, and the second is its bound in one row. After the merge, the second column adds up to
 * the total of all bounds. That total less a group's first column is the most weight that the group
 * can be missing, and 0 only if its states are complete.
 */
public final class TruncatedPartials {
  /**
   * A source keeps the groups with about this fraction of the weight of its N-th group, or more.
   */
  private static final int WEIGHT_RATIO = 8;

  /** The very first groups vary too much between sources to derive a bound from. */
  private static final int MIN_RANK = 32;

  private static final int MIN_OMITTED_GROUPS = 1024;

  /** Omitting groups risks a second scan, which costs more than merging one group in these rows. */
  private static final int MAX_ROWS_PER_OMITTED_GROUP = 2048;

  /** Keeps the total of all bounds far from overflow. */
  private static final long MAX_BOUND = 1L << 42;

  /**
   * The groups that may be among the first.
   *
   * @param partials their partial batches, without the additional columns
   * @param isComplete whether no source has omitted any of them
   * @param maxExcludedWeight a bound on the weight of all other groups
   * @param isTruncated whether a source has omitted any group
   */
  public record Candidates(
      List<Batch> partials, boolean isComplete, long maxExcludedWeight, boolean isTruncated) {}

  private TruncatedPartials() {}

  /** Returns the grouping under which the truncated partials of {@code groups} are merged. */
  public static ScanOutput.Groups addBoundColumns(ScanOutput.Groups groups) {
    List<AggregateCall> aggregates = new ArrayList<>(groups.aggregates());
    for (int column = -2; column < 0; column++) {
      // No table has these columns, so the counts share no state with another aggregate.
      List<Expression> arguments = List.of(new Expression.ColumnReference(column, DataType.BIGINT));
      aggregates.add(
          new AggregateCall(
              AggregateFunction.COUNT, arguments, false, Expression.TRUE, DataType.BIGINT));
    }
    return new ScanOutput.Groups(groups.keys(), aggregates);
  }

  /**
   * Truncates the partials of one source, whose keys are unique, if their weights are skewed.
   *
   * @param rowCount the rows that the source has scanned
   */
  public static List<Batch> truncatePartials(
      List<Batch> partials, GroupRanking ranking, long rowCount) {
    int groupCount = countRows(partials);
    long minOmittedCount = Math.max(MIN_OMITTED_GROUPS, rowCount / MAX_ROWS_PER_OMITTED_GROUP);
    if (groupCount > minOmittedCount) {
      List<long[]> weights = partials.stream().map(batch -> readWeights(batch, ranking)).toList();
      long bound = findNthGreatest(weights, Math.max(MIN_RANK, ranking.limit())) / WEIGHT_RATIO - 1;
      List<Batch> kept = new ArrayList<>();
      for (int i = 0; i < partials.size() && bound > 0 && bound <= MAX_BOUND; i++) {
        Batch rows = selectAtLeast(partials.get(i), weights.get(i), bound + 1);
        if (rows.rowCount() > 0) {
          kept.add(appendBounds(Vectors.compactText(rows), bound, kept.isEmpty() ? bound : 0));
        }
      }
      if (!kept.isEmpty()
          && groupCount - countRows(kept) >= Math.max(minOmittedCount, groupCount / 2)) {
        return kept;
      }
    }
    return partials.stream().map(batch -> appendBounds(batch, 0, 0)).toList();
  }

  private static Batch appendBounds(Batch batch, long everyRowValue, long firstRowValue) {
    long[] everyRow = new long[batch.rowCount()];
    Arrays.fill(everyRow, everyRowValue);
    long[] firstRow = new long[batch.rowCount()];
    firstRow[0] = firstRowValue;
    List<Vector> columns = new ArrayList<>(batch.columns());
    columns.add(LongVector.of(everyRow));
    columns.add(LongVector.of(firstRow));
    return new Batch(batch.rowCount(), columns);
  }

  /**
   * Finds the candidates in the merged partials of all sources, whose keys are unique. Returns none
   * if a group that every source has omitted may be among the first.
   */
  public static Optional<Candidates> findCandidates(List<Batch> merged, GroupRanking ranking) {
    long totalBound = 0;
    List<long[]> weights = new ArrayList<>();
    for (Batch batch : merged) {
      totalBound +=
          Arrays.stream(
                  Accumulator.getLongs(batch, batch.columns().size() - 1), 0, batch.rowCount())
              .sum();
      weights.add(readWeights(batch, ranking));
    }
    long minWeight = findNthGreatest(weights, ranking.limit());
    if (totalBound > 0 && minWeight <= totalBound) {
      return Optional.empty();
    }
    List<Batch> candidates = new ArrayList<>();
    boolean isComplete = true;
    long maxExcludedWeight = totalBound;
    for (int i = 0; i < merged.size(); i++) {
      Batch batch = merged.get(i);
      int columnCount = batch.columns().size() - 2;
      long[] reportedBounds = Accumulator.getLongs(batch, columnCount);
      long[] maxWeights = weights.get(i);
      for (int row = 0; row < maxWeights.length; row++) {
        long missing = totalBound - reportedBounds[row];
        if (missing > 0) {
          maxWeights[row] = Math.clamp(maxWeights[row], 0, Long.MAX_VALUE - missing) + missing;
        }
        if (maxWeights[row] < minWeight) {
          maxExcludedWeight = Math.max(maxExcludedWeight, maxWeights[row]);
        } else {
          isComplete &= missing == 0;
        }
      }
      candidates.add(
          selectAtLeast(
              new Batch(batch.rowCount(), batch.columns().subList(0, columnCount)),
              maxWeights,
              minWeight));
    }
    return Optional.of(new Candidates(candidates, isComplete, maxExcludedWeight, totalBound > 0));
  }

  /** Returns the weights in a new array. NULL and sums beyond a long become its extremes. */
  private static long[] readWeights(Batch partial, GroupRanking ranking) {
    long[] weights =
        Arrays.copyOf(Accumulator.getLongs(partial, ranking.stateColumn()), partial.rowCount());
    if (ranking.isSum()) {
      long[] lows = Accumulator.getLongs(partial, ranking.stateColumn() + 1);
      long[] highs = Accumulator.getLongs(partial, ranking.stateColumn() + 2);
      for (int row = 0; row < weights.length; row++) {
        boolean isNull = weights[row] == 0;
        if (isNull || highs[row] != 0) {
          weights[row] =
              (isNull ? ranking.nullsFirst() : highs[row] > 0) ? Long.MAX_VALUE : Long.MIN_VALUE;
        } else {
          weights[row] = lows[row];
        }
      }
    }
    return weights;
  }

  /** Returns the least long if there are fewer than {@code rank} weights. */
  private static long findNthGreatest(List<long[]> weights, int rank) {
    long[] initial = new long[rank];
    Arrays.fill(initial, Long.MIN_VALUE);
    LongHeapPriorityQueue greatest = new LongHeapPriorityQueue(initial);
    for (long[] batchWeights : weights) {
      for (long weight : batchWeights) {
        if (weight > greatest.firstLong()) {
          greatest.dequeueLong();
          greatest.enqueue(weight);
        }
      }
    }
    return greatest.firstLong();
  }

  private static Batch selectAtLeast(Batch batch, long[] weights, long minWeight) {
    IntArrayList rows = new IntArrayList();
    for (int row = 0; row < weights.length; row++) {
      if (weights[row] >= minWeight) {
        rows.add(row);
      }
    }
    return batch.selectRows(rows.elements(), rows.size());
  }

  private static int countRows(List<Batch> batches) {
    return batches.stream().mapToInt(Batch::rowCount).sum();
  }
}
