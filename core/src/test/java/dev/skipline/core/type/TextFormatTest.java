package dev.skipline.core.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TextFormatTest {
  private final TextFormat format = new TextFormat(TimeZones.parseName("America/St_Johns"));
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void outputParsesBackToTheSameValue() {
    for (int iteration = 0; iteration < 5000; iteration++) {
      generateValues()
          .forEach((type, value) ->
              assertThat(format.parseValue(type, format.formatValue(type, value)))
                  .isEqualTo(value));
    }
  }

  @Test
  void mutatedInputParsesOrRaisesADataException() {
    String alphabet = "0199+-.:eE TZ/{}\",\\é\0";
    Set<String> errorClasses = new HashSet<>();
    for (int iteration = 0; iteration < 3000; iteration++) {
      generateValues()
          .forEach((type, value) -> {
            StringBuilder text = new StringBuilder(format.formatValue(type, value));
            int index = random.nextInt(text.length());
            text.replace(
                index,
                index + random.nextInt(4),
                String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())))
                    .repeat(random.nextInt(random.nextBoolean() ? 2 : 12)));
            try {
              format.parseValue(type, text.toString());
            } catch (SqlException error) {
              errorClasses.add(error.getState().getCode().substring(0, 2));
            }
          });
    }
    assertThat(errorClasses).containsExactly("22");
  }

  @Test
  void textMustBeUtf8AndFitItsLimit() {
    assertThat(format.parseValue(DataType.ofVarchar(2), "é😀  ")).isEqualTo("é😀");
    assertThatThrownBy(() -> format.parseValue(DataType.ofVarchar(2), "abc"))
        .hasMessageContaining("too long");
    for (byte[] bytes :
        List.of(new byte[] {'a', 0}, new byte[] {(byte) 0x80}, new byte[] {(byte) 0xC3})) {
      assertThatThrownBy(() -> TextFormat.checkText(DataType.TEXT, bytes, 0, bytes.length))
          .hasMessageContaining("invalid byte sequence");
    }
  }

  @Test
  void hugeExponentsAreNotExpanded() {
    assertThatThrownBy(() -> format.parseValue(DataType.NUMERIC, "1e999999999"))
        .hasMessageContaining("overflows");
    assertThat(format.parseValue(DataType.ofDecimal(5, 2), "1e-999999999")).isEqualTo(0L);
  }

  private Map<DataType, Object> generateValues() {
    Map<DataType, Object> values = new LinkedHashMap<>();
    long bits = random.nextLong() >> random.nextInt(64);
    values.put(DataType.BOOLEAN, bits & 1);
    values.put(DataType.BIGINT, bits);
    values.put(DataType.ofDecimal(18, random.nextInt(19)), bits / 10);
    values.put(DataType.NUMERIC, BigDecimal.valueOf(bits, random.nextInt(30)));
    values.put(DataType.REAL, (double) Float.intBitsToFloat((int) bits));
    values.put(DataType.DOUBLE, Double.longBitsToDouble(random.nextLong()));
    values.put(DataType.DATE, random.nextLong(Timestamps.MIN_DATE, Timestamps.MAX_DATE));
    values.put(DataType.TIMESTAMP, bits / 64);
    values.put(DataType.TIMESTAMPTZ, bits / 64);
    values.put(
        DataType.INTERVAL, new Interval(random.nextInt(-30, 30), random.nextInt(-3, 3), bits));
    values.put(DataType.ofArray(DataType.TEXT), Arrays.asList(null, "null", "", " a,\"b\\" + bits));
    return values;
  }
}
