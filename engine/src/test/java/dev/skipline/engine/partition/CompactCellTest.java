package dev.skipline.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.TestRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactCellTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT, DataType.DOUBLE, DataType.BIGINT);

  private static PackedRows packCell(Batch batch) {
    return RowPacker.packCell(
        3, batch.rowCount(), batch.columns().stream().map(CellColumn::of).toList(), true);
  }

  /** Returns values of {@code bitCount} bits, and one in {@code outlierInterval} of any size. */
  private static Vector generateNumbers(
      Random random, int rowCount, int bitCount, int outlierInterval) {
    long base = random.nextBoolean() ? 0 : random.nextLong();
    return LongVector.of(
        IntStream.range(0, rowCount)
            .mapToLong(_ ->
                base
                    + (random.nextLong()
                        >>> (random.nextInt(outlierInterval) == 0
                            ? random.nextInt(Long.SIZE)
                            : -bitCount)))
            .toArray());
  }

  @Test
  void unpacksEveryWidthWithOutliersAndCopies() {
    for (int seed = 0; seed < 256; seed++) {
      Random random = new Random(seed);
      List<Batch> batches = new ArrayList<>();
      for (int cell = 0; cell < 3; cell++) {
        int rowCount = 1 + random.nextInt(1200);
        Vector numbers =
            generateNumbers(
                random,
                rowCount,
                1 + seed % Long.SIZE,
                TestRows.pickElement(random, List.of(3, 100, 1 << 30)));
        Vector texts =
            VectorBuilder.buildVector(
                DataType.TEXT,
                random
                    .ints(rowCount, 0, 200)
                    .mapToObj(length -> "x".repeat(length == 0 ? 900 : length % 4))
                    .toList());
        Batch others = TestRows.generateBatch(random, TYPES.subList(2, 4), rowCount);
        batches.add(
            new Batch(
                rowCount,
                List.of(
                    numbers,
                    texts,
                    others.getColumn(0),
                    others.getColumn(1),
                    random.nextBoolean() ? numbers : others.getColumn(0))));
      }
      Batch joined =
          PackedRows.concatenateCells(batches.stream().map(CompactCellTest::packCell).toList());
      assertThat(
              TestRows.listRows(List.of(RowUnpacker.unpackBatch(TYPES, PackedRows.listAll(joined))))
                  .equals(TestRows.listRows(batches)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @Test
  void outliersAndCopiesTakeFewBytes() {
    Vector counts =
        LongVector.of(
            IntStream.range(0, 4096)
                .mapToLong(row -> row % 500 == 9 ? 1 << 20 : 1 + row % 7)
                .toArray());
    assertThat(packCell(new Batch(4096, List.of(counts, counts))).getByteCount())
        .isLessThan(4096 * 4 / Byte.SIZE);
  }
}
