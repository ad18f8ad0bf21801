package dev.skipline.storage.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DecimalResidualsTest {
  private static final int SCALE_COUNT = 15;
  private static final int VALUE_COUNT = 203;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void decodingWithoutDivisionEqualsTheQuotient() {
    for (int trial = 0; trial < 3000; trial++) {
      DoubleFormat format = new DoubleFormat(trial % 2 == 0, random.nextInt(SCALE_COUNT));
      long limit = 2L << random.nextInt(format.isFloat() ? 27 : 50);
      long[] keys = random.longs(VALUE_COUNT, -limit, limit).toArray();
      double[] values = new double[VALUE_COUNT];
      format.decodeKeys(keys, VALUE_COUNT, values);
      assertThat(
              Arrays.mismatch(values, Arrays.stream(keys).mapToDouble(format::decodeKey).toArray()))
          .as("first wrong index at %s and scale %d", format, format.scale())
          .isEqualTo(-1);
    }
  }

  @Test
  void keyAndResidualAddUpToTheExactValue() {
    int checkedCount = 0;
    for (int trial = 0; trial < 1500; trial++) {
      DoubleFormat format = new DoubleFormat(trial % 2 == 0, random.nextInt(SCALE_COUNT));
      long step = new long[] {1, 1, 3, 25}[random.nextInt(4)];
      long limit = 1L << random.nextInt(22);
      KeyRange range =
          new KeyRange(
              step * random.nextLong(-limit, limit), step, 1 << random.nextInt(21), format);
      DecimalResiduals residuals = DecimalResiduals.of(range);
      if (residuals != null) {
        checkResiduals(residuals);
        checkedCount++;
      }
    }
    assertThat(checkedCount).isGreaterThanOrEqualTo(Species.HAS_FMA ? 500 : 0);
  }

  private void checkResiduals(DecimalResiduals residuals) {
    KeyRange range = residuals.range();
    int[] offsets = random.ints(VALUE_COUNT, 0, range.maxOffset() + 1).toArray();
    int[] residualOffsets = new int[VALUE_COUNT];
    long[] words = new long[VALUE_COUNT];
    residuals.computeOffsets(offsets, VALUE_COUNT, residualOffsets);
    residuals.packWords(offsets, VALUE_COUNT, Integer.SIZE, words);
    for (int i = 0; i < VALUE_COUNT; i++) {
      long key = range.getKey(offsets[i]);
      BigDecimal residual = BigDecimal.valueOf(residualOffsets[i] - residuals.maxMagnitude());
      BigDecimal actual =
          residual
              .multiply(new BigDecimal(residuals.unit()))
              .add(BigDecimal.valueOf(key))
              .movePointLeft(residuals.format().scale());
      assertThat(actual).isEqualByComparingTo(new BigDecimal(residuals.format().decodeKey(key)));
      assertThat(residualOffsets[i]).isBetween(0, residuals.getMaxOffset());
      assertThat(words[i]).isEqualTo(((long) offsets[i] << Integer.SIZE) + residualOffsets[i]);
    }
  }
}
