package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createCall;
import static dev.skipline.engine.TestExpressions.createDistinct;
import static dev.skipline.engine.TestRows.pickElement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.plan.ScanOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of each text encoding must agree with the evaluation of the original strings. */
class EncodedTextTest extends ScanFixture {
  private static final int CHUNK_ROWS = 4096;
  private static final int CHUNK_COUNT = 3;
  private static final Expression SMALL = COLUMNS.get(1);
  private static final Expression TEXT = COLUMNS.get(3);
  private static final List<String> WORDS =
      List.of("https://", "Example", "example", ".org/", "index", "a", "ab", "лес", "?id=", "12");

  /** A kind of strings, and a part of the description of their encoding. */
  enum Shape {
    FIXED_PHONE_NUMBERS("text pattern"),
    MIXED_PHONE_NUMBERS("text pattern"),
    REPEATED_PHONE_NUMBERS("dictionary of pattern"),
    HEXADECIMAL_IDENTIFIERS("text pattern"),
    NON_ASCII_IDENTIFIERS("text pattern"),
    URLS("text symbols"),
    RANDOM_STRINGS("text heap");

    final String encoding;

    Shape(String encoding) {
      this.encoding = encoding;
    }
  }

  private final Random random = new Random(1);
  private final List<String> strings = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void scansEqualRowWiseEvaluation(Shape shape) throws IOException {
    for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
      addSegment(List.of(generateChunk(shape, chunk)));
    }
    assertThat(segments.values())
        .allMatch(
            segment -> segment.openColumn(0, 3, DataType.TEXT).toString().contains(shape.encoding));
    for (int iteration = 0; iteration < 70; iteration++) {
      checkGroups(SMALL, createCall("and", generateSelection(), generatePredicate()));
    }
    for (int iteration = 0; iteration < 50; iteration++) {
      checkGroups(generateKey(), generateSelection());
    }
    for (int iteration = 0; iteration < 4; iteration++) {
      Expression search = generatePredicate();
      checkGroups(search, generateSelection());
      checkTextAggregates(createCall("case", search, "a", "b"), generateSelection());
      checkTextAggregates(iteration < 2 ? TEXT : generateSlice(TEXT), generateSelection());
    }
  }

  /** Nodes partition and bound keys by hash, whether a chunk had them as words or as strings. */
  @Test
  void packedTextHasTheHashOfItsString() {
    for (int length = 0; length <= NumericText.MAX_LENGTH; length++) {
      List<String> texts = Arrays.asList(drawString("+,-./0123456789", length), null);
      TextVector text = (TextVector) VectorBuilder.buildVector(DataType.TEXT, texts);
      long[] words = new long[2];
      assertThat(NumericText.packRows(text, words)).isTrue();
      assertThat(KeyHashes.hashPackedText(new LongVector(2, words, text.nulls()), new long[2]))
          .isEqualTo(KeyHashes.toWords(text, 2, new long[2]));
    }
  }

  /** The first chunk has so many groups that the others are scattered. */
  @Test
  void manyKeysAreEqualInAllEncodings() throws IOException {
    List<String> numbers =
        Stream.generate(() -> "+" + drawString("0123456789", random.nextInt(9, 12)))
            .limit(40_000)
            .toList();
    addSegment(List.of(createChunk(numbers, false)));
    for (int distinctCount : new int[] {20, 1000, numbers.size()}) {
      for (String other : Arrays.asList(null, "no number, and longer than a pattern".repeat(2))) {
        List<String> texts = new ArrayList<>();
        while (texts.size() < CHUNK_ROWS) {
          texts.add(random.nextInt(50) == 0 ? other : numbers.get(random.nextInt(distinctCount)));
        }
        addSegment(List.of(createChunk(texts, false)));
      }
    }
    checkGroups(TEXT, Expression.TRUE);
    checkGroups(createCall("left", TEXT, 11), Expression.TRUE);
    checkGroups(createCall("right", TEXT, 7), Expression.TRUE);
    checkTextAggregates(TEXT, Expression.TRUE);
  }

  /**
   * Chunks of one shape are read as words, and the others, which repeat their values, as strings.
   */
  @ParameterizedTest
  @ValueSource(ints = {8, 11, 16, 20, 32, 36, 40, 64})
  void hexadecimalIdentifiersAreEqualInAllEncodings(int length) throws IOException {
    List<String> allTexts = new ArrayList<>();
    for (String letters : List.of("abcdef", "ABCDEF", "aB")) {
      List<String> texts = new ArrayList<>();
      while (texts.size() < CHUNK_ROWS) {
        String digits = "0123456789" + (random.nextInt(8) == 0 ? "" : letters);
        char[] text = drawString(digits, length).toCharArray();
        if (length == 36) {
          text[8] = text[13] = text[18] = text[23] = '-';
        }
        texts.add(letters.startsWith("A") && random.nextInt(9) == 0 ? null : new String(text));
      }
      addSegment(List.of(createChunk(texts, false)));
      allTexts.addAll(texts);
    }
    assertThat(segments.values())
        .anyMatch(
            segment -> segment.openColumn(0, 3, DataType.TEXT).toString().contains("text pattern"));
    for (int from = 0; from < allTexts.size(); from += CHUNK_ROWS) {
      List<String> texts = new ArrayList<>(allTexts.subList(from, from + CHUNK_ROWS));
      texts.set(0, "no identifier, and longer than a pattern".repeat(2));
      addSegment(List.of(createChunk(texts, false)));
    }
    checkTextAggregates(TEXT, Expression.TRUE);
    checkTextAggregates(TEXT, generateSelection());
  }

  /** The rows are scattered with their strings as words, until one of them is not a number. */
  @Test
  void setsOfManyGroupsAreEqualInAllEncodings() throws IOException {
    Map<Object, Set<String>> expected = new HashMap<>();
    for (int chunk = 0; chunk < 6; chunk++) {
      int rowCount = chunk < 3 ? 60_000 : CHUNK_ROWS;
      List<String> texts = new ArrayList<>();
      List<Long> keys = new ArrayList<>();
      while (texts.size() < rowCount) {
        String number = "+49" + drawString("01", chunk == 3 ? 3 : 12);
        texts.add(random.nextInt(50) > 0 ? number : chunk == 4 ? "unknown" : null);
        keys.add(random.nextInt(9) == 0 ? random.nextLong(40) : random.nextLong(1 << 20));
        expected.computeIfAbsent(keys.getLast(), _ -> new HashSet<>()).add(texts.getLast());
      }
      List<Vector> columns = new ArrayList<>(createChunk(texts, false).columns());
      columns.set(0, VectorBuilder.buildVector(NUMBER.type(), keys));
      addSegment(List.of(new Batch(rowCount, columns)));
    }
    ScanOutput.Groups output =
        new ScanOutput.Groups(List.of(NUMBER), List.of(createDistinct("count", TEXT)));
    assertSameRows(
        mergeGroups(output, scanRepeatedly(Expression.TRUE, output, true, 2)),
        expected.entrySet().stream()
            .map(group ->
                List.of(group.getKey(), group.getValue().stream().filter(Objects::nonNull).count()))
            .toList(),
        "numbers by key");
  }

  private void checkGroups(Expression key, Expression predicate) {
    Map<Object, Long> counts = new HashMap<>();
    listValues(key, predicate).forEach(value -> counts.merge(value, 1L, Long::sum));
    List<List<Object>> expected = new ArrayList<>();
    counts.forEach((value, count) -> expected.add(Arrays.asList(value, count)));
    ScanOutput.Groups output =
        new ScanOutput.Groups(List.of(key), List.of(createAggregate("count")));
    assertSameRows(
        mergeGroups(output, scanRepeatedly(predicate, output, true, 1)),
        expected,
        key + " where " + predicate);
  }

  private void checkTextAggregates(Expression argument, Expression predicate) {
    List<List<Object>> expected = new ArrayList<>();
    for (long group = 0; group < 3; group++) {
      List<Object> values =
          listValues(argument, createCall("and", predicate, createCall("=", SMALL, (int) group)));
      List<Object> sorted =
          values.stream().filter(Objects::nonNull).distinct().sorted(TestRows.VALUE_ORDER).toList();
      if (!values.isEmpty()) {
        expected.add(
            Arrays.asList(
                group,
                (long) sorted.size(),
                sorted.isEmpty() ? null : sorted.getFirst(),
                sorted.isEmpty() ? null : sorted.getLast()));
      }
    }
    ScanOutput.Groups output =
        new ScanOutput.Groups(
            List.of(SMALL),
            List.of(
                createDistinct("count", argument),
                createAggregate("min", argument),
                createAggregate("max", argument)));
    assertSameRows(
        mergeGroups(output, scanRepeatedly(predicate, output, true, 1)),
        expected,
        argument + " where " + predicate);
  }

  private List<Object> listValues(Expression expression, Expression predicate) {
    List<Object> selected = new ArrayList<>();
    for (Batch chunk : chunks) {
      Vector values = ExpressionEvaluator.evaluate(expression, chunk::getColumn, chunk.rowCount());
      Vector matches = ExpressionEvaluator.evaluate(predicate, chunk::getColumn, chunk.rowCount());
      for (int row = 0; row < chunk.rowCount(); row++) {
        if (matches.getValue(row) instanceof Long isMatch && isMatch == 1) {
          selected.add(values.getValue(row));
        }
      }
    }
    return selected;
  }

  /** Keeps all rows, most, or so few of a chunk that they are read by row number. */
  private Expression generateSelection() {
    return createCall("<", NUMBER, pickElement(random, List.of(1000, 1000, 700, 300)));
  }

  private Expression generatePredicate() {
    String fragment = pickFragment();
    String literal = fragment.replaceAll("[%_\\\\]", "\\\\$0");
    String regex = fragment.replaceAll("\\p{Punct}", "\\\\$0");
    Expression text = random.nextInt(6) == 0 ? generateSlice(TEXT) : TEXT;
    String string = pickElement(random, strings);
    Expression predicate =
        switch (random.nextInt(12)) {
          case 0, 1 -> createCall("like", text, formatAny(literal, "%%%s%%", "%%%s", "__%s%%"));
          case 2 -> createCall("like", text, formatAny(literal, "%%%s_1%%", "%%1%%%s%%", "_%%%s_"));
          case 3 -> createCall("ilike", text, "%" + literal.replace('a', 'A') + "%");
          case 4 -> createCall("like", createCall("lower", text), "%" + literal + "%");
          case 5 ->
              createCall(pickComparison(), createCall("strpos", text, fragment), random.nextInt(2));
          case 6 -> createCall("~", text, formatAny(regex, "%s\\d{2}", "(%s|12)[a-f1]", "%s.?$"));
          case 7 ->
              createCall("~*", text, formatAny(regex, "^.{1,3}%s", "(%s)+[A-C]", "\\y%s\\d*"));
          case 8 -> createCall("starts_with", text, string.substring(0, string.length() * 2 / 3));
          case 9 -> createCall(pickComparison(), text, string);
          case 10 -> createCall("in", text, string, pickElement(random, strings));
          default -> generateKeySet().toCall();
        };
    return random.nextInt(4) == 0 ? createCall("not", predicate) : predicate;
  }

  private Expression generateKey() {
    Expression slice = generateSlice(TEXT);
    return switch (random.nextInt(14)) {
      case 0 -> TEXT;
      case 1 -> createCall("length", random.nextBoolean() ? TEXT : slice);
      case 2 -> generateSlice(createCall("upper", slice));
      case 3 -> createCall("||", slice, generateSlice(TEXT));
      case 4 -> createCall("case", generatePredicate(), slice, "other");
      case 5 -> createCall("coalesce", slice, "none");
      case 6 -> createCall("+", createCall("length", TEXT), createCall("ascii", slice));
      case 7 ->
          createCall(
              "substring",
              TEXT,
              pickElement(
                  random, List.of("^\\+(\\d{1,2})", "(.)\\d$", "^.{0,2}\\y", "\\m.?$", "1(\\d)")));
      case 8 -> generatePredicate();
      case 9 -> generateLookup();
      default -> slice;
    };
  }

  private Expression generateSlice(Expression text) {
    int count = random.nextInt(4) == 0 ? random.nextInt(-2, 18) : random.nextInt(7);
    return switch (random.nextInt(5)) {
      case 0, 1 -> createCall("left", text, count);
      case 2 -> createCall("right", text, count / 2);
      case 3 -> createCall("substring", text, random.nextInt(-1, 16), random.nextInt(4));
      default -> createCall("substring", text, random.nextInt(-1, 20));
    };
  }

  /** The keys are too many for a domain, and some of them are not numeric. */
  private KeySet generateKeySet() {
    List<String> keys = new ArrayList<>(List.of("", "x", "+1é"));
    Stream.generate(() -> pickElement(random, strings)).limit(3000).forEach(keys::add);
    return KeySet.ofItems(TEXT, keys);
  }

  private Expression generateLookup() {
    VectorList keys = generateKeySet().keys();
    List<Long> codes = random.longs(keys.size(), 1, 4).boxed().toList();
    Expression values =
        new Expression.Constant(
            new VectorList(VectorBuilder.buildVector(DataType.TEXT, List.of("a", "b", "c"))),
            DataType.ofArray(DataType.TEXT));
    KeyLookup lookup =
        new KeyLookup.Indexed(
            TEXT, keys, new VectorList(VectorBuilder.buildVector(DataType.INTEGER, codes)));
    return new Expression.Call("subscript", List.of(values, lookup.toCall()), DataType.TEXT);
  }

  private String pickComparison() {
    return pickElement(random, List.of("=", "<>", "<", "<=", ">", ">="));
  }

  private String formatAny(String argument, String... formats) {
    return pickElement(random, List.of(formats)).replace("%%", "%").replace("%s", argument);
  }

  private String pickFragment() {
    String string = pickElement(random, strings);
    int start = random.nextInt(string.length() + 1);
    int length = random.nextInt(4) == 0 ? random.nextInt(40) : 1 + random.nextInt(4);
    return string.substring(start, Math.min(string.length(), start + length));
  }

  /** The alphabets, lengths and NULLs differ from chunk to chunk. */
  private Batch generateChunk(Shape shape, int chunk) {
    String digits = "0123456789".substring(chunk % 2, 9 + chunk / 2);
    Supplier<String> phoneNumbers =
        () -> "+" + drawString("134", 1) + drawString(digits, 9 + random.nextInt(2 + chunk));
    List<String> pool = Stream.generate(phoneNumbers).limit(CHUNK_ROWS / 5).toList();
    Supplier<String> generator =
        switch (shape) {
          case FIXED_PHONE_NUMBERS -> () -> "+3538" + drawString(digits, 11 - chunk / 2);
          case MIXED_PHONE_NUMBERS ->
              () ->
                  random.nextInt(300) < chunk
                      ? phoneNumbers.get().substring(0, random.nextInt(5))
                      : phoneNumbers.get();
          case REPEATED_PHONE_NUMBERS -> () -> pickElement(random, pool);
          case HEXADECIMAL_IDENTIFIERS -> () -> drawString(digits + "abcdeF", 16 + 8 * chunk);
          case NON_ASCII_IDENTIFIERS -> () -> drawString("лмн", 2) + drawString(digits, 12);
          case URLS -> this::generateUrl;
          case RANDOM_STRINGS -> this::generateRandomString;
        };
    List<String> texts = new ArrayList<>();
    while (texts.size() < CHUNK_ROWS) {
      strings.add(generator.get());
      texts.add(random.nextInt(10) < List.of(0, 1, 6).get(chunk) ? null : strings.getLast());
    }
    return createChunk(texts, chunk == 1);
  }

  /** If {@code isSparse}, few rows have a number below 300. */
  private Batch createChunk(List<String> texts, boolean isSparse) {
    int rowCount = texts.size();
    List<Long> numbers = random.longs(rowCount, 0, 1000).boxed().toList();
    List<Long> sparseNumbers =
        numbers.stream().map(number -> number < 10 ? number : 300 + number % 700).toList();
    return new Batch(
        rowCount,
        List.of(
            VectorBuilder.buildVector(DataType.BIGINT, isSparse ? sparseNumbers : numbers),
            VectorBuilder.buildVector(
                DataType.INTEGER, random.longs(rowCount, 0, 3).boxed().toList()),
            VectorBuilder.buildVector(DataType.DOUBLE, random.doubles(rowCount).boxed().toList()),
            VectorBuilder.buildVector(DataType.TEXT, texts)));
  }

  private String generateUrl() {
    StringBuilder url = new StringBuilder();
    for (int count = random.nextInt(40) == 0 ? 0 : 5 + random.nextInt(12); count > 0; count--) {
      // A character this rare has no symbol.
      url.append(
          random.nextInt(200) == 0
              ? Character.toString(random.nextInt(0x100, 0x800))
              : pickElement(random, WORDS));
    }
    return url.toString();
  }

  private String generateRandomString() {
    StringBuilder text = new StringBuilder();
    IntStream.range(0, random.nextInt(60))
        .forEach(
            _ -> text.appendCodePoint(random.nextInt(' ', random.nextInt(3) == 0 ? 0x800 : 0x7F)));
    return text.toString();
  }

  private String drawString(String characters, int length) {
    StringBuilder text = new StringBuilder();
    random
        .ints(length, 0, characters.length())
        .forEach(index -> text.append(characters.charAt(index)));
    return text.toString();
  }
}
