package dev.skipline.engine.plan;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A relational operator. Expressions and sort keys refer to columns by IDs that are unique within
 * the plan, and a batch holds an operator's columns in the order of {@link #outputs}.
 *
 * <p>A plan is data, so it can be sent to another node. The optimizer replaces every {@link Scan}
 * by a {@link RemoteScan} and every {@link Join} by a {@link HashJoin}.
 */
public sealed interface Plan {

  List<ColumnReference> outputs();

  default List<Plan> getInputs() {
    return switch (this) {
      case Unary unary -> List.of(unary.input());
      case Binary join -> List.of(join.left(), join.right());
      case Union union -> union.branches();
      case Speculation speculation -> List.of(speculation.input(), speculation.fallback());
      case Scan _, RemoteScan _, Source _, Rows _, Values _ -> List.of();
    };
  }

  /** Returns this operator over {@code inputs}, which correspond to {@link #getInputs}. */
  default Plan withInputs(List<Plan> inputs) {
    if (inputs.isEmpty()) {
      return this;
    }
    Plan first = inputs.getFirst();
    return switch (this) {
      case Selection(_, var conjuncts) -> new Selection(first, conjuncts);
      case Project(_, var expressions, var outputs) -> new Project(first, expressions, outputs);
      case Unnest(_, var arrays, var elements) -> new Unnest(first, arrays, elements);
      case Aggregate(_, var groups, var outputs) -> new Aggregate(first, groups, outputs);
      case PartialAggregate(_, var groups, var outputs) ->
          new PartialAggregate(first, groups, outputs);
      case FinalAggregate(_, var groups, var outputs) -> new FinalAggregate(first, groups, outputs);
      case Sort(_, var order, long limit) -> new Sort(first, order, limit);
      case Limit(_, long offset, long count) -> new Limit(first, offset, count);
      case DistinctOn(_, var keys) -> new DistinctOn(first, keys);
      case Window(_, var call, var result) -> new Window(first, call, result);
      case Join join -> new Join(join.kind, first, inputs.getLast(), join.conditions);
      case HashJoin join ->
          new HashJoin(
              join.kind, first, inputs.getLast(), join.leftKeys, join.rightKeys, join.conditions);
      case Speculation _ -> new Speculation(first, inputs.getLast());
      case Union(_, var outputs) -> new Union(inputs, outputs);
      case Scan _, RemoteScan _, Source _, Rows _, Values _ ->
          throw new IllegalArgumentException("a leaf has no inputs");
    };
  }

  default Plan mapInputs(UnaryOperator<Plan> mapper) {
    List<Plan> inputs = new ArrayList<>(getInputs());
    inputs.replaceAll(mapper);
    return withInputs(inputs);
  }

  /** An operator with one input, whose columns it returns unless it overrides {@code outputs}. */
  @Tag(1)
  sealed interface Unary extends Plan {
    Plan input();

    @Override
    default List<ColumnReference> outputs() {
      return input().outputs();
    }
  }

  /** A join, whose {@code conditions} may read the columns of both inputs. */
  @Tag(2)
  sealed interface Binary extends Plan {
    JoinKind kind();

    Plan left();

    Plan right();

    List<Expression> conditions();

    @Override
    default List<ColumnReference> outputs() {
      return kind().combineColumns(left().outputs(), right().outputs());
    }
  }

  /** A stored table; a column's ID in the plan is its table column ID plus {@code idOffset}. */
  @Tag(3)
  record Scan(String table, int idOffset, List<ColumnReference> outputs) implements Plan {}

  /**
   * The work that the nodes of a table's segments do. Expressions refer to table column IDs.
   *
   * @param output {@code Rows} or {@code Groups}
   * @param groupSelection applies to {@code Groups}, and has conjuncts only if they have keys
   */
  @Tag(4)
  record RemoteScan(
      String table,
      Expression predicate,
      ScanOutput output,
      GroupSelection groupSelection,
      List<ColumnReference> outputs)
      implements Plan {
    public RemoteScan withGroupSelection(GroupSelection selection) {
      return new RemoteScan(table, predicate, output, selection, outputs);
    }
  }

  /**
   * Rows that the caller of the executor supplies for {@code id}, such as those of a system table.
   */
  @Tag(5)
  record Source(int id, String name, List<ColumnReference> outputs) implements Plan {}

