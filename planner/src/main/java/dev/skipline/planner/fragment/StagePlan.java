package dev.skipline.planner.fragment;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tasks that seal rows for the stage above them, or for the broker. */
public sealed interface StagePlan {
  default List<StagePlan> getInputs() {
    return switch (this) {
      case Compute compute -> compute.inputs();
      case Range range -> List.of(range.input());
      case Union union -> union.branches();
      case Scan _, Groups _, Broker _ -> List.of();
    };
  }

  /** Whether the stage partitions its rows like the buckets of an index. */
  default boolean followsIndex() {
    return this instanceof Scan scan
        && scan.fragment().partitioning() instanceof Partitioning.Hash hash
        && hash.followsIndex();
  }

  /**
   * The nodes that scan the rows of a table run {@code fragment} over them.
   *
   * @param join set if the consumer needs only the rows that match a key of another scan
   */
  record Scan(Plan.RemoteScan scan, Fragment fragment, @Nullable JoinBuild join)
      implements StagePlan {}

  /** The other input of a join, which has {@code columns}, and the estimated rows of this one. */
  record JoinBuild(
      Scan stage, List<ColumnReference> columns, List<Expression> keys, double probeRowCount) {}

  /**
   * The groups of a table, by the hash of their keys. Their consumer merges them if they are many.
   */
  record Groups(Plan.RemoteScan scan) implements StagePlan {}

  /** Rows that the broker computes. */
  record Broker(Plan plan, Partitioning partitioning) implements StagePlan {}

  /**
   * Each task runs {@code fragment} over the same buckets of all {@code inputs}.
   *
   * @param divisibleInputs the inputs whose rows of a bucket may be divided among several tasks, if
   *     each of them reads all rows of the other inputs
   */
  record Compute(Fragment fragment, List<StagePlan> inputs, List<Integer> divisibleInputs)
      implements StagePlan {}

  /**
   * Samples the round-robin output of {@code input}, and partitions it into ranges of {@code
   * order}.
   *
   * @param order refers to column IDs
   */
  record Range(StagePlan input, List<ColumnReference> outputs, List<SortKey> order)
      implements StagePlan {}

  /** The outputs of all branches, which have the same partitioning. */
  record Union(List<StagePlan> branches) implements StagePlan {}
}
