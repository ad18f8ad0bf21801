package dev.skipline.benchmark.query;

import java.util.List;
import java.util.Locale;

/** The SQL dialects, and the textual translation of common PostgreSQL constructs into them. */
public enum Dialect {
  POSTGRESQL,
  DUCKDB,
  CLICKHOUSE;

  /** Gives a DuckDB session PostgreSQL's semantics for the constructs that the templates use. */
  public static final List<String> DUCKDB_SETTINGS =
      List.of(
          "SET GLOBAL autoinstall_known_extensions = false",
          "SET GLOBAL integer_division = true",
          "SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc'",
          "SET GLOBAL TimeZone = 'UTC'");

  /** Matches text whose parentheses are balanced and nested at most twice. */
  private static final String ARGUMENT = "((?:[^()]|\\((?:[^()]|\\([^()]*\\))*\\))*?)";

  private static final String COLUMN = "((?:\\w+\\.)?\\w+)";
  private static final String PERCENTILE =
      "percentile_cont\\(([\\d.]+)\\) WITHIN GROUP \\(ORDER BY " + ARGUMENT + "\\)";

  String translateSql(String sql) {
    return switch (this) {
      case POSTGRESQL -> sql;
      case DUCKDB ->
          sql.replaceAll(PERCENTILE, "quantile_cont(CAST($2 AS DOUBLE), $1)")
              .replaceAll(COLUMN + " ~ ('[^']*')", "regexp_matches($1, $2)");
      case CLICKHOUSE ->
          sql.replaceAll(PERCENTILE, "quantileExactInclusive($1)(toFloat64($2))")
              .replaceAll(COLUMN + " ~ ('[^']*')", "match($1, $2)")
              .replaceAll(
                  COLUMN + " AT TIME ZONE 'UTC' AT TIME ZONE ('[^']*')", "toTimeZone($1, $2)")
              .replaceAll("(?i)extract\\(epoch FROM " + ARGUMENT + "\\)", "toFloat64($1)")
              .replaceAll("(?i)extract\\(isodow FROM " + ARGUMENT + "\\)", "toDayOfWeek($1)")
              .replaceAll("'(\\d{4}-\\d\\d-\\d\\d)T([\\d:]+)Z'", "'$1 $2'")
              .replaceAll("(?i)(::|AS )double precision", "$1Float64")
              .replace("count(*)", "count()")
              .replace("COUNT(*)", "count()");
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
