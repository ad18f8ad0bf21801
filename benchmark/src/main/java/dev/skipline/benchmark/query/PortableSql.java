package dev.skipline.benchmark.query;

import dev.skipline.benchmark.data.DimensionTable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A query in PostgreSQL's dialect on the table {@code calls} and the dimension tables. Where {@link
 * Dialect} cannot translate a fragment, the text lists alternatives: {@code {{a @duckdb
 * b @clickhouse c}}}. A dialect with no alternative takes the first.
 */
public record PortableSql(String text) {
  private static final Pattern ALTERNATIVES = Pattern.compile("\\{\\{(.*?)}}(?!})");
  private static final Pattern LITERAL = Pattern.compile("'[^']*'");
  private static final Pattern INNERMOST_PARENTHESES = Pattern.compile("\\([^()]*\\)");

  public String render(Dialect dialect) {
    String marker = dialect + " ";
    return dialect.translateSql(
        ALTERNATIVES
            .matcher(text)
            .replaceAll(match -> {
              String[] alternatives = match.group(1).split(" @", -1);
              String selected = alternatives[0];
              for (String alternative : alternatives) {
                if (alternative.startsWith(marker)) {
                  selected = alternative.substring(marker.length());
                }
              }
              return Matcher.quoteReplacement(selected);
            }));
  }

  /** Renders the query for a Skipline cluster whose call records are in {@code callTable}. */
  public String renderForTable(String callTable) {
    String sql = render(Dialect.POSTGRESQL);
    if (callTable.equals("calls")) {
      return sql;
    }
    for (DimensionTable table : DimensionTable.values()) {
      sql = renameTable(sql, table.getName("calls"), table.getName(callTable));
    }
    return renameTable(sql, "calls", callTable);
  }

  /** Whether the outermost query has an ORDER BY, which must then be a total order. */
  public boolean isOrdered() {
    String sql = LITERAL.matcher(render(Dialect.POSTGRESQL)).replaceAll("");
    while (INNERMOST_PARENTHESES.matcher(sql).find()) {
      sql = INNERMOST_PARENTHESES.matcher(sql).replaceAll("");
    }
    return sql.contains("ORDER BY");
  }

  /** Whether {@code identifier} occurs as a word in the text. */
  public boolean mentionsIdentifier(String identifier) {
    return Pattern.compile("\\b" + identifier + "\\b").matcher(text).find();
  }

  private static String renameTable(String sql, String name, String newName) {
    return sql.replaceAll("\\b(FROM|JOIN) " + name + "\\b", "$1 " + newName);
  }
}
