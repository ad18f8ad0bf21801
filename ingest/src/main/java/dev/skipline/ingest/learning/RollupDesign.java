package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.RollupMatcher;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.storage.part.Table;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** An existing or possible rollup, and the demands that the planner would answer from it. */
final class RollupDesign {
  /** Remembers which items a predicate accepts. */
  private record ItemTest(IntPredicate predicate, BitSet tested, BitSet rejected) {
    ItemTest(IntPredicate predicate) {
      this(predicate, new BitSet(), new BitSet());
    }

    boolean acceptsAll(BitSet items) {
      for (int item = items.nextSetBit(0);
          item >= 0 && !items.intersects(rejected);
          item = items.nextSetBit(item + 1)) {
        if (!tested.get(item)) {
          tested.set(item);
          rejected.set(item, !predicate.test(item));
        }
      }
      return !items.intersects(rejected);
    }
  }

  final GroupTemplate template;
  final RollupGrain grain;
  private final RollupMatcher matcher;
  private final ItemTest keyTest;
  private final ItemTest aggregateTest;

  RollupDesign(GroupTemplate template, RollupGrain grain, Table table, DemandItems items) {
    this.template = template;
    this.grain = grain;
    matcher = template.createMatcher(table);
    keyTest = new ItemTest(item -> matcher.rewriteExpression(items.keys.get(item)) != null);
    aggregateTest = new ItemTest(item -> hasState(items.aggregates.get(item)));
  }

  private boolean hasState(AggregateCall call) {
    return matcher.rewriteGroups(new ScanOutput.Groups(List.of(), List.of(call))) != null;
  }

  boolean canServe(Demand demand) {
    return template.bucketMicros() <= demand.template.bucketMicros()
        && keyTest.acceptsAll(demand.keys)
        && aggregateTest.acceptsAll(demand.aggregates);
  }

  /** Whether it can answer every query that a rollup of {@code other} can. */
  boolean canReplace(GroupTemplate other) {
    return template.bucketMicros() <= other.bucketMicros()
        && matcher.rewriteGroups(new ScanOutput.Groups(other.keys(), other.aggregates())) != null;
  }
}
