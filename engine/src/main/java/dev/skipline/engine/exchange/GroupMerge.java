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
    return shares != null ? shares.packPartial(groups, partial) : PartialPartitioner.packPartial(groups, partial, valueBucketCount, usesStripes);
  }
}
