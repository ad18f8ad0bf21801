package dev.skipline.core.type;

/** A PostgreSQL interval. The fields are independent because months and days vary in length. */
public record Interval(int months, int days, long microseconds) {}
