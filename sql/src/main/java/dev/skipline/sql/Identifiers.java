package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** PostgreSQL's rules for names. */
public final class Identifiers {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  /** The words of categories R and T in {@code pg_get_keywords()}, which cannot name a column. */
  public static final Set<String> RESERVED_WORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with
          """
              .split("\\s+", 0));

  /** The words of category C, which can name a column but not a function or type. */
  private static final Set<String> COLUMN_NAME_KEYWORDS =
      Set.of(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float
          greatest grouping inout int integer interval least national nchar none normalize nullif
          numeric out overlay position precision real row setof smallint substring time timestamp
          treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest
          xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable
          """
              .split("\\s+", 0));

  private Identifiers() {}

  static boolean isReserved(String word) {
    return RESERVED_WORDS.contains(word);
  }

  /** Returns {@code name} as SQL text, in double quotes if PostgreSQL would quote it. */
  public static String quoteIdentifier(String name) {
    return PLAIN_NAME.matcher(name).matches()
            && !isReserved(name)
            && !COLUMN_NAME_KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  public static void checkDistinctColumns(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw SqlException.of(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
      }
    }
  }
}
