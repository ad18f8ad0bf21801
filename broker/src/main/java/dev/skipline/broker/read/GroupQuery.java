package dev.skipline.broker.read;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import java.util.List;

/** An aggregation, and the groups of it that a statement needs. */
public record GroupQuery(ScanOutput.Groups groups, GroupSelection selection) {
  /**
   * Returns what decides a partial's size: the arguments of DISTINCT aggregates, or else the keys.
   */
  public static List<Expression> listGroupingValues(ScanOutput.Groups groups) {
    List<Expression> values =
        groups.aggregates().stream()
            .filter(AggregateCall::distinct)
            .flatMap(call -> call.arguments().stream())
            .toList();
    return values.isEmpty() ? groups.keys() : values;
  }

  public List<Batch> buildFinalBatches(PartialMerger merger, QueryContext context) {
    return merger.buildFinalBatches(selection, context::checkCancellation);
  }
}
