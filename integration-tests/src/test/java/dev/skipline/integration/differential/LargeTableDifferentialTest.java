package dev.skipline.integration.differential;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares random queries on tables with full chunks and up to 400,000 groups. Only these reach
 * shared dictionaries, hash partitions and the bounds of top groups. Each load draws new
 * distributions, so that one scan meets several encodings of a column.
 */
class LargeTableDifferentialTest extends DifferentialTestBase {
  private static final List<Integer> LOAD_ROW_COUNTS = List.of(262_144, 140_001, 3000);
  private static final int QUERIES_PER_TABLE = 50;

  /** Distributions of a bigint {@code $} from 0 to 2^31. */
  private static final String DISTRIBUTIONS =
      "{floor(random() * {1;2;7;300;5000;70000;400000;2147483647});floor(power(random(), {3;8}) * {40;5000;400000;2147483647})"
          + ";id / {1;3;900;70000};id * 7 + floor(random() * 500);CASE WHEN random() < {0.001;0.05} THEN floor(random() * 2e9) ELSE id % {1;4} END}";

  /** A column, and the functions from {@code $} to its values. */
  private record Column(String name, String type, String values) {}

  private static final String BIGINTS =
      "{$;$ * 1000003 - 1073741824;1073741823 - $ % 2;9223372036854775807 - $;$ - 9223372036854775807 - 1;hashint8extended($, 0)}";
  private static final String TEXTS =
      "{'+49' || lpad($::text, 10, '0');md5($::text)::uuid::text;left(md5($::text), ($ % 33)::int);repeat('é-prefix', 9) || $;$::text}";
  private static final String FLOATS =
      "{$ / 100.0;$ * pi();CASE $ % 50 WHEN 0 THEN '-0'::float8 WHEN 1 THEN 0 WHEN 2 THEN 'NaN' WHEN 3 THEN 'Infinity' ELSE $ END}";
  private static final List<Column> COLUMNS =
      List.of(
          new Column("flag", "boolean", "$ % 2 = 0"),
          new Column("small", "smallint", "{$ % 65536 - 32768;$ % 12}"),
          new Column("medium", "integer", "{$;-$;$ - 150;$ - 2147483648}"),
          new Column("large", "bigint", BIGINTS),
          new Column("identifier", "bigint", BIGINTS),
          new Column(
              "price", "numeric(18,2)", "{$ / 100.0;$ * 0.25 - 1000;9999999999999999.99 - $}"),
          new Column("narrow", "real", FLOATS),
          new Column("wide", "float8", FLOATS),
          new Column("label", "text", TEXTS),
          new Column("code", "text", TEXTS),
          new Column(
              "moment",
              "timestamptz",
              "to_timestamp({-3600;1730610000} + $ {* 1;* 0.001;% 9000})"));

  private static final String EXACT = "{small;medium;large;identifier;price}";
  private static final String ORDERED =
      "{" + EXACT + ";" + EXACT + ";narrow;wide;label;code;moment}";
  private static final String KEY =
      "{"
          + (ORDERED + ";").repeat(4)
          + "{flag;medium / 1000;large % 10;left(label, 5);length(code);coalesce(small, 0);date_trunc('{minute;hour;day}', moment)}}";
  private static final String ADDITIVE =
      "{count(*);count("
          + KEY
          + ");sum("
          + EXACT
          + ");sum("
          + EXACT
          + ");count(DISTINCT "
          + KEY
          + ")}";
  private static final String AGGREGATE =
      "{"
          + ADDITIVE
          + ";"
          + ADDITIVE
          + ";{min;max}("
          + ORDERED
          + ");{avg("
          + EXACT
          + ");sum(DISTINCT "
          + EXACT
          + ");var_pop("
          + EXACT
          + ");avg(abs({narrow;wide}));bool_or(flag);cardinality(array_agg("
          + ORDERED
          + "));percentile_disc(0.5) WITHIN GROUP (ORDER BY "
          + ORDERED
          + ")}}";

  private RandomSource random;
  private ExpressionGenerator expressions;
  private List<List<String>> sampleRows;

