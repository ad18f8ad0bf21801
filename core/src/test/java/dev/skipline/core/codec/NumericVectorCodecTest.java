package dev.skipline.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumericVectorCodecTest {
  /**
   * Values of up to 18 digits travel unboxed, and one longer value makes the vector travel boxed.
   */
  @ParameterizedTest
  @ValueSource(ints = {10, 59, 100})
  void keepsValuesScalesAndNulls(int maxBits) {
    Random random = new Random(maxBits);
    for (int scaleCount : new int[] {1, 7}) {
      List<Object> values =
          Stream.<Object>generate(() ->
                  random.nextInt(5) == 0
                      ? null
                      : new BigDecimal(
                          new BigInteger(maxBits, random).subtract(BigInteger.TEN),
                          2 + random.nextInt(scaleCount)))
              .limit(500)
              .toList();
      Vector sent = VectorBuilder.buildVector(DataType.NUMERIC, values);
      Vector received = RecordCodec.decode(Vector.class, RecordCodec.encode(Vector.class, sent));
      assertThat(IntStream.range(0, received.size()).mapToObj(received::getValue).toList())
          .isEqualTo(values);
      assertThat(UnboxedDecimals.find(received) != null).isEqualTo(maxBits < 60);
    }
  }
}
