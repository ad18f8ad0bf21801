package dev.skipline.integration.memory;

import static dev.skipline.integration.memory.SmallHeapCluster.joinItems;

import java.util.List;
import java.util.function.IntFunction;

/** Statements on {@link SmallHeapCluster}'s tables whose time or memory grows with a parameter. */
final class LargeStatements {
  /** A statement that {@code generator} builds for sizes from 1 to {@code maxSize}. */
  record Template(String name, int maxSize, IntFunction<String> generator) {
    String buildLargest() {
      return generator.apply(maxSize);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static final Template FOLDED_PATTERNS =
      defineList(
          "folded patterns",
          400,
          "SELECT greatest(%s)",
          ",",
          "repeat('a', 40000) LIKE '%%' || repeat('a_', 5000) || 'b%d%%'");

  static final List<Template> TEMPLATES =
      List.of(
          FOLDED_PATTERNS,
          define("series", 2_000_000_000, "SELECT sum(g) FROM generate_series(1, %d) g"),
          define(
              "sort", 20_000_000, "SELECT g FROM generate_series(1, %d) g ORDER BY g * 7 %% 1001"),
          define("text sort", 2000, "SELECT repeat(label, %d) s FROM numbers ORDER BY s"),
          define(
              "sort of equal prefixes",
              900,
              "SELECT g FROM generate_series(1, 100000) g ORDER BY repeat('x', %d) || g"),
          define(
              "numeric sort",
              900,
              "SELECT g FROM generate_series(1, 150000) g ORDER BY round(g %% 977 / 7.0, %d)"),
          define(
              "grouping",
              50_000_000,
              "SELECT g, count(*), min(g::text) FROM generate_series(1, %d) g GROUP BY 1"),
          define(
              "stored grouping",
              500,
              "SELECT repeat(label, %d), count(DISTINCT id) FROM numbers GROUP BY 1"),
          define(
              "distinct rows",
              30_000_000,
              "SELECT DISTINCT ON (g::text) g FROM generate_series(1, %d) g"),
          define(
              "text aggregate",
              100_000,
              "SELECT string_agg(repeat('x', %d), ',') FROM generate_series(1, 100000)"),
          define(
              "array aggregate", 50_000_000, "SELECT array_agg(g) FROM generate_series(1, %d) g"),
          define(
              "percentile",
              100_000_000,
              "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY g) FROM generate_series(1, %d) g"),
          define(
              "join",
              500_000,
              "SELECT max(a.id + b.id) FROM numbers a JOIN numbers b ON a.bucket = b.bucket AND b.id < %d"),
          define(
              "join to long text",
              2000,
              "SELECT max(length(b.s || a.label)) FROM numbers a JOIN (SELECT id, repeat(label, %d) s FROM numbers LIMIT 100000) b ON a.id = b.id"),
          define(
              "subquery",
              2000,
              "SELECT count(*) FROM numbers WHERE label IN (SELECT repeat(label, %d) FROM numbers WHERE id < 50000)"),
          define(
              "correlated subquery",
              1_000_000,
              "SELECT sum((SELECT count(*) FROM generate_series(1, g))) FROM generate_series(1, %d) g"),
          define(
              "window",
              500_000,
              "SELECT sum(id) OVER (ORDER BY label ROWS %d PRECEDING), rank() OVER (ORDER BY id) FROM numbers"),
          define(
              "window of text",
              500_000,
              "SELECT string_agg(label, ',') OVER (ORDER BY id) FROM numbers WHERE id < %d"),
          define(
              "window that repeats a value",
              1_000_000,
              "SELECT first_value(CASE WHEN id = 0 THEN repeat('x', %d) END) OVER (ORDER BY id) FROM numbers"),
          define(
              "long rows",
              1_000_000,
              "SELECT repeat('x', %d) || g FROM generate_series(1, 99999) g"),
          define("long stored rows", 100_000, "SELECT repeat(label, %d) FROM numbers"),
          define(
              "long numerics",
              490,
              "SELECT max(sqrt(power(10::numeric, %d) * g)) FROM generate_series(1, 10000000) g"),
          define("stored numerics", 70, "SELECT max(ln(round(id + 2::numeric, %d))) FROM numbers"),
          define(
              "pattern",
              500_000,
              "SELECT count(*) FROM generate_series(1, 99) g WHERE repeat('a', 999999) || g LIKE '%%' || repeat('a_', %d / 2) || 'b%%'"),
          define(
              "translation",
              999_999,
              "SELECT max(translate(repeat('a', 999999) || g, repeat('€', %d) || 'a', 'b')) FROM generate_series(1, 99) g"),
          defineList(
              "branches",
              40_000,
              "SELECT sum(CASE %s END) FROM numbers",
              " ",
              "WHEN id + bucket = %d THEN id / 2"),
          defineList(
              "branches on the broker",
              40_000,
              "SELECT sum(CASE %s END) FROM generate_series(1, 9999999) g",
              " ",
              "WHEN g = %d THEN %<d"),
          defineList(
              "alternatives",
              40_000,
              "SELECT count(*) FROM numbers WHERE %s",
              " OR ",
              "id = %d AND bucket = 3"),
          defineList(
              "conjuncts",
              50_000,
              "SELECT count(*) FROM numbers WHERE %s",
              " AND ",
              "id + bucket <> -%d"),
          defineList(
              "list", 240_000, "SELECT count(*) FROM numbers WHERE label IN (%s)", ",", "'row %d'"),
          defineList(
              "values",
              70_000,
              "SELECT count(*) FROM numbers JOIN (VALUES %s) v(a, b) ON a = id",
              ",",
              "(%d,'x')"),
          defineList(
              "array", 100_000, "SELECT ARRAY[%s] FROM generate_series(1, 99999) g", ",", "g + %d"),
          defineList(
              "fallbacks",
              20_000,
              "SELECT max(coalesce(%s, label)) FROM numbers",
              ",",
              "nullif(label, label || left('%d', 0))"),
          defineList("columns", 1600, "SELECT %s FROM numbers", ",", "label || %d"),
          defineList(
              "sort keys",
              1500,
              "SELECT g FROM generate_series(1, 99999) g ORDER BY %s",
              ",",
              "g %% (%d + 2)"),
          defineList(
              "aggregates", 1600, "SELECT %s FROM numbers GROUP BY id / 10", ",", "sum(id + %d)"),
          defineList(
              "windows",
              200,
              "SELECT %s FROM numbers",
              ",",
              "sum(id) OVER (ORDER BY id %% (%d + 2))"),
          defineList(
              "union",
              250,
              "SELECT count(*) FROM (%s) t",
              " UNION ",
              "SELECT id + %d * 9999 FROM numbers"),
          defineList(
              "folded text",
              30_000,
              "SELECT length(concat(%s))",
              ",",
              "md5(repeat('x', 999999 - %d))"),
          defineList("folded numerics", 40_000, "SELECT greatest(%s)", ",", "sqrt(%d.5e900)"),
          new Template(
              "common tables",
              18,
              size ->
                  "WITH t0 AS (SELECT id FROM numbers), %s SELECT max(id) FROM t%d"
                      .formatted(
                          joinItems(
                              size,
                              ",",
                              i -> "t%d AS (TABLE t%d UNION ALL TABLE t%<d)".formatted(i + 1, i)),
                          size)),
          new Template(
              "nested doubling",
              40,
              size ->
                  "SELECT s || s s FROM (".repeat(size)
                      + "SELECT label s FROM numbers"
                      + ") t".repeat(size)),
          defineList(
              "repeated text",
              1600,
              "SELECT count(*) FROM (SELECT label, repeat('x', 999999) s FROM numbers) t WHERE %s",
              " OR ",
              "label = s AND length(label) = %d"),
          defineList(
              "repeated expression",
              1600,
              "SELECT %s FROM (SELECT label || repeat('x', 999999) s FROM numbers) t",
              ",",
              "ascii(s) + %d"),
          defineList(
              "repeated array",
              1600,
              "SELECT %s FROM (SELECT g, ARRAY(SELECT id FROM numbers) a FROM generate_series(1, 9) g) t",
              ",",
              "a[g + %d]"),
          defineList(
              "repeated system table",
              250,
              "SELECT max(query) FROM (%s) t",
              " UNION ALL ",
              "SELECT query FROM system.queries WHERE pid > %d"),
          new Template(
              "array literal",
              1_900_000,
              size ->
                  "SELECT count(*) FROM numbers WHERE id = ANY('{" + "1,".repeat(size) + "2}')"),
          new Template("number literal", 4_000_000, size -> "SELECT " + "7".repeat(size)));

  private LargeStatements() {}

  private static Template define(String name, int maxSize, String format) {
    return new Template(name, maxSize, format::formatted);
  }

  private static Template defineList(
      String name, int maxSize, String format, String separator, String itemFormat) {
    return new Template(
        name, maxSize, size -> format.formatted(joinItems(size, separator, itemFormat::formatted)));
  }
}
