package dev.skipline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.storage.RandomColumns;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.ChecksummedFileWriter;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.io.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SegmentCorruptionTest {
  private static final List<Column> COLUMNS =
      IntStream.range(0, 6)
          .mapToObj(id -> new Column(id, "c" + id, RandomColumns.TYPES.get(id % 3)))
          .toList();
  private static final int FUZZ_SEED_COUNT = Integer.getInteger("skipline.test.seeds", 300) / 20;

  @TempDir Path directory;
  private Path path;
  private final List<Domain> domains = new ArrayList<>();

  @BeforeEach
  void writeDefaultSegment() throws IOException {
    path = directory.resolve("segment");
    writeSegment(1, 20_000);
  }

  @Test
  void changedByteIsDetectedAnywhere() throws IOException {
    byte[] original = Files.readAllBytes(path);
    int[] offsets =
        IntStream.concat(
                new SplittableRandom(1).ints(100, 0, original.length),
                IntStream.range(original.length - 40, original.length))
            .toArray();
    int contentLength =
        ByteBuffer.wrap(original).order(ByteOrder.LITTLE_ENDIAN).getInt(original.length - 12);
    for (int offset : offsets) {
      byte[] changed = original.clone();
      changed[offset] ^= 0x10;
      replaceFile(changed);
      assertCorrupted(() -> {
        try (ChecksummedFile file = new ChecksummedFile(path)) {
          var _ = file.readGuarded(() -> file.readBytes(0, contentLength));
        }
      });
    }
  }

  @Test
  void truncatedFileDoesNotOpen() throws IOException {
    byte[] original = Files.readAllBytes(path);
    for (int length : new int[] {0, 5, 12, 4096, original.length / 2, original.length - 1}) {
      replaceFile(Arrays.copyOf(original, length));
      assertCorrupted(() -> Segment.open(path).close());
    }
  }

  @Test
  void changeAfterVerificationIsDetected() throws IOException {
    try (Segment segment = Segment.open(path);
        FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      readEverything(segment);
      channel.write(ByteBuffer.allocate(100), 5000);
      assertCorrupted(() -> readEverything(segment));
    }
  }

  /**
   * A page that is read again from a failing disk changes in the same way: with no new attributes.
   */
  @Test
  void changeUnderTheMappingIsNeverReturned() throws IOException {
    byte[] content = new byte[4 << 20];
    new SplittableRandom(1).nextBytes(content);
    try (ChecksummedFileWriter writer = new ChecksummedFileWriter(path)) {
      for (int offset = 0; offset < content.length; offset += Long.BYTES) {
        writer.getContent().writeLong(LittleEndian.getLong(content, offset));
      }
      writer.finish(0);
    }
    FileTime time = Files.getLastModifiedTime(path);
    try (ChecksummedFile file = new ChecksummedFile(path);
        FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      assertThat(file.readGuarded(() -> file.readBytes(0, content.length))).isEqualTo(content);
      for (int offset : new int[] {8192, 20_479, 1_000_000, content.length - 5000}) {
        channel.write(ByteBuffer.wrap(new byte[] {(byte) (content[offset] ^ 1)}), offset);
        Files.setLastModifiedTime(path, time);

        assertCorrupted(() -> file.readGuarded(() -> file.getLong(offset)));
        assertCorrupted(() -> file.readGuarded(() -> file.getLong(offset - 7)));
        assertCorrupted(() -> file.readGuarded(() -> file.readBytes(offset, 1)));
        assertCorrupted(() -> file.readGuarded(() -> file.readBytes(offset - 4500, 9000)));
        assertThat(file.getLong(4090)).isEqualTo(LittleEndian.getLong(content, 4090));
      }
    }
  }

  @Test
  void deletionIsDetected() throws IOException {
    try (Segment segment = Segment.open(path)) {
      Files.delete(path);
      assertCorrupted(() -> readEverything(segment));
    }
  }

  @Test
  void closedSegmentIsNotReportedAsCorrupt() throws IOException {
    Segment segment = Segment.open(path);
    segment.close();
    assertThatThrownBy(() -> readEverything(segment))
        .hasFieldOrPropertyWithValue("state", SqlState.UNDEFINED_FILE);
  }

  /** The first round faults in the interpreter, and later rounds in compiled code. */
  @Test
  void truncationOfVerifiedMappingDoesNotCrash() throws IOException {
    byte[] original = Files.readAllBytes(path);
    for (int round = 0; round < 20; round++) {
      replaceFile(original);
      try (Segment segment = Segment.open(path);
          FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
        for (int i = 0; i <= round; i++) {
          readEverything(segment);
        }
        channel.truncate(original.length / 20L * round);
        assertCorrupted(() -> readEverything(segment));
      }
    }
  }

  /**
   * The checksums are recomputed after each mutation, so that the decoders see the damage. They may
   * report corruption, another version or another type, but must not throw anything else, hang,
   * exhaust memory or crash.
   */
  @Test
  @Timeout(300)
  void mutatedSegmentsFailOnlyFormatAndBoundsChecks() throws IOException {
    int refusedCount = 0;
    for (int seed = 0; seed < FUZZ_SEED_COUNT; seed++) {
      writeSegment(seed, 1100);
      byte[] original = Files.readAllBytes(path);
      SplittableRandom random = new SplittableRandom(seed);
      for (int trial = 0; trial < 100; trial++) {
        replaceFile(mutateContent(original, random));
        try (Segment segment = Segment.open(path)) {
          readEverything(segment);
        } catch (SqlException failure) {
          if (failure.getState() != SqlState.DATA_CORRUPTED) {
            assertThat(failure)
                .hasMessageMatching(
                    "segment has format version .*|cannot read a \\w+ column chunk as \\w+");
          }
          refusedCount++;
        }
      }
    }
    assertThat(refusedCount).isBetween(10 * FUZZ_SEED_COUNT, 90 * FUZZ_SEED_COUNT);
  }

  private static byte[] mutateContent(byte[] original, SplittableRandom random) {
    byte[] bytes = original.clone();
    ByteBuffer file = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int length = file.getInt(bytes.length - 12);
    for (int i = random.nextInt(4); i >= 0; i--) {
      // The descriptors and the directory are at the end.
      int offset =
          length - 1 - random.nextInt(random.nextBoolean() ? Math.min(length, 700) : length);
      bytes[offset] = (byte) (random.nextBoolean() ? random.nextInt() : bytes[offset] + 1);
    }
    for (int start = 0; start < length; start += 4096) {
      file.putInt(
          length + start / 4096 * 4,
          Corruption.computeChecksum(bytes, start, Math.min(4096, length - start)));
    }
    return bytes;
  }

  private void writeSegment(int seed, int rowCount) throws IOException {
    RandomColumns generator = new RandomColumns(seed);
    List<Batch> chunks =
        Stream.generate(() ->
                new Batch(
                    rowCount,
                    COLUMNS.stream()
                        .map(column -> generator.createSource(column.type()).apply(rowCount))
                        .toList()))
            .limit(2)
            .toList();
    domains.clear();
    chunks.getFirst().columns().forEach(vector -> domains.add(generator.createDomain(vector)));
    SegmentWriter.writeSegment(path, COLUMNS, chunks);
    // A write within the timestamp granularity of the creation would leave the time unchanged.
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));
  }

  private void replaceFile(byte[] content) throws IOException {
    Files.delete(path);
    Files.write(path, content);
  }

  private void readEverything(Segment segment) {
    var _ =
        segment.readGuarded(() -> {
          List<Object> results = new ArrayList<>();
          for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
            for (Column column : COLUMNS) {
              ColumnChunk reader = segment.openColumn(chunk, column.id(), column.type());
              int rowCount = reader.getRowCount();
              Domain domain = domains.get(column.id());
              BitSet rows = new BitSet();
              rows.set(0, rowCount);
              results.add(
                  segment
                      .getMembershipFilter(chunk, column.id())
                      .findPossibleMatches(domain, 0, 1));
              results.add(reader.readVector(new int[] {rowCount / 2}, 1));
              results.add(
                  reader.retainMatches(
                      domain,
                      ColumnChunk.getAllPages(rowCount),
                      Arrays.copyOf(rows.toLongArray(), 1024)));
              results.add(reader.readVector(0, rowCount));
            }
          }
          return results;
        });
  }

  private static void assertCorrupted(ThrowingCallable action) {
    assertThatThrownBy(action).hasFieldOrPropertyWithValue("state", SqlState.DATA_CORRUPTED);
  }
}
