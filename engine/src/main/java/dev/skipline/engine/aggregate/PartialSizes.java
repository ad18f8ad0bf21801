package dev.skipline.engine.aggregate;

import static dev.skipline.engine.partition.PackedRows.PARTITION_COUNT;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.collect.SetSplitter;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ValueShares} must know of partials with distinct counts.
 *
 * @param bucketBytes the bytes of the groups in each bucket by key
 * @param rowCount the groups, of which each counts in every batch that has it
 * @param denseExcessBytes for each aggregate, the bytes of its bitmaps and gaps less its others
 */
public record PartialSizes(long[] bucketBytes, long rowCount, long[] denseExcessBytes) {
  /** A row of a spilled result is taken to have at least this size. */
  private static final int MIN_ROW_BYTES = 32;

  /** Returns null unless {@link ValueShares} can split the {@code partials} of {@code output}. */
  public static @Nullable PartialSizes measurePartials(ScanOutput output, List<Batch> partials) {
    ScanOutput.Groups groups = PartialPartitioner.findLayout(output);
    if (groups == null || !ValueShares.canSplit(groups)) {
      return null;
    }
    List<DataType> types = AggregateStates.getPartialTypes(groups);
    long[] bucketBytes = new long[PARTITION_COUNT];
    long[] denseExcessBytes = new long[groups.aggregates().size()];
    long rowCount = 0;
    for (Batch partial : partials) {
      if (PackedRows.isPacked(partial, types)) {
        for (PackedRows cell : PackedRows.listAll(partial)) {
          bucketBytes[cell.getPartition()] += cell.getByteCount();
          rowCount += cell.getRowCount();
        }
        continue;
      }
      rowCount += partial.rowCount();
      int[] buckets = ValueShares.findKeyBuckets(groups, partial);
      for (Vector column : partial.columns()) {
        for (int row = 0; row < buckets.length; row++) {
          bucketBytes[buckets[row]] +=
              2 + (column instanceof TextVector text ? text.getLength(row) : 0);
        }
      }
      addDenseExcess(groups, partial, denseExcessBytes);
    }
    return new PartialSizes(bucketBytes, rowCount, denseExcessBytes);
  }

  private static void addDenseExcess(ScanOutput.Groups groups, Batch partial, long[] excessBytes) {
    List<AggregateCall> calls = groups.aggregates();
    for (int index = 0, column = groups.keys().size(); index < calls.size(); index++) {
      if (PartialPartitioner.isDistinctCount(calls.get(index))) {
        TextVector sets = (TextVector) partial.getColumn(column);
        excessBytes[index] += 2 * SetSplitter.countDenseBytes(sets) - Vectors.countTextBytes(sets);
      }
      if (AggregateStates.findStateOwner(calls, index) == index) {
        column += AggregateStates.getStateTypes(calls.get(index)).size();
      }
    }
  }

  /**
   * Returns the sizes of a result of which only {@code bucketBytes} are known. No bucket is taken
   * to have more rows than the median one, since the keys are spread evenly.
   */
  public static PartialSizes ofBuckets(long[] bucketBytes) {
    long medianBytes = Arrays.stream(bucketBytes).sorted().toArray()[PARTITION_COUNT / 2];
    return new PartialSizes(
        bucketBytes, PARTITION_COUNT * medianBytes / MIN_ROW_BYTES, new long[0]);
  }

  public PartialSizes plus(PartialSizes other) {
    return new PartialSizes(
        addArrays(bucketBytes, other.bucketBytes),
        rowCount + other.rowCount,
        addArrays(denseExcessBytes, other.denseExcessBytes));
  }

  private static long[] addArrays(long[] left, long[] right) {
    long[] sums = Arrays.copyOf(left, Math.max(left.length, right.length));
    for (int i = 0; i < right.length; i++) {
      sums[i] += right[i];
    }
    return sums;
  }
}
