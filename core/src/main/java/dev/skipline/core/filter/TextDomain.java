package dev.skipline.core.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * A domain over byte strings in unsigned order. The successor of a string is that string followed
 * by a zero byte, so half-open ranges express every comparison, equality and prefix.
 *
 * @param bounds strictly ascending; range {@code i} is {@code bounds[2i]} inclusive to {@code
 *     bounds[2i + 1]} exclusive, and with an odd length the last range has no upper bound
 */
public record TextDomain(byte[][] bounds, boolean includesNull) implements Domain {
  @Override
  public boolean equals(Object other) {
    return other instanceof TextDomain domain
        && includesNull == domain.includesNull
        && Arrays.deepEquals(bounds, domain.bounds);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.deepHashCode(bounds) + Boolean.hashCode(includesNull);
  }

  @Override
  public String toString() {
    return Arrays.stream(bounds)
            .map(bound -> new String(bound, UTF_8).replace("\0", "\\0"))
            .toList()
        + (includesNull ? " or NULL" : "");
  }
}
