package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TextBlockTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void formatsNumbersLikeTheGeneralAlgorithms() {
    List<DataType> types =
        List.of(DataType.DOUBLE, DataType.REAL, DataType.BIGINT, DataType.ofDecimal(18, 11));
    List<Object> doubles =
        new ArrayList<>(
            List.of(0.0, -0.0, 1e-4, 9.9e-5, 1e9, 1e15, Double.NaN, Double.NEGATIVE_INFINITY));
    List<Object> longs =
        new ArrayList<>(
            List.of(
                0L,
                -1L,
                99_999_999L,
                100_000_000L,
                -100_000_000L,
                (long) 1e16,
                Long.MIN_VALUE,
                Long.MAX_VALUE));
    while (doubles.size() < 200_000) {
      long digits = random.nextLong() >> random.nextInt(64);
      longs.add(digits);
      doubles.add(BigDecimal.valueOf(digits, random.nextInt(9)).doubleValue());
    }
    List<Object> reals =
        doubles.stream().<Object>map(value -> (double) ((Double) value).floatValue()).toList();
    Vector integers = VectorBuilder.buildVector(DataType.BIGINT, longs);
    List<String> fields =
        formatFields(
            types,
            VectorBuilder.buildVector(DataType.DOUBLE, doubles),
            VectorBuilder.buildVector(DataType.REAL, reals),
            integers,
            integers);
    for (int row = 0; row < doubles.size(); row++) {
      assertThat(fields.subList(4 * row, 4 * row + 4))
          .isEqualTo(
              List.of(
                  NumberPrinter.formatFloatingPoint((Double) doubles.get(row), false),
                  NumberPrinter.formatFloatingPoint((Double) reals.get(row), true),
                  longs.get(row).toString(),
                  BigDecimal.valueOf((Long) longs.get(row), 11).toPlainString()));
    }
  }

  @Test
  void copiesTextOfAnyLengthAndNulls() {
    List<Object> texts = new ArrayList<>();
    for (int row = 0; row < 20_000; row++) {
      int length = row % 5000 == 7 ? 200_000 : random.nextInt(20);
      texts.add(row % 11 == 0 ? null : Character.toString('à' + row % 20).repeat(length));
    }
    assertThat(
            formatFields(List.of(DataType.TEXT), VectorBuilder.buildVector(DataType.TEXT, texts)))
        .isEqualTo(texts);
  }

  private static List<String> formatFields(List<DataType> types, Vector... columns) {
    Batch batch = new Batch(columns[0].size(), List.of(columns));
    TextBlock block = new TextBlock(types, TextFormat.UTC);
    List<String> fields = new ArrayList<>();
    for (int row = 0; row < batch.rowCount(); ) {
      int rowCount = block.formatRows(batch, row, batch.rowCount());
      byte[] output = new byte[block.getByteCount() + TextBlock.PADDING_BYTES];
      for (int field = 0; field < rowCount * types.size(); field++) {
        int end = block.copyField(field, output, 0);
        fields.add(
            block.getLength(field) == TextBlock.NULL_LENGTH
                ? null
                : new String(output, 0, end, UTF_8));
      }
      row += rowCount;
    }
    return fields;
  }
}
