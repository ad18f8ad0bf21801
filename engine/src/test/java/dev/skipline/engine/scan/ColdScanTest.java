package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.createAggregate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.storage.disk.DiskAccount;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.disk.DiskUsage;
import dev.skipline.storage.disk.MemoryStatus;
import dev.skipline.storage.disk.ProbationQueue;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.DiskWaitListener;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.WrittenFiles;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.ReadPlan;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.segment.SegmentWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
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
  private static final long MAX_METADATA_READS = 6;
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
    long earlierReadCount = countQueryReads();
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
    // The page filters of all chunks take 12 bits per row, and are read in blocks of 32 KiB.
    assertThat(countCachedBytes()).isLessThan(Files.size(path) / 8);
    assertThat(countQueryReads() - earlierReadCount).isBetween(1L, 2L * CHUNK_COUNT);
  }

  @Test
  void prefetchedColumnIsReadWithoutDiskWaits() throws IOException {
    try (Segment segment = Segment.open(path)) {
      BitSet allChunks = new BitSet();
      allChunks.set(0, CHUNK_COUNT);
      for (Column column : List.of(LABEL, LAST, IDENTIFIER)) {
        assertThat(
                countDiskWaits(() ->
                    segment.prefetchColumns(
                        new ReadPlan(new int[] {column.id()}, allChunks, ReadPlan.ALL_PAGES))))
            .isOne();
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

  @Test
  void scanReadsItsColumnsInFewLargeReads() throws IOException {
    try (Segment segment = Segment.open(path);
        ScanExecutor executor = new ScanExecutor(1)) {
      ScanStatistics statistics = startDenseScan(executor, segment).join().statistics();
      DiskUsage disk = statistics.disk();
      assertThat(disk.byteCount())
          .isBetween(statistics.bytesRead() * 9 / 10, statistics.bytesRead() * 12 / 10);
      assertThat(disk.byteCount() / disk.readCount()).isGreaterThan(128 << 10);
      assertThat(disk.waitNanos()).isPositive();
      assertThat(countCachedBytes()).isCloseTo(disk.byteCount(), withinPercentage(3));
      assertThat(startDenseScan(executor, segment).join().statistics().disk())
          .isEqualTo(DiskUsage.ZERO);
    }
  }

  @Test
  void laterChunkIsPrefetchedWithItsSharedDictionary() throws IOException {
    try (Segment segment = Segment.open(path)) {
      BitSet chunk = new BitSet();
      chunk.set(5);
      segment.prefetchColumns(new ReadPlan(new int[] {LABEL.id()}, chunk, ReadPlan.ALL_PAGES));
      // The codes of one chunk, a dictionary of 3,000 labels, and the metadata.
      assertThat(countCachedBytes()).isLessThan(CHUNK_ROWS * 12 / Byte.SIZE + 48_000 + 40_000);
      assertThat(
              countDiskWaits(
                  () -> segment.openColumn(5, LABEL.id(), DataType.TEXT).readVector(0, CHUNK_ROWS)))
          .isZero();
    }
  }

  @Test
  void wholeRowTakesAtMostOneReadPerColumn() throws Exception {
    SplittableRandom random = new SplittableRandom(2);
    List<Column> columns =
        IntStream.range(0, 64).mapToObj(id -> new Column(id, "c" + id, DataType.TEXT)).toList();
    Batch chunk =
        new Batch(
            CHUNK_ROWS,
            columns.stream()
                .map(_ -> {
                  VectorBuilder values = new VectorBuilder(DataType.TEXT, CHUNK_ROWS);
                  random
                      .ints(CHUNK_ROWS, 0, 3000)
                      .forEach(value -> values.appendValue("v" + value));
                  return values.build();
                })
                .toList());
    SegmentWriter.writeSegment(path, columns, Collections.nCopies(4, chunk));
    runDd("oflag=nocache", "count=0");
    try (Segment segment = Segment.open(path);
        ScanExecutor executor = new ScanExecutor(1)) {
      ScanResult result =
          executor
              .submitScan(
                  List.of(
                      List.of(
                          new SegmentScan(
                              new FileId(1, 0), new int[] {1}, Filter.ALL, 20_000, null))),
                  new ScanOutput.Rows(
                      columns.stream().<Expression>map(Column::toReference).toList(), List.of(), 1),
                  new ScanOptions(true, 1 << 20, new MemoryBudget("test", 1 << 30, null)),
                  _ -> segment)
              .join();
      assertThat(result.partials().getFirst().getFirst().getColumn(63).getValue(0))
          .isEqualTo(chunk.getColumn(63).getValue(20_000));
      assertThat(result.statistics().disk().readCount())
          .isBetween(1L, columns.size() + MAX_METADATA_READS);
    }
  }

  @Test
  void scatteredLookupsFillAColumnInFewReads() throws IOException {
    DiskAccount account = new DiskScheduler().getMaintenanceAccount();
    SplittableRandom random = new SplittableRandom(3);
    try (Segment segment = Segment.open(path)) {
      for (int lookup = 0; lookup < 5000; lookup++) {
        int[] rows = {random.nextInt(CHUNK_ROWS)};
        ColumnChunk column =
            segment.openColumn(random.nextInt(CHUNK_COUNT), IDENTIFIER.id(), DataType.BIGINT);
        account.callBound(() -> segment.readGuarded(() -> column.readVector(rows, 1)));
      }
    }
    int blockCount = CHUNK_COUNT * CHUNK_ROWS * 50 / Byte.SIZE / BLOCK_BYTES;
    assertThat(account.getUsage().readCount()).isLessThan(blockCount / 5);
  }

  @Test
  void writtenFileKeepsOnlyWhatWasReadWhenMemoryIsShort() throws IOException {
    // Writes of one block keep the kernel from caching the file in larger units.
    byte[] content = Files.readAllBytes(path);
    path = directory.resolve("written");
    try (OutputStream output = Files.newOutputStream(path)) {
      for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
        output.write(content, offset, Math.min(BLOCK_BYTES, content.length - offset));
      }
    }
    DurableFiles.syncPath(path);
    try (Segment segment = Segment.open(path)) {
      readColumn(segment, AMOUNT);
      for (boolean isShort : List.of(false, true)) {
        WrittenFiles.putOnProbation(
            path,
            content.length,
            new ProbationQueue(() -> new MemoryStatus(0, isShort), Duration.ZERO));
        assertThat(countCachedBytes() < content.length / 4).isEqualTo(isShort);
      }
      assertThat(countCachedBytes()).isGreaterThan(CHUNK_COUNT * CHUNK_ROWS * 12L / Byte.SIZE);
    }
  }

  @Test
  void concurrentScansShareTheirReads() throws IOException {
    try (Segment segment = Segment.open(path);
        ScanExecutor executor = new ScanExecutor(4)) {
      List<CompletableFuture<ScanResult>> scans =
          IntStream.range(0, 8).mapToObj(_ -> startDenseScan(executor, segment)).toList();
      long byteCount =
          scans.stream().mapToLong(scan -> scan.join().statistics().disk().byteCount()).sum();
      assertThat(countCachedBytes()).isCloseTo(byteCount, withinPercentage(3));
    }
  }

  @Test
  void backgroundReadsLeaveThePageCacheAndCanBeRepeated() throws IOException {
    DiskScheduler disk = new DiskScheduler();
    disk.setProbationQueue(
        new ProbationQueue(() -> new MemoryStatus(4 << 20, true), Duration.ZERO));
    try (Segment segment = Segment.open(path)) {
      readColumn(segment, AMOUNT);
      long hotBytes = countCachedBytes();
      disk.getMaintenanceAccount()
          .callBound(() -> {
            readColumn(segment, IDENTIFIER);
            return true;
          });
      assertThat(disk.getMaintenanceAccount().getUsage().byteCount()).isGreaterThan(4_000_000);
      assertThat(countCachedBytes()).isBetween(hotBytes, hotBytes + (600 << 10));
      assertThat(countDiskWaits(() -> readColumn(segment, AMOUNT))).isZero();
      Vector values =
          segment.readGuarded(() ->
              segment.openColumn(3, IDENTIFIER.id(), DataType.BIGINT).readVector(0, CHUNK_ROWS));
      assertThat(((LongVector) values).values())
          .isEqualTo(((LongVector) chunks.get(3).getColumn(IDENTIFIER.id())).values());
    }
  }

  private static CompletableFuture<ScanResult> startDenseScan(
      ScanExecutor executor, Segment segment) {
    return startScan(
        executor,
        segment,
        new Filter.InDomain(AMOUNT.toReference(), LongDomain.ofRange(0, 999)),
        new ScanOutput.Groups(
            List.of(LABEL.toReference()),
            List.of(createAggregate("sum", IDENTIFIER.toReference()))));
  }

  private static CompletableFuture<ScanResult> startScan(
      ScanExecutor executor, Segment segment, Filter filter, ScanOutput output) {
    SegmentScan scan =
        new SegmentScan(new FileId(1, 0), IntStream.range(0, CHUNK_COUNT).toArray(), filter);
    ScanOptions options = new ScanOptions(true, 1 << 20, new MemoryBudget("test", 1 << 30, null));
    return executor.submitScan(List.of(List.of(scan)), output, options, _ -> segment);
  }

  private Batch scanSegment(Filter filter, ScanOutput output) throws IOException {
    try (Segment segment = Segment.open(path);
        ScanExecutor executor = new ScanExecutor(1)) {
      return startScan(executor, segment, filter, output).join().partials().getFirst().getFirst();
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

  private static long countQueryReads() {
    return DiskScheduler.SHARED.getUsage(DiskScheduler.Purpose.QUERY).readCount();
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
