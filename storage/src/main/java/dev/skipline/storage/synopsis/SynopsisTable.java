package dev.skipline.storage.synopsis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.Corruption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The synopses of many units as bit-packed columns, which are queried in their stored form.
 *
 * <p>A <i>key</i> is a sort key, or for text an index into the table's strings. The layout is the
 * state, minimum key, maximum key and NULL count of each unit; the count, offsets and keys of the
 * distinct value sets; and the count, offsets and bytes of the distinct strings.
 */
public final class SynopsisTable implements Synopses {
  // The states of a unit. From FIRST_SET on, the state also selects a value set.
  static final int ONLY_NULLS = 0;
  static final int BOUNDS = 1;
  static final int EXTREMES = 2;
  static final int FIRST_SET = 3;

  private static final int MIN_SEARCH_UNITS = 16;

  private final Representation representation;
  private final PackedArray states;
  private final PackedArray minKeys;
  private final PackedArray maxKeys;
  private final PackedArray nullCounts;
  private final PackedArray setOffsets;
  private final PackedArray setKeys;
  private final PackedArray stringOffsets;
  private final byte[] bytes;
  private final int stringsStart;
  private final int unitCount;

  /** Whether both bounds ascend from unit to unit; null until needed. Racing threads agree. */
  private @Nullable Boolean ascending;

  /**
   * Reads and validates a table. The cursor's array is retained and ends with eight spare bytes.
   */
  public SynopsisTable(ByteCursor cursor, int unitCount, Representation representation) {
    this.representation = representation;
    this.unitCount = unitCount;
    bytes = cursor.getArray();
    states = PackedArray.readArray(cursor, unitCount);
    minKeys = PackedArray.readArray(cursor, unitCount);
    maxKeys = PackedArray.readArray(cursor, unitCount);
    nullCounts = PackedArray.readArray(cursor, unitCount);
    int setCount = cursor.readVarInt(unitCount);
    states.checkRange(unitCount, 0, FIRST_SET + setCount - 1L);
    setOffsets = PackedArray.readArray(cursor, setCount + 1);
    int setKeyCount = setOffsets.checkOffsets(setCount + 1);
    Corruption.check(
        setKeyCount <= (long) setCount * Synopsis.MAX_SET_SIZE, "value sets are too large");
    setKeys = PackedArray.readArray(cursor, setKeyCount);
    int stringCount = cursor.readVarInt(cursor.getRemaining());
    stringOffsets = PackedArray.readArray(cursor, stringCount + 1);
    stringsStart = cursor.skipBytes(stringOffsets.checkOffsets(stringCount + 1));
    if (representation == Representation.TEXT) {
      minKeys.checkRange(unitCount, 0, stringCount - 1L);
      maxKeys.checkRange(unitCount, 0, stringCount - 1L);
      setKeys.checkRange(setKeyCount, 0, stringCount - 1L);
    }
  }

  @Override
  public long findPossibleMatches(Domain domain, int first, long candidates) {
    long possible = 0;
    for (long rest = narrowCandidates(domain, first, candidates); rest != 0; rest &= rest - 1) {
      int unit = first + Long.numberOfTrailingZeros(rest);
      if (mayHaveValueIn(domain, unit) || (domain.includesNull() && nullCounts.get(unit) > 0)) {
        possible |= Long.lowestOneBit(rest);
      }
    }
    return possible;
  }

  @Override
  public long findFullMatches(Domain domain, int first, long candidates) {
    long full = 0;
    for (long rest = candidates; rest != 0; rest &= rest - 1) {
      int unit = first + Long.numberOfTrailingZeros(rest);
      if ((domain.includesNull() || nullCounts.get(unit) == 0) && hasOnlyValuesIn(domain, unit)) {
        full |= Long.lowestOneBit(rest);
      }
    }
    return full;
  }

  @Override
  public long getNullCount(int unit, long rowCount) {
    return nullCounts.get(unit);
  }

  /**
   * Returns the distinct values of {@code unit} but NULL, or {@link Integer#MAX_VALUE} if unknown.
   */
  public int countValues(int unit) {
    int set = states.getInt(unit) - FIRST_SET;
    return set < 0 ? Integer.MAX_VALUE : setOffsets.getInt(set + 1) - setOffsets.getInt(set);
  }

