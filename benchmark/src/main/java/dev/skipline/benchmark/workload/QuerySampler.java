package dev.skipline.benchmark.workload;

import static dev.skipline.benchmark.data.CallFields.CALLEE_NUMBER;
import static dev.skipline.benchmark.data.CallFields.CALL_ID;
import static dev.skipline.benchmark.data.CallFields.CALL_TYPE;
import static dev.skipline.benchmark.data.CallFields.CHARGE_AMOUNT;
import static dev.skipline.benchmark.data.CallFields.CITY;
import static dev.skipline.benchmark.data.CallFields.CUSTOMER_SEGMENT;
import static dev.skipline.benchmark.data.CallFields.DROPPED;
import static dev.skipline.benchmark.data.CallFields.DROP_CAUSE;
import static dev.skipline.benchmark.data.CallFields.DURATION_SECONDS;
import static dev.skipline.benchmark.data.CallFields.HANDSET_MODEL;
import static dev.skipline.benchmark.data.CallFields.HANDSET_VENDOR;
import static dev.skipline.benchmark.data.CallFields.IMEI;
import static dev.skipline.benchmark.data.CallFields.NETWORK_TYPE;
import static dev.skipline.benchmark.data.CallFields.REGION;
import static dev.skipline.benchmark.data.CallFields.ROAMING;
import static dev.skipline.benchmark.data.CallFields.SESSION_ID;
import static dev.skipline.benchmark.data.CallFields.START_TIME;
import static dev.skipline.benchmark.data.CallFields.SUBSCRIBER_ID;
import static dev.skipline.benchmark.data.CallFields.TARIFF_PLAN;
import static dev.skipline.benchmark.data.CallFields.TOWER_ID;
import static dev.skipline.benchmark.data.Dataset.DAY_MILLIS;
import static dev.skipline.benchmark.data.Dataset.HOUR_MILLIS;
import static dev.skipline.benchmark.query.Output.DROPPED_COUNT;
import static dev.skipline.benchmark.query.Output.ROW_COUNT;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.RandomBits;
import dev.skipline.benchmark.data.ValueDistribution;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.Condition;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.Output.Aggregate;
import dev.skipline.benchmark.query.Output.TimeBucket;
import dev.skipline.benchmark.query.Output.Value;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.query.TimeWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The query templates of each class. An instance draws one query. */
final class QuerySampler {
  /** 400 dashboards of four panels each. */
  private static final ValueDistribution PANEL_RANKS = ValueDistribution.ofZipf(1600, 1, 4);

  private static final ValueDistribution REPORT_RANKS = ValueDistribution.ofZipf(300, 1, 1);
  private static final Condition IS_DROPPED = Condition.ofEqual(DROPPED, 1);
  private static final List<Field> SMALL_DIMENSIONS =
      List.of(
          REGION,
          NETWORK_TYPE,
          CALL_TYPE,
          DROP_CAUSE,
          HANDSET_VENDOR,
          TARIFF_PLAN,
          CUSTOMER_SEGMENT,
          ROAMING);

  private final Dataset dataset;
  private final int loadCount;
  private final long shapeSeed;
  private final SplittableRandom random;
  private final ClauseSampler clauses;
  private final WindowSampler windows;

  /** {@code shapeSeed} determines the saved panels and reports, and {@code random} all else. */
  QuerySampler(Dataset dataset, int loadCount, long shapeSeed, SplittableRandom random) {
    this.dataset = dataset;
    this.loadCount = loadCount;
    this.shapeSeed = shapeSeed;
    this.random = random;
    clauses = new ClauseSampler(dataset, random);
    windows = new WindowSampler(dataset, loadCount, random);
  }

  WorkloadQuery sampleQuery(QueryClass queryClass) {
    return switch (queryClass) {
      case DASHBOARD -> sampleDashboardPanel();
      case SEARCH -> sampleSearch();
      case SUBSCRIBER -> sampleSubscriberLookup();
      case IDENTIFIER -> sampleIdentifierLookup();
      case LONG_RANGE -> sampleReport();
      case AD_HOC -> sampleAdHocQuery();
      case HIGH_CARDINALITY -> sampleHighCardinalityQuery();
      case SHORT, LONG ->
          throw new IllegalArgumentException("not a class of the reference mix: " + queryClass);
    };
  }

