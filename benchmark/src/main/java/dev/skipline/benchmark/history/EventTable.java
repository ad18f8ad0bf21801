package dev.skipline.benchmark.history;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.benchmark.data.RandomBits;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The table that the recording clients use, and the seeded content of each of its loads.
 *
 * <p>Loads with negative numbers are bulk loads. They fill days up to two months before the others,
 * so only queries over the whole table read them.
 *
 * @param startSecond the UTC midnight that begins the {@link #DAY_COUNT} days of the other loads
 * @param bulkRowCount the rows of each bulk load
 */
public record EventTable(String name, long seed, long startSecond, int bulkRowCount) {

  /** The days before {@link #startSecond} that hold one bulk load each. */
  static final List<Integer> BULK_DAY_AGES = List.of(60, 25, 24, 10, 5);

  /** The last bulk load fills only the first hours of its day, so that each has several chunks. */
  static final int DENSE_HOUR_COUNT = 5;

  static final int DAY_COUNT = 3;
  static final int DAY_SECONDS = 86_400;
  static final int SITE_COUNT = 1000;
  static final int ACCOUNT_COUNT = 2000;
  static final int CATEGORY_COUNT = 8;
  private static final int RETENTION_DAYS = 100;
  private static final int DEVICE_COUNT = 1 << 23;
  private static final int BUSY_DEVICE_COUNT = 500;

  /** {@code amount} is random, so that a sum reveals any missing or duplicated row. */
  record Row(
      int loadNumber,
      long second,
      int site,
      int account,
      int category,
      long token,
      long amount,
      long device) {
    String toCsv() {
      return loadNumber
          + ","
          + formatTime(second)
          + ","
          + site
          + ","
          + account
          + ",c"
          + category
          + ","
          + token
          + ","
          + amount
          + ","
          + device;
    }
  }

  /** Places the retained rows in the days before today. */
  public static EventTable create(String name, long seed, int bulkRowCount) {
    checkArgument(bulkRowCount >= 1000, "a bulk load needs at least 1000 rows: %s", bulkRowCount);
    return new EventTable(
        name,
        seed,
        (LocalDate.now(ZoneOffset.UTC).toEpochDay() - DAY_COUNT) * DAY_SECONDS,
        bulkRowCount);
  }

  /** Returns the smaller table of the same layout that {@link ChangingClient} changes. */
  EventTable toChangedTable() {
    return new EventTable(name + "_changed", ~seed, startSecond, bulkRowCount / 10);
  }

  /** Returns the time that separates the rows past the retention from all others. */
  long getOldestSecond() {
    return startSecond - (long) BULK_DAY_AGES.getFirst() * DAY_SECONDS;
  }

  long getDenseStartSecond() {
    return startSecond - (long) BULK_DAY_AGES.getLast() * DAY_SECONDS;
  }

  long getEndSecond() {
    return startSecond + DAY_COUNT * DAY_SECONDS;
  }

  List<String> renderDdl() {
    return List.of(
        ("CREATE TABLE %s (load_number INTEGER, event_time TIMESTAMP, site INTEGER, account INTEGER, category TEXT, token BIGINT, amount BIGINT, device BIGINT)"
                + " WITH (time_column = 'event_time', cluster_by = 'site', retention_days = %d)")
            .formatted(name, RETENTION_DAYS),
        "CREATE INDEX %s_by_account ON %1$s (account) INCLUDE (amount)".formatted(name),
        "CREATE MATERIALIZED VIEW %s_hourly AS SELECT date_trunc('hour', event_time), category, count(*), sum(amount) FROM %1$s GROUP BY 1, 2"
            .formatted(name));
  }

  /** Returns a cycle of statements that build projections over existing rows and drop them. */
  List<String> renderSchemaChanges() {
    return List.of(
        "CREATE INDEX IF NOT EXISTS %s_by_token ON %1$s (token)".formatted(name),
        "CREATE MATERIALIZED VIEW IF NOT EXISTS %s_daily AS SELECT date_trunc('day', event_time), site, count(*), sum(amount) FROM %1$s GROUP BY 1, 2"
            .formatted(name),
        "DROP INDEX IF EXISTS %s_by_token".formatted(name),
        "DROP MATERIALIZED VIEW IF EXISTS %s_daily".formatted(name));
  }

  /** One load in 25 spans several chunks. */
  List<Row> generateRows(int loadNumber) {
    int rowCount =
        loadNumber < 0
            ? bulkRowCount
            : loadNumber % 25 == 7
                ? 140_000
                : 200 + Math.floorMod(RandomBits.mix(seed, loadNumber), 3000);
    return IntStream.range(0, rowCount).mapToObj(index -> generateRow(loadNumber, index)).toList();
  }

  /** 90% of a load's rows share an hour. Every third load has 20 rows past the retention. */
  Row generateRow(int loadNumber, int rowIndex) {
    SplittableRandom random =
        new SplittableRandom(RandomBits.mix(RandomBits.mix(seed, loadNumber), rowIndex));
    long offset =
        random.nextInt(10) == 0
            ? random.nextInt(DAY_COUNT * DAY_SECONDS)
            : loadNumber * 7L % (DAY_COUNT * 24) * 3600 + random.nextInt(3600);
    if (loadNumber < 0) {
      long age = BULK_DAY_AGES.get(Math.floorMod(loadNumber, BULK_DAY_AGES.size()));
      int span = age == BULK_DAY_AGES.getLast() ? DENSE_HOUR_COUNT * 3600 : DAY_SECONDS;
      offset = random.nextInt(span) - age * DAY_SECONDS;
    }
    if (loadNumber % 3 == 0 && rowIndex < 20) {
      offset = rowIndex - 4L * RETENTION_DAYS * DAY_SECONDS;
    }
    return new Row(
        loadNumber,
        startSecond + offset,
        random.nextInt(1 + random.nextInt(SITE_COUNT)),
        random.nextInt(ACCOUNT_COUNT),
        random.nextInt(CATEGORY_COUNT),
        random.nextLong(),
        random.nextLong(1L << 36),
        RandomBits.mix(
            seed, random.nextInt(random.nextInt(50) == 0 ? BUSY_DEVICE_COUNT : DEVICE_COUNT)));
  }

  static String formatTime(long second) {
    return Instant.ofEpochSecond(second).toString().substring(0, 19).replace('T', ' ');
  }
}
