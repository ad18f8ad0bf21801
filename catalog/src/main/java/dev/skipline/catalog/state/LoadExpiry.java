package dev.skipline.catalog.state;

import dev.skipline.catalog.state.LoadedFiles.Coverage;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/**
 * Discards the records of a table's oldest loads. A record that is still needed only loses its
 * files. One further record, which no client can name, has the first and the last day of all those
 * loads, so that the table can refuse content that it no longer recognizes.
 */
public final class LoadExpiry {
  /** The ID of the record of the expired days. */
  public static final String RANGE_LOAD_ID = "";

  private final Set<Long> storedLoadNumbers = new HashSet<>();
  private final Set<String> restorableLoadIds = new HashSet<>();

  /** A restore examines the loads that are newer than its removal. */
  private long firstRemovalVersion = Long.MAX_VALUE;

  public LoadExpiry(CatalogState state, Table table) {
    table
        .getParts(Projection.BASE_ID)
        .streamParts()
        .forEach(part -> storedLoadNumbers.addAll(part.loadNumbers()));
    for (Removal removal : state.retained().removals().values()) {
      if (removal.schema().id() == table.schema().id()) {
        storedLoadNumbers.addAll(Part.collectLoadNumbers(state.retained().listParts(removal)));
        removal.loads().forEach(load -> restorableLoadIds.add(load.loadId()));
        firstRemovalVersion = Math.min(firstRemovalVersion, removal.loadVersion());
      }
    }
  }

  /** Returns the day with which {@code load} expires; none if it has no day up to its commit. */
  public static OptionalInt findExpiryDay(LoadRecord load) {
    int commitDay = (int) TimeUnit.MILLISECONDS.toDays(load.commitTimeMillis());
    // Rows with a wrong time must not keep the files of their load.
    OptionalInt lastDay = streamCalendarDays(load).filter(day -> day <= commitDay + 1).max();
    if (load.loadId().equals(RANGE_LOAD_ID) || (lastDay.isEmpty() && !load.days().isEmpty())) {
      return OptionalInt.empty();
    }
    // The days of superseded content are unknown.
    return lastDay.isPresent() && load.supersededDigests().isEmpty()
        ? lastDay
        : OptionalInt.of(Math.max(commitDay, lastDay.orElse(commitDay)));
  }

  private static IntStream streamCalendarDays(LoadRecord load) {
    return load.days().stream()
        .mapToInt(Integer::intValue)
        .filter(day -> day != Part.NO_DAY && !Part.isStrayDay(day));
  }

  /** Returns what remains of {@code load} if the days up to {@code lastDay} expire with it. */
  public @Nullable LoadRecord reduceRecord(LoadRecord load, int lastDay) {
    boolean isNeeded =
        storedLoadNumbers.contains(load.loadNumber())
            || restorableLoadIds.contains(load.loadId())
            || (!load.getOverwrites().applied().isEmpty()
                && Math.max(load.loadVersion(), load.restoreVersion()) >= firstRemovalVersion)
            || load.days().stream().anyMatch(day -> day == Part.NO_DAY || day > lastDay);
    return isNeeded ? load.discardFiles() : null;
  }

  /**
   * Returns the first and the last day for which the table with {@code loads}, or one that it has
   * copied, may have forgotten a load; null if there is none.
   */
  public static @Nullable List<Integer> findExpiredDays(Map<String, LoadRecord> loads) {
    LoadRecord range = loads.get(RANGE_LOAD_ID);
    List<Integer> days = range == null ? null : range.days();
    for (LoadRecord load : loads.values()) {
      LoadedFiles files = load.files();
      if (files != null) {
        days = SourceSummary.mergeDays(days, files.findExpiredSourceDays());
      }
    }
    return days;
  }

  /** Returns whether {@code day} is within a result of {@link #findExpiredDays}. */
  public static boolean isExpiredDay(@Nullable List<Integer> expiredDays, int day) {
    return expiredDays != null && expiredDays.getFirst() <= day && day <= expiredDays.getLast();
  }

  static void applyChange(StateEditor editor, SchemaChange.ExpireLoadRecords change) {
    LoadExpiry expiry = new LoadExpiry(editor.previous, editor.getTable(change.tableId()));
    PSortedMap<String, LoadRecord> loads = editor.previous.getLoads(change.tableId());
    IntSummaryStatistics days = new IntSummaryStatistics();
    for (LoadRecord load : loads.values()) {
      OptionalInt expiryDay = findExpiryDay(load);
      if (load.loadId().equals(RANGE_LOAD_ID)) {
        load.days().forEach(days::accept);
      } else if (expiryDay.isPresent() && expiryDay.getAsInt() <= change.lastDay()) {
        days.accept(expiryDay.getAsInt());
        streamCalendarDays(load).filter(day -> day <= change.lastDay()).forEach(days);
        LoadedFiles files = load.files();
        List<Integer> sourceDays = files == null ? null : files.findExpiredSourceDays();
        Stream.ofNullable(sourceDays).flatMap(List::stream).forEach(days::accept);
        LoadRecord reduced = expiry.reduceRecord(load, change.lastDay());
        loads = reduced == null ? loads.minus(load.loadId()) : loads.plus(load.loadId(), reduced);
      }
    }
    if (days.getCount() > 0) {
      loads = loads.plus(RANGE_LOAD_ID, createRangeRecord(days.getMin(), days.getMax()));
      editor.loads = editor.loads.minus(change.tableId()).plus(change.tableId(), loads);
    }
  }

  private static LoadRecord createRangeRecord(int firstDay, int lastDay) {
    return new LoadRecord(
        RANGE_LOAD_ID,
        0,
        LoadDigests.sumDigests(List.of()),
        0,
        0,
        0,
        0,
        List.of(firstDay, lastDay),
        true,
        0,
        List.of(),
        false,
        null,
        null,
        0,
        null,
        List.of(),
        Map.of(),
        LoadedFiles.of(List.of(), Coverage.EXPIRED, List.of(), null),
        null);
  }
}
