package dev.skipline.planner.database;

import dev.skipline.core.expression.Expression;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.Table;

/**
 * The part of a statement that reads one stored table. Expressions refer to column IDs.
 *
 * @param output {@code Rows}, returned in order and within the limit, or {@code Groups}, returned
 *     as final batches (exactly one row when there are no keys)
 * @param groupSelection applies to {@code Groups}, and has conjuncts only if they have keys
 */
public record TableQuery(
    Table table, Expression predicate, ScanOutput output, GroupSelection groupSelection) {
  public TableQuery(Table table, Expression predicate, ScanOutput output) {
    this(table, predicate, output, GroupSelection.ALL);
  }

  public static TableQuery of(Table table, Plan.RemoteScan scan) {
    return new TableQuery(table, scan.predicate(), scan.output(), scan.groupSelection());
  }

  public TableQuery withGroupSelection(GroupSelection selection) {
    return new TableQuery(table, predicate, output, selection);
  }
}
