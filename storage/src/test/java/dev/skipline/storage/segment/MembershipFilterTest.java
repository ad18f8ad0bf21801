package dev.skipline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.synopsis.Synopses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipFilterTest {
  private static final int CHUNK_COUNT = 4;
  private static final int CHUNK_ROWS = 8192;
  private static final long ALL_PAGES = ColumnChunk.getAllPages(CHUNK_ROWS);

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
      try (Segment segment = writeColumn(DataType.BIGINT, CHUNK_ROWS, column)) {
        assertThat(segment.getMembershipFilter(0, 1)).isEqualTo(Synopses.UNKNOWN);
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
    try (Segment segment = writeColumn(DataType.BIGINT, CHUNK_ROWS, column)) {
      assertThat(findPages(segment, 0, LongDomain.ofKeys(42))).isEqualTo(ALL_PAGES);
      assertThat(findPages(segment, 1, LongDomain.ofKeys(42))).isZero();
      assertThat(findPages(segment, 1, LongDomain.ofKeys(42).withNull(true))).isEqualTo(ALL_PAGES);
      assertThat(findPages(segment, 2, LongDomain.NOT_NULL)).isEqualTo(ALL_PAGES);
      assertThat(excludesSegment(segment, createLeaf(LongDomain.ofKeys(42)))).isFalse();
    }
  }

  @Test
  void segmentIsExcludedOnlyIfNoRowMatches() throws IOException {
    long[] keys = random.longs(CHUNK_COUNT * CHUNK_ROWS).toArray();
    try (Segment segment = writeColumn(DataType.BIGINT, CHUNK_ROWS, row -> keys[row])) {
      Filter range = createLeaf(LongDomain.NOT_NULL);
      int excludedCount = 0;
      for (int row = 0; row < keys.length; row += 32) {
        Filter present = createLeaf(LongDomain.ofKeys(keys[row]));
        Filter absent = createLeaf(LongDomain.ofKeys(keys[row] + 1));
        assertThat(excludesSegment(segment, new Filter.Or(List.of(absent, present)))).isFalse();
        assertThat(excludesSegment(segment, new Filter.Or(List.of(absent, range)))).isFalse();
        excludedCount += excludesSegment(segment, new Filter.And(List.of(range, absent))) ? 1 : 0;
      }
      assertThat(excludedCount).isGreaterThan(keys.length / 32 * 9 / 10);
    }
  }

  /** The other content has valid checksums, and a filter that holds no key. */
  @Test
  void probeWithoutFileCheckDetectsOtherContent() throws IOException {
    long[] keys = random.longs(CHUNK_COUNT * CHUNK_ROWS).toArray();
    try (Segment segment = writeColumn(DataType.BIGINT, CHUNK_ROWS, row -> keys[row])) {
      Supplier<Boolean> probe =
          () ->
              segment.readGuarded(
                  () -> excludesSegment(segment, createLeaf(LongDomain.ofKeys(keys[0]))));
      assertThat(probe.get()).isFalse();

      Path path = directory.resolve("segment");
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
      int contentLength = file.getInt(file.capacity() - 12);
      Arrays.fill(file.array(), 0, contentLength, (byte) 0);
      for (int start = 0; start < contentLength; start += 4096) {
        file.putInt(
            contentLength + start / 1024,
            Corruption.computeChecksum(file.array(), start, Math.min(4096, contentLength - start)));
      }
      Files.write(path, file.array(), StandardOpenOption.WRITE);

      // A new thread has no copy of the block.
      assertThatThrownBy(
              CompletableFuture.supplyAsync(probe, task -> new Thread(task).start())::join)
          .hasMessageContaining("modified while open");
    }
  }

  private static Filter createLeaf(Domain domain) {
    return new Filter.InDomain(new Column(1, "id", DataType.BIGINT).toReference(), domain);
  }

  private static boolean excludesSegment(Segment segment, Filter filter) {
    return new MembershipProbe(segment, filter).excludesSegment();
  }

  private void checkFilter(DataType type, Supplier<Object> identifiers) throws IOException {
    for (int rowCount : new int[] {700, 5000, 60_000, ColumnChunk.MAX_ROWS}) {
      List<Object> values =
          Stream.generate(() -> random.nextInt(3) == 0 ? null : identifiers.get())
              .limit((long) CHUNK_COUNT * rowCount)
              .toList();
      try (Segment segment = writeColumn(type, rowCount, values::get)) {
        long falsePositiveCount = 0;
        for (int row = 0; row < values.size(); row++) {
          if (values.get(row) != null) {
            long pages =
                findPages(
                    segment,
                    row / rowCount,
                    Domain.ofValues(type, List.of(identifiers.get(), values.get(row))));
            assertThat(pages >>> (row % rowCount / ColumnChunk.PAGE_ROWS)).isOdd();
          }
          falsePositiveCount +=
              Long.bitCount(
                  findPages(
                      segment, row / rowCount, Domain.ofValues(type, List.of(identifiers.get()))));
        }
        assertThat((double) falsePositiveCount / values.size() / ColumnChunk.countPages(rowCount))
            .isLessThan(0.001);
      }
    }
  }

  private static long findPages(Segment segment, int chunk, Domain domain) {
    return segment
        .getMembershipFilter(chunk, 1)
        .findPossibleMatches(domain, 0, ColumnChunk.getAllPages(segment.getRowCount(chunk)));
  }

  private Segment writeColumn(DataType type, int rowCount, IntFunction<Object> values)
      throws IOException {
    List<Batch> chunks = new ArrayList<>();
    for (int from = 0; from < CHUNK_COUNT * rowCount; from += rowCount) {
      chunks.add(
          new Batch(
              rowCount,
              List.of(
                  VectorBuilder.buildVector(
                      type, IntStream.range(from, from + rowCount).mapToObj(values).toList()))));
    }
    Path path = directory.resolve("segment");
    SegmentWriter.writeSegment(path, List.of(new Column(1, "id", type)), chunks);
    return Segment.open(path);
  }
}
