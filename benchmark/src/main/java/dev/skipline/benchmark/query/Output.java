package dev.skipline.benchmark.query;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import org.jspecify.annotations.Nullable;

/** An item of the select list. */
public sealed interface Output {
  Aggregate ROW_COUNT = new Aggregate(Kind.COUNT_ROWS, CallFields.START_TIME, null);
  Aggregate DROPPED_COUNT =
      new Aggregate(
          Kind.COUNT_ROWS, CallFields.START_TIME, Condition.ofEqual(CallFields.DROPPED, 1));

  record Value(Field field) implements Output {}

  /** The start of the interval that contains the row's time. */
  enum TimeBucket implements Output {
    FIVE_MINUTES(300_000),
    HOUR(Dataset.HOUR_MILLIS),
    DAY(Dataset.DAY_MILLIS);

    private final long millis;

    TimeBucket(long millis) {
      this.millis = millis;
    }

    public long millis() {
      return millis;
    }
  }

  /** COUNT_ROWS is count(*); its {@code field} must never be NULL. */
  record Aggregate(Kind kind, Field field, @Nullable Condition filter) implements Output {
    public Aggregate(Kind kind, Field field) {
      this(kind, field, null);
    }
  }

  enum Kind {
    COUNT_ROWS,
    COUNT,
    COUNT_DISTINCT,
    SUM,
    AVG,
    MIN,
    MAX
  }
}
