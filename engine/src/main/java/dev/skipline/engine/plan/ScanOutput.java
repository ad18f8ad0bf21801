package dev.skipline.engine.plan;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a scan computes from its matching rows. Expressions refer to stored column IDs. */
public sealed interface ScanOutput {
  long NO_LIMIT = Long.MAX_VALUE;

  /** Returns the expressions that a scan evaluates on stored rows. */
  Stream<Expression> streamExpressions();

  /** Returns those of {@link #streamExpressions} that it evaluates on every matching row. */
  default Stream<Expression> streamEagerExpressions() {
    return streamExpressions();
  }

  /** Returns this output with each of {@link #streamExpressions} replaced by one of its type. */
  ScanOutput mapExpressions(UnaryOperator<Expression> mapper);

  /** Whether the result summarizes all matching rows, instead of returning some of them. */
  default boolean isAggregated() {
    return true;
  }

  /** Whether the result is unordered rows, which a scan can return in pages. */
  default boolean isPaged() {
    return false;
  }

  /** Whether the scan returns the rows with the greatest values of its first sort key. */
  default boolean isDescending() {
    return false;
  }

  /** Whether a source may omit groups, as in {@link LeadingGroups}. */
  default boolean isTruncated() {
    return false;
  }

  /** Whether the scanned rows are those of a rollup. */
  default boolean readsStoredStates() {
    return false;
  }

  /** Returns the most matching rows that the result needs. */
  default long getRowLimit() {
    return NO_LIMIT;
  }

  /**
   * The first {@code limit} rows in {@code order}; any {@code limit} rows if it is empty. The
   * batches of a large result are not in that order.
   *
   * @param order indexes into {@code columns}; empty when there is no limit
   */
  @Tag(1)
  record Rows(List<Expression> columns, List<SortKey> order, long limit) implements ScanOutput {
    @Override
    public Stream<Expression> streamExpressions() {
      return columns.stream();
    }

    @Override
    public Stream<Expression> streamEagerExpressions() {
      return order.isEmpty() ? columns.stream() : Stream.of(columns.get(order.getFirst().column()));
    }

    @Override
    public Rows mapExpressions(UnaryOperator<Expression> mapper) {
      return new Rows(PlanExpressions.mapExpressions(columns, mapper), order, limit);
    }

    @Override
    public boolean isAggregated() {
      return false;
    }

    @Override
    public boolean isPaged() {
      return order.isEmpty();
    }

    @Override
    public boolean isDescending() {
      return !order.isEmpty() && order.getFirst().descending();
    }

    @Override
    public long getRowLimit() {
      return limit;
    }
  }

  /**
   * Groups. A partial batch holds the keys, then each aggregate's state columns. A final batch
   * holds the keys, then one result per aggregate.
   */
  @Tag(2)
  record Groups(List<Expression> keys, List<AggregateCall> aggregates) implements ScanOutput {
    @Override
    public Stream<Expression> streamExpressions() {
      return Stream.concat(
          keys.stream(),
          aggregates.stream()
              .flatMap(call -> Stream.concat(call.arguments().stream(), Stream.of(call.filter()))));
    }

    @Override
    public Groups mapExpressions(UnaryOperator<Expression> mapper) {
      return PlanExpressions.mapInputs(this, mapper);
    }
  }

  /**
   * Groups merged from the states that a rollup stores. Its partial batches have the layout of a
   * {@link Groups} with the same key types and aggregates, so the two can be merged.
   */
  @Tag(3)
  record MergedGroups(List<Expression> keys, List<StoredState> states) implements ScanOutput {
    @Override
    public Stream<Expression> streamExpressions() {
      return Stream.concat(
          keys.stream(),
          states.stream()
              .flatMap(
                  state -> Stream.concat(state.columns().stream(), Stream.of(state.filter()))));
    }

    @Override
    public MergedGroups mapExpressions(UnaryOperator<Expression> mapper) {
      return new MergedGroups(
          PlanExpressions.mapExpressions(keys, mapper),
          states.stream()
              .map(state ->
                  new StoredState(
                      state.aggregate(),
                      PlanExpressions.mapExpressions(state.columns(), mapper),
                      mapper.apply(state.filter())))
              .toList());
    }

    @Override
    public boolean readsStoredStates() {
      return true;
    }
  }

  /**
   * The {@code TruncatedPartials} of {@code groups}, a {@link Groups} or {@link MergedGroups}.
   * Above {@link #MAX_GROUP_COUNT} groups, the scan may stop with {@link
   * ScanResult#exceedsGroupLimit}.
   */
  @Tag(4)
  record LeadingGroups(ScanOutput groups, GroupRanking ranking) implements ScanOutput {
    public static final int MAX_GROUP_COUNT = 80_000;

    @Override
    public Stream<Expression> streamExpressions() {
      return groups.streamExpressions();
    }

    @Override
    public LeadingGroups mapExpressions(UnaryOperator<Expression> mapper) {
      return new LeadingGroups(groups.mapExpressions(mapper), ranking);
    }

    @Override
    public boolean isTruncated() {
      return true;
    }
  }

  /**
   * Serialized {@code BucketBounds} of a LONG {@code weight} by {@code keys}.
   *
   * @param nullsFirst whether a NULL weight counts as infinite instead of 0
   * @param runs null for buckets by a hash of all keys
   */
  @Tag(5)
  record GroupBounds(
      List<Expression> keys,
      Expression weight,
      boolean nullsFirst,
      int bucketCount,
      @Nullable RunBuckets runs)
      implements ScanOutput {
    public boolean countsRows() {
      return weight.equals(new Expression.Constant(1L, DataType.BIGINT));
    }

    @Override
    public Stream<Expression> streamExpressions() {
      return Stream.concat(keys.stream(), Stream.of(weight));
    }

    @Override
    public GroupBounds mapExpressions(UnaryOperator<Expression> mapper) {
      return new GroupBounds(
          PlanExpressions.mapExpressions(keys, mapper),
          mapper.apply(weight),
          nullsFirst,
          bucketCount,
          runs);
    }
  }

  /** The {@code groups} whose keys are in the hash buckets that {@code BucketBounds} selected. */
  @Tag(6)
  record CandidateGroups(Groups groups, LongVector bucketGaps, int bucketCount)
      implements ScanOutput {
    @Override
    public Stream<Expression> streamExpressions() {
      return groups.streamExpressions();
    }

    @Override
    public CandidateGroups mapExpressions(UnaryOperator<Expression> mapper) {
      return new CandidateGroups(groups.mapExpressions(mapper), bucketGaps, bucketCount);
    }
  }

  /**
   * The stored states of {@code aggregate}, whose own arguments and filter are not evaluated.
   *
   * @param columns the stored state columns, or the result of {@code AggregateStates.deriveStates}
   * @param filter selects the stored rows to merge
   */
  record StoredState(AggregateCall aggregate, List<Expression> columns, Expression filter) {}
}
