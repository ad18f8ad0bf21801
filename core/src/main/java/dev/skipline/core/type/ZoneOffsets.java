package dev.skipline.core.type;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A time zone: its UTC offsets, in microseconds, as arrays that need no allocation to search.
 * {@link TimeZones} finds one by name. Two zones are equal if their {@link #getCanonicalId} is.
 */
public final class ZoneOffsets {
  /** From 2100 on only recurring rules apply, and the calendar repeats every 400 years. */
  private static final long CYCLE_START = Timestamps.toEpochDay(2100, 1, 15) * MICROS_PER_DAY;

  private static final long CYCLE_LENGTH = 146_097 * MICROS_PER_DAY;

  /** The arrays include one whole cycle. */
  static final int LAST_TABLE_YEAR = 2500;

  public static final ZoneOffsets UTC = ofFixed("UTC", 0);

  /** The offset and abbreviation that apply from the instant {@code start} on. */
  record Period(long start, long offset, String abbreviation) {}

  private final String id;
  private final String canonicalId;
  private final @Nullable ZoneOffsets region;
  private final boolean isFixed;
  private final Supplier<Long> fingerprint = Suppliers.memoize(this::computeFingerprint);
  private final long[] transitions;

  /** The local time from which each transition's new offset applies. */
  private final long[] localTransitions;

  /** The number of transitions that a search for a time before the cycle has to consider. */
  private final int earlyTransitionCount;

  /** Element {@code i} of these two applies before transition {@code i}. */
  private final long[] offsets;

  private final String[] abbreviations;

  private ZoneOffsets(
      String id, List<Period> periods, long[] localTransitions, @Nullable ZoneOffsets region) {
    this.id = id;
    this.region = region;
    this.localTransitions = localTransitions;
    transitions = periods.stream().skip(1).mapToLong(Period::start).toArray();
    offsets = periods.stream().mapToLong(Period::offset).toArray();
    abbreviations = periods.stream().map(Period::abbreviation).toArray(String[]::new);
    earlyTransitionCount =
        (int) Arrays.stream(transitions).filter(t -> t < CYCLE_START + MICROS_PER_DAY).count();
    isFixed = Arrays.stream(offsets).allMatch(offset -> offset == offsets[0]);
    canonicalId = isFixed ? "UTC" + formatPosixOffset(offsets[0]) : id;
  }

  /** The first of the ascending {@code periods} has no start. */
  static ZoneOffsets ofPeriods(String id, List<Period> periods) {
    return new ZoneOffsets(
        id,
        periods,
        periods.stream().skip(1).mapToLong(period -> period.start + period.offset).toArray(),
        null);
  }

  static ZoneOffsets ofFixed(String abbreviation, int secondsEast) {
    long offset = secondsEast * MICROS_PER_SECOND;
    String id =
        abbreviation.equals("UTC") && offset == 0
            ? abbreviation
            : "<" + abbreviation + ">" + (offset == 0 ? "0" : formatPosixOffset(offset));
    return ofPeriods(id, List.of(new Period(Long.MIN_VALUE, offset, abbreviation)));
  }

  /** Returns a fixed zone whose abbreviation is {@code offset}, such as {@code +05:30}. */
  public static ZoneOffsets of(ZoneOffset offset) {
    return offset.getTotalSeconds() == 0
        ? UTC
        : ofFixed(offset.getId().replaceFirst(":00$", ""), offset.getTotalSeconds());
  }

  /** Returns a name that each parser of {@link TimeZones} maps to this zone. */
  public String getId() {
    return id;
  }

  /** Like {@link #getId}, but one name per fixed offset, so it may change the abbreviation. */
  public String getCanonicalId() {
    return canonicalId;
  }

  /** Returns the region whose history defines this abbreviation, or else this zone. */
  public ZoneOffsets getRegion() {
    return region != null ? region : this;
  }

  public boolean isFixed() {
    return isFixed;
  }

  public boolean isUtc() {
    return isFixed && offsets[0] == 0;
  }

  public long getOffset(long instant) {
    return offsets[findPeriodIndex(transitions, instant)];
  }

  public String getAbbreviation(long instant) {
    return abbreviations[findPeriodIndex(transitions, instant)];
  }

  public long toLocal(long instant) {
    return instant + getOffset(instant);
  }

  /**
   * Resolves a local time as PostgreSQL does: a skipped one with the offset before the transition,
   * a repeated one with the offset after it.
   */
  public long toInstant(long local) {
    return local - offsets[findPeriodIndex(localTransitions, local)];
  }

  /** Returns whether two instants have the local time {@code local}. */
  public boolean isRepeated(long local) {
    int index = findPeriodIndex(localTransitions, local);
    return index > 0 && foldIntoTable(local) < transitions[index - 1] + offsets[index - 1];
  }

  /** Returns the instants in {@code (start, end]} at which the offset changes. */
  public long[] findTransitions(long start, long end) {
    return findBoundaries(transitions, start, end);
  }

  /** Returns the local times in {@code (start, end]} at which {@link #toInstant} changes offset. */
  public long[] findLocalTransitions(long start, long end) {
    return findBoundaries(localTransitions, start, end);
  }

  /** Returns a hash of the rules, which changes if the result of a conversion can. */
  public long getFingerprint() {
    return fingerprint.get();
  }

  private long computeFingerprint() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (int i = 0; i < offsets.length; i++) {
      hasher.putLong(offsets[i]).putString(abbreviations[i], UTF_8);
      if (i < transitions.length) {
        hasher.putLong(transitions[i]).putLong(localTransitions[i]);
      }
    }
    return hasher.hash().asLong();
  }

  /**
   * Returns the zone in which {@code abbreviation} has its latest meaning in this region, or its
   * first before it was used. An abbreviation that the region never used denotes the region.
   */
  ZoneOffsets selectAbbreviation(String abbreviation) {
    List<Period> periods = new ArrayList<>();
    LongArrayList localStarts = new LongArrayList();
    for (int i = 1; i < offsets.length; i++) {
      if (!abbreviations[i].equals(abbreviation)) {
        continue;
      }
      if (periods.isEmpty()) {
        periods.add(new Period(Long.MIN_VALUE, offsets[i], abbreviation));
      } else if (offsets[i] != periods.getLast().offset) {
        periods.add(new Period(transitions[i - 1], offsets[i], abbreviation));
        // A local time has the meaning of the instant to which this region resolves it.
        localStarts.add(transitions[i - 1] + Math.min(offsets[i - 1], offsets[i]));
      }
    }
    return periods.isEmpty()
        ? renameRegion(abbreviation)
        : new ZoneOffsets(abbreviation, periods, localStarts.toLongArray(), this);
  }

  /** As in PostgreSQL, the first run of a repeated hour then already has the later offset. */
  private ZoneOffsets renameRegion(String abbreviation) {
    List<Period> periods = new ArrayList<>();
    periods.add(new Period(Long.MIN_VALUE, offsets[0], abbreviation));
    for (int i = 1; i < offsets.length; i++) {
      long overlap = Math.max(0, offsets[i - 1] - offsets[i]);
      periods.add(new Period(transitions[i - 1] - overlap, offsets[i], abbreviation));
    }
    return new ZoneOffsets(abbreviation, periods, localTransitions, this);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ZoneOffsets zone && canonicalId.equals(zone.canonicalId);
  }

  @Override
  public int hashCode() {
    return canonicalId.hashCode();
  }

  @Override
  public String toString() {
    return id;
  }

  private long[] findBoundaries(long[] boundaries, long start, long end) {
    LongArrayList times = new LongArrayList();
    int index = findPeriodIndex(boundaries, start);
    long shift = start - foldIntoTable(start);
    while (index < boundaries.length && boundaries[index] + shift <= end) {
      if (boundaries[index] >= CYCLE_START + CYCLE_LENGTH) {
        shift += CYCLE_LENGTH;
        index = findPeriodIndex(boundaries, CYCLE_START);
        continue;
      }
      if (offsets[index] != offsets[index + 1]) {
        times.add(boundaries[index] + shift);
      }
      index++;
    }
    return times.toLongArray();
  }

  private int findPeriodIndex(long[] boundaries, long time) {
    int index =
        time < CYCLE_START
            ? Arrays.binarySearch(boundaries, 0, earlyTransitionCount, time)
            : Arrays.binarySearch(boundaries, foldIntoTable(time));
    return index >= 0 ? index + 1 : ~index;
  }

  private static long foldIntoTable(long time) {
    return time < CYCLE_START ? time : CYCLE_START + (time - CYCLE_START) % CYCLE_LENGTH;
  }

  /** POSIX offsets count west. Returns the empty string for 0. */
  private static String formatPosixOffset(long offset) {
    return offset == 0
        ? ""
        : ZoneOffset.ofTotalSeconds((int) (-offset / MICROS_PER_SECOND)).getId();
  }
}
