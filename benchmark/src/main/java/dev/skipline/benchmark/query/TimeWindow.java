package dev.skipline.benchmark.query;

/** The half-open range [fromMillis, toMillis) of epoch milliseconds. */
public record TimeWindow(long fromMillis, long toMillis) {}
