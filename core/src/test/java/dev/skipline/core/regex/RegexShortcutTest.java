package dev.skipline.core.regex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.function.LikePattern;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each faster form of a pattern must agree with its automata. */
class RegexShortcutTest {
  private static final List<String> CHARACTERS = List.of("a", "a", "b", "b", "/", "1", "é", "\n");
  private static final List<String> ATOMS =
      List.of("a", "a", "b", "/", "é", ".", "[ab]", "[^/]", "[^a]", "\\d", "\\w", "[bé]", "(?:ab)");
  private static final List<String> QUANTIFIERS =
      List.of("", "", "", "", "?", "?", "*", "+", "+", "{2}", "{1,2}", "{2,}", "{0}", "*?");
  private static final int PADDING_BYTES = 3;

  private final Random random = new Random(1);

  @Test
  void greedyProgramFindsTheMatchesAndGroupsOfTheAutomata() {
    int programCount = 0;
    for (int iteration = 0; iteration < 4000; iteration++) {
      String pattern = generatePattern();
      Regex regex = new Regex(pattern, "");
      programCount += GreedyProgram.compilePattern(regex) == null ? 0 : 1;
      RegexMatcher actual = regex.createMatcher();
      RegexMatcher expected = new RegexMatcher(regex, null);
      for (int textIndex = 0; textIndex < 25; textIndex++) {
        String text = generateText(CHARACTERS, textIndex == 0 ? 60 : 9);
        String trailer = generateText(CHARACTERS, 30);
        assertThat(listMatches(regex, actual, text, trailer))
            .as("%s in %s", pattern, text)
            .isEqualTo(listMatches(regex, expected, text, trailer));
      }
    }
    assertThat(programCount).isGreaterThan(1000);
  }

  @Test
  void extractionFindsTheFirstMatchOfTheAutomata() {
    for (int iteration = 0; iteration < 4000; iteration++) {
      String pattern = generatePattern();
      Regex regex = new Regex(pattern, "");
      List<String> texts =
          Stream.generate(() -> random.nextInt(9) == 0 ? null : generateText(CHARACTERS, 9))
              .limit(25)
              .toList();
      TextVector rows = (TextVector) VectorBuilder.buildVector(DataType.TEXT, texts);
      int group = random.nextInt(regex.getGroupCount() + 1);
      TextVector actual = regex.createMatcher().extractGroup(rows, rows.size(), group);
      RegexMatcher matcher = new RegexMatcher(regex, null);
      for (int row = 0; row < rows.size(); row++) {
        matcher.setText(rows.bytes(), rows.starts()[row], rows.ends()[row]);
        List<Integer> expected =
            !rows.isNull(row) && matcher.findNext() && matcher.getStart(group) >= 0
                ? List.of(matcher.getStart(group), matcher.getEnd(group))
                : List.of();
        assertThat(
                actual.isNull(row) ? List.of() : List.of(actual.starts()[row], actual.ends()[row]))
            .as("group %d of %s in %s", group, pattern, texts.get(row))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void matchesHaveTheRequiredBytesAndAreAcceptedByCharacter() {
    int constrainedCount = 0;
    for (int iteration = 0; iteration < 3000; iteration++) {
      String pattern = generatePattern();
      Regex regex = new Regex(pattern, random.nextBoolean() ? "" : "i");
      List<BitSet> sets = regex.findRequiredBytes().sets();
      AsciiAutomaton automaton = regex.createAutomaton();
      for (int textIndex = 0; textIndex < 25; textIndex++) {
        String text = generateText(CHARACTERS, 9);
        byte[] bytes = text.getBytes(UTF_8);
        boolean hasMatch = regex.createTest().hasMatch(bytes, 0, bytes.length);
        if (hasMatch && !sets.isEmpty()) {
          constrainedCount++;
          assertThat(containsRun(bytes, sets)).as("%s in %s", pattern, text).isTrue();
        }
        if (bytes.length == text.length()) {
          int state = text.chars().reduce(automaton.getStartState(), automaton::getNextState);
          assertThat(automaton.isAccepting(state))
              .as("%s in %s", pattern, text)
              .isEqualTo(hasMatch);
        }
      }
    }
    assertThat(constrainedCount).isGreaterThan(3000);
  }

  @Test
  void likePatternEqualsItsRegularExpression() {
    List<String> characters = List.of("a", "A", "é", "É", ".", "(", "\n", " ", "_", "%", "\\");
    List<String> elements =
        List.of("a", "A", "é", ".", "(", "\n", " ", "_", "%", "%", "\\_", "\\\\");
    for (int iteration = 0; iteration < 2000; iteration++) {
      String pattern = generateText(elements, 5);
      LikePattern like = new LikePattern(pattern, random.nextBoolean());
      Regex.MatchTest test = like.toRegex().createTest();
      for (int textIndex = 0; textIndex < 40; textIndex++) {
        String text = generateText(characters, 5);
        byte[] bytes = text.getBytes(UTF_8);
        assertThat(test.hasMatch(bytes, 0, bytes.length))
            .as("%s in %s", pattern, text)
            .isEqualTo(like.matches(bytes, 0, bytes.length));
      }
    }
  }

  private static boolean containsRun(byte[] bytes, List<BitSet> sets) {
    return IntStream.rangeClosed(0, bytes.length - sets.size())
        .anyMatch(start ->
            IntStream.range(0, sets.size())
                .allMatch(index -> sets.get(index).get(bytes[start + index] & 0xFF)));
  }

  /** Returns the offsets of all groups of all matches. Other bytes surround the text. */
  private static List<Integer> listMatches(
      Regex regex, RegexMatcher matcher, String text, String trailer) {
    byte[] bytes = ("a".repeat(PADDING_BYTES) + text + trailer).getBytes(UTF_8);
    matcher.setText(bytes, PADDING_BYTES, PADDING_BYTES + text.getBytes(UTF_8).length);
    List<Integer> offsets = new ArrayList<>();
    while (matcher.findNext()) {
      for (int group = 0; group <= regex.getGroupCount(); group++) {
        offsets.addAll(List.of(matcher.getStart(group), matcher.getEnd(group)));
      }
    }
    return offsets;
  }

  private String generatePattern() {
    return (random.nextInt(3) == 0 ? "^" : "")
        + generateSequence(2)
        + (random.nextInt(4) == 0 ? "$" : "");
  }

  private String generateSequence(int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int count = 1 + random.nextInt(depth + 2); count > 0; count--) {
      switch (depth == 0 ? -1 : random.nextInt(14)) {
        case 0, 1, 2 -> pattern.append('(').append(generateSequence(depth - 1)).append(')');
        case 3 -> pattern.append("(%s|%s)".formatted(generateSequence(0), generateSequence(0)));
        case 4 ->
            pattern.append(choose(List.of("(ab)?", "(a)?", "(a)+", "(^a)?", "\\y", "^", "$")));
        default -> pattern.append(choose(ATOMS)).append(choose(QUANTIFIERS));
      }
    }
    return pattern.toString();
  }

  private String generateText(List<String> elements, int maxCount) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(maxCount + 1); count > 0; count--) {
      text.append(choose(elements));
    }
    return text.toString();
  }

  private String choose(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
