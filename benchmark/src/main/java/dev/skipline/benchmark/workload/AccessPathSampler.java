package dev.skipline.benchmark.workload;

import static dev.skipline.benchmark.data.CallFields.CALLEE_NUMBER;
import static dev.skipline.benchmark.data.CallFields.CALL_ID;
import static dev.skipline.benchmark.data.CallFields.CALL_TYPE;
import static dev.skipline.benchmark.data.CallFields.DROPPED;
import static dev.skipline.benchmark.data.CallFields.DURATION_SECONDS;
import static dev.skipline.benchmark.data.CallFields.HANDSET_MODEL;
import static dev.skipline.benchmark.data.CallFields.IMEI;
import static dev.skipline.benchmark.data.CallFields.SESSION_ID;
import static dev.skipline.benchmark.data.CallFields.START_TIME;
import static dev.skipline.benchmark.data.CallFields.SUBSCRIBER_ID;
import static dev.skipline.benchmark.data.CallFields.TOWER_ID;
import static dev.skipline.benchmark.data.Dataset.HOUR_MILLIS;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.Condition;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.query.TimeWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws queries that each exercise one access path, over a range of loads. Not thread-safe. */
public final class AccessPathSampler {
  private final Dataset dataset;
  private final int firstLoad;
  private final int loadCount;
  private final SplittableRandom random;
  private final ClauseSampler clauses;

  /** The rows that a path's rows read are divided by. */
  public enum Baseline {
    MATCHING_ROWS,
    WINDOW_ROWS
  }

  public record AccessPath(String name, Baseline baseline, Supplier<StructuredQuery> queries) {}

  public AccessPathSampler(Dataset dataset, int firstLoad, int loadCount) {
    this.dataset = dataset;
    this.firstLoad = firstLoad;
    this.loadCount = loadCount;
    random = new SplittableRandom(dataset.seed());
    clauses = new ClauseSampler(dataset, random);
  }

  public List<AccessPath> listPaths() {
    List<AccessPath> paths = new ArrayList<>();
    paths.add(createTowerPath("towers.81.whole_hour", 81, this::sampleWholeHour));
    paths.add(createTowerPath("towers.81.60_minutes", 81, () -> sampleWindow(HOUR_MILLIS)));
    paths.add(createTowerPath("towers.81.10_minutes", 81, () -> sampleWindow(HOUR_MILLIS / 6)));
    paths.add(createTowerPath("towers.10.whole_hour", 10, this::sampleWholeHour));
    paths.add(createTowerPath("towers.1.whole_hour", 1, this::sampleWholeHour));
    paths.add(
        createLookupPath(
            "subscriber.covering",
            SUBSCRIBER_ID,
            List.of(START_TIME, TOWER_ID, CALL_TYPE, DURATION_SECONDS, DROPPED)));
    paths.add(createLookupPath("subscriber.all_columns", SUBSCRIBER_ID, dataset.getFields()));
    Stream.of(CALL_ID, IMEI, CALLEE_NUMBER, SESSION_ID)
        .filter(dataset.getFields()::contains)
        .forEach(key -> paths.add(createLookupPath("identifier." + key, key, dataset.getFields())));
    paths.add(
        new AccessPath(
            "rollup.aligned",
            Baseline.WINDOW_ROWS,
            () -> createHandsetAverage(getLoadedWindow(), List.of())));
    long loadedMillis = loadCount * HOUR_MILLIS;
    paths.add(
        new AccessPath(
            "rollup.unaligned",
            Baseline.WINDOW_ROWS,
            () -> createHandsetAverage(sampleWindow(loadedMillis - HOUR_MILLIS), List.of())));
    return paths;
  }

  /** Returns the average by handset under a predicate that no rollup with that key can evaluate. */
  public static StructuredQuery createUncoveredHandsetAverage(TimeWindow window) {
    return createHandsetAverage(window, List.of(Condition.ofEqual(CALL_TYPE, 0)));
  }

  private static StructuredQuery createHandsetAverage(
      TimeWindow window, List<Condition> conditions) {
    return StructuredQuery.ofGroups(
        window,
        conditions,
        List.of(new Output.Value(HANDSET_MODEL)),
        List.of(CallSchema.MEAN_DURATION));
  }

  private AccessPath createTowerPath(String name, int towerCount, Supplier<TimeWindow> windows) {
    return new AccessPath(
        name,
        Baseline.MATCHING_ROWS,
        () ->
            StructuredQuery.ofGroups(
                windows.get(),
                List.of(clauses.sampleTowerRange(towerCount)),
                List.of(new Output.Value(CALL_TYPE)),
                List.of(Output.ROW_COUNT, Output.DROPPED_COUNT)));
  }

  /** Keys come from random rows, and the query has no LIMIT, so it reads every match. */
  private AccessPath createLookupPath(String name, Field key, List<Field> fields) {
    return new AccessPath(
        name,
        Baseline.WINDOW_ROWS,
        () ->
            StructuredQuery.ofTopRows(
                getLoadedWindow(),
                List.of(Condition.ofEqual(key, clauses.sampleCode(key, sampleLoad()))),
                fields,
                0,
                StructuredQuery.NO_LIMIT));
  }

  private int sampleLoad() {
    return firstLoad + random.nextInt(loadCount);
  }

  private TimeWindow getLoadedWindow() {
    return new TimeWindow(
        dataset.getStartMillis(firstLoad), dataset.getStartMillis(firstLoad + loadCount));
  }

  private TimeWindow sampleWholeHour() {
    long start = dataset.getStartMillis(sampleLoad());
    return new TimeWindow(start, start + HOUR_MILLIS);
  }

  /** Returns a window inside the loaded hours that starts at a random second. */
  private TimeWindow sampleWindow(long lengthMillis) {
    long start =
        dataset.getStartMillis(firstLoad)
            + 1000 * random.nextLong((loadCount * HOUR_MILLIS - lengthMillis) / 1000);
    return new TimeWindow(start, start + lengthMillis);
  }
}
