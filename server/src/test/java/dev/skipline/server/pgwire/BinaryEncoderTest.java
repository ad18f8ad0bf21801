package dev.skipline.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.postgresql.util.ByteConverter;

class BinaryEncoderTest {
  @Test
  void encodesDecimalsOfEveryPrecisionAndScaleAsPgjdbcDecodesThem() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 50_000; iteration++) {
      long bound = Decimals.getPowerOfTen(random.nextInt(19));
      long unit = Decimals.getPowerOfTen(random.nextInt(10));
      long unscaled = random.nextLong(1 - bound, bound) / unit * unit;
      int scale = random.nextInt(19);
      BigDecimal expected = BigDecimal.valueOf(unscaled, scale);
      OutputBuffer fromLong = new OutputBuffer();
      BinaryEncoder.appendDecimal(unscaled, scale, fromLong);
      OutputBuffer fromBigDecimal = new OutputBuffer();
      BinaryEncoder.appendNumeric(expected, fromBigDecimal);

      assertThat(fromLong.toByteArray()).isEqualTo(fromBigDecimal.toByteArray());
      assertThat(ByteConverter.numeric(fromLong.toByteArray())).isEqualTo(expected);
      assertThat(ParameterDecoder.decodeBinary(DataType.NUMERIC, fromLong.toByteArray()))
          .isEqualTo(expected);
    }
  }
}
