package dev.skipline.planner.fragment;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A fragment that may still get further operators. It reads either {@code scan} or {@code inputs}.
 */
record Branch(
    Plan plan,
    Plan.@Nullable RemoteScan scan,
    List<StagePlan> inputs,
    List<List<Expression>> inputKeys) {
  static Branch ofScan(Plan.RemoteScan scan) {
    return new Branch(Fragment.createInput(0, scan.outputs()), scan, List.of(), List.of());
  }

  /** {@code keys} is empty unless {@code stage} partitions by their hash. */
  static Branch ofStage(StagePlan stage, List<ColumnReference> outputs, List<Expression> keys) {
    return new Branch(
        Fragment.createInput(0, outputs),
        null,
        List.of(stage),
        keys.isEmpty() ? List.of() : List.of(keys));
  }

  /** Returns null unless the branch has no operator and its input is a scan. */
  StagePlan.@Nullable Scan findScanInput() {
    return scan == null
            && plan instanceof Plan.Source
            && inputs.getFirst() instanceof StagePlan.Scan stage
        ? stage
        : null;
  }

  Branch mapPlan(UnaryOperator<Plan> mapper) {
    return new Branch(mapper.apply(plan), scan, inputs, inputKeys);
  }

  /** Returns {@code join} over two branches whose inputs have the same partitioning. */
  static Branch joinBranches(Plan.HashJoin join, Branch left, Branch right) {
    return new Branch(
        join.withInputs(List.of(left.plan, shiftInputs(right.plan, left.inputs.size()))),
        null,
        PlanExpressions.concatenate(left.inputs, right.inputs),
        PlanExpressions.concatenate(left.inputKeys, right.inputKeys));
  }

  private static Plan shiftInputs(Plan plan, int offset) {
    int index = Fragment.findInputIndex(plan);
    return index < 0
        ? plan.mapInputs(input -> shiftInputs(input, offset))
        : Fragment.createInput(index + offset, plan.outputs());
  }

  /** {@code taskOperator} adds the operators that run once per task. */
  StagePlan createStage(
      UnaryOperator<Plan> taskOperator,
      Function<List<ColumnReference>, Partitioning> partitioning) {
    Plan taskPlan = taskOperator.apply(Fragment.createInput(0, plan.outputs()));
    Fragment fragment =
        new Fragment(plan, taskPlan, partitioning.apply(taskPlan.outputs()), inputKeys);
    return scan != null
        ? new StagePlan.Scan(scan, fragment, null)
        : new StagePlan.Compute(fragment, inputs, listDivisibleInputs());
  }

  /** See {@link StagePlan.Compute#divisibleInputs}. */
  List<Integer> listDivisibleInputs() {
    List<Integer> indexes = new ArrayList<>();
    if (scan == null) {
      collectDivisibleInputs(plan, indexes);
    }
    // Partial aggregates of one key must meet.
    indexes.removeIf(index -> inputs.get(index) instanceof StagePlan.Groups);
    return indexes;
  }

  private static void collectDivisibleInputs(Plan plan, List<Integer> indexes) {
    switch (plan) {
      case Plan.Source _ -> indexes.add(Fragment.findInputIndex(plan));
      case Plan.Selection _, Plan.Project _, Plan.Unnest _, Plan.PartialAggregate _ ->
          collectDivisibleInputs(plan.getInputs().getFirst(), indexes);
      case Plan.HashJoin join -> {
        if (!join.kind().readsBuildMatches()) {
          collectDivisibleInputs(join.left(), indexes);
        }
        if (!join.kind().swapSides().readsBuildMatches()) {
          collectDivisibleInputs(join.right(), indexes);
        }
      }
      default -> {}
    }
  }
}