  @Test
  void randomQueriesMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (int tableIndex = 0; tableIndex < SCALE; tableIndex++) {
        random = new RandomSource(SEED, tableIndex);
        expressions = new ExpressionGenerator(random, _ -> "NULL");
        String table = "large_" + tableIndex;
        createTable(session, table);
        session.setTimeZone(random.chooseOne(TIME_ZONES));
        sampleRows =
            session.queryPostgres("SELECT * FROM " + table + " WHERE id % 1999 = 0").rows();
        for (int index = 0; index < QUERIES_PER_TABLE; index++) {
          session.compareRows(generateQuery(table));
        }
        session.executeOnBoth("DROP TABLE " + table);
      }
    }
  }

  private void createTable(DifferentialSession session, String table)
      throws IOException, SQLException {
    session.createTable(
        table,
        COLUMNS.stream()
                .map(column -> column.name + " " + column.type + ", ")
                .collect(Collectors.joining())
            + "id integer",
        expand("cluster_by = '{id;" + ORDERED + "}'"));
    session.executeOnPostgres("SELECT setseed(" + random.drawDouble() + ")");
    int firstId = 0;
    for (int rowCount : LOAD_ROW_COUNTS) {
      StringBuilder numbers = new StringBuilder();
      StringBuilder values = new StringBuilder();
      for (Column column : COLUMNS) {
        numbers.append("(%s)::bigint AS %s, ".formatted(expand(DISTRIBUTIONS), column.name));
        values.append(
            "CASE WHEN random() >= %s THEN (%s)::%s END, "
                .formatted(
                    expand("{0;0;0;0;0.001;0.4;0.97}"),
                    expand(column.values).replace("$", column.name),
                    column.type));
      }
      session.loadQueryResult(
          table,
          "SELECT %sid FROM (SELECT %sid FROM generate_series(%d, %d) AS id) AS numbers"
              .formatted(values, numbers, firstId, firstId + rowCount - 1));
      firstId += rowCount;
    }
  }

  private String generateQuery(String table) {
    String source =
        " FROM " + table + (random.drawBoolean(0.5) ? " WHERE " + generatePredicate() : "");
    List<String> keys = random.drawList(1, random.drawInt(1, 3), () -> expand(KEY));
    List<String> aggregates = random.drawList(1, 3, () -> generateAggregate(AGGREGATE));
    String ordinals =
        IntStream.range(0, keys.size())
            .mapToObj(index -> Integer.toString(index + 2))
            .collect(Collectors.joining(", "));
    String order = expand("{; DESC; DESC}{; NULLS FIRST; NULLS LAST; NULLS LAST}");
    String limit = expand(" LIMIT {1;10;100;1000}{;;; OFFSET 20}");
    String having =
        random.drawBoolean(0.2)
            ? " HAVING " + generateAggregate(ADDITIVE) + expand(" {> 1;<= 2;% 3 = 1;IS NULL}")
            : "";
    String grouping = source + " GROUP BY " + ordinals + having;
    return switch (random.drawInt(0, 7)) {
      case 0 -> formatSelect("count(*)", List.of(), aggregates) + source;
      case 1 ->
          formatSelect("id", keys, List.of())
              + ", *"
              + source
              + " ORDER BY "
              + ordinals
              + order
              + ", 1"
              + limit;
      case 2 ->
          "SELECT count(*), sum(key_0 * key_0) FROM ("
              + formatSelect("count(*)", keys, List.of())
              + grouping
              + ") AS grouped";
      // A hash of the IDs orders the groups at random, so the limit takes a sample of all of them.
      case 3, 4 ->
          formatSelect("min(id * 48271::bigint % 1000003)", keys, aggregates)
              + grouping
              + " ORDER BY 1 LIMIT 3000";
      default ->
          formatSelect(generateAggregate(ADDITIVE), keys, aggregates)
              + grouping
              + " ORDER BY 1"
              + order
              + ", "
              + ordinals
              + limit;
    };
  }

  private static String formatSelect(String first, List<String> keys, List<String> aggregates) {
    return "SELECT "
        + QueryGenerator.formatSelectList(
            Stream.of(List.of(first), keys, aggregates).flatMap(List::stream).toList());
  }

  private String generateAggregate(String template) {
    String aggregate = expand(template);
    return aggregate.startsWith("cardinality") || random.drawBoolean(0.8)
        ? aggregate
        : aggregate + " FILTER (WHERE " + generatePredicate() + ")";
  }

  private String generatePredicate() {
    return String.join(
        random.chooseOne(" AND ", " OR "), random.drawList(1, 2, this::generateColumnTest));
  }

  private String generateColumnTest() {
    int column = random.drawInt(0, COLUMNS.size() - 1);
    Supplier<String> values = () -> ValueType.quoteValue(random.chooseOne(sampleRows).get(column));
    return switch (random.drawInt(0, 5)) {
      case 0 ->
          expand(
              "{{label;code} {;NOT }LIKE '{%1;%a%;%12%3%;+490%;_2%}';id % {2;100} = 0;"
                  + KEY
                  + " IS {;NOT }NULL}");
      case 1 ->
          COLUMNS.get(column).name
              + expand(" {;NOT }IN (")
              + String.join(", ", random.drawList(1, 30, values))
              + ")";
      default -> COLUMNS.get(column).name + expand(" {comparison} ") + values.get();
    };
  }

  private String expand(String template) {
    return expressions.expandTemplate(template, 0);
  }
}
