package dev.skipline.planner.sql;

/** Which inputs of a join keep their unmatched rows. */
public enum JoinKind {
  INNER,
  LEFT,
  RIGHT,
  FULL;

  public boolean preservesLeft() {
    return this == LEFT || this == FULL;
  }

  public boolean preservesRight() {
    return this == RIGHT || this == FULL;
  }

  /** Returns the kind that gives the same rows with the inputs exchanged. */
  public JoinKind swapSides() {
    return this == LEFT ? RIGHT : this == RIGHT ? LEFT : this;
  }
}
