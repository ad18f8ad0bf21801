package dev.skipline.engine.plan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import java.util.Comparator;
import java.util.List;

/**
 * A grouping of one bucket of an index, whose first key is a group key. All rows of a group are
 * thus in the bucket, and its node finishes the groups without an exchange.
 *
 * @param conjuncts the HAVING clause, as in {@link GroupSelection}
 * @param key the first key of the index, which has the LONG representation
 * @param scans select no row whose key is NULL
 * @param startHash with {@code endHash}, the half-open range of the bucket's key hashes. A NULL key
 *     counts as the hash 0.
 * @param rangeRowCount the scanned rows whose groups are expected to fit the CPU cache
 */
public record KeyedScan(
    ScanOutput.Groups groups,
    List<Expression> conjuncts,
    ColumnReference key,
    List<SegmentScan> scans,
    int startHash,
    int endHash,
    long rangeRowCount) {

  /** The protocol version from which storage nodes run it. */
  public static final int FEATURE_LEVEL = 5;

  /** Returns the columns of the rows that the index lacks, which are an input of the task. */
  public static List<ColumnReference> listInputColumns(ScanOutput.Groups groups) {
    return Expressions.collectColumns(groups.keys(), groups.aggregates()).stream()
        .sorted(Comparator.comparingInt(ColumnReference::column))
        .toList();
  }
}
