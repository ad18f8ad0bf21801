package dev.skipline.core.filter;

import java.util.Arrays;

/**
 * A domain over {@linkplain dev.skipline.core.type.SortKeys sort keys}, for LONG and DOUBLE
 * columns.
 *
 * @param bounds range {@code i} is {@code bounds[2i]} to {@code bounds[2i + 1]}, both inclusive
 */
public record LongDomain(long[] bounds, boolean includesNull) implements Domain {
  public static LongDomain ofRange(long low, long high) {
    return new LongDomain(low <= high ? new long[] {low, high} : new long[0], false);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LongDomain domain
        && includesNull == domain.includesNull
        && Arrays.equals(bounds, domain.bounds);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(bounds) + Boolean.hashCode(includesNull);
  }

  @Override
  public String toString() {
    return Arrays.toString(bounds) + (includesNull ? " or NULL" : "");
  }
}
