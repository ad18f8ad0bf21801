package dev.skipline.planner.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.KeyHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HashedKeysTest {
  @Test
  void eachKeyGoesToExactlyTheSegmentsOfItsHash() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      BucketLayout layout = generateLayout(random);
      DataType type = random.nextBoolean() ? DataType.BIGINT : DataType.TEXT;
      List<Object> values =
          random
              .longs(1 << random.nextInt(11), -300, random.nextBoolean() ? 300 : Long.MAX_VALUE)
              .distinct()
              .<Object>mapToObj(value -> type.equals(DataType.TEXT) ? "k" + value : (Object) value)
              .toList();
      Expression.ColumnReference column = new Column(1, "key", type).toReference();
      long[] hashes = KeyHash.hashRows(VectorBuilder.buildVector(type, values)).values();
      Map<Integer, Filter> expected = new TreeMap<>();
      for (int segment = 0; segment < layout.hashRanges().size(); segment++) {
        int range = layout.hashRanges().get(segment);
        List<Object> keys =
            IntStream.range(0, values.size())
                .filter(index ->
                    hashes[index] >= BucketLayout.getStartHash(range)
                        && hashes[index] < BucketLayout.getEndHash(range))
                .mapToObj(values::get)
                .toList();
        if (!keys.isEmpty()) {
          expected.put(segment, new Filter.InDomain(column, Domain.ofValues(type, keys)));
        }
      }

      Map<Integer, Filter> actual = new TreeMap<>();
      HashedKeys.of(new Filter.InDomain(column, Domain.ofValues(type, values)), 1)
          .forEachSegment(
              layout, (keys, segment) -> assertThat(actual.put(segment, keys.filter())).isNull());

      assertThat(actual).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void wideRangesPrefixesAndNullAreNoKeyLists() {
    assertThat(
            Stream.of(
                    LongDomain.NOT_NULL,
                    LongDomain.ofRange(0, 1 << 20),
                    LongDomain.ofKeys(1).withNull(true),
                    TextDomain.ofPrefix(new byte[] {'a'}),
                    TextDomain.ofRange(new byte[] {'a'}, null))
                .map(HashedKeys::countKeys))
        .containsOnly(-1);
    assertThat(HashedKeys.countKeys(LongDomain.ofRange(Long.MAX_VALUE - 9, Long.MAX_VALUE)))
        .isEqualTo(10);
  }

  /** Returns a layout with empty ranges, and with single hashes that have several segments. */
  private static BucketLayout generateLayout(SplittableRandom random) {
    List<Integer> ranges = new ArrayList<>();
    int maxWidth = 2 << random.nextInt(5, KeyHash.BIT_COUNT);
    for (int start = 0; start < KeyHash.LIMIT; ) {
      int width = random.nextBoolean() ? 1 : random.nextInt(1, maxWidth);
      int end = Math.min(KeyHash.LIMIT, start + width);
      ranges.addAll(
          Collections.nCopies(
              random.nextInt(width == 1 ? 4 : 2), BucketLayout.packRange(start, end)));
      start = end;
    }
    return new BucketLayout(1, ranges);
  }
}
