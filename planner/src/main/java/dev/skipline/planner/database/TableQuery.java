package dev.skipline.planner.database;

import dev.skipline.core.expression.Expression;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.storage.part.Table;
import java.util.List;

/**
 * The part of a statement that reads one stored table. Expressions refer to column IDs.
 *
 * @param output {@code Rows}, returned in order and within the limit, or {@code Groups}, returned
 *     as final batches (exactly one row when there are no keys)
 * @param groupOrder with {@code groupLimit}, a hint that only the first groups in this order of the
 *     final batch's columns are needed; the scan may return any superset of them, in any order
 */
public record TableQuery(
    Table table,
    Expression predicate,
    ScanOutput output,
    List<SortKey> groupOrder,
    long groupLimit) {
  public TableQuery(Table table, Expression predicate, ScanOutput output) {
    this(table, predicate, output, List.of(), ScanOutput.NO_LIMIT);
  }
}
