package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.QueryTemplate;
import dev.skipline.planner.access.RollupMatcher;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the banned rollups of a table keep from being learned. A build error bans the keys and
 * aggregates that can have raised it; any other ban, the templates that the rollup would serve.
 */
final class RollupBans {
  private final Set<Expression> keys = new HashSet<>();
  private final List<AggregateCall> aggregates = new ArrayList<>();
  private final List<RollupMatcher> rollups = new ArrayList<>();

  RollupBans(Table table) {
    for (LearnedProjection learned : table.learnedProjections()) {
      if (learned.mode() == LearnedProjection.Mode.BANNED
          && learned.projection() instanceof Projection.Rollup rollup) {
        List<Expression> failingKeys = rollup.keys().stream().filter(RollupCosts::canFail).toList();
        List<AggregateCall> failingCalls =
            rollup.aggregates().stream().filter(RollupCosts::canFail).toList();
        if (learned.buildError() == null || (failingKeys.isEmpty() && failingCalls.isEmpty())) {
          rollups.add(new RollupMatcher(rollup, table));
        } else {
          keys.addAll(failingKeys);
          aggregates.addAll(failingCalls);
        }
      }
    }
  }

  /** Returns derived keys that must be replaced by others. */
  Set<Expression> getKeys() {
    return keys;
  }

  boolean isBanned(QueryTemplate template) {
    ScanOutput.Groups groups = new ScanOutput.Groups(template.keys(), template.aggregates());
    return rollups.stream().anyMatch(matcher -> matcher.rewriteGroups(groups) != null)
        || template.aggregates().stream()
            .anyMatch(call ->
                !aggregates.isEmpty()
                    && AggregateStates.findStateColumns(call, aggregates) != null);
  }
}
