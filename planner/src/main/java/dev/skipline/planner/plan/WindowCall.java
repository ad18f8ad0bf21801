package dev.skipline.planner.plan;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.sql.WindowDefinition;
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
    WindowDefinition.FrameUnit unit,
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

  /**
   * One end of a frame.
   *
   * @param offset rows or peer groups from the current row; negative if preceding
   * @param rangeOperands for a RANGE offset, the order key and its value at the bound, of one type
   */
  public record Bound(
      WindowDefinition.BoundKind kind, long offset, List<Expression> rangeOperands) {}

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
