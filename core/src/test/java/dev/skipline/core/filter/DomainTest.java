package dev.skipline.core.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the set algebra against membership of every value of a small universe. */
class DomainTest {
  private static final List<Object> LONGS =
      Arrays.asList(
          null,
          Long.MIN_VALUE,
          Long.MIN_VALUE + 1,
          -1L,
          0L,
          1L,
          2L,
          4L,
          Long.MAX_VALUE - 1,
          Long.MAX_VALUE);
  private static final List<Object> STRINGS =
      Arrays.asList(null, "", "\0", "a", "a\0", "a\0\0", "ab", "b", "é", "😀");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void longDomainsAreSets() {
    checkAlgebra(DataType.BIGINT, LONGS);
  }

  @Test
  void textDomainsAreSets() {
    checkAlgebra(DataType.TEXT, STRINGS);
  }

  @Test
  void rangeTestsAgreeWithIntersection() {
    for (int iteration = 0; iteration < 5000; iteration++) {
      int low = random.nextInt(1, LONGS.size());
      int high = random.nextInt(low, LONGS.size());
      LongDomain longs = (LongDomain) generateDomain(DataType.BIGINT, LONGS);
      long min = (Long) LONGS.get(low);
      long max = (Long) LONGS.get(high);
      assertThat(longs.overlapsRange(min, max))
          .isEqualTo(!longs.intersect(LongDomain.ofRange(min, max)).isEmpty());
      assertThat(longs.containsRange(min, max))
          .isEqualTo(longs.contains(LongDomain.ofRange(min, max)));
    }
  }

  private void checkAlgebra(DataType type, List<Object> universe) {
    for (int iteration = 0; iteration < 2000; iteration++) {
      Domain left = generateDomain(type, universe);
      Domain right = generateDomain(type, universe);
      for (Object value : universe) {
        assertThat(containsValue(left.intersect(right), value))
            .isEqualTo(containsValue(left, value) && containsValue(right, value));
        assertThat(containsValue(left.union(right), value))
            .isEqualTo(containsValue(left, value) || containsValue(right, value));
        assertThat(containsValue(left.complement(), value)).isEqualTo(!containsValue(left, value));
      }
      assertThat(left.intersect(right).union(left.intersect(right.complement()))).isEqualTo(left);
      assertThat(left.union(left.complement()).isAll()).isTrue();
    }
  }

  private Domain generateDomain(DataType type, List<Object> universe) {
    List<Object> members = universe.stream().filter(_ -> random.nextBoolean()).toList();
    Domain domain =
        Domain.ofValues(
            type, Stream.concat(members.reversed().stream(), members.stream()).toList());
    assertThat(universe.stream().filter(value -> containsValue(domain, value)).toList())
        .isEqualTo(members);
    return random.nextBoolean() ? domain : domain.complement();
  }

  static boolean containsValue(Domain domain, Object value) {
    return switch (value) {
      case null -> domain.includesNull();
      case String text ->
          ((TextDomain) domain).contains(text.getBytes(UTF_8), 0, text.getBytes(UTF_8).length);
      case Double number -> ((LongDomain) domain).contains(SortKeys.fromDouble(number));
      default -> ((LongDomain) domain).contains((Long) value);
    };
  }
}