  /** A search or panel on the incident's 81 towers, in the hour of load {@code loadIndex}. */
  WorkloadQuery sampleIncidentQuery(int loadIndex) {
    Condition towers = createShapeSampler(-1).sampleTowerRange(81);
    long start = dataset.getStartMillis(loadIndex);
    TimeWindow window =
        new TimeWindow(
            start + 1000L * random.nextInt(1200),
            start + HOUR_MILLIS - 1000L * random.nextInt(1200));
    if (random.nextBoolean()) {
      return sampleTowerQuery(window, towers);
    }
    List<Output> keys =
        List.of(
            TimeBucket.FIVE_MINUTES, new Value(clauses.sampleField(SMALL_DIMENSIONS::contains)));
    return new WorkloadQuery(
        QueryClass.DASHBOARD,
        "towers",
        StructuredQuery.ofGroups(
            window, List.of(towers), keys, clauses.sampleStandardAggregates()));
  }

  /**
   * A panel has fixed filters, groupings and window length. Half use only one rollup's columns, a
   * quarter watch a tower range, and a quarter combine columns freely.
   */
  private WorkloadQuery sampleDashboardPanel() {
    long rank = PANEL_RANKS.sample(random.nextLong());
    ClauseSampler panel = createShapeSampler(rank);
    int hourCount = panel.sampleElement(List.of(1, 3, 6, 6, 24, 24, 24, 72, 168));
    TimeWindow window = windows.sampleSlidingWindow(hourCount * HOUR_MILLIS);
    TimeBucket bucket = hourCount <= 3 ? TimeBucket.FIVE_MINUTES : TimeBucket.HOUR;
    if (rank % 2 == 0) {
      return new WorkloadQuery(
          QueryClass.DASHBOARD, "standard", sampleStandardAggregate(panel, window, bucket));
    }
    boolean watchesTowers = rank % 4 == 1;
    Condition condition =
        watchesTowers
            ? panel.sampleTowerRange(panel.sampleElement(List.of(20, 81, 200, 1000)))
            : panel.sampleEquality(
                panel.sampleField(field -> SMALL_DIMENSIONS.contains(field) || field.equals(CITY)));
    Field dimension =
        panel.sampleField(field ->
            SMALL_DIMENSIONS.contains(field) && condition.listFields().noneMatch(field::equals));
    List<Aggregate> aggregates =
        panel.sampleBoolean(0.5)
            ? panel.sampleStandardAggregates()
            : panel.sampleArbitraryAggregates();
    return new WorkloadQuery(
        QueryClass.DASHBOARD,
        watchesTowers ? "towers" : "custom",
        sampleGrouping(panel, window, List.of(condition), bucket, dimension, aggregates));
  }

  private WorkloadQuery sampleSearch() {
    int hourCount = clauses.sampleElement(List.of(1, 6, 24, 24, 24, 168));
    TimeWindow window =
        windows.sampleFixedWindow(hourCount * HOUR_MILLIS, hourCount == 24 ? DAY_MILLIS : 60_000);
    return sampleTowerQuery(
        window, clauses.sampleTowerRange(clauses.sampleElement(List.of(1, 20, 81, 81, 200))));
  }

  private WorkloadQuery sampleTowerQuery(TimeWindow window, Condition towers) {
    return switch (random.nextInt(4)) {
      case 0 ->
          new WorkloadQuery(
              QueryClass.SEARCH,
              "longest_calls",
              StructuredQuery.ofTopRows(
                  window,
                  List.of(towers),
                  List.of(DURATION_SECONDS, CALL_ID, START_TIME, TOWER_ID, SUBSCRIBER_ID),
                  2,
                  100));
      case 1 ->
          new WorkloadQuery(
              QueryClass.SEARCH,
              "worst_towers",
              StructuredQuery.ofTopGroups(
                  window,
                  List.of(towers),
                  List.of(new Value(TOWER_ID)),
                  List.of(DROPPED_COUNT, ROW_COUNT),
                  10));
      default ->
          new WorkloadQuery(
              QueryClass.SEARCH,
              "dropped_calls",
              StructuredQuery.ofTopRows(
                  window,
                  List.of(towers, IS_DROPPED),
                  List.of(
                      START_TIME,
                      CALL_ID,
                      TOWER_ID,
                      SUBSCRIBER_ID,
                      DURATION_SECONDS,
                      HANDSET_MODEL,
                      DROP_CAUSE),
                  1,
                  StructuredQuery.NO_LIMIT));
    };
  }

