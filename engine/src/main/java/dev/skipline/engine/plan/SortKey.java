package dev.skipline.engine.plan;

/** One ORDER BY key; {@code column} is an index into the batch. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {}
