package dev.skipline.benchmark.history;

import com.google.common.collect.Comparators;
import dev.skipline.benchmark.history.EventTable.Row;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A query on the event table. Its first output column is the load version that it read. */
record EventQuery(long fromSecond, long toSecond, Selection selection, long key, Shape shape) {
  private static final int SITE_RANGE_WIDTH = 40;
  private static final int TOP_ROW_COUNT = 10;
  private static final int SAMPLED_GROUP_COUNT = 2000;
  private static final int SKIPPED_ROW_COUNT = 50;
  private static final int DEVICE_MODULUS = 130_000;
  private static final int LABEL_COUNT = 15_000;
  private static final long QUOTIENT_DIVIDEND = 1L << 44;
  private static final long AMOUNT_STEP = 1L << 32;
  private static final int LOCAL_OFFSET_SECONDS = 19_800;
  private static final List<Shape> SMALL_SHAPES =
      List.copyOf(EnumSet.range(Shape.TOTALS, Shape.ALL_ROWS));

  /** Each selection exercises another access path. */
  enum Selection {
    ALL,
    SITE_RANGE,
    ACCOUNT,
    CATEGORY,
    TOKEN;

    long getKey(Row row) {
      return switch (this) {
        case ALL -> row.second();
        case SITE_RANGE -> row.site();
        case ACCOUNT -> row.account();
        case CATEGORY -> row.category();
        case TOKEN -> row.token();
      };
    }
  }

  enum Shape {
    TOTALS,
    BY_CATEGORY,
    BY_HOUR,
    BY_LOAD,
    TOP_ROWS,
    ALL_ROWS,
    /** Minimums and maximums, for which scans skip the values that cannot change them. */
    EXTREMES_BY_CATEGORY,
    /** The greatest sums by a skewed key, whose light groups the nodes omit. */
    TOP_QUOTIENTS,
    /** The devices with the greatest sums, which the planner finds from bounds. */
    TOP_DEVICES,
    /** The devices with the greatest single amounts, which takes a merge of all groups. */
    SAMPLED_DEVICES,
    /** Likewise for remainders of the device, which every node's partial aggregate repeats. */
    SAMPLED_REMAINDERS,
    DISTINCT_DEVICES,
    /** The rows whose amount is at least {@code key} steps, which bins of the amount serve. */
    LARGE_AMOUNTS_BY_CATEGORY,
    /** Hours of a zone with an offset of five and a half hours. */
    BY_LOCAL_HOUR,
    /** A set and a histogram. */
    ACCOUNTS_AND_MEDIAN_SITE,
    /** Totals of the rows with a greater amount than their account's previous one: a window. */
    RISING_AMOUNTS,
    /** Totals of the pairs of rows of one account and category: a partitioned join. */
    ACCOUNT_PAIRS,
    /** Totals of all but the rows with the least tokens: a sort by range. */
    LATER_TOKENS,
    /** Up to {@code LABEL_COUNT + key} strings that every node repeats. */
    DISTINCT_LABELS
  }

  /** Totals of each load's retained rows. */
  static EventQuery ofRetainedRows(EventTable table) {
    return new EventQuery(
        table.getOldestSecond(), table.getEndSecond(), Selection.ALL, 0, Shape.BY_LOAD);
  }

  /** Totals of each load's rows that retention may remove at any time. */
  static EventQuery ofExpiredRows(EventTable table) {
    return new EventQuery(0, table.getOldestSecond(), Selection.ALL, 0, Shape.BY_LOAD);
  }

  /** Totals that the declared rollup has. */
  static EventQuery ofCategoryTotals(EventTable table) {
    return new EventQuery(
        table.getOldestSecond(), table.getEndSecond(), Selection.ALL, 0, Shape.BY_CATEGORY);
  }

  /** The retained rows of one key. */
  static EventQuery ofKey(EventTable table, Selection selection, long key) {
    return new EventQuery(
        table.getOldestSecond(), table.getEndSecond(), selection, key, Shape.ALL_ROWS);
  }