  @Override
  public @Nullable Vector getExtremes(int unit) {
    int state = states.getInt(unit);
    if (state == BOUNDS) {
      return null;
    }
    boolean[] nulls = state == ONLY_NULLS ? new boolean[] {true, true} : null;
    long minKey = minKeys.get(unit);
    long maxKey = maxKeys.get(unit);
    return switch (representation) {
      case DOUBLE ->
          new DoubleVector(
              2, new double[] {SortKeys.toDouble(minKey), SortKeys.toDouble(maxKey)}, nulls);
      case TEXT -> {
        VectorBuilder builder = new VectorBuilder(DataType.TEXT, 2);
        for (long key : new long[] {minKey, maxKey}) {
          if (nulls == null) {
            builder.appendText(bytes, getStringStart(key), getStringStart(key + 1));
          } else {
            builder.appendNull();
          }
        }
        yield builder.build();
      }
      default -> new LongVector(2, new long[] {minKey, maxKey}, nulls);
    };
  }

  /**
   * Returns every distinct value of {@code unit}, boxed and with NULL if it occurs; null if they
   * are unknown or floating-point.
   */
  public @Nullable List<@Nullable Object> findValueSet(int unit) {
    int state = states.getInt(unit);
    if (state == BOUNDS || state == EXTREMES || representation == Representation.DOUBLE) {
      return null;
    }
    List<@Nullable Object> values = new ArrayList<>();
    if (state >= FIRST_SET) {
      int set = state - FIRST_SET;
      for (int i = setOffsets.getInt(set), end = setOffsets.getInt(set + 1); i < end; i++) {
        long key = setKeys.get(i);
        values.add(representation == Representation.TEXT ? decodeString(key) : (Object) key);
      }
    }
    if (nullCounts.get(unit) > 0) {
      values.add(null);
    }
    return values;
  }

  /** Returns the synopsis of {@code unit} in the form from which a table is written. */
  public Synopsis readSynopsis(int unit) {
    int state = states.getInt(unit);
    long nullCount = nullCounts.get(unit);
    if (state == ONLY_NULLS) {
      return Synopsis.ofNulls(nullCount);
    }
    List<byte[]> values = new ArrayList<>();
    if (state >= FIRST_SET) {
      int set = state - FIRST_SET;
      for (int i = setOffsets.getInt(set), end = setOffsets.getInt(set + 1); i < end; i++) {
        values.add(readValue(setKeys.get(i)));
      }
      return new Synopsis(Synopsis.Kind.VALUE_SET, values, nullCount);
    }
    values.add(readValue(minKeys.get(unit)));
    if (state == EXTREMES && minKeys.get(unit) == maxKeys.get(unit)) {
      return new Synopsis(Synopsis.Kind.VALUE_SET, values, nullCount);
    }
    values.add(readValue(maxKeys.get(unit)));
    return new Synopsis(
        state == BOUNDS ? Synopsis.Kind.BOUNDS : Synopsis.Kind.EXTREMES, values, nullCount);
  }

  private byte[] readValue(long key) {
    return representation == Representation.TEXT
        ? Arrays.copyOfRange(bytes, getStringStart(key), getStringStart(key + 1))
        : Synopsis.encodeKey(key);
  }

  private String decodeString(long key) {
    return new String(
        bytes, getStringStart(key), getStringStart(key + 1) - getStringStart(key), UTF_8);
  }

  /**
   * Passes each unit of {@code [from, to)} that may have a value in {@code domain}, in ascending
   * order. The rows of these units must be sorted by the column, with NULLs last.
   */
  public void searchSortedUnits(Domain domain, int from, int to, IntConsumer consumer) {
    for (int unit = from; unit < to && states.get(unit) != ONLY_NULLS; unit++) {
      int position = findPosition(domain, minKeys.get(unit));
      if (position >= 2 * domain.getRangeCount()) {
        return;
      }
      for (int end = DomainSearch.isInside(position) ? unit : to; unit < end; ) {
        int middle = (unit + end) >>> 1;
        if (states.get(middle) == ONLY_NULLS
            || reachesNextBoundary(domain, position, maxKeys.get(middle))) {
          end = middle;
        } else {
          unit = middle + 1;
        }
      }
      if (unit < to) {
        consumer.accept(unit);
      }
    }
  }

