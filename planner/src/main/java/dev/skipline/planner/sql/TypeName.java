package dev.skipline.planner.sql;

import dev.skipline.core.type.DataType;

/** A parsed type and its name in {@code pg_type}, which labels the result column of a cast. */
public record TypeName(String name, DataType type) {}
