package dev.skipline.planner.session;

/** One parsed statement. It is immutable and may be executed any number of times. */
public record ParsedStatement(String text) {}