  /**
   * Draws a distinct count whose partial results 16 or more storage nodes may combine in a tree.
   */
  static EventQuery sampleDistinctLabels(EventTable table, SplittableRandom random) {
    return new EventQuery(
        table.getOldestSecond(),
        table.getEndSecond(),
        Selection.ALL,
        random.nextInt(LABEL_COUNT),
        Shape.DISTINCT_LABELS);
  }

  /** Draws a grouping of the whole table whose partial aggregates are too large for a broker. */
  static EventQuery sampleLargeGrouping(EventTable table, SplittableRandom random) {
    Shape shape =
        switch (random.nextInt(6)) {
          case 0 -> Shape.TOP_DEVICES;
          case 1 -> Shape.DISTINCT_DEVICES;
          case 2, 3 -> Shape.SAMPLED_REMAINDERS;
          default -> Shape.SAMPLED_DEVICES;
        };
    return new EventQuery(
        table.getOldestSecond() + random.nextInt(3600),
        table.getEndSecond(),
        Selection.ALL,
        0,
        shape);
  }

  /** Draws a query with new literals, over the days that still receive loads or over all days. */
  static EventQuery sampleReport(EventTable table, SplittableRandom random) {
    long fromSecond =
        (random.nextInt(6) == 0 ? table.getOldestSecond() : table.startSecond() - 3600)
            + random.nextInt(5400);
    long category = random.nextInt(EventTable.CATEGORY_COUNT);
    long toSecond = table.getEndSecond();
    return switch (random.nextInt(3)) {
      case 0 ->
          new EventQuery(
              fromSecond,
              toSecond,
              Selection.ALL,
              random.nextInt(16),
              Shape.LARGE_AMOUNTS_BY_CATEGORY);
      case 1 ->
          new EventQuery(fromSecond, toSecond, Selection.CATEGORY, category, Shape.BY_LOCAL_HOUR);
      default ->
          new EventQuery(
              fromSecond, toSecond, Selection.CATEGORY, category, Shape.ACCOUNTS_AND_MEDIAN_SITE);
    };
  }

  /** Draws a query of a day whose operators exchange rows if they run on the storage nodes. */
  static EventQuery sampleExchange(EventTable table, SplittableRandom random) {
    long from =
        table.startSecond() + random.nextInt((EventTable.DAY_COUNT - 1) * EventTable.DAY_SECONDS);
    List<Shape> shapes = List.of(Shape.RISING_AMOUNTS, Shape.ACCOUNT_PAIRS, Shape.LATER_TOKENS);
    return new EventQuery(
        from,
        from + EventTable.DAY_SECONDS,
        Selection.ALL,
        0,
        shapes.get(random.nextInt(shapes.size())));
  }

  /** Draws a query; a token comes from a recent one of loads [0, loadCount). */
  static EventQuery sampleQuery(EventTable table, int loadCount, SplittableRandom random) {
    if (random.nextInt(50) == 0) {
      return random.nextBoolean() ? ofExpiredRows(table) : ofRetainedRows(table);
    }
    if (random.nextInt(60) == 0) {
      // A report that no rollup covers. It lasts a few loads, in which the brokers share its parts.
      return new EventQuery(
          table.getOldestSecond() + random.nextInt(3600),
          table.getEndSecond(),
          Selection.SITE_RANGE,
          loadCount / 3 % EventTable.SITE_COUNT,
          Shape.BY_CATEGORY);
    }
    if (random.nextInt(60) == 0) {
      return sampleSlidingWindow(table, random);
    }
    Selection selection =
        List.of(Selection.values()).get(random.nextInt(Selection.values().length));
    Shape shape = SMALL_SHAPES.get(random.nextInt(SMALL_SHAPES.size()));
    long key =
        switch (selection) {
          case ALL -> 0;
          case SITE_RANGE -> random.nextInt(EventTable.SITE_COUNT);
          case ACCOUNT -> random.nextInt(EventTable.ACCOUNT_COUNT);
          case CATEGORY -> random.nextInt(EventTable.CATEGORY_COUNT);
          case TOKEN ->
              table
                  .generateRow(Math.max(0, loadCount - random.nextInt(30)), random.nextInt(200))
                  .token();
        };
    int span = EventTable.DAY_COUNT * EventTable.DAY_SECONDS;
    boolean isExport =
        shape == Shape.ALL_ROWS && (selection == Selection.ALL || selection == Selection.CATEGORY);
    int from = isExport || random.nextBoolean() ? random.nextInt(span) : 0;
    int to =
        isExport
            ? from + random.nextInt(1, 7200)
            : random.nextBoolean() ? random.nextInt(from, span) + 1 : span;
    // A long window's partial aggregates are cached by month.
    boolean isLong =
        !isExport
            && random.nextInt(40) == 0
            && (shape != Shape.ALL_ROWS || selection != Selection.SITE_RANGE);
    return new EventQuery(
        (isLong ? table.getOldestSecond() : table.startSecond()) + from,
        table.startSecond() + to,
        selection,
        key,
        shape);
  }

