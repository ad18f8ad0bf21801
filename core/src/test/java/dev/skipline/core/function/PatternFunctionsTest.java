package dev.skipline.core.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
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
  void searchOfABlockAgreesWithMatchingEachRow() {
    SplittableRandom random = new SplittableRandom(2);
    for (int iteration = 0; iteration < 300; iteration++) {
      byte[] bytes = new byte[random.nextInt(1, 1500)];
      for (int offset = 0; offset < bytes.length; offset++) {
        bytes[offset] = (byte) "abcABxyz".charAt(random.nextInt(8));
      }
      int[] starts = random.ints(200, 0, bytes.length + 1).toArray();
      int[] ends =
          Arrays.stream(starts)
              .map(start -> Math.min(bytes.length, start + random.nextInt(140)))
              .toArray();
      LikePattern pattern =
          new LikePattern(
              List.of("%ab%", "%abc%", "a%bca_%z").get(iteration % 3), random.nextBoolean());
      Vector actual =
          pattern
              .createKernel()
              .apply(
                  new Vector[] {new TextVector(starts.length, bytes, starts, ends, null)},
                  starts.length);
      for (int row = 0; row < starts.length; row++) {
        assertThat(actual.getValue(row))
            .isEqualTo(pattern.matches(bytes, starts[row], ends[row]) ? 1L : 0L);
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
            "((a{200}){200}){200}",
            "((a{200}[(]){200}[(]){200}",
            "(".repeat(9) + "a" + "){255}".repeat(9),
            "(".repeat(200) + ")".repeat(200))) {
      assertThatThrownBy(() -> evaluateCall("~", "a", pattern))
          .hasMessageContaining("regular expression: it has more than");
    }
    assertThatThrownBy(() -> evaluateCall("~", "a", "((a{900}){900}){900}"))
        .hasMessageContaining("a repetition count exceeds 255");
  }

  private static Object evaluateCall(String function, String text, String pattern) {
    return ExpressionEvaluator.evaluateConstant(
        new Call(
            function,
            List.of(new Constant(text, DataType.TEXT), new Constant(pattern, DataType.TEXT)),
            DataType.BOOLEAN));
  }
}
