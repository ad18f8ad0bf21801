package dev.skipline.engine.plan;

import dev.skipline.core.codec.Tag;
import java.util.List;

/** Which rows a join returns. A row matches if it forms a pair that satisfies all conditions. */
public enum JoinKind {
  @Tag(1)
  INNER,
  @Tag(2)
  LEFT,
  @Tag(3)
  RIGHT,
  @Tag(4)
  FULL,
  /** The left rows that match. */
  @Tag(5)
  SEMI,
  /** The left rows that do not match. */
  @Tag(6)
  ANTI,
  @Tag(7)
  RIGHT_SEMI,
  @Tag(8)
  RIGHT_ANTI;

  /** Whether the left rows that do not match are returned. */
  public boolean preservesLeft() {
    return this == LEFT || this == FULL || this == ANTI;
  }

  public boolean preservesRight() {
    return swapSides().preservesLeft();
  }

  public boolean returnsLeftColumns() {
    return this != RIGHT_SEMI && this != RIGHT_ANTI;
  }

  public boolean returnsRightColumns() {
    return this != SEMI && this != ANTI;
  }

  /** Whether the result depends on which right rows match any left row. */
  public boolean readsBuildMatches() {
    return preservesRight() || this == RIGHT_SEMI;
  }

  /** Returns the kind that gives the same rows with the inputs exchanged. */
  public JoinKind swapSides() {
    return switch (this) {
      case INNER, FULL -> this;
      case LEFT -> RIGHT;
      case RIGHT -> LEFT;
      case SEMI -> RIGHT_SEMI;
      case RIGHT_SEMI -> SEMI;
      case ANTI -> RIGHT_ANTI;
      case RIGHT_ANTI -> ANTI;
    };
  }

  /** Returns the columns of a join of inputs with the columns {@code left} and {@code right}. */
  public <T> List<T> combineColumns(List<T> left, List<T> right) {
    return !returnsRightColumns()
        ? left
        : !returnsLeftColumns() ? right : PlanExpressions.concatenate(left, right);
  }
}