  /** Both edges cut the same part, so a cache can supply only the whole hours between them. */
  private static EventQuery sampleSlidingWindow(EventTable table, SplittableRandom random) {
    long start = table.getDenseStartSecond();
    return new EventQuery(
        start + random.nextInt(60, 7200),
        start + EventTable.DENSE_HOUR_COUNT * 3600 - random.nextInt(60, 7200),
        random.nextBoolean() ? Selection.ALL : Selection.CATEGORY,
        0,
        random.nextBoolean() ? Shape.EXTREMES_BY_CATEGORY : Shape.TOP_QUOTIENTS);
  }

  EventQuery withRange(long newFromSecond, long newToSecond) {
    return new EventQuery(newFromSecond, newToSecond, selection, key, shape);
  }

  /** Returns the FROM and WHERE clauses. */
  String renderSource(String table) {
    return " FROM %s WHERE event_time >= '%s' AND event_time < '%s'"
            .formatted(table, EventTable.formatTime(fromSecond), EventTable.formatTime(toSecond))
        + switch (selection) {
          case ALL -> "";
          case SITE_RANGE -> " AND site >= " + key + " AND site < " + (key + SITE_RANGE_WIDTH);
          case ACCOUNT -> " AND account = " + key;
          case CATEGORY -> " AND category = 'c" + key + "'";
          case TOKEN -> " AND token = " + key;
        };
  }

  String renderSql(String table) {
    String source = renderSource(table);
    String totals = "count(*), coalesce(sum(amount), 0)" + source;
    String groups = ", min(token), max(token), " + totals + " GROUP BY 2 ORDER BY ";
    String topGroups = groups + "sum(amount) DESC, 2 LIMIT " + TOP_ROW_COUNT;
    String sampledGroups = groups + "max(amount) DESC, 2 LIMIT " + SAMPLED_GROUP_COUNT;
    return "SELECT load_version(), "
        + switch (shape) {
          case TOTALS -> totals;
          case BY_CATEGORY -> "category, " + totals + " GROUP BY 2";
          case BY_HOUR -> "date_trunc('hour', event_time), " + totals + " GROUP BY 2";
          case BY_LOAD -> "load_number, " + totals + " GROUP BY 2";
          case TOP_ROWS ->
              "*" + source + " ORDER BY event_time DESC, token DESC LIMIT " + TOP_ROW_COUNT;
          case ALL_ROWS -> "*" + source;
          case EXTREMES_BY_CATEGORY -> "substring(category, 2)::integer" + groups + "2";
          case TOP_QUOTIENTS -> QUOTIENT_DIVIDEND + " / (amount + 1)" + topGroups;
          case TOP_DEVICES -> "device" + topGroups;
          case SAMPLED_DEVICES -> "device" + sampledGroups;
          case SAMPLED_REMAINDERS -> "device % " + DEVICE_MODULUS + sampledGroups;
          case DISTINCT_DEVICES -> "count(DISTINCT device)" + source;
          case DISTINCT_LABELS ->
              "count(DISTINCT 'k' || amount % " + (LABEL_COUNT + key) + "), " + totals;
          case RISING_AMOUNTS ->
              "count(*), coalesce(sum(amount), 0) FROM (SELECT amount, lag(amount) OVER (PARTITION BY account ORDER BY token) previous%s) w WHERE amount > previous"
                  .formatted(source);
          case ACCOUNT_PAIRS ->
              "count(*), coalesce(sum(a.amount), 0) FROM (SELECT *%s) a JOIN (SELECT *%s) b ON a.account = b.account AND a.category = b.category AND a.token < b.token"
                  .formatted(source, source);
          case LATER_TOKENS ->
              "count(*), coalesce(sum(amount), 0) FROM (SELECT amount%s ORDER BY token OFFSET %d) s"
                  .formatted(source, SKIPPED_ROW_COUNT);
          case LARGE_AMOUNTS_BY_CATEGORY ->
              "category, " + totals + " AND amount >= " + key * AMOUNT_STEP + " GROUP BY 2";
          case BY_LOCAL_HOUR ->
              "extract(hour FROM event_time AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata')::integer, "
                  + totals
                  + " GROUP BY 2";
          case ACCOUNTS_AND_MEDIAN_SITE ->
              "count(DISTINCT account), percentile_disc(0.5) WITHIN GROUP (ORDER BY site)" + source;
        };
  }

