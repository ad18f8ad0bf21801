package dev.skipline.engine.histogram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class QuickselectTest {
  @Test
  void selectsTheElementsThatSortingWould() {
    SplittableRandom random = new SplittableRandom(1);
    long[] extremes = {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE - 1, Long.MAX_VALUE};
    for (int iteration = 0; iteration < 2000; iteration++) {
      int length = 1 + random.nextInt(300);
      long[] values =
          switch (iteration % 3) {
            case 0 -> random.longs(length).toArray();
            case 1 -> random.longs(length, 0, 20).sorted().toArray();
            default ->
                random
                    .ints(length, 0, extremes.length)
                    .mapToLong(index -> extremes[index])
                    .toArray();
          };
      long[] expected = Arrays.stream(values).sorted().toArray();
      long[] ranks = random.longs(1 + random.nextInt(6), 0, length).sorted().toArray();
      Quickselect.selectRanks(values, ranks);
      for (long rank : ranks) {
        assertThat(values[(int) rank]).isEqualTo(expected[(int) rank]);
      }
    }
  }
}
