package dev.skipline.engine.plan;

import dev.skipline.core.codec.Tag;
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
    @Tag(1)
    ROW_NUMBER,
    @Tag(2)
    RANK,
    @Tag(3)
    DENSE_RANK,
    @Tag(4)
    PERCENT_RANK,
    @Tag(5)
    CUME_DIST,
    @Tag(6)
    NTILE,
    @Tag(7)
    LAG,
    @Tag(8)
    LEAD,
    @Tag(9)
    FIRST_VALUE,
    @Tag(10)
    LAST_VALUE,
    @Tag(11)
    NTH_VALUE,
    @Tag(12)
    AGGREGATE
  }

  /** What a frame's offsets count. */
  public enum FrameUnit {
    @Tag(1)
    ROWS,
    @Tag(2)
    RANGE,
    @Tag(3)
    GROUPS
  }

  /** In the order of the rows that they denote. */
  public enum BoundKind {
    @Tag(1)
    UNBOUNDED_PRECEDING,
    @Tag(2)
    PRECEDING,
    @Tag(3)
    CURRENT_ROW,
    @Tag(4)
    FOLLOWING,
    @Tag(5)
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
