package dev.skipline.engine.scan;

import static dev.skipline.engine.TestExpressions.FACTORY;
import static dev.skipline.engine.TestExpressions.createAggregate;
import static dev.skipline.engine.TestExpressions.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.ScanOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One worker keeps its mappings from chunk to chunk, while ranges and dictionaries change. */
class CodedExpressionTest extends ScanFixture {
  private static final int CHUNK_ROWS = 16_384;
  private static final int REPEAT_COUNT = 2;

  private final Random random = new Random(1);

  @Test
  void groupsEqualThoseOfRowWiseEvaluation() throws IOException {
    for (int segment = 0; segment < 3; segment++) {
      addSegment(IntStream.range(0, 5).mapToObj(_ -> generateChunk()).toList());
    }
    Expression small = COLUMNS.get(1);
    Expression text = COLUMNS.get(3);
    Expression bins =
        createCall(
            "case", createCall("<", NUMBER, 700), "a", createCall("<", NUMBER, 1900), "b", "c");
    List<Expression> keys =
        List.of(
            bins,
            createCall("/", NUMBER, 100),
            FACTORY.createCast(createCall("%", NUMBER, 7), DataType.TEXT),
            createCall("||", bins, createCall("upper", text)),
            createCall("concat", text, small),
            createCall("+", createCall("%", NUMBER, 3), createCall("length", text)),
            createCall("case", createCall("=", text, "t1"), NUMBER, small),
            createCall("||", createCall("to_char", TIME, "DD HH24"), text));
    for (Expression key : keys) {
      for (Expression predicate :
          List.of(
              Expression.TRUE,
              createCall(
                  "like", createCall("md5", FACTORY.createCast(key, DataType.TEXT)), "%a%b%"))) {
        ScanOutput.Groups output =
            new ScanOutput.Groups(List.of(key, small), List.of(createAggregate("count")));
        assertSameRows(
            mergeGroups(output, scanRepeatedly(predicate, output, true, REPEAT_COUNT)),
            countGroups(key, small, predicate),
            key + " where " + predicate);
      }
    }
  }

  @Test
  void searchOfCompressedTextFindsEveryMatch() throws IOException {
    List<String> words = List.of("https://", "example", ".org/", "index", "a", "ab", "лес", "?id=");
    List<Vector> columns = new ArrayList<>(generateChunk().columns());
    List<String> texts = new ArrayList<>();
    while (texts.size() < CHUNK_ROWS) {
      StringBuilder text = new StringBuilder();
      for (int count = random.nextInt(16); count > 0; count--) {
        // A character this rare has no symbol.
        text.append(
            random.nextInt(200) == 0
                ? Character.toString(random.nextInt(0x100, 0x800))
                : words.get(random.nextInt(words.size())));
      }
      texts.add(random.nextInt(20) == 0 ? null : text.toString());
    }
    columns.set(3, VectorBuilder.buildVector(DataType.TEXT, texts));
    addSegment(List.of(new Batch(CHUNK_ROWS, columns)));
    assertThat(
            Iterables.getOnlyElement(segments.values()).openColumn(0, 3, DataType.TEXT).toString())
        .contains("symbols");
    ScanOutput.Groups output =
        new ScanOutput.Groups(List.of(NUMBER, COLUMNS.get(1)), List.of(createAggregate("count")));
    for (int iteration = 0; iteration < 100; iteration++) {
      String text = Objects.toString(texts.get(random.nextInt(CHUNK_ROWS))) + "a";
      int start = random.nextInt(text.length());
      String substring =
          text.substring(start, Math.min(text.length(), start + 1 + random.nextInt(40)));
      Expression predicate = createCall("like", COLUMNS.get(3), "%" + substring + "%");
      assertSameRows(
          mergeGroups(output, scanRepeatedly(predicate, output, true, REPEAT_COUNT)),
          countGroups(NUMBER, COLUMNS.get(1), predicate),
          substring);
    }
  }

  /** Chunks often have the codes of the one before, so that mappings are reused too. */
  private Batch generateChunk() {
    long firstNumber = 600L * random.nextInt(4);
    long firstSmall = random.nextInt(2);
    int firstText = random.nextInt(2);
    boolean hasNulls = random.nextInt(4) == 0;
    long firstTime = 3_600_000_000L * random.nextInt(2);
    List<IntFunction<Object>> generators =
        List.of(
            _ -> firstNumber + random.nextInt(600),
            row -> (hasNulls && row % 9 == 0) ? null : (Object) (firstSmall + random.nextInt(3)),
            _ -> 0.0,
            row -> (hasNulls && row % 7 == 0) ? null : "t" + (firstText + random.nextInt(4)),
            _ -> firstTime + random.nextLong(7_200_000_000L));
    List<Vector> columns = new ArrayList<>();
    for (IntFunction<Object> generator : generators) {
      columns.add(
          VectorBuilder.buildVector(
              TYPES.get(columns.size()),
              IntStream.range(0, CHUNK_ROWS).mapToObj(generator).toList()));
    }
    return new Batch(CHUNK_ROWS, columns);
  }

  private List<List<Object>> countGroups(
      Expression firstKey, Expression secondKey, Expression predicate) {
    Map<List<Object>, Long> counts = new HashMap<>();
    for (Batch chunk : chunks) {
      Vector first = ExpressionEvaluator.evaluate(firstKey, chunk::getColumn, CHUNK_ROWS);
      Vector second = ExpressionEvaluator.evaluate(secondKey, chunk::getColumn, CHUNK_ROWS);
      Vector matches = ExpressionEvaluator.evaluate(predicate, chunk::getColumn, CHUNK_ROWS);
      for (int row = 0; row < CHUNK_ROWS; row++) {
        if (matches.getValue(row) instanceof Long isMatch && isMatch == 1) {
          counts.merge(
              Arrays.asList(first.getValue(row), second.getValue(row)),
              (long) REPEAT_COUNT,
              Long::sum);
        }
      }
    }
    List<List<Object>> rows = new ArrayList<>();
    counts.forEach((key, count) -> rows.add(Arrays.asList(key.get(0), key.get(1), count)));
    return rows;
  }
}