  /** Returns the expected rows without their version, as comma-separated values in any order. */
  List<String> evaluateQuery(Stream<LoadRows> loads) {
    Stream<Row> matches = loads.flatMap(this::selectRows);
    return switch (shape) {
      case TOTALS -> List.of(formatTotals(matches));
      case BY_CATEGORY -> groupRows(matches, Row::category, category -> "c" + category);
      case BY_HOUR ->
          groupRows(
              matches, row -> row.second() / 3600, hour -> EventTable.formatTime(hour * 3600));
      case BY_LOAD -> groupRows(matches, Row::loadNumber, Long::toString);
      case TOP_ROWS ->
          matches
              .collect(
                  Comparators.greatest(
                      TOP_ROW_COUNT,
                      Comparator.comparingLong(Row::second).thenComparingLong(Row::token)))
              .stream()
              .map(Row::toCsv)
              .toList();
      case ALL_ROWS -> matches.map(Row::toCsv).toList();
      case RISING_AMOUNTS ->
          List.of(
              formatTotals(
                  groupByToken(matches, Row::account)
                      .flatMap(rows ->
                          IntStream.range(1, rows.size())
                              .filter(
                                  index -> rows.get(index).amount() > rows.get(index - 1).amount())
                              .mapToObj(rows::get))));
      case ACCOUNT_PAIRS ->
          List.of(
              formatTotals(
                  groupByToken(matches, row -> List.of(row.account(), row.category()))
                      .flatMap(rows ->
                          IntStream.range(0, rows.size())
                              .boxed()
                              .flatMap(index ->
                                  Collections.nCopies(rows.size() - 1 - index, rows.get(index))
                                      .stream()))));
      case LATER_TOKENS ->
          List.of(
              formatTotals(
                  matches.sorted(Comparator.comparingLong(Row::token)).skip(SKIPPED_ROW_COUNT)));
      case EXTREMES_BY_CATEGORY ->
          selectGroups(matches.toList(), Row::category, Long::sum, EventTable.CATEGORY_COUNT);
      case TOP_QUOTIENTS ->
          selectGroups(
              matches.toList(),
              row -> QUOTIENT_DIVIDEND / (row.amount() + 1),
              Long::sum,
              TOP_ROW_COUNT);
      case TOP_DEVICES -> selectGroups(matches.toList(), Row::device, Long::sum, TOP_ROW_COUNT);
      case SAMPLED_DEVICES ->
          selectGroups(matches.toList(), Row::device, Math::max, SAMPLED_GROUP_COUNT);
      case SAMPLED_REMAINDERS ->
          selectGroups(
              matches.toList(),
              row -> row.device() % DEVICE_MODULUS,
              Math::max,
              SAMPLED_GROUP_COUNT);
      case DISTINCT_DEVICES ->
          List.of(Integer.toString(LongOpenHashSet.toSet(matches.mapToLong(Row::device)).size()));
      case DISTINCT_LABELS -> {
        BitSet labels = new BitSet();
        String totals =
            formatTotals(
                matches.peek(row -> labels.set((int) (row.amount() % (LABEL_COUNT + key)))));
        yield List.of(labels.cardinality() + "," + totals);
      }
      case LARGE_AMOUNTS_BY_CATEGORY ->
          groupRows(
              matches.filter(row -> row.amount() >= key * AMOUNT_STEP),
              Row::category,
              category -> "c" + category);
      case BY_LOCAL_HOUR ->
          groupRows(
              matches, row -> (row.second() + LOCAL_OFFSET_SECONDS) / 3600 % 24, Long::toString);
      case ACCOUNTS_AND_MEDIAN_SITE -> List.of(formatAccountsAndMedian(matches.toList()));
    };
  }

