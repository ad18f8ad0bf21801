package dev.skipline.benchmark.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A line of a history. Times are microseconds of the recording process's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface HistoryEntry {
  long NEVER = Long.MAX_VALUE;

  /** The first entry. Time 0 is {@code epochMillis}. */
  record Header(EventTable table, long epochMillis) implements HistoryEntry {}

  /**
   * An atomic load, removal or replacement, with all its retries. A load that the client abandons
   * before COMMIT has no such entry, because it must never be visible.
   *
   * @param acknowledgedMicros {@link #NEVER} if the outcome is unknown
   */
  record Write(
      long startMicros,
      long acknowledgedMicros,
      @Nullable Integer addedLoad,
      @Nullable Integer removedLoad)
      implements HistoryEntry {}

  /**
   * A statement on the changed table, with all its retries. It begins after the previous one ended.
   *
   * @param acknowledgedMicros {@link #NEVER} if the outcome is unknown
   */
  record Change(long startMicros, long acknowledgedMicros, RowChange statement)
      implements HistoryEntry {}

  /** The table that a query reads. */
  enum Target {
    EVENTS,
    CHANGED,
    COPY;

    String getTableName(EventTable events) {
      return switch (this) {
        case EVENTS -> events.name();
        case CHANGED -> events.toChangedTable().name();
        case COPY -> events.toChangedTable().name() + RowChange.COPY_SUFFIX;
      };
    }
  }

  /**
   * A successful query.
   *
   * @param version null if the result has no rows
   */
  record Read(
      long startMicros,
      long endMicros,
      int broker,
      String setting,
      Target target,
      EventQuery query,
      @Nullable Long version,
      Digest result)
      implements HistoryEntry {
    /** The {@code broker} of a cluster that was restored from a backup of {@code version}. */
    static final int RESTORED_BROKER = -1;
  }

  record FailedRead(
      long startMicros, long endMicros, int broker, String setting, EventQuery query, String error)
      implements HistoryEntry {}

  /**
   * An attempt at a write or a schema change.
   *
   * @param requiresRefusal whether it misuses a load ID, and so must not succeed
   * @param error the SQLSTATE and the message; null after success
   */
  record Attempt(
      long startMicros,
      long endMicros,
      int broker,
      String action,
      boolean requiresRefusal,
      @Nullable String error)
      implements HistoryEntry {}

  /** How often the cluster has reported each feature's use since the recording began. */
  record Activity(long timeMicros, Map<Feature, Long> counts) implements HistoryEntry {}

  /**
   * Faults that were active together, from their injection until the cluster had recovered.
   *
   * @param endMicros when the faults were lifted
   * @param requiresAvailability whether every query in this interval must succeed
   * @param disconnectedBrokers the indexes of the brokers whose queries may fail nevertheless
   */
  record Episode(
      long startMicros,
      long endMicros,
      long recoveredMicros,
      String scenario,
      List<String> faults,
      boolean requiresAvailability,
      List<Integer> disconnectedBrokers)
      implements HistoryEntry {
    /** Begins the element of {@code faults} that stands for a full disk. */
    public static final String FULL_DISK_PREFIX = "fill disk of ";
  }

  /** A violation that is evident without the rest of the history. */
  record Violation(long timeMicros, String description) implements HistoryEntry {}

  /** A multiset of rows; only totals, overall or per load, are kept in full. */
  record Digest(int rowCount, long checksum, List<String> rows) {
    static Digest of(EventQuery query, List<String> rows) {
      long checksum =
          rows.stream()
              .mapToLong(row -> Hashing.farmHashFingerprint64().hashString(row, UTF_8).asLong())
              .sum();
      boolean isKept =
          query.shape() == EventQuery.Shape.TOTALS
              || (query.shape() == EventQuery.Shape.BY_LOAD
                  && query.selection() == EventQuery.Selection.ALL);
      return new Digest(
          rows.size(), checksum, isKept ? rows.stream().sorted().toList() : List.of());
    }
  }
}