  /** Drops candidates by binary search if the column is sorted, as a part's cluster key is. */
  private long narrowCandidates(Domain domain, int first, long candidates) {
    if (unitCount <= Long.SIZE
        || Long.bitCount(candidates) < MIN_SEARCH_UNITS
        || !(domain instanceof LongDomain numbers)
        || numbers.includesNull()
        || numbers.bounds().length == 0
        || !isAscending()) {
      return candidates;
    }
    long minKey = numbers.bounds()[0];
    long maxKey = numbers.bounds()[numbers.bounds().length - 1];
    int last = first + Long.SIZE - 1 - Long.numberOfLeadingZeros(candidates);
    if (maxKeys.get(last) < minKey || minKeys.get(first) > maxKey) {
      return 0;
    }
    int from = last;
    int to = first;
    for (int step = Long.SIZE / 2; step > 0; step /= 2) {
      from -= from - step >= first && maxKeys.get(from - step) >= minKey ? step : 0;
      to += to + step <= last && minKeys.get(to + step) <= maxKey ? step : 0;
    }
    return candidates & (-1L << (from - first)) & (-1L >>> (Long.SIZE - 1 - (to - first)));
  }

  private boolean isAscending() {
    Boolean known = ascending;
    if (known == null) {
      known =
          IntStream.range(1, unitCount)
              .allMatch(unit ->
                  minKeys.get(unit - 1) <= minKeys.get(unit)
                      && maxKeys.get(unit - 1) <= maxKeys.get(unit));
      ascending = known;
    }
    return known;
  }

  private boolean mayHaveValueIn(Domain domain, int unit) {
    int low = findPosition(domain, minKeys.get(unit));
    if (DomainSearch.isInside(low)) {
      return states.get(unit) != ONLY_NULLS;
    }
    if (!reachesNextBoundary(domain, low, maxKeys.get(unit))) {
      return false;
    }
    int state = states.getInt(unit);
    return state < FIRST_SET ? state != ONLY_NULLS : hasSetMember(state - FIRST_SET, domain, true);
  }

  private boolean hasOnlyValuesIn(Domain domain, int unit) {
    int state = states.getInt(unit);
    if (state == ONLY_NULLS) {
      return true;
    }
    int low = findPosition(domain, minKeys.get(unit));
    return DomainSearch.isInside(low)
        && (!reachesNextBoundary(domain, low, maxKeys.get(unit))
            || (state >= FIRST_SET && !hasSetMember(state - FIRST_SET, domain, false)));
  }

  /**
   * Returns whether {@code set} has a value inside {@code domain}, or outside it if not {@code
   * isInside}.
   */
  private boolean hasSetMember(int set, Domain domain, boolean isInside) {
    for (int i = setOffsets.getInt(set), end = setOffsets.getInt(set + 1); i < end; i++) {
      if (DomainSearch.isInside(findPosition(domain, setKeys.get(i))) == isInside) {
        return true;
      }
    }
    return false;
  }

  private int findPosition(Domain domain, long key) {
    return domain instanceof LongDomain numbers
        ? DomainSearch.findPosition(numbers, key)
        : ((TextDomain) domain)
            .countBoundsUpTo(bytes, getStringStart(key), getStringStart(key + 1));
  }

  /** Returns whether the position of {@code key} in {@code domain} exceeds {@code position}. */
  private boolean reachesNextBoundary(Domain domain, int position, long key) {
    if (domain instanceof LongDomain numbers) {
      long[] bounds = numbers.bounds();
      return position < bounds.length
          && (DomainSearch.isInside(position) ? key > bounds[position] : key >= bounds[position]);
    }
    byte[][] bounds = ((TextDomain) domain).bounds();
    return position < bounds.length
        && Arrays.compareUnsigned(
                bytes,
                getStringStart(key),
                getStringStart(key + 1),
                bounds[position],
                0,
                bounds[position].length)
            >= 0;
  }

  private int getStringStart(long key) {
    return stringsStart + stringOffsets.getInt((int) key);
  }
}
