package dev.skipline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.synopsis.Synopses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipFilterTest {
  private static final int CHUNK_COUNT = 8;
  private static final int CHUNK_ROWS = 8192;
  private static final long ALL_CHUNKS = (1L << CHUNK_COUNT) - 1;

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void findsEveryIntegerAndFewAbsentOnes() throws IOException {
    checkFilter(DataType.BIGINT, () -> 310_000_000_000_000L + random.nextLong(10_000_000_000L));
    checkFilter(DataType.BIGINT, random::nextLong);
  }

  @Test
  void findsEveryStringAndFewAbsentOnes() throws IOException {
    checkFilter(DataType.TEXT, () -> Long.toHexString(random.nextLong()));
  }

  @Test
  void measurementsCategoriesAndSortedColumnsGetNoFilter() throws IOException {
    List<IntFunction<Object>> columns =
        List.of(
            _ -> (long) Math.exp(12 + 2 * random.nextGaussian()),
            _ -> 1000 * random.nextLong(100),
            row -> 7L * row);
    for (IntFunction<Object> column : columns) {
      try (Segment segment = writeColumn(DataType.BIGINT, column)) {
        assertThat(segment.getMembershipFilter(1)).isEqualTo(Synopses.UNKNOWN);
      }
    }
  }

  @Test
  void nullsRangesAndUncoveredChunksAreNeverRuledOut() throws IOException {
    // Chunk 0 holds one heavy key, and chunk 1 only NULLs.
    IntFunction<Object> column =
        row ->
            switch (row / CHUNK_ROWS) {
              case 0 -> 42L;
              case 1 -> null;
              default -> random.nextLong();
            };
    try (Segment segment = writeColumn(DataType.BIGINT, column)) {
      Synopses filter = segment.getMembershipFilter(1);
      assertThat(filter.findPossibleMatches(LongDomain.ofKeys(42), 0, 0b11)).isOne();
      assertThat(filter.findPossibleMatches(LongDomain.ofKeys(42).withNull(true), 0, ALL_CHUNKS))
          .isEqualTo(ALL_CHUNKS);
      assertThat(filter.findPossibleMatches(LongDomain.NOT_NULL, 0, ALL_CHUNKS))
          .isEqualTo(ALL_CHUNKS);
    }
  }

  private void checkFilter(DataType type, Supplier<Object> identifiers) throws IOException {
    List<Object> values =
        Stream.generate(identifiers).limit((long) CHUNK_COUNT * CHUNK_ROWS).toList();
    try (Segment segment = writeColumn(type, values::get)) {
      Synopses filter = segment.getMembershipFilter(1);
      long falsePositiveCount = 0;
      for (int row = 0; row < values.size(); row++) {
        Object absent = identifiers.get();
        assertThat(
                filter.findPossibleMatches(
                    Domain.ofValues(type, List.of(absent, values.get(row))), row / CHUNK_ROWS, 1))
            .isOne();
        falsePositiveCount +=
            Long.bitCount(
                filter.findPossibleMatches(Domain.ofValues(type, List.of(absent)), 0, ALL_CHUNKS));
      }
      assertThat((double) falsePositiveCount / values.size() / CHUNK_COUNT).isLessThan(0.002);
    }
  }

  private Segment writeColumn(DataType type, IntFunction<Object> values) throws IOException {
    List<Batch> chunks = new ArrayList<>();
    for (int from = 0; from < CHUNK_COUNT * CHUNK_ROWS; from += CHUNK_ROWS) {
      chunks.add(
          new Batch(
              CHUNK_ROWS,
              List.of(
                  VectorBuilder.buildVector(
                      type, IntStream.range(from, from + CHUNK_ROWS).mapToObj(values).toList()))));
    }
    Path path = directory.resolve("segment");
    SegmentWriter.writeSegment(path, List.of(new Column(1, "id", type)), chunks);
    return Segment.open(path);
  }
}
