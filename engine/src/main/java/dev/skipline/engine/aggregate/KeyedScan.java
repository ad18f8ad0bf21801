package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A grouping of one bucket of an index, whose first key is a group key. All rows of a group are
 * thus in the bucket, and its node finishes the groups without an exchange. If the grouping counts
 * the distinct values of that key instead, the node returns partials of {@link #replaceSets}.
 *
 * @param conjuncts the HAVING clause, as in {@link GroupSelection}
 * @param key the first key of the index, which has the LONG representation
 * @param scans select no row whose key is NULL
 * @param startHash with {@code endHash}, the half-open range of the bucket's key hashes. A NULL key
 *     counts as the hash 0.
 * @param rangeRowCount the scanned rows whose groups are expected to fit the CPU cache
 * @param settledScans further scans, which later requests are likely to repeat, so that the node
 *     may cache their groups
 */
public record KeyedScan(
    ScanOutput.Groups groups,
    List<Expression> conjuncts,
    ColumnReference key,
    List<SegmentScan> scans,
    int startHash,
    int endHash,
    long rangeRowCount,
    List<SegmentScan> settledScans) {

  /** The protocol version from which storage nodes run it. */
  public static final int FEATURE_LEVEL = 5;

  /**
   * Whether all DISTINCT aggregates count the values of {@code key}, and all others are compact.
   */
  public static boolean countsKey(ScanOutput.Groups groups, ColumnReference key) {
    return !groups.keys().contains(key)
        && groups.aggregates().stream().anyMatch(AggregateCall::distinct)
        && groups.aggregates().stream()
            .allMatch(call ->
                call.distinct()
                    ? call.function() == AggregateFunction.COUNT
                        && call.arguments().equals(List.of(key))
                    : AggregateStates.isCompact(call));
  }

  /**
   * Returns {@code groups} with a plain count for each distinct count. Those of disjoint keys add
   * up. The new arguments only keep the states apart, and are never evaluated.
   */
  public static ScanOutput.Groups replaceSets(ScanOutput.Groups groups) {
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : groups.aggregates()) {
      List<Expression> argument =
          List.of(new ColumnReference(Integer.MIN_VALUE + calls.size(), call.type()));
      calls.add(
          call.distinct()
              ? new AggregateCall(call.function(), argument, false, Expression.TRUE, call.type())
              : call);
    }
    return new ScanOutput.Groups(groups.keys(), calls);
  }

  /** Returns the columns of the rows that the index lacks, which are an input of the task. */
  public static List<ColumnReference> listInputColumns(ScanOutput.Groups groups) {
    return Expressions.collectColumns(groups.keys(), groups.aggregates()).stream()
        .sorted(Comparator.comparingInt(ColumnReference::column))
        .toList();
  }
}
