package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.formats.CodeSelection;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.InputFixture;
import dev.skipline.formats.PackedBits;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.ingest.worker.WriteProtocol.Sample;
import dev.skipline.ingest.worker.WriteProtocol.Selection;
import dev.skipline.rpc.NodeAddress;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.DOUBLE, DataType.TEXT);
  private static final double[] SPECIAL_DOUBLES = {Double.NaN, -0.0, 0.0, Double.NEGATIVE_INFINITY};

  /** Returns rows drawn from a random dictionary, with random NULL density and bit width. */
  private static Vector generateVector(DataType type, int rowCount, SplittableRandom random) {
    double nullShare = new double[] {0, 0, 0.05, 0.95, 1}[random.nextInt(5)];
    int rightShift = random.nextInt(random.nextBoolean() ? 0 : 52, 64);
    int leftShift = random.nextInt(Math.min(rightShift + 1, random.nextBoolean() ? 3 : 64));
    int maxLength = 1 + random.nextInt(20);
    List<Object> entries = new ArrayList<>();
    for (int count = 1 << random.nextInt(13); count > 0; count--) {
      Object value =
          switch (type.getRepresentation()) {
            case LONG -> (random.nextLong() >> rightShift) << leftShift;
            case DOUBLE ->
                rightShift > 40
                    ? (random.nextLong() >> rightShift) / 10.0
                    : random.nextInt(9) == 0
                        ? SPECIAL_DOUBLES[random.nextInt(4)]
                        : random.nextGaussian();
            default ->
                random
                    .ints(random.nextInt(maxLength), 1, 200)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining());
          };
      entries.add(random.nextDouble() < nullShare ? null : value);
    }
    return VectorBuilder.buildVector(type, entries)
        .selectRows(random.ints(rowCount, 0, entries.size()).toArray(), rowCount);
  }

  private static List<List<Object>> readRows(ColumnSource source, List<Column> columns) {
    List<List<Object>> rows =
        Stream.<List<Object>>generate(ArrayList::new).limit(source.getRowCount()).toList();
    VectorBuffer buffer = new VectorBuffer();
    for (Column column : columns) {
      Vector vector = InputFixture.readBothForms(source, column, buffer);
      for (int row = 0; row < rows.size(); row++) {
        rows.get(row).add(vector.getValue(row));
      }
    }
    return rows;
  }

  @Test
  void rowMajorTableReturnsTheRowsOfItsSlicesInAnyOrder() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Column> columns = new ArrayList<>();
      for (int id = random.nextInt(1, 9); id > 0; id--) {
        columns.add(new Column(id, "c" + id, TYPES.get(random.nextInt(TYPES.size()))));
      }
      List<ShuffledRows> slices = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        int rowCount = random.nextInt(1, 700);
        List<Vector> vectors =
            columns.stream()
                .map(column -> generateVector(column.type(), rowCount, random))
                .toList();
        slices.add(new ColumnPacker().packBatch(new Batch(rowCount, vectors)));
      }
      List<List<Object>> expected = readRows(new PackedSource(columns, slices), columns);
      RowMajorTable table = new RowMajorTable(columns, columns, slices);
      int[] order = random.ints(500, 0, expected.size()).toArray();
      for (int from = 0, count; from < order.length; from += count) {
        count = random.nextInt(1, order.length - from + 1);
        Batch batch = table.readRows(order, from, count);
        for (int index = 0; index < count; index++) {
          int row = index;
          assertThat(batch.columns().stream().map(column -> column.getValue(row)).toList())
              .as("seed %d", seed)
              .isEqualTo(expected.get(order[from + row]));
        }
      }
    }
  }

  @Test
  void dividesRowsWithEqualLongKeysIntoBoundedSlices() {
    int rowCount = 200;
    Column key = new Column(1, "key", DataType.TEXT);
    ProjectionLayout layout = new ProjectionLayout(0, List.of(key), List.of(key), null, false);
    Batch batch =
        new Batch(
            rowCount,
            List.of(
                LongVector.of(new long[rowCount]),
                VectorBuilder.buildVector(
                    DataType.TEXT, Collections.nCopies(rowCount, "x".repeat(100_000)))));
    ColumnSource source =
        new PackedSource(layout.listRunColumns(), List.of(new ColumnPacker().packBatch(batch)));
    Run run = writeRun(1, layout, source, IntStream.range(0, rowCount).toArray());
    assertThat(run.takeSamples())
        .hasSizeGreaterThan(100)
        .extracting(sample -> ByteBuffer.wrap(sample.key()))
        .doesNotHaveDuplicates();

    int copiedCount = 0;
    for (boolean isLast = false; !isLast; ) {
      Run.Slice slice =
          run.copyRows(new Selection(new long[] {0, 1}, null, null), copiedCount, new BitOutput());
      assertThat(slice.rows().bytes().length).isLessThan(Run.MAX_SLICE_BYTES);
      copiedCount += slice.rows().rowCount();
      isLast = slice.isLast();
    }
    assertThat(copiedCount).isEqualTo(rowCount);
  }

  private static Run writeRun(long id, ProjectionLayout layout, ColumnSource source, int[] order) {
    ColumnPacker packer = new ColumnPacker();
    BitOutput output = new BitOutput();
    List<Column> columns = layout.listRunColumns();
    CodeSelection selection = new CodeSelection(order);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    long[] offsets = new long[columns.size()];
    for (int column = 0; column < offsets.length; column++) {
      offsets[column] = file.size();
      output.clear();
      packer.packColumn(source, columns.get(column), selection, output);
      RunColumn.appendCheckpoints(output, order.length);
      file.write(output.getBytes(), 0, output.alignToByte());
    }
    file.writeBytes(new byte[PackedBits.PADDING_BYTES]);
    byte[] bytes = file.toByteArray();
    CheckedRange range =
        CheckedRangeTest.computeChecksums(bytes, 0, bytes.length)
            .openRange(MemorySegment.ofArray(bytes), 0);
    return new Run(id, layout, order.length, range, offsets);
  }

  @Test
  void keyRangesReturnEveryRowOnceAndInOrder() {
    ColumnPacker packer = new ColumnPacker();
    BitOutput output = new BitOutput();
    for (int seed = 0; seed < 400; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int rowCount = 1 + random.nextInt(1 << random.nextInt(13));
      List<Column> stored =
          IntStream.rangeClosed(1, 6)
              .mapToObj(id -> new Column(id, "c" + id, TYPES.get(random.nextInt(3))))
              .toList();
      ProjectionLayout layout =
          new ProjectionLayout(0, stored, stored.subList(0, random.nextInt(3)), null, false);
      List<Column> columns = layout.listRunColumns();
      List<Vector> vectors =
          new ArrayList<>(List.of(LongVector.of(random.longs(rowCount, -2, 2).toArray())));
      stored.forEach(column -> vectors.add(generateVector(column.type(), rowCount, random)));
      List<ShuffledRows> blocks = new ArrayList<>();
      for (int from = 0; from < rowCount; ) {
        int[] rows =
            IntStream.range(
                    from, random.nextBoolean() ? rowCount : random.nextInt(from, rowCount) + 1)
                .toArray();
        blocks.add(
            packer.packBatch(
                new Batch(
                    rows.length,
                    vectors.stream()
                        .map(vector -> vector.selectRows(rows, rows.length))
                        .toList())));
        from += rows.length;
      }
      ColumnSource source = new PackedSource(columns, blocks);
      int[] order = layout.sortRows(vectors.getFirst(), source);

      Run run = writeRun(seed, layout, source, order);
      IntStream.range(0, rowCount)
          .boxed()
          .collect(
              Collectors.groupingBy(
                  row -> vectors.getFirst().getValue(order[row]),
                  Collectors.mapping(run::readKey, Collectors.toList())))
          .forEach(
              (_, slotKeys) -> assertThat(slotKeys).isSortedAccordingTo(Arrays::compareUnsigned));

      List<byte[]> bounds = new ArrayList<>();
      bounds.add(null);
      run.takeSamples().stream()
          .map(Sample::key)
          .filter(_ -> random.nextInt(6) == 0)
          .sorted(Arrays::compareUnsigned)
          .forEach(bounds::add);
      bounds.add(null);
      RunSet runs = new RunSet();
      runs.addRuns(
          new WriteProtocol.RunSummary(
              0,
              rowCount,
              List.of(run.createLocation(1, new NodeAddress("node", 1))),
              List.of(),
              List.of(),
              null));
      List<ShuffledRows> slices = new ArrayList<>();
      for (int i = 1; i < bounds.size(); i++) {
        if (runs.findRuns(-1, 0, bounds.get(i - 1), bounds.get(i)).isEmpty()) {
          continue;
        }
        slices.add(
            run.copyRows(
                    new Selection(new long[] {-2, 0, 0, 2}, bounds.get(i - 1), bounds.get(i)),
                    0,
                    output)
                .rows());
      }
      List<List<Object>> actual =
          new ArrayList<>(readRows(new PackedSource(columns, slices), columns));
      actual.sort(Comparator.comparing(row -> (Long) row.getFirst()));
      assertThat(actual)
          .as("seed %d", seed)
          .isEqualTo(
              IntStream.of(order)
                  .mapToObj(row -> vectors.stream().map(vector -> vector.getValue(row)).toList())
                  .toList());
    }
  }
}
