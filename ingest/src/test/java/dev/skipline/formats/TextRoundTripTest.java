package dev.skipline.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Decodes seeded tables whose columns change their cardinality and NULL density midway. */
class TextRoundTripTest {
  private static final TextFormat FORMAT = TextFormat.UTC;
  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.BIGINT,
          DataType.REAL,
          DataType.DOUBLE,
          DataType.ofDecimal(12, 4),
          DataType.DATE,
          DataType.TEXT,
          DataType.TEXT,
          DataType.ofVarchar(40));
  private static final double[] NULL_SHARES = {0, 0, 0.05, 0.95, 1};

  enum Syntax {
    CSV(",", ""),
    DETECTED_CSV(",", ""),
    TEXT("\t", "\\N");

    private final String delimiter;
    private final String nullText;

    Syntax(String delimiter, String nullText) {
      this.delimiter = delimiter;
      this.nullText = nullText;
    }
  }

  /** Returns value number {@code index} of {@code type}, as the server prints it. */
  private static String createValue(DataType type, int index, String alphabet) {
    SplittableRandom random = new SplittableRandom(index);
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    String text =
        switch (type.kind()) {
          case BOOLEAN -> String.valueOf(number < 0);
          case SMALLINT -> String.valueOf((short) number);
          case BIGINT -> String.valueOf(number);
          case DATE -> LocalDate.ofEpochDay((short) number).toString();
          case TEXT ->
              random
                  .ints(random.nextInt(30), 0, alphabet.length())
                  .mapToObj(position -> alphabet.substring(position, position + 1))
                  .collect(Collectors.joining());
          default -> BigDecimal.valueOf(number % 100_000_000, random.nextInt(5)).toPlainString();
        };
    return FORMAT.formatValue(type, FORMAT.parseValue(type, text));
  }

  private static String[] generateColumn(DataType type, int rowCount, SplittableRandom random) {
    String[] values = new String[rowCount];
    String alphabet = random.nextInt(4) == 0 ? "ab,\"é" : "ab";
    for (int row = 0; row < rowCount; ) {
      int distinctCount = 1 << random.nextInt(20);
      double nullShare = NULL_SHARES[random.nextInt(NULL_SHARES.length)];
      for (int end = Math.min(rowCount, row + 1 + random.nextInt(rowCount)); row < end; row++) {
        if (random.nextDouble() >= nullShare) {
          values[row] = createValue(type, random.nextInt(distinctCount), alphabet);
        }
      }
    }
    return values;
  }

  @ParameterizedTest
  @EnumSource
  void decodesEveryValue(Syntax syntax) throws IOException {
    for (int seed = 0; seed < 24; seed++) {
      SplittableRandom random = new SplittableRandom(100L * syntax.name().length() + seed);
      int rowCount = seed % 4 == 0 ? 70_000 : 1 + random.nextInt(1 << random.nextInt(14));
      List<Column> columns =
          InputFixture.createColumns(
              Stream.concat(Stream.of(DataType.INTEGER), TYPES.stream()).toArray(DataType[]::new));
      List<String[]> values =
          TYPES.stream().map(type -> generateColumn(type, rowCount, random)).toList();
      StringBuilder input = new StringBuilder();
      List<String> expected = new ArrayList<>();
      for (int row = 0; row < rowCount; row++) {
        StringJoiner expectedRow = new StringJoiner("|").add(String.valueOf(row));
        input.append(row);
        for (String[] column : values) {
          String value = column[row];
          expectedRow.add(value);
          input.append(syntax.delimiter);
          if (value == null) {
            input.append(syntax.nullText);
          } else if (syntax != Syntax.TEXT && (value.matches("|.*[,\"].*") || row % 101 == 0)) {
            input.append('"').append(value.replace("\"", "\"\"")).append('"');
          } else {
            input.append(value);
          }
        }
        input.append('\n');
        expected.add(expectedRow.toString());
      }
      String[] options =
          switch (syntax) {
            case CSV -> new String[] {"format=csv"};
            case DETECTED_CSV ->
                new String[] {"format=csv", "detect=true", "delimiter=,", "header=false"};
            case TEXT -> new String[0];
          };
      List<String> actual = InputFixture.decodeRows(input.toString(), columns, options);
      assertThat(Arrays.mismatch(actual.toArray(), expected.toArray()))
          .as("first wrong row of seed %d", seed)
          .isEqualTo(-1);
    }
  }
}
