package dev.skipline.core.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.codec.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A domain over byte strings in unsigned order. The successor of a string is that string followed
 * by a zero byte, so half-open ranges express every comparison, equality and prefix.
 *
 * @param bounds strictly ascending; range {@code i} is {@code bounds[2i]} inclusive to {@code
 *     bounds[2i + 1]} exclusive, and with an odd length the last range has no upper bound
 */
@Tag(2)
public record TextDomain(byte[][] bounds, boolean includesNull) implements Domain {

  /**
   * Returns the strings from {@code low} inclusive to {@code high} exclusive; null is unbounded.
   */
  public static TextDomain ofRange(byte[] low, byte @Nullable [] high) {
    if (high == null) {
      return new TextDomain(new byte[][] {low}, false);
    }
    return new TextDomain(
        Arrays.compareUnsigned(low, high) < 0 ? new byte[][] {low, high} : new byte[0][], false);
  }

  /** Returns the strings that start with {@code prefix}, which is UTF-8 and so has no 0xFF byte. */
  public static TextDomain ofPrefix(byte[] prefix) {
    if (prefix.length == 0) {
      return ofRange(prefix, null);
    }
    byte[] high = prefix.clone();
    high[high.length - 1]++;
    return ofRange(prefix, high);
  }

  /** Returns the set of {@code strings}, which may repeat and be in any order. */
  public static TextDomain ofStrings(List<byte[]> strings) {
    byte[][] sorted = strings.toArray(byte[][]::new);
    Arrays.sort(sorted, Arrays::compareUnsigned);
    byte[][] merged = new byte[2 * sorted.length][];
    int length = 0;
    for (byte[] string : sorted) {
      if (length == 0 || Arrays.compareUnsigned(string, merged[length - 1]) > 0) {
        merged[length] = string;
        length += 2;
      }
      merged[length - 1] = getSuccessor(string);
    }
    return new TextDomain(Arrays.copyOf(merged, length), false);
  }

  /** Returns the least string that is greater than {@code string}. */
  public static byte[] getSuccessor(byte[] string) {
    return Arrays.copyOf(string, string.length + 1);
  }

  @Override
  public int getRangeCount() {
    return (bounds.length + 1) / 2;
  }

  @Override
  public boolean isSingleValue() {
    return bounds.length == 2 && isSingleValue(0);
  }

  /** Whether the range with the index {@code range} has exactly one string. */
  public boolean isSingleValue(int range) {
    if (2 * range + 1 == bounds.length) {
      return false;
    }
    byte[] low = bounds[2 * range];
    byte[] high = bounds[2 * range + 1];
    return high.length == low.length + 1
        && high[low.length] == 0
        && Arrays.mismatch(low, high) == low.length;
  }

  public boolean contains(byte[] bytes, int start, int end) {
    return countBoundsUpTo(bytes, start, end) % 2 == 1;
  }

  @Override
  public TextDomain withNull(boolean includesNull) {
    return new TextDomain(bounds, includesNull);
  }

  @Override
  public TextDomain complement() {
    if (bounds.length > 0 && bounds[0].length == 0) {
      return new TextDomain(Arrays.copyOfRange(bounds, 1, bounds.length), !includesNull);
    }
    byte[][] shifted = new byte[bounds.length + 1][];
    shifted[0] = new byte[0];
    System.arraycopy(bounds, 0, shifted, 1, bounds.length);
    return new TextDomain(shifted, !includesNull);
  }

  @Override
  public TextDomain intersect(Domain other) {
    byte[][] otherBounds = ((TextDomain) other).bounds;
    List<byte[]> common = new ArrayList<>();
    int i = 0;
    int j = 0;
    while (i < bounds.length || j < otherBounds.length) {
      int order =
          i == bounds.length
              ? 1
              : j == otherBounds.length ? -1 : Arrays.compareUnsigned(bounds[i], otherBounds[j]);
      byte[] bound = order <= 0 ? bounds[i] : otherBounds[j];
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
      // A string is in a domain when an odd number of bounds are at or below it.
      if ((i & j & 1) != common.size() % 2) {
        common.add(bound);
      }
    }
    return new TextDomain(common.toArray(byte[][]::new), includesNull && other.includesNull());
  }

  @Override
  public TextDomain union(Domain other) {
    return complement().intersect(other.complement()).complement();
  }

  /** Returns the number of bounds that are at most {@code bytes[start..end)}. */
  public int countBoundsUpTo(byte[] bytes, int start, int end) {
    int low = 0;
    int high = bounds.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(bounds[middle], 0, bounds[middle].length, bytes, start, end)
          <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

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