  /** The result of an earlier stage of the statement. */
  @Tag(6)
  record Rows(int stageId, Batch rows, List<ColumnReference> outputs) implements Plan {
    /** Returns the values of {@code column}, which must be one of the outputs. */
    public Vector getColumn(Expression column) {
      return rows.getColumn(outputs.indexOf(column));
    }
  }

  @Tag(7)
  record Values(List<List<Expression>> rows, List<ColumnReference> outputs) implements Plan {
    /** One row without columns. */
    public static final Values SINGLE_ROW = new Values(List.of(List.of()), List.of());
  }

  /** The rows for which every conjunct is true. */
  @Tag(1)
  record Selection(Plan input, List<Expression> conjuncts) implements Unary {}

  @Tag(2)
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
  @Tag(3)
  record Unnest(Plan input, List<Expression> arrays, List<ColumnReference> elements)
      implements Unary {
    @Override
    public List<ColumnReference> outputs() {
      return PlanExpressions.concatenate(input.outputs(), elements);
    }
  }

  /** Outputs the keys, then the aggregates. */
  @Tag(4)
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

  /** Outputs the keys, then the state columns of the aggregates. A key may be in several rows. */
  @Tag(5)
  record PartialAggregate(Plan input, ScanOutput.Groups groups, List<ColumnReference> outputs)
      implements Unary {}

  /**
   * Merges the rows of a {@link PartialAggregate} of {@code groups}, and outputs as an {@link
   * Aggregate}.
   */
  @Tag(6)
  record FinalAggregate(Plan input, ScanOutput.Groups groups, List<ColumnReference> outputs)
      implements Unary {}

  /** The first {@code limit} rows in {@code order}. */
  @Tag(7)
  record Sort(Plan input, List<SortKey> order, long limit) implements Unary {}

  @Tag(8)
  record Limit(Plan input, long offset, long count) implements Unary {}

  /** The first row of each distinct combination of {@code keys}. */
  @Tag(9)
  record DistinctOn(Plan input, List<ColumnReference> keys) implements Unary {}

  @Tag(10)
  record Window(Plan input, WindowCall call, ColumnReference result) implements Unary {
    @Override
    public List<ColumnReference> outputs() {
      return PlanExpressions.concatenate(input.outputs(), List.of(result));
    }

    /**
     * Returns the most leading rows of a partition that can satisfy {@code conjuncts} on a row
     * number.
     */
    public long findRowLimit(List<Expression> conjuncts) {
      long limit = ScanOutput.NO_LIMIT;
      for (Expression conjunct : conjuncts) {
        if (call.kind() == WindowCall.Kind.ROW_NUMBER
            && conjunct instanceof Expression.Call(String operator, List<Expression> operands, _)
            && List.of("=", "<", "<=").contains(operator)
            && operands.getFirst().equals(result)
            && operands.getLast() instanceof Expression.Constant(Long bound, DataType type)
            && type.kind().isInteger()) {
          limit = Math.min(limit, Math.max(1, bound));
        }
      }
      return limit;
    }
  }

  @Tag(1)
  record Join(JoinKind kind, Plan left, Plan right, List<Expression> conditions)
      implements Binary {}

  /**
   * A join that holds the right input in a hash table and probes it with the left. A pair matches
   * if its keys are equal and not NULL, and it satisfies {@code conditions}. There may be no keys.
   */
  @Tag(2)
  record HashJoin(
      JoinKind kind,
      Plan left,
      Plan right,
      List<Expression> leftKeys,
      List<Expression> rightKeys,
      List<Expression> conditions)
      implements Binary {
    public HashJoin withLeft(Plan input) {
      return new HashJoin(kind, input, right, leftKeys, rightKeys, conditions);
    }
  }

  /**
   * An {@code input} that evaluates expressions for more rows than the query does, all before its
   * first batch. If one of them fails, {@code fallback} runs instead and decides the outcome.
   */
  @Tag(8)
  record Speculation(Plan input, Plan fallback) implements Plan {
    @Override
    public List<ColumnReference> outputs() {
      return input.outputs();
    }
  }

  /** The rows of all branches, whose outputs correspond by index. */
  @Tag(9)
  record Union(List<Plan> branches, List<ColumnReference> outputs) implements Plan {}

  default boolean containsJoin() {
    return this instanceof Join || getInputs().stream().anyMatch(Plan::containsJoin);
  }
}
