package dev.skipline.storage.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.RandomColumns;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.segment.SegmentWriter;
import dev.skipline.storage.synopsis.Pruner;
import dev.skipline.storage.synopsis.Synopses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column(1, "number", DataType.BIGINT),
          new Column(2, "real", DataType.DOUBLE),
          new Column(5, "text", DataType.TEXT));

  /** A manifest and all rows of its part by column ID. */
  private record TestPart(byte[] bytes, Manifest manifest, Map<Integer, Vector> rows) {
    ColumnSynopses readColumn(int id) {
      return ManifestTest.readColumn(manifest, id, bytes);
    }

    int getFirstRow(int chunk) {
      return IntStream.range(0, chunk).map(manifest::getRowCount).sum();
    }
  }

  @TempDir Path directory;

  @Test
  void synopsesOfEveryLevelAgreeWithTheRows() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      RandomColumns generator = new RandomColumns(seed);
      TestPart part = writePart(generator, 4, 600);
      Manifest manifest = part.manifest();
      for (Column column : COLUMNS) {
        ColumnSynopses synopses = part.readColumn(column.id());
        Vector rows = part.rows().get(column.id());
        checkLevel(synopses.part(), 1, unit -> unit * rows.size(), rows, generator);
        checkLevel(
            synopses.segments(),
            manifest.getSegmentCount(),
            unit -> part.getFirstRow(manifest.getFirstChunk(unit)),
            rows,
            generator);
        checkLevel(synopses.chunks(), manifest.getChunkCount(), part::getFirstRow, rows, generator);
      }
    }
  }

  @Test
  void residualFiltersSelectTheSameRowsAsTheFilter() throws IOException {
    int prunedCount = 0;
    int decidedCount = 0;
    for (int seed = 0; seed < 30; seed++) {
      RandomColumns generator = new RandomColumns(seed);
      TestPart part = writePart(generator, 80, 40);
      Map<Integer, Synopses> synopses =
          COLUMNS.stream()
              .collect(
                  Collectors.toMap(Column::id, column -> part.readColumn(column.id()).chunks()));
      int to = part.manifest().getChunkCount();
      for (int trial = 0; trial < 20; trial++) {
        Filter filter = createFilter(part, generator, 3);
        int from = generator.getRandom().nextInt(to);
        Filter[] residuals = new Filter[to];
        for (Pruner.Group group : Pruner.pruneUnits(filter, synopses::get, from, to)) {
          assertThat(group.units()).isSorted();
          for (int unit : group.units()) {
            assertThat(residuals[from + unit]).isNull();
            residuals[from + unit] = group.residual();
          }
        }
        for (int chunk = from; chunk < to; chunk++) {
          Filter residual = Objects.requireNonNullElse(residuals[chunk], Filter.NONE);
          assertThat(Pruner.simplifyFilter(filter, synopses::get, chunk)).isEqualTo(residual);
          assertThat(Pruner.findPossibleMatches(filter, synopses::get, chunk, 1))
              .isEqualTo(residuals[chunk] == null ? 0 : 1);
          assertThat(IntStream.range(part.getFirstRow(chunk), part.getFirstRow(chunk + 1)))
              .allMatch(row -> matchesRow(residual, part, row) == matchesRow(filter, part, row));
          prunedCount += residual.equals(Filter.NONE) ? 1 : 0;
          decidedCount += residual.equals(Filter.ALL) ? 1 : 0;
        }
      }
    }
    assertThat(prunedCount).isGreaterThan(1000);
    assertThat(decidedCount).isGreaterThan(1000);
  }

  @Test
  void valueSetsDecideValuesBetweenTheExtremes() throws IOException {
    Synopses synopses =
        writeTextChunk(
            IntStream.range(0, 100).mapToObj(row -> row % 2 == 0 ? "busy" : "ok").toList());
    assertThat(
            synopses.findPossibleMatches(Domain.ofValues(DataType.TEXT, List.of("dropped")), 0, 1))
        .isZero();
    assertThat(
            synopses.findFullMatches(Domain.ofValues(DataType.TEXT, List.of("busy", "ok")), 0, 1))
        .isOne();
    assertThat(synopses.getExtremes(0).getValue(1)).isEqualTo("ok");
  }

  @Test
  void truncatedBoundsPruneButAreNotExtremes() throws IOException {
    String value = "é".repeat(100);
    Synopses synopses = writeTextChunk(List.of(value));
    assertThat(synopses.findPossibleMatches(Domain.ofValues(DataType.TEXT, List.of(value)), 0, 1))
        .isOne();
    assertThat(synopses.findFullMatches(Domain.ofValues(DataType.TEXT, List.of(value)), 0, 1))
        .isZero();
    assertThat(
            synopses.findPossibleMatches(Domain.ofValues(DataType.TEXT, List.of("z", "电")), 0, 1))
        .isZero();
    assertThat(synopses.getExtremes(0)).isNull();
  }

  @Test
  void everyChangedByteAndEveryTruncationIsDetected() throws IOException {
    TestPart part = writePart(new RandomColumns(3), 4, 600);
    for (int offset = 0; offset < part.bytes().length; offset++) {
      byte[] changed = part.bytes().clone();
      changed[offset] ^= (byte) (1 << (offset % 8));
      for (byte[] damaged : List.of(changed, Arrays.copyOf(part.bytes(), offset))) {
        assertThatThrownBy(() ->
                COLUMNS.forEach(
                    column -> readColumn(Manifest.readHeader(damaged), column.id(), damaged)))
            .hasFieldOrPropertyWithValue("state", SqlState.DATA_CORRUPTED);
      }
    }
  }

  /**
   * The checksum is recomputed after each mutation, so that the decoder's own checks are reached.
   */
  @Test
  void mutatedBlocksAreRefusedOrQueriedWithoutFailure() throws IOException {
    int refusedCount = 0;
    for (int seed = 0; seed < 20; seed++) {
      RandomColumns generator = new RandomColumns(seed);
      SplittableRandom random = generator.getRandom();
      TestPart part = writePart(generator, 4, 600);
      for (int trial = 0; trial < 1000; trial++) {
        int id = COLUMNS.get(trial % COLUMNS.size()).id();
        Manifest.Block range = part.manifest().findBlock(id);
        byte[] block =
            Arrays.copyOfRange(part.bytes(), range.offset(), range.offset() + range.length());
        random
            .ints(1 + trial % 4, 1, block.length - 8)
            .forEach(offset -> block[offset] = (byte) random.nextInt());
        ByteBuffer.wrap(block)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(block.length - 4, Corruption.computeChecksum(block, 0, block.length - 4));
        Domain domain = generator.createDomain(part.rows().get(id));
        try {
          Synopses chunks = part.manifest().readColumn(id, block, 0).chunks();
          for (int chunk = 0; chunk < part.manifest().getChunkCount(); chunk++) {
            assertThat(
                    chunks.findPossibleMatches(domain, chunk, 1)
                        | chunks.findFullMatches(domain, chunk, 1))
                .isBetween(0L, 1L);
            var _ = chunks.getExtremes(chunk);
          }
        } catch (SqlException e) {
          assertThat(e.getState()).isEqualTo(SqlState.DATA_CORRUPTED);
          refusedCount++;
        }
      }
    }
    assertThat(refusedCount).isBetween(1000, 19_000);
  }

  private static ColumnSynopses readColumn(Manifest manifest, int id, byte[] bytes) {
    return manifest.readColumn(id, bytes, manifest.findBlock(id).offset());
  }

  private Synopses writeTextChunk(List<String> values) throws IOException {
    Batch batch =
        new Batch(values.size(), List.of(VectorBuilder.buildVector(DataType.TEXT, values)));
    byte[] bytes =
        Manifest.build(
            List.of(
                SegmentWriter.writeSegment(
                    directory.resolve("segment"), List.of(COLUMNS.getLast()), List.of(batch))));
    return readColumn(Manifest.readHeader(bytes), COLUMNS.getLast().id(), bytes).chunks();
  }

  /** Writes three segments, of which the first may lack the last column. */
  private TestPart writePart(RandomColumns generator, int maxChunkCount, int maxRowCount)
      throws IOException {
    SplittableRandom random = generator.getRandom();
    List<IntFunction<Vector>> sources =
        COLUMNS.stream().map(column -> generator.createSource(column.type())).toList();
    List<VectorBuilder> builders =
        COLUMNS.stream().map(column -> new VectorBuilder(column.type(), 0)).toList();
    List<SegmentSummary> summaries = new ArrayList<>();
    for (int segment = 0; segment < 3; segment++) {
      int columnCount = segment == 0 && random.nextInt(4) == 0 ? 2 : 3;
      List<Batch> chunks = new ArrayList<>();
      for (int rowCount : random.ints(random.nextInt(1, maxChunkCount), 1, maxRowCount).toArray()) {
        List<Vector> vectors =
            sources.stream().limit(columnCount).map(source -> source.apply(rowCount)).toList();
        chunks.add(new Batch(rowCount, vectors));
        for (int column = 0; column < COLUMNS.size(); column++) {
          builders
              .get(column)
              .appendVector(
                  column < columnCount
                      ? vectors.get(column)
                      : VectorBuilder.buildVector(
                          DataType.TEXT, Collections.nCopies(rowCount, null)));
        }
      }
      Path path = directory.resolve("segment");
      summaries.add(SegmentWriter.writeSegment(path, COLUMNS.subList(0, columnCount), chunks));
      Files.delete(path);
    }
    byte[] bytes = Manifest.build(summaries);
    int headerLength = Manifest.getHeaderLength(Arrays.copyOf(bytes, Manifest.PREFIX_BYTES));
    return new TestPart(
        bytes,
        Manifest.readHeader(Arrays.copyOf(bytes, headerLength)),
        COLUMNS.stream()
            .collect(
                Collectors.toMap(
                    Column::id, column -> builders.get(COLUMNS.indexOf(column)).build())));
  }

  private static void checkLevel(
      Synopses synopses,
      int unitCount,
      IntUnaryOperator firstRows,
      Vector rows,
      RandomColumns generator) {
    for (int unit = 0; unit < unitCount; unit++) {
      int from = firstRows.applyAsInt(unit);
      int to = firstRows.applyAsInt(unit + 1);
      RandomColumns.checkStatistics(synopses, unit, rows, from, to);
      for (int trial = 0; trial < 8; trial++) {
        RandomColumns.checkSynopsis(synopses, unit, generator.createDomain(rows), rows, from, to);
      }
    }
  }

  private static Filter createFilter(TestPart part, RandomColumns generator, int depth) {
    SplittableRandom random = generator.getRandom();
    if (depth == 0 || random.nextInt(4) == 0) {
      Column column = COLUMNS.get(random.nextInt(COLUMNS.size()));
      return random.nextInt(8) == 0
          ? new Filter.Residual(column.toReference())
          : new Filter.InDomain(
              column.toReference(), generator.createDomain(part.rows().get(column.id())));
    }
    List<Filter> operands =
        Stream.generate(() -> createFilter(part, generator, depth - 1))
            .limit(random.nextInt(2, 4))
            .toList();
    return random.nextBoolean() ? Filter.allOf(operands) : Filter.anyOf(operands);
  }

  private static boolean matchesRow(Filter filter, TestPart part, int row) {
    return switch (filter) {
      case Filter.And and ->
          and.operands().stream().allMatch(operand -> matchesRow(operand, part, row));
      case Filter.Or or ->
          or.operands().stream().anyMatch(operand -> matchesRow(operand, part, row));
      case Filter.InDomain leaf ->
          RandomColumns.matchesRow(leaf.domain(), part.rows().get(leaf.column().column()), row);
      // The pruner must treat a residual as arbitrary.
      case Filter.Residual _ -> row % 2 == 0;
    };
  }
}
