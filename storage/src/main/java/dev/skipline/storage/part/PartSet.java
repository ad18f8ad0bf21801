package dev.skipline.storage.part;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The live parts of one projection, by day. Immutable; a change copies the day directory and the
 * affected days, and shares the rest.
 */
public final class PartSet {
  public static final PartSet EMPTY = new PartSet(new TreeMap<>(), 0, 0);

  private final NavigableMap<Integer, List<Part>> partsByDay;
  private final long rowCount;
  private final long chunkCount;

  private PartSet(NavigableMap<Integer, List<Part>> partsByDay, long rowCount, long chunkCount) {
    this.partsByDay = Collections.unmodifiableNavigableMap(partsByDay);
    this.rowCount = rowCount;
    this.chunkCount = chunkCount;
  }

  /** Returns a set without {@code removed}, which must all be live, and with {@code added}. */
  public PartSet replaceParts(List<Part> removed, List<Part> added) {
    NavigableMap<Integer, List<Part>> days = new TreeMap<>(partsByDay);
    Map<Integer, List<Part>> changedDays = new HashMap<>();
    Function<Integer, List<Part>> copyDay =
        day -> new ArrayList<>(days.getOrDefault(day, List.of()));
    long rows = rowCount;
    long chunks = chunkCount;
    for (Part part : removed) {
      boolean wasLive =
          changedDays
              .computeIfAbsent(part.day(), copyDay)
              .removeIf(live -> live.getId().equals(part.getId()));
      checkArgument(wasLive, "part %s is not live", part.getId());
      rows -= part.rowCount();
      chunks -= part.chunkCount();
    }
    for (Part part : added) {
      changedDays.computeIfAbsent(part.day(), copyDay).add(part);
      rows += part.rowCount();
      chunks += part.chunkCount();
    }
    changedDays.forEach(
        (day, parts) -> days.compute(day, (_, _) -> parts.isEmpty() ? null : List.copyOf(parts)));
    return new PartSet(days, rows, chunks);
  }

  public NavigableMap<Integer, List<Part>> getPartsByDay() {
    return partsByDay;
  }

  /** Returns the days whose parts are within one UTC day, so that their times ascend with them. */
  public NavigableMap<Integer, List<Part>> getCalendarDays() {
    return partsByDay.tailMap(Part.LAST_STRAY_DAY, false);
  }

  /** Returns the {@linkplain Part#isStrayDay stray days}. */
  public NavigableMap<Integer, List<Part>> getStrayDays() {
    return partsByDay.subMap(Part.STRAY_DAY, true, Part.LAST_STRAY_DAY, true);
  }

  public List<Part> getDayParts(int day) {
    return partsByDay.getOrDefault(day, List.of());
  }

  public long countDayRows(int day) {
    return getDayParts(day).stream().mapToLong(Part::rowCount).sum();
  }

  public Stream<Part> streamParts() {
    return partsByDay.values().stream().flatMap(List::stream);
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getChunkCount() {
    return chunkCount;
  }
}
