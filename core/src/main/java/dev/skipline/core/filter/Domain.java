package dev.skipline.core.filter;

/** A set of values of one column: ascending, disjoint ranges, and optionally NULL. */
public sealed interface Domain permits LongDomain, TextDomain {
  boolean includesNull();
}
