package dev.skipline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.RandomColumns;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ChecksummedFileWriter;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.synopsis.Synopses;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads committed files, so that a change to both a writer and its reader cannot go unnoticed. The
 * files hold one chunk of {@link #createVector} for each of {@link #COLUMNS}.
 */
class StoredFormatTest {
  static final int ROW_COUNT = 2500;
  static final List<Column> COLUMNS =
      List.of(
          new Column(0, "identifier", DataType.BIGINT), new Column(1, "sorted", DataType.BIGINT),
          new Column(2, "runs", DataType.BIGINT), new Column(3, "sparse_decimals", DataType.DOUBLE),
          new Column(4, "repeated_doubles", DataType.DOUBLE),
              new Column(5, "category", DataType.TEXT),
          new Column(6, "hexadecimal", DataType.TEXT), new Column(7, "sentence", DataType.TEXT));

  @TempDir Path directory;

  static Vector createVector(Column column) {
    IntFunction<Object> values =
        row ->
            switch (column.name()) {
              case "identifier" -> row * 2_654_435_761L % 1_000_003;
              case "sorted" -> 1000L * row;
              case "runs" -> row / 100 * 37L % 64;
              case "sparse_decimals" -> row % 9 == 0 ? (Object) (row / 100.0) : null;
              case "repeated_doubles" -> Math.sqrt(row % 7);
              case "category" -> "category " + row % 5;
              case "hexadecimal" -> Long.toHexString(row * 0x9E3779B97F4A7C15L);
              default -> row * 7919 % 10_007 + " repeated words".repeat(row % 6);
            };
    return VectorBuilder.buildVector(
        column.type(), IntStream.range(0, ROW_COUNT).mapToObj(values).toList());
  }

  @Test
  void readsSegmentVersion2() throws IOException {
    try (Segment segment =
        Segment.open(Files.write(directory.resolve("segment"), readResource("version2.segment")))) {
      int filterCount = 0;
      for (Column column : COLUMNS) {
        Vector expected = createVector(column);
        new ColumnChunkChecker(
                () -> segment.openColumn(0, column.id(), column.type()),
                expected,
                new RandomColumns(1))
            .checkAllOperations();
        Synopses filter = segment.getMembershipFilter(0, column.id());
        if (!filter.equals(Synopses.UNKNOWN)) {
          filterCount++;
          for (int row = 0; row < ROW_COUNT; row++) {
            Domain domain = Domain.ofValues(column.type(), List.of(expected.getValue(row)));
            assertThat(filter.findPossibleMatches(domain, row / ColumnChunk.PAGE_ROWS, 1)).isOne();
          }
        }
      }
      assertThat(filterCount).isEqualTo(3);
    }
  }

  @Test
  void readsManifestVersion1() throws IOException {
    byte[] bytes = readResource("version1.manifest");
    Manifest manifest = Manifest.readHeader(bytes);
    assertThat(manifest.getRowCount(0)).isEqualTo(ROW_COUNT);
    RandomColumns generator = new RandomColumns(1);
    for (Column column : COLUMNS) {
      Vector expected = createVector(column);
      Synopses chunks =
          manifest
              .readColumn(column.id(), bytes, manifest.findBlock(column.id()).offset())
              .chunks();
      RandomColumns.checkStatistics(chunks, 0, expected, 0, ROW_COUNT);
      for (int trial = 0; trial < 50; trial++) {
        RandomColumns.checkSynopsis(
            chunks, 0, generator.createDomain(expected), expected, 0, ROW_COUNT);
      }
    }
  }

  @Test
  void refusesSegmentOfAnotherVersion() throws IOException {
    Path path = directory.resolve("segment");
    try (ChecksummedFileWriter writer = new ChecksummedFileWriter(path)) {
      IntStream.of(MappedSegment.MAGIC, MappedSegment.FORMAT_VERSION + 1, 0, 0)
          .forEach(writer.getContent()::writeInt);
      writer.finish(0);
    }
    assertThatThrownBy(() -> Segment.open(path))
        .hasFieldOrPropertyWithValue("state", SqlState.FEATURE_NOT_SUPPORTED);
  }

  private static byte[] readResource(String name) throws IOException {
    try (InputStream input = StoredFormatTest.class.getResourceAsStream("/formats/" + name)) {
      return input.readAllBytes();
    }
  }
}
