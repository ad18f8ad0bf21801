package dev.skipline.planner.plan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.sql.JoinKind;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.function.Supplier;

/**
 * A relational operator. Expressions and sort keys refer to columns by IDs that are unique within
 * the plan, and a batch holds an operator's columns in the order of {@link #outputs}.
 *
 * <p>The optimizer replaces every {@link Scan} by a {@link RemoteScan} and removes every {@link
 * Join}; the other operators run on the broker as they are.
 */
public sealed interface Plan {

  List<ColumnReference> outputs();

  default List<Plan> getInputs() {
    return switch (this) {
      case Unary unary -> List.of(unary.input());
      case Join join -> List.of(join.left(), join.right());
      case Union union -> union.branches();
      case Scan _, RemoteScan _, Source _, Values _ -> List.of();
    };
  }

  /** An operator with one input, whose columns it returns unless it overrides {@code outputs}. */
  sealed interface Unary extends Plan {
    Plan input();

    @Override
    default List<ColumnReference> outputs() {
      return input().outputs();
    }
  }

  /** A stored table; a column's ID in the plan is its table column ID plus {@code idOffset}. */
  record Scan(Table table, int idOffset, List<ColumnReference> outputs) implements Plan {}

  /** The work that storage nodes do. */
  record RemoteScan(TableQuery query, List<ColumnReference> outputs) implements Plan {}

  /** Rows that the broker holds or computes. */
  record Source(String name, Supplier<Batch> rows, List<ColumnReference> outputs) implements Plan {}

  record Values(List<List<Expression>> rows, List<ColumnReference> outputs) implements Plan {
    /** One row without columns. */
    public static final Values SINGLE_ROW = new Values(List.of(List.of()), List.of());
  }

  /** The rows for which every conjunct is true. */
  record Selection(Plan input, List<Expression> conjuncts) implements Unary {}

  record Project(Plan input, List<Expression> expressions, List<ColumnReference> outputs)
      implements Unary {
    /** Returns a plan whose outputs are exactly {@code columns}. */
    public static Plan selectColumns(Plan input, List<ColumnReference> columns) {
      return input.outputs().equals(columns)
          ? input
          : new Project(input, List.copyOf(columns), columns);
    }

    /** Returns the columns of {@code input}, then {@code expressions} as {@code columns}. */
    public static Plan appendColumns(
        Plan input, List<Expression> expressions, List<ColumnReference> columns) {
      return new Project(
          input,
          PlanExpressions.concatenate(input.outputs(), expressions),
          PlanExpressions.concatenate(input.outputs(), columns));
    }
  }

  /** Repeats each row for the longest of its arrays, padding the shorter ones with NULL. */
  record Unnest(Plan input, List<Expression> arrays, List<ColumnReference> elements)
      implements Unary {
    @Override
    public List<ColumnReference> outputs() {
      return PlanExpressions.concatenate(input.outputs(), elements);
    }
  }

  /** Outputs the keys, then the aggregates. */
  record Aggregate(Plan input, ScanOutput.Groups groups, List<ColumnReference> outputs)
      implements Unary {
    public static Plan removeDuplicates(Plan input) {
      return new Aggregate(
          input, new ScanOutput.Groups(List.copyOf(input.outputs()), List.of()), input.outputs());
    }

    public List<ColumnReference> getKeyOutputs() {
      return outputs.subList(0, groups.keys().size());
    }
  }

  /** The first {@code limit} rows in {@code order}. */
  record Sort(Plan input, List<SortKey> order, long limit) implements Unary {}

  record Limit(Plan input, long offset, long count) implements Unary {}

  /** The first row of each distinct combination of {@code keys}. */
  record DistinctOn(Plan input, List<ColumnReference> keys) implements Unary {}

  record Window(Plan input, WindowCall call, ColumnReference result) implements Unary {
    @Override
    public List<ColumnReference> outputs() {
      return PlanExpressions.concatenate(input.outputs(), List.of(result));
    }
  }

  record Join(JoinKind kind, Plan left, Plan right, List<Expression> conditions) implements Plan {
    @Override
    public List<ColumnReference> outputs() {
      return PlanExpressions.concatenate(left.outputs(), right.outputs());
    }
  }

  /** A join of a streamed left input with a right input that has already been read. */
  record HashJoin(
      JoinKind kind,
      Plan input,
      List<Expression> keys,
      BuildSide build,
      List<Expression> conditions)
      implements Unary {
    @Override
    public List<ColumnReference> outputs() {
      return PlanExpressions.concatenate(input.outputs(), build.outputs());
    }

    public HashJoin withInput(Plan newInput) {
      return new HashJoin(kind, newInput, keys, build, conditions);
    }
  }

  /** The rows of a join's right input, and each row's join keys. */
  record BuildSide(Plan plan, Batch rows, Batch keys, List<DataType> keyTypes) {
    public List<ColumnReference> outputs() {
      return plan.outputs();
    }
  }

  /** The rows of all branches, whose outputs correspond by index. */
  record Union(List<Plan> branches, List<ColumnReference> outputs) implements Plan {}
}
