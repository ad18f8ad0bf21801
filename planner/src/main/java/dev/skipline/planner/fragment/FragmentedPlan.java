package dev.skipline.planner.fragment;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan for the broker. Its leaves, and those of the other broker plans within it, include inputs
 * as {@link Fragment#createInput} makes them, whose indexes refer to {@code gathers}.
 */
public record FragmentedPlan(Plan plan, List<Gather> gathers) {
  /**
   * The outputs of {@code stage}, one task after another.
   *
   * @param brokerPlan computes the same rows on the broker, and runs instead if the {@link
   *     StagePlan.Groups} below {@code stage} prove small. Null if another input is large.
   */
  public record Gather(StagePlan stage, List<ColumnReference> outputs, @Nullable Plan brokerPlan) {}

  /** Returns null unless {@code leaf} is a gather. */
  public @Nullable Gather findGather(Plan leaf) {
    int index = Fragment.findInputIndex(leaf);
    return index < 0 ? null : gathers.get(index);
  }
}
