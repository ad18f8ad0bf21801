package dev.skipline.engine.plan;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.LongVector;
import java.util.List;

/** What a scan computes from its matching rows. Expressions refer to stored column IDs. */
public sealed interface ScanOutput {
  long NO_LIMIT = Long.MAX_VALUE;

  /**
   * The first {@code limit} rows in {@code order}; any {@code limit} rows if it is empty.
   *
   * @param order indexes into {@code columns}; empty when there is no limit
   */
  record Rows(List<Expression> columns, List<SortKey> order, long limit) implements ScanOutput {}

  /**
   * Groups. A partial batch holds the keys, then each aggregate's state columns. A final batch
   * holds the keys, then one result per aggregate.
   */
  record Groups(List<Expression> keys, List<AggregateCall> aggregates) implements ScanOutput {}

  /**
   * Groups merged from the states that a rollup stores. Its partial batches have the layout of a
   * {@link Groups} with the same key types and aggregates, so the two can be merged.
   */
  record MergedGroups(List<Expression> keys, List<StoredState> states) implements ScanOutput {}

  /**
   * The {@code TruncatedPartials} of {@code groups}, a {@link Groups} or {@link MergedGroups}. The
   * scan may fail with TOO_MANY_GROUPS above {@link #MAX_GROUP_COUNT} groups.
   */
  record LeadingGroups(ScanOutput groups, GroupRanking ranking) implements ScanOutput {
    public static final int MAX_GROUP_COUNT = 80_000;
  }

  /**
   * Serialized {@code BucketBounds} of a LONG {@code weight} by {@code keys}.
   *
   * @param nullsFirst whether a NULL weight counts as infinite instead of 0
   */
  record GroupBounds(List<Expression> keys, Expression weight, boolean nullsFirst, int bucketCount)
      implements ScanOutput {}

  /** The {@code groups} whose keys are in the hash buckets that {@code BucketBounds} selected. */
  record CandidateGroups(Groups groups, LongVector bucketGaps, int bucketCount)
      implements ScanOutput {}

  /**
   * The stored states of {@code aggregate}, whose own arguments and filter are not evaluated.
   *
   * @param columns the stored state columns, or the result of {@code AggregateStates.deriveStates}
   * @param filter selects the stored rows to merge
   */
  record StoredState(AggregateCall aggregate, List<Expression> columns, Expression filter) {}
}
