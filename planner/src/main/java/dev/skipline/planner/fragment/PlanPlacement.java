package dev.skipline.planner.fragment;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.SortKey;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The ways to compute the rows of an operator: on the broker, and on storage nodes if there are
 * {@code branches}.
 *
 * @param branches their rows together are the operator's, and each has its outputs
 * @param keyLists the one branch has rows in the bucket of the hash of any of these lists
 * @param isOrdered whether the rows must reach the consumer in the order of their buckets
 * @param isProfitable whether the branches do work that the broker should not do
 */
record PlanPlacement(
    Plan brokerPlan,
    List<Branch> branches,
    List<List<Expression>> keyLists,
    Size size,
    boolean isOrdered,
    boolean isProfitable) {
  /** The largest of the inputs of the branches. */
  enum Size {
    SMALL,
    /** Groups, whose true size is known once they are scanned. */
    LARGE_GROUPS,
    LARGE_ROWS
  }

  static PlanPlacement onBroker(Plan plan) {
    return new PlanPlacement(plan, List.of(), List.of(), Size.SMALL, false, false);
  }

  List<ColumnReference> getOutputs() {
    return brokerPlan.outputs();
  }

  boolean isLarge() {
    return size != Size.SMALL;
  }

  /** Adds {@code operator}, which needs no exchange, above the rows. */
  PlanPlacement addOperator(UnaryOperator<Plan> operator, List<List<Expression>> newKeyLists) {
    return new PlanPlacement(
        operator.apply(brokerPlan),
        branches.stream().map(branch -> branch.mapPlan(operator)).toList(),
        newKeyLists,
        size,
        isOrdered,
        isProfitable);
  }

  /** Returns the same rows as the one input of a further fragment, by {@code hash}. */
  PlanPlacement exchangeRows(Partitioning.Hash hash) {
    return new PlanPlacement(
        brokerPlan,
        List.of(
            Branch.ofStage(
                createStage(UnaryOperator.identity(), _ -> hash), getOutputs(), hash.keys())),
        hash.nullKeys() == Partitioning.NullKeys.SPREAD ? List.of() : List.of(hash.keys()),
        size,
        false,
        true);
  }

  /** Like {@link #exchangeRows}, by ranges of {@code order}. */
  PlanPlacement exchangeRanges(List<SortKey> order) {
    StagePlan ranges =
        new StagePlan.Range(
            createStage(UnaryOperator.identity(), _ -> new Partitioning.RoundRobin()),
            getOutputs(),
            order);
    return new PlanPlacement(
        brokerPlan,
        List.of(Branch.ofStage(ranges, getOutputs(), List.of())),
        List.of(),
        size,
        true,
        true);
  }

  /** Like {@link #exchangeRows}, with all rows in one bucket. */
  PlanPlacement exchangeToOneBucket() {
    StagePlan stage = createStage(UnaryOperator.identity(), _ -> new Partitioning.Single());
    return new PlanPlacement(
        brokerPlan,
        List.of(Branch.ofStage(stage, getOutputs(), List.of())),
        List.of(),
        size,
        false,
        true);
  }

  /** The other input of a join is not in the buckets of an index, so they are of no use to it. */
  PlanPlacement hideIndexBuckets() {
    return branches.stream()
            .flatMap(branch -> branch.inputs().stream())
            .anyMatch(StagePlan::followsIndex)
        ? new PlanPlacement(brokerPlan, branches, List.of(), size, isOrdered, isProfitable)
        : this;
  }

  PlanPlacement markProfitable() {
    return new PlanPlacement(brokerPlan, branches, keyLists, size, isOrdered, true);
  }

  /** Ends the branches; the broker computes the rows if there are none. */
  StagePlan createStage(
      UnaryOperator<Plan> taskOperator,
      Function<List<ColumnReference>, Partitioning> partitioning) {
    if (branches.isEmpty()) {
      Plan plan = taskOperator.apply(brokerPlan);
      return new StagePlan.Broker(plan, partitioning.apply(plan.outputs()));
    }
    List<StagePlan> stages =
        branches.stream().map(branch -> branch.createStage(taskOperator, partitioning)).toList();
    return stages.size() == 1 ? stages.getFirst() : new StagePlan.Union(stages);
  }

  /** Returns a list of partition keys that are all among {@code keys}, or null if there is none. */
  @Nullable List<Expression> findKeysWithin(List<? extends Expression> keys) {
    return keyLists.stream().filter(keys::containsAll).findFirst().orElse(null);
  }

  /**
   * Returns the key lists in terms of {@code outputs}, which are the values of {@code expressions}.
   */
  List<List<Expression>> renameKeys(List<Expression> expressions, List<ColumnReference> outputs) {
    return keyLists.stream()
        .filter(expressions::containsAll)
        .map(keys ->
            keys.stream().<Expression>map(key -> outputs.get(expressions.indexOf(key))).toList())
        .toList();
  }
}
