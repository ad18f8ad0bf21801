package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.ingest.worker.WriteProtocol.BuildRequest;
import dev.skipline.ingest.worker.WriteProtocol.Selection;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of a base segment's rows: by quarter in a large hour, and otherwise by hour. */
class SegmentBuilderTest {
  private static final int ROW_COUNT = 140_000;
  private static final long MICROS_PER_MINUTE = 60_000_000;
  private static final Column TIME = new Column(1, "ts", DataType.TIMESTAMP);
  private static final Column TOWER = new Column(2, "tower", DataType.INTEGER);
  private static final TableSchema SCHEMA =
      new TableSchema(
          1, "calls", 0, List.of(TIME, TOWER), TIME.id(), List.of(TOWER.id()), List.of(), 0);

  @TempDir Path directory;

  private record Call(long time, long tower) {}

  @ParameterizedTest
  @CsvSource({
    // firstMinute, minuteCount, partSegmentCount, expectedBucketMinutes
    "29000040, 60, 120, 15",
    "-60, 60, 120, 15",
    "29000050, 10, 120, 15",
    "29000040, 60, 119, 60",
    "29000070, 60, 120, 60"
  })
  void sortsByTimeBucketThenByClusterKey(
      long firstMinute, int minuteCount, int partSegmentCount, int expectedBucketMinutes)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    // Each time is the first or last microsecond of a minute, so many are at a bucket's bounds.
    List<Call> calls =
        Stream.generate(() ->
                new Call(
                    (firstMinute + random.nextInt(minuteCount)) * MICROS_PER_MINUTE
                        + random.nextInt(2) * (MICROS_PER_MINUTE - 1),
                    random.nextInt(300)))
            .limit(ROW_COUNT)
            .toList();
    Function<Call, Long> getBucket =
        call -> Math.floorDiv(call.time, expectedBucketMinutes * MICROS_PER_MINUTE);

    List<List<Call>> chunks = buildChunks(calls, partSegmentCount);

    assertThat(chunks)
        .allSatisfy(chunk -> assertThat(chunk.stream().map(getBucket).distinct()).hasSize(1));
    List<Call> expected =
        calls.stream()
            .sorted(
                Comparator.comparing(getBucket)
                    .thenComparingLong(Call::tower)
                    .thenComparingLong(Call::time))
            .toList();
    assertThat(Arrays.mismatch(chunks.stream().flatMap(List::stream).toArray(), expected.toArray()))
        .as("first row out of order")
        .isEqualTo(-1);
  }

  private List<List<Call>> buildChunks(List<Call> calls, int partSegmentCount) throws IOException {
    LongVector times = LongVector.of(calls.stream().mapToLong(Call::time).toArray());
    Batch rows =
        new Batch(
            ROW_COUNT,
            List.of(
                TimeSlots.computeSlots(times, TIME.type()),
                LongVector.of(new long[ROW_COUNT]),
                times,
                LongVector.of(calls.stream().mapToLong(Call::tower).toArray())));
    BuildRequest request =
        new BuildRequest(
            7,
            SCHEMA,
            Projection.BASE_ID,
            new Selection(new long[0], null, null),
            0,
            partSegmentCount,
            true,
            null,
            Map.of(),
            0,
            List.of(),
            List.of());
    try (WorkerSession session = new WorkerSession(directory, request.writeId())) {
      assertThat(
              new SegmentBuilder(session, request, List.of(new ColumnPacker().packBatch(rows)))
                  .buildSegments())
          .hasSize(1);
      try (Segment segment = Segment.open(session.resolvePath("segment", 0))) {
        return IntStream.range(0, segment.getChunkCount())
            .mapToObj(chunk -> readCalls(segment, chunk))
            .toList();
      }
    }
  }

  private static List<Call> readCalls(Segment segment, int chunk) {
    int rowCount = segment.getRowCount(chunk);
    long[][] columns =
        Stream.of(TIME, TOWER)
            .map(column ->
                ((LongVector)
                        segment
                            .openColumn(chunk, column.id(), column.type())
                            .readVector(0, rowCount))
                    .values())
            .toArray(long[][]::new);
    return IntStream.range(0, rowCount)
        .mapToObj(row -> new Call(columns[0][row], columns[1][row]))
        .toList();
  }
}
