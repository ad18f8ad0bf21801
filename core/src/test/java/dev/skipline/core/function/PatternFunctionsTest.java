package dev.skipline.core.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.type.DataType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PatternFunctionsTest {
  @Test
  void likeAgreesWithAnEquivalentRegularExpression() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> characters = List.of("a", "a", "b", "A", "@", "`", "é", "😀", "%", "%", "_");
    IntFunction<String> strings =
        maxLength ->
            random
                .ints(random.nextInt(maxLength), 0, characters.size())
                .mapToObj(characters::get)
                .collect(Collectors.joining());
    for (int iteration = 0; iteration < 5000; iteration++) {
      String pattern = strings.apply(7);
      boolean ignoresCase = random.nextBoolean();
      Pattern expected =
          Pattern.compile(
              pattern.replace("%", ".*").replace('_', '.'),
              ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
      LikePattern actual = new LikePattern(pattern, ignoresCase);
      for (int maxLength = 1; maxLength < 40; maxLength++) {
        String text = strings.apply(maxLength);
        byte[] padded = ("a" + text + strings.apply(30)).getBytes(UTF_8);
        assertThat(actual.matches(padded, 1, 1 + text.getBytes(UTF_8).length))
            .as("%s LIKE %s", text, pattern)
            .isEqualTo(expected.matcher(text).matches());
      }
    }
  }

  @Test
  @Timeout(60)
  void matchingDoesNotBacktrackExponentially() {
    String text = "a".repeat(10_000);
    assertThat(evaluateCall("like", text, "%a".repeat(200) + "%b")).isEqualTo(0L);
    assertThat(evaluateCall("~", text, "^(a+)+(a|aa)*b")).isEqualTo(0L);
  }

  @Test
  void oversizedRegularExpressionsAreRefused() {
    for (String pattern :
        List.of(
            "((a{900}){900}){900}",
            "((a{900}[(]){900}[(]){900}",
            "(".repeat(200) + ")".repeat(200))) {
      assertThatThrownBy(() -> evaluateCall("~", "a", pattern))
          .hasMessageContaining("regular expression exceeds");
    }
  }

  private static Object evaluateCall(String function, String text, String pattern) {
    return ExpressionEvaluator.evaluateConstant(
        new Call(
            function,
            List.of(new Constant(text, DataType.TEXT), new Constant(pattern, DataType.TEXT)),
            DataType.BOOLEAN));
  }
}
