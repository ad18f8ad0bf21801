package dev.skipline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.RandomColumns;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.Corruption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("skipline.test.seeds", 300);

  @TempDir Path directory;

  @Test
  void everyEncodingAgreesWithItsInput() throws IOException {
    assertThat(String.join("\n", checkRandomColumns(SEED_COUNT)))
        .contains(
            "constant",
            ": packed",
            ": blocked",
            "runs(packed",
            "runs(patched",
            "patched(constant",
            "patched(packed",
            "integer scaled",
            "integer dictionary",
            "double decimal",
            "float decimal",
            "double bits",
            "float bits",
            "text pattern",
            "text heap",
            "text symbols",
            "dictionary of heap",
            "dictionary of pattern",
            "dictionary of symbols");
  }

  @Test
  void everyBitWidthAgreesWithItsInput() throws IOException {
    checkBitWidths();
  }

  void checkBitWidths() throws IOException {
    for (int width = 1; width <= Long.SIZE; width++) {
      RandomColumns generator = new RandomColumns(width);
      int shift = Long.SIZE - width;
      long[] values =
          generator.getRandom().longs(2500 + width).map(value -> value >> shift).toArray();
      assertThat(
              checkColumn(
                  DataType.BIGINT, List.of(LongVector.of(values)), generator, "width " + width))
          .containsExactly("integer: packed" + (width > 57 ? 64 : width));
    }
  }

  @Test
  void fullChunkOfDistinctSortedStringsHasPageBounds() throws IOException {
    List<String> values =
        IntStream.range(0, ColumnChunk.MAX_ROWS)
            .mapToObj(i -> "x".repeat(70) + i)
            .sorted()
            .toList();
    Vector vector = VectorBuilder.buildVector(DataType.TEXT, values);
    checkColumn(DataType.TEXT, List.of(vector), new RandomColumns(1), "sorted");
    try (Segment segment = Segment.open(directory.resolve("segment"))) {
      Domain domain = Domain.ofValues(DataType.TEXT, List.of(values.get(5000)));
      assertThat(
              segment
                  .openColumn(0, 7, DataType.TEXT)
                  .getPageSynopses()
                  .findPossibleMatches(domain, 0, -1L))
          .isEqualTo(1L << 4);
    }
  }

  @Test
  void chunkMajorSegmentsAgreeWithTheirInput() throws IOException {
    List<Column> columns =
        IntStream.range(0, RandomColumns.TYPES.size())
            .mapToObj(id -> new Column(2 * id, "c" + id, RandomColumns.TYPES.get(id)))
            .toList();
    for (int seed = 0; seed < SEED_COUNT / 30; seed++) {
      RandomColumns generator = new RandomColumns(seed);
      List<IntFunction<Vector>> sources =
          columns.stream().map(column -> generator.createSource(column.type())).toList();
      List<Batch> chunks =
          IntStream.generate(generator::drawRowCount)
              .limit(3)
              .mapToObj(rowCount ->
                  new Batch(
                      rowCount, sources.stream().map(source -> source.apply(rowCount)).toList()))
              .toList();
      Path path = directory.resolve("segment-" + seed);
      try (ChunkMajorWriter writer = new ChunkMajorWriter(path, columns, ColumnChunk.MAX_ROWS)) {
        for (Batch chunk : chunks) {
          writer.writeChunk(chunk);
        }
        assertThat(writer.finish().chunkCount()).isEqualTo(chunks.size());
      }
      try (Segment segment = Segment.open(path)) {
        for (int index = 0; index < chunks.size() * columns.size(); index++) {
          int chunk = index / columns.size();
          Column column = columns.get(index % columns.size());
          new ColumnChunkChecker(
                  () -> segment.openColumn(chunk, column.id(), column.type()),
                  chunks.get(chunk).getColumn(index % columns.size()),
                  generator)
              .checkAllOperations();
        }
        assertThat(segment.openColumn(0, 1, DataType.TEXT).getNullCount())
            .isEqualTo(segment.getRowCount(0));
      }
    }
  }

  @Test
  void absentColumnHasOnlyNulls() throws IOException {
    Path path = directory.resolve("segment");
    SegmentSummary summary =
        SegmentWriter.writeSegment(path, List.of(), List.of(new Batch(2000, List.of())));
    byte[] bytes = Files.readAllBytes(path);
    assertThat(summary.byteCount()).isEqualTo(bytes.length);
    assertThat(summary.checksum()).isEqualTo(Corruption.computeChecksum(bytes, 0, bytes.length));
    try (Segment segment = Segment.open(path)) {
      for (DataType type : RandomColumns.TYPES) {
        Vector nulls = VectorBuilder.buildVector(type, Collections.nCopies(2000, null));
        new ColumnChunkChecker(() -> segment.openColumn(0, 3, type), nulls, new RandomColumns(1))
            .checkAllOperations();
      }
    }
  }

  /** Returns the descriptions of the encodings that the columns selected. */
  Set<String> checkRandomColumns(int seedCount) throws IOException {
    Set<String> encodings = new HashSet<>();
    for (int seed = 0; seed < seedCount; seed++) {
      RandomColumns generator = new RandomColumns(seed);
      DataType type = RandomColumns.TYPES.get(seed % RandomColumns.TYPES.size());
      List<Vector> chunks =
          IntStream.generate(generator::drawRowCount)
              .limit(3)
              .mapToObj(generator.createSource(type))
              .toList();
      encodings.addAll(checkColumn(type, chunks, generator, "seed " + seed));
    }
    return encodings;
  }

  /** Writes and checks one column, and returns the description of each chunk's encoding. */
  private List<String> checkColumn(
      DataType type, List<Vector> chunks, RandomColumns generator, String label)
      throws IOException {
    Path path = directory.resolve("segment");
    Files.deleteIfExists(path);
    SegmentWriter.writeSegment(
        path,
        List.of(new Column(7, "value", type)),
        chunks.stream().map(vector -> new Batch(vector.size(), List.of(vector))).toList());
    List<String> encodings = new ArrayList<>();
    Map<Integer, Vector> dictionaries = new HashMap<>();
    try (Segment segment = Segment.open(path)) {
      for (Vector expected : chunks) {
        int index = encodings.size();
        ColumnChunk chunk = segment.openColumn(index, 7, type);
        encodings.add(chunk.toString());
        try {
          new ColumnChunkChecker(() -> segment.openColumn(index, 7, type), expected, generator)
              .checkAllOperations();
          checkSharedDictionary(chunk, dictionaries);
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError(
              label + ", chunk " + index + " of " + expected.size() + " rows, " + chunk, e);
        }
      }
    }
    return encodings;
  }

  private static void checkSharedDictionary(ColumnChunk chunk, Map<Integer, Vector> dictionaries) {
    if (chunk.getDictionaryId() != ColumnChunk.NO_SHARED_DICTIONARY) {
      Vector actual = chunk.readDictionary();
      Vector first = dictionaries.computeIfAbsent(chunk.getDictionaryId(), _ -> actual);
      assertThat(actual.size()).isBetween(first.size() - 1, first.size() + 1);
      assertThat(IntStream.range(0, Math.min(first.size(), actual.size())))
          .allMatch(code -> RandomColumns.areIdentical(first, code, actual, code));
    }
  }
}