  /** Two of the three templates use only the columns of the subscriber index. */
  private WorkloadQuery sampleSubscriberLookup() {
    TimeWindow window =
        windows.sampleSlidingWindow(
            clauses.sampleElement(List.of(1, 1, 2, 3, 3, 7, 7, 7, 30, 90)) * DAY_MILLIS);
    List<Condition> conditions =
        List.of(
            Condition.ofEqual(
                SUBSCRIBER_ID, clauses.sampleCode(SUBSCRIBER_ID, sampleLoad(window))));
    return switch (random.nextInt(3)) {
      case 0 ->
          new WorkloadQuery(
              QueryClass.SUBSCRIBER,
              "usage",
              StructuredQuery.ofGroups(
                  window,
                  conditions,
                  List.of(TimeBucket.DAY, new Value(CALL_TYPE)),
                  List.of(ROW_COUNT, CallSchema.TOTAL_DURATION, DROPPED_COUNT)));
      case 1 ->
          new WorkloadQuery(
              QueryClass.SUBSCRIBER,
              "history",
              StructuredQuery.ofTopRows(
                  window,
                  conditions,
                  List.of(START_TIME, TOWER_ID, CALL_TYPE, DURATION_SECONDS, DROPPED),
                  5,
                  1000));
      default ->
          new WorkloadQuery(
              QueryClass.SUBSCRIBER,
              "details",
              StructuredQuery.ofTopRows(
                  window,
                  conditions,
                  List.of(
                      START_TIME,
                      CALL_ID,
                      TOWER_ID,
                      DURATION_SECONDS,
                      NETWORK_TYPE,
                      CHARGE_AMOUNT,
                      HANDSET_MODEL,
                      DROP_CAUSE),
                  2,
                  100));
    };
  }

  private WorkloadQuery sampleIdentifierLookup() {
    TimeWindow window =
        windows.sampleSlidingWindow(clauses.sampleElement(List.of(1, 3, 7, 7, 30)) * DAY_MILLIS);
    Field field = clauses.sampleField(List.of(CALL_ID, IMEI, CALLEE_NUMBER, SESSION_ID)::contains);
    Condition condition = Condition.ofEqual(field, clauses.sampleCode(field, sampleLoad(window)));
    return new WorkloadQuery(
        QueryClass.IDENTIFIER,
        field.name(),
        StructuredQuery.ofTopRows(
            window,
            List.of(condition),
            List.of(START_TIME, CALL_ID, TOWER_ID, SUBSCRIBER_ID, CALL_TYPE, DURATION_SECONDS),
            2,
            100));
  }

  /** Half are covered by a rollup. The rest are saved reports, except one in ten that is new. */
  private WorkloadQuery sampleReport() {
    TimeWindow window = windows.sampleLongWindow();
    if (random.nextBoolean()) {
      return new WorkloadQuery(
          QueryClass.LONG_RANGE,
          "rollup",
          sampleStandardAggregate(clauses, window, TimeBucket.DAY));
    }
    boolean isNew = clauses.sampleBoolean(0.1);
    ClauseSampler report =
        isNew ? clauses : createShapeSampler(-2 - REPORT_RANKS.sample(random.nextLong()));
    while (true) {
      List<Condition> conditions =
          isNew || report.sampleBoolean(0.6) ? List.of(report.sampleCondition(0)) : List.of();
      StructuredQuery query =
          sampleGrouping(
              report,
              window,
              conditions,
              TimeBucket.DAY,
              report.sampleDimension(),
              report.sampleArbitraryAggregates());
      if (CallSchema.listRollups(dataset).stream().noneMatch(rollup -> rollup.covers(query))) {
        return new WorkloadQuery(QueryClass.LONG_RANGE, isNew ? "new" : "saved", query);
      }
    }
  }

  private WorkloadQuery sampleAdHocQuery() {
    TimeWindow window =
        windows.sampleFixedWindow(
            clauses.sampleElement(List.of(1, 6, 24, 24, 72, 168)) * HOUR_MILLIS, 60_000);
    String shape = clauses.sampleElement(List.of("filter", "group", "like", "top_n"));
    List<Condition> conditions = new ArrayList<>();
    conditions.add(
        shape.equals("like") ? clauses.sampleLike() : clauses.sampleCondition(sampleLoad(window)));
    while (conditions.size() < 3 && clauses.sampleBoolean(0.4)) {
      conditions.add(clauses.sampleCondition(sampleLoad(window)));
    }
    StructuredQuery query =
        switch (shape) {
          case "filter" ->
              StructuredQuery.ofGroups(
                  window, conditions, List.of(), clauses.sampleArbitraryAggregates());
          case "like" ->
              StructuredQuery.ofGroups(
                  window,
                  conditions,
                  List.of(new Value(clauses.sampleField(SMALL_DIMENSIONS::contains))),
                  List.of(ROW_COUNT));
          case "group" -> {
            List<Value> keys =
                Stream.generate(clauses::sampleDimension)
                    .limit(random.nextInt(1, 3))
                    .distinct()
                    .map(Value::new)
                    .toList();
            yield StructuredQuery.ofTopGroups(
                window, conditions, keys, clauses.sampleArbitraryAggregates(), 100);
          }
          default -> {
            Field measure = clauses.sampleMeasure();
            conditions.add(new Condition.NotNull(measure));
            yield StructuredQuery.ofTopRows(
                window,
                conditions,
                List.of(measure, CALL_ID, START_TIME, SUBSCRIBER_ID, clauses.sampleDimension()),
                2,
                50);
          }
        };
    return new WorkloadQuery(QueryClass.AD_HOC, shape, query);
  }

