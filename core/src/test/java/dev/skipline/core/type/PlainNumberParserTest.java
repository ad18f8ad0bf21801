package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class PlainNumberParserTest {
  private static final TextFormat FORMAT = TextFormat.UTC;
  private static final String NOISE = "0123456789.-+e /:,t\0\u00ae\u00b0";
  static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.REAL,
          DataType.DOUBLE,
          DataType.ofDecimal(3, 3),
          DataType.ofDecimal(5, 0),
          DataType.ofDecimal(6, 2),
          DataType.ofDecimal(18, 12));

  /** Returns a valid spelling of some type, in one case of four with a character replaced. */
  private static String generateText(SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    if (random.nextInt(8) == 0) {
      text.append(List.of("t", "f", "true", "false", "fals", "truee", "").get(random.nextInt(7)));
    } else {
      random.ints(random.nextInt(1, random.nextBoolean() ? 9 : 22), 0, 10).forEach(text::append);
      if (random.nextBoolean()) {
        text.insert(random.nextInt(text.length() + 1), '.');
      }
      text.insert(0, random.nextInt(3) == 0 ? "-" : "");
    }
    if (!text.isEmpty() && random.nextInt(4) == 0) {
      text.setCharAt(random.nextInt(text.length()), NOISE.charAt(random.nextInt(NOISE.length())));
    }
    return text.toString();
  }

  @ParameterizedTest
  @FieldSource("TYPES")
  void everyAcceptedValueEqualsThatOfTextFormat(DataType type) {
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int i = 0; i < 300_000; i++) {
      String text = generateText(random);
      byte[] bytes = ("7" + text + generateText(random) + NOISE).getBytes(ISO_8859_1);
      long[] words = {(1L << Integer.SIZE) | (1 + text.length())};
      if (PlainNumberParser.parseRanges(type, false, bytes, words, 0, 1) == 1) {
        acceptedCount++;
        assertThat(words[0])
            .as(text)
            .isEqualTo(FORMAT.parseWord(type, bytes, 1, 1 + text.length()));
      }
    }
    assertThat(acceptedCount).isGreaterThan(3000);
  }

  @Test
  void stopsAtAPointThatMayGroupDigits() {
    byte[] bytes = ("0.234 1.23 -1.234" + NOISE).getBytes(ISO_8859_1);
    long[] words = {5, (6L << Integer.SIZE) | 10, (11L << Integer.SIZE) | 17};
    assertThat(PlainNumberParser.parseRanges(DataType.DOUBLE, true, bytes, words, 0, 3))
        .isEqualTo(2);
  }
}
