package dev.skipline.core.expression;

/** The aggregate functions. */
public enum AggregateFunction {
  /** With no argument, {@code count(*)}. */
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX
}
