package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.createAggregate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.storage.io.DiskWaitListener;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.segment.SegmentWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a segment that is not in the page cache. */
class ColdScanTest {
  private static final int CHUNK_COUNT = 20;
  private static final int CHUNK_ROWS = 32_768;
  private static final int BLOCK_BYTES = 4096;
  private static final Column SEQUENCE = new Column(0, "sequence", DataType.BIGINT);
  private static final Column AMOUNT = new Column(1, "amount", DataType.BIGINT);
  private static final Column LABEL = new Column(2, "label", DataType.TEXT);
  private static final Column IDENTIFIER = new Column(3, "identifier", DataType.BIGINT);
  private static final Column LAST = new Column(4, "last", DataType.BIGINT);
  private static final List<Column> COLUMNS = List.of(SEQUENCE, AMOUNT, LABEL, IDENTIFIER, LAST);

  @TempDir Path directory;
  private Path path;
  private final List<Batch> chunks = new ArrayList<>();

  @BeforeEach
  void writeEvictedSegment() throws Exception {
    assumeThat(Files.getFileStore(directory).type()).isNotEqualTo("tmpfs");
    path = directory.resolve("segment");
    SplittableRandom random = new SplittableRandom(1);
    for (long chunk = 0; chunk < CHUNK_COUNT; chunk++) {
      VectorBuilder labels = new VectorBuilder(DataType.TEXT, CHUNK_ROWS);
      random.ints(CHUNK_ROWS, 0, 3000).forEach(value -> labels.appendValue("label " + value));
      Vector amounts = LongVector.of(random.longs(CHUNK_ROWS, 0, 4096).toArray());
      chunks.add(
          new Batch(
              CHUNK_ROWS,
              List.of(
                  LongVector.of(
                      LongStream.range(chunk * CHUNK_ROWS, (chunk + 1) * CHUNK_ROWS).toArray()),
                  amounts,
                  labels.build(),
                  LongVector.of(random.longs(CHUNK_ROWS, 0, 1L << 50).toArray()),
                  amounts)));
    }
    SegmentWriter.writeSegment(path, COLUMNS, chunks);
    runDd("oflag=nocache", "count=0");
  }

  @Test
  void scanReadsOnlyItsColumn() throws IOException {
    long expected =
        chunks.stream()
            .flatMapToLong(
                chunk -> Arrays.stream(((LongVector) chunk.getColumn(AMOUNT.id())).values()))
            .filter(value -> value < 100)
            .count();
    Batch result =
        scanSegment(
            new Filter.InDomain(AMOUNT.toReference(), LongDomain.ofRange(0, 99)),
            new ScanOutput.Groups(List.of(), List.of(createAggregate("count"))));
    assertThat(result.getColumn(0).getValue(0)).isEqualTo(expected);
    long columnBytes = CHUNK_COUNT * CHUNK_ROWS * 12L / Byte.SIZE;
    assertThat(countCachedBytes()).isBetween(columnBytes, columnBytes + 100_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookupReadsFewBlocksPerColumn(boolean isOrdered) throws IOException {
    Batch result =
        scanSegment(
            new Filter.InDomain(
                IDENTIFIER.toReference(),
                LongDomain.ofKeys((Long) chunks.get(7).getColumn(IDENTIFIER.id()).getValue(5000))),
            new ScanOutput.Rows(
                COLUMNS.stream().<Expression>map(Column::toReference).toList(),
                isOrdered ? List.of(new SortKey(0, false, false)) : List.of(),
                10));
    for (Column column : COLUMNS) {
      assertThat(result.getColumn(column.id()).getValue(0))
          .isEqualTo(chunks.get(7).getColumn(column.id()).getValue(5000));
    }
    assertThat(countCachedBytes()).isLessThan(Files.size(path) / 10);
  }

  @Test
  void prefetchedColumnIsReadWithoutDiskWaits() throws IOException {
    try (Segment segment = Segment.open(path)) {
      BitSet allChunks = new BitSet();
      allChunks.set(0, CHUNK_COUNT);
      for (Column column : List.of(LABEL, LAST, IDENTIFIER)) {
        assertThat(countDiskWaits(() -> segment.prefetchColumn(column.id(), allChunks))).isOne();
        assertThat(countDiskWaits(() -> readColumn(segment, column))).as(column.name()).isZero();
      }
      assertThat(countDiskWaits(() -> readColumn(segment, AMOUNT))).isPositive();
    }
  }

  @Test
  void evictedBlockIsVerifiedAgain() throws Exception {
    try (Segment segment = Segment.open(path)) {
      readColumn(segment, IDENTIFIER);
      FileTime modificationTime = Files.getLastModifiedTime(path);
      // A direct write removes the block from the page cache, even though it is mapped.
      runDd(
          "if=/dev/zero",
          "oflag=direct",
          "bs=" + BLOCK_BYTES,
          "count=1",
          "seek=" + Files.size(path) / 2 / BLOCK_BYTES);
      Files.setLastModifiedTime(path, modificationTime);
      // The result of the last page cache check is valid for up to 5 s.
      Thread.sleep(5100);
      assertThatThrownBy(() -> readColumn(segment, IDENTIFIER))
          .hasMessageContaining("checksum mismatch");
    }
  }

  private Batch scanSegment(Filter filter, ScanOutput output) throws IOException {
    try (Segment segment = Segment.open(path);
        ScanExecutor executor = new ScanExecutor(1)) {
      SegmentScan scan =
          new SegmentScan(new FileId(1, 0), IntStream.range(0, CHUNK_COUNT).toArray(), filter);
      ScanOptions options = new ScanOptions(true, 1 << 20, new MemoryBudget("test", 1 << 30, null));
      return executor
          .submitScan(List.of(List.of(scan)), output, options, _ -> segment)
          .join()
          .partials()
          .getFirst()
          .getFirst();
    }
  }

  private static void readColumn(Segment segment, Column column) {
    var _ =
        segment.readGuarded(() ->
            IntStream.range(0, CHUNK_COUNT)
                .mapToObj(chunk ->
                    segment.openColumn(chunk, column.id(), column.type()).readVector(0, CHUNK_ROWS))
                .toList());
  }

  private static int countDiskWaits(Runnable reader) {
    AtomicInteger waitCount = new AtomicInteger();
    ScopedValue.where(DiskWaitListener.CURRENT, waitCount::incrementAndGet).run(reader);
    return waitCount.get();
  }

  private long countCachedBytes() throws IOException {
    try (FileChannel channel = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      MemorySegment memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      return BLOCK_BYTES
          * LongStream.range(0, channel.size() / BLOCK_BYTES)
              .filter(block -> memory.asSlice(block * BLOCK_BYTES, 1).isLoaded())
              .count();
    }
  }

  private void runDd(String... operands) throws Exception {
    List<String> command = new ArrayList<>(List.of("dd", "of=" + path, "conv=notrunc,fdatasync"));
    command.addAll(List.of(operands));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
