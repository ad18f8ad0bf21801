package dev.skipline.engine.exchange;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * The operators that each task of a stage runs. The leaves of {@code bucketPlan} are its inputs, as
 * {@link #createInput} makes them, and literal rows.
 *
 * @param bucketPlan runs once for each run of buckets that fits the CPU cache
 * @param taskPlan runs once, over the rows of all runs of {@code bucketPlan}, which are its input 0
 * @param inputKeys the keys by whose hash each input is partitioned; empty if they are not
 */
public record Fragment(
    Plan bucketPlan, Plan taskPlan, Partitioning partitioning, List<List<Expression>> inputKeys) {
  /** Returns a fragment whose output is that of {@code bucketPlan}. */
  public static Fragment of(Plan bucketPlan, Partitioning partitioning) {
    return new Fragment(bucketPlan, createInput(0, bucketPlan.outputs()), partitioning, List.of());
  }

  /** Inputs have negative source IDs, since a statement's other sources have the rest. */
  public static Plan.Source createInput(int index, List<ColumnReference> outputs) {
    return new Plan.Source(-1 - index, "exchange", outputs);
  }

  /** Returns the index of the input that {@code plan} is, or -1 if it is none. */
  public static int findInputIndex(Plan plan) {
    return plan instanceof Plan.Source source && source.id() < 0 ? -1 - source.id() : -1;
  }

  public Fragment withPartitioning(Partitioning newPartitioning) {
    return new Fragment(bucketPlan, taskPlan, newPartitioning, inputKeys);
  }

  List<ColumnReference> listInputColumns(int index) {
    return Streams.stream(Traverser.forTree(Plan::getInputs).breadthFirst(bucketPlan))
        .filter(plan -> findInputIndex(plan) == index)
        .findFirst()
        .orElseThrow()
        .outputs();
  }

  /**
   * Returns the input whose rows no operator of {@code bucketPlan} holds, or -1 if there is none.
   */
  public int findStreamedInput() {
    Plan plan = bucketPlan;
    while (plan instanceof Plan.Selection
        || plan instanceof Plan.Project
        || plan instanceof Plan.Unnest
        || plan instanceof Plan.HashJoin) {
      plan = plan.getInputs().getFirst();
    }
    return findInputIndex(plan);
  }

  /**
   * Whether an aggregation consumes each batch of the only input before the next is read, so that
   * the batches may reuse their arrays.
   */
  public boolean aggregatesInput() {
    List<Plan> operators = new ArrayList<>();
    for (Plan root : List.of(taskPlan, bucketPlan)) {
      Plan plan = root;
      for (; plan.getInputs().size() == 1; plan = plan.getInputs().getFirst()) {
        operators.add(plan);
      }
      if (findInputIndex(plan) != 0) {
        return false;
      }
    }
    operators.removeIf(plan -> plan instanceof Plan.Selection || plan instanceof Plan.Project);
    return !operators.isEmpty()
        && (operators.getLast() instanceof Plan.Aggregate
            || operators.getLast() instanceof Plan.PartialAggregate);
  }

  /** Returns the size of the literal rows, which each run of {@code bucketPlan} hashes anew. */
  public long sumLiteralBytes() {
    return sumLiteralBytes(bucketPlan);
  }

  private static long sumLiteralBytes(Plan plan) {
    return plan instanceof Plan.Rows rows
        ? rows.rows().estimateOwnBytes()
        : plan.getInputs().stream().mapToLong(Fragment::sumLiteralBytes).sum();
  }
}
