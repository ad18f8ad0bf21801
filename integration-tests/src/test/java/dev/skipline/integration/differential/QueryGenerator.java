package dev.skipline.integration.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates queries over one {@link RandomTable} whose results SQL defines uniquely. */
final class QueryGenerator {
  /** The time bucket, other keys and aggregates of a materialized view. */
  private record Rollup(String bucket, List<RandomColumn> dimensions, List<String> aggregates) {}

  private final RandomTable table;
  private final RandomSource random;
  private final ExpressionGenerator expressions;
  private final PredicateGenerator predicates;
  private final List<RandomColumn> indexedColumns = new ArrayList<>();
  private final List<Rollup> rollups = new ArrayList<>();

  QueryGenerator(RandomTable table, RandomSource random) {
    this.table = table;
    this.random = random;
    expressions = new ExpressionGenerator(random, type -> table.generateLeaf(type, 0.8));
    predicates = new PredicateGenerator(table, random, expressions);
  }

  String generateQuery() {
    String source = table.name + (random.drawBoolean(0.9) ? " WHERE " + generatePredicate() : "");
    return switch (random.drawInt(0, 9)) {
      case 0 -> "SELECT count(*), sum(id), min(id) FROM " + source;
      case 1, 2 ->
          formatGroupedQuery(List.of(), random.drawList(1, 4, this::generateAggregate), source);
      case 3, 4, 5 ->
          formatGroupedQuery(
              random.drawList(1, 3, this::generateKey),
              random.drawList(0, 3, this::generateAggregate),
              source);
      case 6 -> formatRowQuery("SELECT DISTINCT ", source);
      case 7 -> "SELECT count(*) FROM (SELECT id FROM " + source + generateLimit() + ") AS limited";
      default -> formatRowQuery("SELECT ", source);
    };
  }

  String generatePredicate() {
    return predicates.generatePredicate(3);
  }

  String generateIndexDefinition() {
    RandomColumn key = table.chooseColumn(column -> !column.hasFewValues());
    indexedColumns.add(key);
    String other = table.chooseColumn(column -> !column.equals(key)).name;
    return "CREATE INDEX %s_index_%d ON %1$s (%s%s)%s"
        .formatted(
            table.name,
            indexedColumns.size(),
            key.name,
            random.chooseOne("", "", ", " + other),
            random.chooseOne("", " INCLUDE (id)"));
  }

  /** Returns a search of one or two indexed columns. */
  String generateIndexQuery() {
    String predicate =
        String.join(
            " OR ",
            random.drawList(
                1,
                2,
                () -> {
                  RandomColumn column = random.chooseOne(indexedColumns);
                  return random.drawBoolean(0.6)
                      ? column.name + " = " + ValueType.quoteValue(column.drawSearchValue())
                      : predicates.generateColumnTest(column);
                }));
    String source =
        table.name
            + " WHERE ("
            + predicate
            + ")"
            + (random.drawBoolean(0.4) ? " AND " + predicates.generatePredicate(1) : "");
    return random.drawBoolean(0.5)
        ? "SELECT count(*), sum(id) FROM " + source
        : "SELECT * FROM " + source + " ORDER BY id LIMIT 20";
  }

  String generateRollupDefinition() {
    String measure = table.chooseColumn(column -> column.type.isExactNumber()).name;
    String other = table.chooseColumn(column -> column.type != ValueType.BOOLEAN).name;
    Rollup rollup =
        new Rollup(
            generateTimeBucket(),
            random.drawList(1, 2, () -> table.chooseColumn(RandomColumn::hasFewValues)).stream()
                .distinct()
                .toList(),
            List.of(
                "count(*)",
                "sum(" + measure + ")",
                "avg(" + measure + ")",
                "sum(CASE WHEN id % 50 = 0 THEN 0.5 ELSE id END)",
                "count(" + other + ")",
                "min(" + other + ")",
                "max(" + other + ")"));
    rollups.add(rollup);
    List<String> keys = new ArrayList<>(List.of(rollup.bucket));
    rollup.dimensions.forEach(column -> keys.add(column.name));
    if (random.drawBoolean(0.3)) {
      // A constant key that the queries' predicates are likely to contain.
      RandomColumn column = rollup.dimensions.getFirst();
      keys.add(column.type.formatLiteral(column.drawSearchValue()));
    }
    return "CREATE MATERIALIZED VIEW %s_rollup_%d AS SELECT %s FROM %1$s GROUP BY %s"
        .formatted(
            table.name,
            rollups.size(),
            formatSelectList(Stream.concat(keys.stream(), rollup.aggregates.stream()).toList()),
            formatOrdinals(keys.size(), () -> ""));
  }

  /** Returns a query that one of the rollups can often, but not always, answer. */
  String generateRollupQuery() {
    Rollup rollup = random.chooseOne(rollups);
    Supplier<String> dimensionTests =
        () -> predicates.generateColumnTest(random.chooseOne(rollup.dimensions));
    List<String> keys =
        random.drawList(
            0,
            2,
            () ->
                random.chooseOne(
                    rollup.bucket,
                    generateTimeBucket(),
                    random.chooseOne(rollup.dimensions).name,
                    // The first character tells -0 from 0.
                    "left(" + random.chooseOne(rollup.dimensions).name + "::text, 1)"));
    List<String> aggregates =
        random.drawList(
            1,
            3,
            () ->
                switch (random.drawInt(0, 7)) {
                  case 0 -> "sum(CASE WHEN " + dimensionTests.get() + " THEN 1 ELSE 0 END)";
                  case 1 -> "count(DISTINCT " + random.chooseOne(rollup.dimensions).name + ")";
                  case 2 ->
                      random.chooseOne(rollup.aggregates)
                          + " FILTER (WHERE "
                          + dimensionTests.get()
                          + ")";
                  default -> random.chooseOne(rollup.aggregates);
                });
    return formatGroupedQuery(
        keys,
        aggregates,
        table.name
            + " WHERE "
            + random.chooseOne(
                "true",
                predicates.generateTimeRange(),
                predicates.generateTimeRange(),
                predicates.generateColumnTest(table.timeColumn))
            + " AND "
            + random.chooseOne("true", dimensionTests.get()));
  }

