package dev.skipline.benchmark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextAnswersTest {
  @ParameterizedTest
  @CsvSource({
    "1.5000, 1.5, true",
    "0.33333333333333333333, 0.3333333333333333, true",
    "3.8, 3.799999952316284, true",
    "t, true, true",
    "2026-10-01 00:00:00+00, 2026-10-01, true",
    "2026-10-01 09:00:00.5, 2026-10-01 09:00:00.500, true",
    "2026-10-01 09:00:00.001, 2026-10-01 09:00:00.01, false",
    "9000000000000000001, 9000000000000000002, false",
    "123456789.0001, 123456789.0002, false",
    "0.333333, 0.3333333333333333, false",
    "007, 7, false",
    "null, , false",
    "0, , false"
  })
  void comparesValuesAcrossOutputFormats(String left, @Nullable String right, boolean isEqual) {
    assertThat(TextAnswers.findDifference(createRows(left), createRows(right), true).isEmpty())
        .isEqualTo(isEqual);
  }

  @Test
  void checksTheOrderOnlyOfOrderedResults() {
    assertThat(TextAnswers.findDifference(createRows("1", "2"), createRows("2.0", "1"), false))
        .isEmpty();
    assertThat(TextAnswers.findDifference(createRows("1", "2"), createRows("2", "1"), true))
        .isPresent();
    assertThat(TextAnswers.findDifference(createRows("1", "2"), createRows("1", "1"), false))
        .isPresent();
    assertThat(TextAnswers.findDifference(createRows("1", "2"), createRows("1"), false))
        .isPresent();
  }

  private static List<List<@Nullable String>> createRows(@Nullable String... values) {
    return Arrays.stream(values)
        .map(value -> Collections.<@Nullable String>singletonList(value))
        .toList();
  }
}
