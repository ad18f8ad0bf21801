package dev.skipline.core.type;

/** The in-memory form of a type's values: its vector class and its boxed class. */
public enum Representation {
  /** {@code LongVector}; boxed as {@link Long}. */
  LONG,
  /** {@code DoubleVector}; boxed as {@link Double}. */
  DOUBLE,
  /** {@code TextVector} of UTF-8 bytes; boxed as {@link String}. */
  TEXT,
  /** {@code ObjectVector}; never stored in a segment. */
  OBJECT
}
