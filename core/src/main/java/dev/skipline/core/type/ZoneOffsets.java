package dev.skipline.core.type;

import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The UTC offsets of one time zone, in microseconds, as arrays that need no allocation to search.
 */
public final class ZoneOffsets {
  private static final Map<ZoneId, ZoneOffsets> REGIONS = new ConcurrentHashMap<>();

  /** The arrays end at this time; later ones are looked up in the zone's rules. */
  private static final long TABLE_END =
      Timestamps.toEpochDay(2100, 1, 15) * Timestamps.MICROS_PER_DAY;

  private final ZoneRules rules;
  private final long[] transitions;

  /** The local time from which each transition's new offset applies. */
  private final long[] localTransitions;

  /** Element {@code i} applies before transition {@code i}. */
  private final long[] offsets;

  private ZoneOffsets(ZoneId zone) {
    rules = zone.getRules();
    transitions = findTransitions(Timestamps.MIN_TIMESTAMP, TABLE_END);
    localTransitions = new long[transitions.length];
    offsets = new long[transitions.length + 1];
    offsets[0] = computeOffset(Timestamps.MIN_TIMESTAMP);
    for (int i = 0; i < transitions.length; i++) {
      offsets[i + 1] = computeOffset(transitions[i]);
      localTransitions[i] = transitions[i] + offsets[i + 1];
    }
  }

  public static ZoneOffsets of(ZoneId zone) {
    return zone.getRules().isFixedOffset()
        ? new ZoneOffsets(zone)
        : REGIONS.computeIfAbsent(zone, ZoneOffsets::new);
  }

  public boolean isFixed() {
    return transitions.length == 0;
  }

  public long getOffset(long instant) {
    return instant < TABLE_END ? findOffset(transitions, instant) : computeOffset(instant);
  }

  public long toLocal(long instant) {
    return instant + getOffset(instant);
  }

  /**
   * Resolves a local time as PostgreSQL does: a skipped one with the offset before the transition,
   * a repeated one with the offset after it.
   */
  public long toInstant(long local) {
    if (local < TABLE_END) {
      return local - findOffset(localTransitions, local);
    }
    LocalDateTime dateTime =
        LocalDateTime.ofEpochSecond(Math.floorDiv(local, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
    List<ZoneOffset> validOffsets = rules.getValidOffsets(dateTime);
    ZoneOffset offset = validOffsets.isEmpty() ? rules.getOffset(dateTime) : validOffsets.getLast();
    return local - offset.getTotalSeconds() * MICROS_PER_SECOND;
  }

  /** Returns the instants in {@code (start, end]} at which the offset changes. */
  public long[] findTransitions(long start, long end) {
    LongArrayList instants = new LongArrayList();
    ZoneOffsetTransition transition = rules.nextTransition(truncateToSecond(start));
    while (transition != null && transition.toEpochSecond() * MICROS_PER_SECOND <= end) {
      instants.add(transition.toEpochSecond() * MICROS_PER_SECOND);
      transition = rules.nextTransition(transition.getInstant());
    }
    return instants.toLongArray();
  }

  private long findOffset(long[] boundaries, long time) {
    int index = Arrays.binarySearch(boundaries, time);
    return offsets[index >= 0 ? index + 1 : ~index];
  }

  private long computeOffset(long instant) {
    return rules.getOffset(truncateToSecond(instant)).getTotalSeconds() * MICROS_PER_SECOND;
  }

  private static Instant truncateToSecond(long instant) {
    return Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND));
  }
}
