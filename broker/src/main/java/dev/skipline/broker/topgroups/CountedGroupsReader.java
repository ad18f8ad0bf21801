package dev.skipline.broker.topgroups;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the first groups by a count when the query also collects values, as a distinct count does.
 * The groups' row counts are far cheaper, often come from a rollup, and bound any count. A second
 * scan then collects the values of the largest groups alone.
 *
 * @param countReader returns the final batches of another aggregation of the query's rows
 * @param restrictedReader returns the query's final batches over the rows that pass one more
 *     predicate
 */
record CountedGroupsReader(
    TopGroupsQuery top,
    Function<GroupQuery, List<Batch>> countReader,
    Function<Expression, List<Batch>> restrictedReader) {
  private static final int COUNTED_GROUP_COUNT = TopGroupsQuery.MAX_LIMIT;

  /** The first guess is that a large group has at most this many rows per distinct value. */
  private static final int ROWS_PER_VALUE = 3;

  /** The most that a second scan may read, as a share of the counted rows. */
  private static final double MAX_ROW_SHARE = 0.6;

  static boolean canRead(TopGroupsQuery top) {
    return top.call().function() == AggregateFunction.COUNT
        && top.query().selection().conjuncts().isEmpty()
        && 2 * top.query().selection().limit() <= COUNTED_GROUP_COUNT;
  }

  /** Returns final batches that include the query's groups, unless no groups stand out. */
  Optional<List<Batch>> readGroups() {
    List<Expression> keys = top.query().groups().keys();
    AggregateCall count =
        new AggregateCall(
            AggregateFunction.COUNT,
            top.call().distinct() ? List.of() : top.call().arguments(),
            false,
            top.call().filter(),
            DataType.BIGINT);
    List<Batch> counted =
        countReader.apply(
            new GroupQuery(
                new ScanOutput.Groups(keys, List.of(count)),
                new GroupSelection(
                    List.of(),
                    List.of(new SortKey(keys.size(), true, false)),
                    COUNTED_GROUP_COUNT)));
    long[] counts =
        counted.stream().flatMapToLong(CountedGroupsReader::streamCounts).sorted().toArray();
    int limit = (int) top.query().selection().limit();
    if (counts.length <= limit) {
      return Optional.empty();
    }
    // A group that was not returned has at most this count.
    long omittedCount =
        counts.length < COUNTED_GROUP_COUNT ? 0 : counts[counts.length - COUNTED_GROUP_COUNT];
    long threshold = counts[counts.length - limit] / (top.call().distinct() ? ROWS_PER_VALUE : 1);
    // If the guess is too high, the groups that it finds give a threshold that is not.
    for (int attempt = 0; attempt < 2 && threshold > omittedCount; attempt++) {
      long minCount = threshold;
      List<Expression> conjuncts =
          KeyRestrictions.createConjuncts(
              keys, counted.stream().map(batch -> selectAtLeast(batch, minCount)).toList());
      if (conjuncts.isEmpty()
          || Arrays.stream(counts).filter(value -> value >= minCount).sum()
              > MAX_ROW_SHARE * (double) Arrays.stream(counts).sum()) {
        break;
      }
      List<Batch> groups = restrictedReader.apply(Expressions.combineConjuncts(conjuncts));
      threshold = (long) Math.ceil(top.findLastWeight(groups));
      if (threshold >= minCount) {
        return Optional.of(groups);
      }
    }
    return Optional.empty();
  }

  private static LongStream streamCounts(Batch batch) {
    return Arrays.stream(((LongVector) batch.columns().getLast()).values(), 0, batch.rowCount());
  }

  private static Batch selectAtLeast(Batch batch, long minCount) {
    long[] counts = streamCounts(batch).toArray();
    int[] rows = IntStream.range(0, counts.length).filter(row -> counts[row] >= minCount).toArray();
    return batch.selectRows(rows, rows.length);
  }
}
