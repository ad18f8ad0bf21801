package dev.skipline.engine.exchange;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.aggregate.ValueShares;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns an input of partial aggregates into the final groups of {@code selection}.
 *
 * @param valueBucketCount 0 if buckets hold disjoint keys. Otherwise so many buckets hold disjoint
 *     values of distinct counts, and the counts of all buckets must be added.
 * @param usesStripes whether those buckets hold ranges of values
 * @param shares if set, it assigns the rows and values to all 512 buckets instead
 */
public record GroupMerge(
    ScanOutput.Groups groups,
    GroupSelection selection,
    int valueBucketCount,
    @Tag(350) boolean usesStripes,
    @Nullable ValueShares shares) {
  /** The feature level from which all nodes can split values by range. */
  public static final int STRIPES_FEATURE_LEVEL = 5;

  /** Partials of up to this size in all are split together, since each cell has a fixed cost. */
  private static final long MAX_JOINED_BYTES = 16 << 20;

  public GroupMerge(ScanOutput.Groups groups, GroupSelection selection, int valueBucketCount) {
    this(groups, selection, valueBucketCount, false, null);
  }

  /** Creates a merge of all groups, whose counts must be added. */
  public GroupMerge(ScanOutput.Groups groups, ValueShares shares) {
    this(groups, GroupSelection.ALL, Partitioning.BUCKET_COUNT, false, shares);
  }

  /** Returns columns for the partial batches of {@code groups}, whose IDs are their indexes. */
  public static List<ColumnReference> listPartialColumns(ScanOutput.Groups groups) {
    List<ColumnReference> columns = new ArrayList<>();
    AggregateStates.getPartialTypes(groups)
        .forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
    return columns;
  }

  /** Returns a partial batch of a scan as packed batches, whose cells are in their buckets. */
  public List<Batch> packPartial(Batch partial) {
    return packPartials(List.of(partial));
  }

  /** Like {@link #packPartial}, for the result of {@link #takeNextPartials}. */
  public List<Batch> packPartials(List<Batch> partials) {
    if (shares != null) {
      return shares.packPartials(groups, partials);
    }
    List<Batch> packed = new ArrayList<>();
    for (Batch partial : partials) {
      packed.addAll(PartialPartitioner.packPartial(groups, partial, valueBucketCount, usesStripes));
    }
    return packed;
  }

  /** Removes and returns the leading {@code partials} that are best packed together. */
  public List<Batch> takeNextPartials(Deque<Batch> partials) {
    List<Batch> next = new ArrayList<>();
    long byteCount = 0;
    do {
      next.add(partials.removeFirst());
      byteCount += next.getLast().estimateBytes();
    } while (shares != null
        && !partials.isEmpty()
        && byteCount + partials.getFirst().estimateBytes() <= MAX_JOINED_BYTES);
    return next;
  }
}