  /** Returns an aggregate; see {@link #formatSelectList} for the forms that are approximate. */
  String generateAggregate() {
    String exact = expressions.expandTemplate("{exact}", random.drawInt(0, 1));
    String aggregate =
        switch (random.drawInt(0, 11)) {
          case 0 -> "count(*)";
          case 1, 2 -> "count(" + random.chooseOne("", "DISTINCT ") + generateKey() + ")";
          case 3, 4 -> random.chooseOne("sum(", "avg(") + exact + ")";
          case 5 -> expressions.expandTemplate("{sum;avg}(DISTINCT {exact})", 0);
          case 6 ->
              expressions.expandTemplate(
                  "{sum;avg}(abs({nullif({double}, 1e308);nullif({real}, '3.4028235e38')}))", 0);
          case 7 -> expressions.expandTemplate("{bool_and;bool_or}({boolean})", 1);
          case 8 ->
              random.chooseOne("sum", "count", "max")
                  + "(CASE WHEN "
                  + predicates.generatePredicate(1)
                  + expressions.expandTemplate(" THEN {1;{exact}}{; ELSE 0} END)", 0);
          case 9 ->
              expressions.expandTemplate(
                  "{{stddev;stddev_pop;variance;var_pop}({exact})"
                      + ";percentile_disc({0;0.5;0.99;1}) WITHIN GROUP (ORDER BY {{number};{text};{time}}{; DESC})"
                      + ";percentile_cont({0;0.25;0.5;1}) WITHIN GROUP (ORDER BY {{smallint};{integer}}{; DESC})}",
                  0);
          default ->
              expressions.expandTemplate(
                  "{min;max}({{number};{text};{time}})", random.drawInt(0, 1));
        };
    return aggregate
        + (random.drawBoolean(0.2)
            ? " FILTER (WHERE " + predicates.generatePredicate(1) + ")"
            : "");
  }

  /** Names each item so that {@link QueryOutcome} compares it as strictly as SQL defines it. */
  static String formatSelectList(List<String> items) {
    StringJoiner list = new StringJoiner(", ");
    for (int i = 0; i < items.size(); i++) {
      String item = items.get(i);
      String prefix =
          item.matches("(?s)(sum|avg)\\(abs.*")
              ? "approximate"
              : item.matches("(?s)(sum|avg|stddev|var).*") ? "exact" : "key";
      list.add(item + " AS " + prefix + "_" + i);
    }
    return list.toString();
  }

  private String generateKey() {
    return expressions.generateExpression(
        random.chooseOne(RandomTable.COLUMN_TYPES), random.chooseOne(List.of(0, 0, 1, 2)));
  }

  private String generateTimeBucket() {
    String template =
        table.timeColumn.type == ValueType.DATE
            ? "{$;$ + 0;date_trunc('{week;month}', $)}"
            : "{date_trunc('{minute;hour;hour;hour;day;day;week;month}', $);date_trunc('hour', $);$::date;date_bin('{15 minutes;6 hours}', $, '2001-01-01')"
                + ";{extract({hour;dow} from $);floor(extract(epoch from $) / 7200) * 7200;date_trunc('{hour;day}', $ AT TIME ZONE {zone})}}";
    return expressions.expandTemplate(template, 0).replace("$", table.timeColumn.name);
  }

  private String formatGroupedQuery(List<String> keys, List<String> aggregates, String source) {
    String query =
        "SELECT "
            + formatSelectList(Stream.concat(keys.stream(), aggregates.stream()).toList())
            + " FROM "
            + source;
    String having =
        random.drawBoolean(0.15)
            ? expressions.expandTemplate(" HAVING {count(*);max(id) % 7} {comparison} {digit}", 0)
            : "";
    return keys.isEmpty()
        ? query + having
        : query
            + " GROUP BY "
            + formatOrdinals(keys.size(), () -> "")
            + having
            + generateOrderAndLimit(keys.size());
  }

  private String formatRowQuery(String prefix, String source) {
    List<String> items = random.drawList(1, 4, this::generateKey);
    return prefix
        + formatSelectList(items)
        + " FROM "
        + source
        + generateOrderAndLimit(items.size());
  }

  private String generateOrderAndLimit(int keyCount) {
    return " ORDER BY "
        + formatOrdinals(
            keyCount, () -> expressions.expandTemplate("{; DESC}{;; NULLS FIRST; NULLS LAST}", 0))
        + generateLimit();
  }

  private String generateLimit() {
    return expressions.expandTemplate(
        " LIMIT {1;10;10;100;100;{0;3000}}{;;;; OFFSET {1;7;1500}}", 0);
  }

  private static String formatOrdinals(int count, Supplier<String> suffixes) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(ordinal -> ordinal + suffixes.get())
        .collect(Collectors.joining(", "));
  }
}
