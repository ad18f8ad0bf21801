package dev.skipline.planner.fragment;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.aggregate.WindowSlicing;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.WindowSort;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fragment whose only operators that need whole partitions are windows with one sort, so that
 * tasks can divide a large partition by ranges of its order.
 */
public record DivisibleWindows(Fragment fragment, Plan.Window top) {
  /** Returns null unless {@code fragment}, which has one input, has this form. */
  public static @Nullable DivisibleWindows match(Fragment fragment) {
    if (!(skipRowOperators(fragment.bucketPlan()) instanceof Plan.Window top)) {
      return null;
    }
    WindowSort sort = WindowSort.of(top);
    return skipRowOperators(sort.getInput()) instanceof Plan.Source
            && WindowSlicing.supportsSort(sort)
        ? new DivisibleWindows(fragment, top)
        : null;
  }

  private static Plan skipRowOperators(Plan plan) {
    boolean isRowOperator =
        switch (plan) {
          case Plan.Selection _, Plan.Project _, Plan.Unnest _, Plan.PartialAggregate _ -> true;
          case Plan.HashJoin join -> !join.kind().readsBuildMatches();
          default -> false;
        };
    return isRowOperator ? skipRowOperators(plan.getInputs().getFirst()) : plan;
  }

  /** Returns the rows to sort: the input of the windows with its computed keys. */
  public Plan planUnsortedRows() {
    WindowSort sort = WindowSort.of(top);
    List<ColumnReference> columns = new ArrayList<>();
    sort.getTypes().forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
    return new Plan.Project(sort.getInput(), sort.expressions(), columns);
  }

  /**
   * Returns the order of {@link #planUnsortedRows}. Other columns break ties where that is allowed.
   */
  public List<SortKey> listSortKeys() {
    WindowSort sort = WindowSort.of(top);
    List<SortKey> order = new ArrayList<>(sort.order());
    for (int index = 0;
        index < sort.expressions().size() && WindowSlicing.canDividePeers(sort);
        index++) {
      int column = index;
      if (Vectors.hasSortKeys(sort.expressions().get(column).type())
          && order.stream().noneMatch(key -> key.column() == column)) {
        order.add(new SortKey(column, false, false));
      }
    }
    return order;
  }

  /** Returns the windows without the operators below them. */
  public Plan.Window isolateWindows() {
    WindowSort sort = WindowSort.of(top);
    Plan plan = Fragment.createInput(0, sort.getInput().outputs());
    for (Plan.Window window : sort.windows()) {
      plan = window.withInputs(List.of(plan));
    }
    return (Plan.Window) plan;
  }

  /** Returns the operators above the windows, whose rows are the input. */
  public Fragment createUpperFragment() {
    return new Fragment(
        replaceWindows(fragment.bucketPlan()),
        fragment.taskPlan(),
        fragment.partitioning(),
        List.of());
  }

  private static Plan replaceWindows(Plan plan) {
    if (plan instanceof Plan.Window) {
      return Fragment.createInput(0, plan.outputs());
    }
    List<Plan> inputs = new ArrayList<>(plan.getInputs());
    inputs.set(0, replaceWindows(inputs.getFirst()));
    return plan.withInputs(inputs);
  }
}
