package dev.skipline.planner.session;

import dev.skipline.planner.sql.SqlStatement;

/**
 * One parsed statement. It is immutable and may be executed any number of times.
 *
 * @param text the SQL, with any password redacted
 * @param parameterCount the greatest parameter number in it
 */
public record ParsedStatement(String text, SqlStatement statement, int parameterCount) {}