  private WorkloadQuery sampleHighCardinalityQuery() {
    TimeWindow window =
        windows.sampleFixedWindow(
            clauses.sampleElement(List.of(1, 6, 24, 24)) * HOUR_MILLIS, 60_000);
    List<Condition> conditions =
        random.nextBoolean()
            ? List.of()
            : List.of(clauses.sampleEquality(clauses.sampleField(SMALL_DIMENSIONS::contains)));
    Field identifier =
        clauses.sampleBoolean(0.6)
            ? SUBSCRIBER_ID
            : clauses.sampleField(List.of(SUBSCRIBER_ID, IMEI, CALLEE_NUMBER)::contains);
    if (random.nextBoolean()) {
      return new WorkloadQuery(
          QueryClass.HIGH_CARDINALITY,
          "grouping",
          StructuredQuery.ofTopGroups(
              window,
              conditions,
              List.of(new Value(identifier)),
              List.of(CallSchema.TOTAL_DURATION, ROW_COUNT),
              100));
    }
    List<Output> keys =
        random.nextBoolean()
            ? List.of()
            : List.of(new Value(clauses.sampleField(SMALL_DIMENSIONS::contains)));
    return new WorkloadQuery(
        QueryClass.HIGH_CARDINALITY,
        "distinct",
        StructuredQuery.ofGroups(
            window,
            conditions,
            keys,
            List.of(new Aggregate(Output.Kind.COUNT_DISTINCT, identifier))));
  }

  /** Draws an aggregate query that uses only the dimensions and aggregates of one rollup. */
  private StructuredQuery sampleStandardAggregate(
      ClauseSampler shape, TimeWindow window, TimeBucket bucket) {
    List<Field> dimensions = shape.sampleElement(CallSchema.listRollups(dataset)).dimensions();
    Field grouped = shape.sampleElement(dimensions);
    Field filtered = shape.sampleElement(dimensions);
    List<Condition> conditions =
        filtered.equals(grouped) ? List.of() : List.of(shape.sampleEquality(filtered));
    return sampleGrouping(
        shape, window, conditions, bucket, grouped, shape.sampleStandardAggregates());
  }

  /** Draws a time series, a time series for each value of {@code dimension}, or its top values. */
  private static StructuredQuery sampleGrouping(
      ClauseSampler shape,
      TimeWindow window,
      List<Condition> conditions,
      TimeBucket bucket,
      Field dimension,
      List<Aggregate> aggregates) {
    if (shape.sampleBoolean(0.3)) {
      return StructuredQuery.ofGroups(window, conditions, List.of(bucket), aggregates);
    }
    if (SMALL_DIMENSIONS.contains(dimension) && shape.sampleBoolean(0.4)) {
      return StructuredQuery.ofGroups(
          window, conditions, List.of(bucket, new Value(dimension)), aggregates);
    }
    return StructuredQuery.ofTopGroups(
        window, conditions, List.of(new Value(dimension)), aggregates, 50);
  }

  private ClauseSampler createShapeSampler(long shapeNumber) {
    return new ClauseSampler(dataset, new SplittableRandom(RandomBits.mix(shapeSeed, shapeNumber)));
  }

  /** Draws a committed load whose hour is inside or next to {@code window}. */
  private int sampleLoad(TimeWindow window) {
    long dataStart = dataset.getStartMillis(0);
    int first =
        Math.clamp(Math.ceilDiv(window.fromMillis() - dataStart, HOUR_MILLIS), 0, loadCount - 1);
    int end = Math.clamp((window.toMillis() - dataStart) / HOUR_MILLIS, first + 1, loadCount);
    return random.nextInt(first, end);
  }
}
