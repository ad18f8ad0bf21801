package dev.skipline.storage.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodeSetTest {
  @ParameterizedTest
  @CsvSource({"1, 200", "50, 200", "50, 1000000000", "9000, 20", "200000, 5", "200000, 100000"})
  void lookupTableAgreesWithRanges(int rangeCount, int maxLength) {
    Random random = new Random(rangeCount);
    CodeSet set = new CodeSet();
    long high = -1000;
    for (int range = 0; range < rangeCount; range++) {
      long low = high + 2 + random.nextInt(maxLength);
      high = low + random.nextInt(maxLength);
      set.addRange(low, high);
    }
    long[] codes = new long[Long.SIZE];
    for (int round = 0; round < 500; round++) {
      long expected = 0;
      for (int index = 0; index < codes.length; index++) {
        int range = random.nextInt(rangeCount);
        long bound = random.nextBoolean() ? set.getLow(range) : set.getHigh(range);
        codes[index] =
            bound + random.nextInt(3) - 1 + (index % 2 == 0 ? 0 : random.nextInt(maxLength));
        expected |= set.contains(codes[index]) ? 1L << index : 0;
      }
      assertThat(set.findMembers(codes, 0)).isEqualTo(expected);
    }
  }
}
