package dev.skipline.engine.plan;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bound window function.
 *
 * @param aggregate set if {@code kind} is AGGREGATE
 * @param order indexes into {@code orderKeys}
 */
public record WindowCall(
    Kind kind,
    List<Expression> arguments,
    @Nullable AggregateCall aggregate,
    List<Expression> partitionKeys,
    List<Expression> orderKeys,
    List<SortKey> order,
    FrameUnit unit,
    Bound start,
    Bound end) {
  /** The functions under their SQL names. LAG and LEAD always have three arguments. */
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    AGGREGATE
  }

  /** What a frame's offsets count. */
  public enum FrameUnit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** In the order of the rows that they denote. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /**
   * One end of a frame.
   *
   * @param offset rows or peer groups from the current row; negative if preceding
   * @param rangeOperands for a RANGE offset, the order key and its value at the bound, of one type
   */
  public record Bound(BoundKind kind, long offset, List<Expression> rangeOperands) {}

  /** Returns every expression that the function evaluates. */
  public List<Expression> listExpressions() {
    return Stream.of(
            aggregate == null ? arguments : PlanExpressions.listInputs(aggregate),
            partitionKeys,
            orderKeys,
            start.rangeOperands(),
            end.rangeOperands())
        .flatMap(List::stream)
        .toList();
  }
}