  private static String formatAccountsAndMedian(List<Row> rows) {
    int[] sites = rows.stream().mapToInt(Row::site).sorted().toArray();
    return rows.stream().mapToInt(Row::account).distinct().count()
        + ","
        + (sites.length == 0 ? "null" : Integer.toString(sites[(sites.length - 1) / 2]));
  }

  /** Returns the rows of each key in the order of their tokens. */
  private static Stream<List<Row>> groupByToken(Stream<Row> rows, Function<Row, Object> key) {
    return rows
        .sorted(Comparator.comparingLong(Row::token))
        .collect(Collectors.groupingBy(key))
        .values()
        .stream();
  }

  /** Returns the {@code limit} groups for which {@code aggregate} of the amounts is greatest. */
  private static List<String> selectGroups(
      List<Row> rows, ToLongFunction<Row> key, LongBinaryOperator aggregate, int limit) {
    Long2LongOpenHashMap scores = new Long2LongOpenHashMap(rows.size());
    rows.forEach(row -> scores.mergeLong(key.applyAsLong(row), row.amount(), aggregate));
    Set<Long> selectedKeys =
        scores.long2LongEntrySet().stream()
            .collect(
                Comparators.least(
                    limit,
                    Comparator.comparingLong(Long2LongMap.Entry::getLongValue)
                        .reversed()
                        .thenComparingLong(Long2LongMap.Entry::getLongKey)))
            .stream()
            .map(Long2LongMap.Entry::getLongKey)
            .collect(Collectors.toSet());
    return rows.stream()
        .filter(row -> selectedKeys.contains(key.applyAsLong(row)))
        .collect(Collectors.groupingBy(key::applyAsLong))
        .entrySet()
        .stream()
        .map(group -> {
          var tokens = group.getValue().stream().mapToLong(Row::token).summaryStatistics();
          return group.getKey()
              + ","
              + tokens.getMin()
              + ","
              + tokens.getMax()
              + ","
              + formatTotals(group.getValue().stream());
        })
        .toList();
  }

  private Stream<Row> selectRows(LoadRows load) {
    if (selection == Selection.ALL) {
      return load.selectRows(selection, fromSecond, toSecond - 1);
    }
    return load.selectRows(selection, key, getMaxKey()).filter(this::matchesRow);
  }

  /** Whether {@code row} satisfies the predicate of {@link #renderSource}. */
  boolean matchesRow(Row row) {
    return row.second() >= fromSecond
        && row.second() < toSecond
        && (selection == Selection.ALL
            || (selection.getKey(row) >= key && selection.getKey(row) <= getMaxKey()));
  }

  private long getMaxKey() {
    return selection == Selection.SITE_RANGE ? key + SITE_RANGE_WIDTH - 1 : key;
  }

  private static List<String> groupRows(
      Stream<Row> rows, ToLongFunction<Row> key, LongFunction<String> formatter) {
    var groups = new Long2ObjectOpenHashMap<LongSummaryStatistics>();
    rows.forEach(row ->
        groups
            .computeIfAbsent(key.applyAsLong(row), _ -> new LongSummaryStatistics())
            .accept(row.amount()));
    return groups.long2ObjectEntrySet().stream()
        .map(group -> formatter.apply(group.getLongKey()) + "," + formatTotals(group.getValue()))
        .toList();
  }

  private static String formatTotals(Stream<Row> rows) {
    return formatTotals(rows.mapToLong(Row::amount).summaryStatistics());
  }

  private static String formatTotals(LongSummaryStatistics amounts) {
    return amounts.getCount() + "," + amounts.getSum();
  }
}
