package dev.skipline.integration.differential;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A table with a column for each storage form of numbers and times. */
final class StorageFormTable {
  /** The values of a table. Fewer functions fail on those of each later constant. */
  enum ValueRange {
    /** Every digit of each type, and NaN and infinities. */
    FULL,
    SIGNED,
    POSITIVE;

    String getTableName() {
      return "forms_" + name().toLowerCase(Locale.ROOT);
    }
  }

  private record Column(String name, String type, Supplier<String> generator) {}

  private static final int ROWS_PER_LOAD = 40;

  private final RandomSource random;
  private final ValueRange range;
  private final List<Column> columns;

  StorageFormTable(RandomSource random, ValueRange range) {
    this.random = random;
    this.range = range;
    columns =
        List.of(
            new Column("i16", "smallint", () -> generateInteger(15)),
            new Column("i32", "integer", () -> generateInteger(31)),
            new Column("i64", "bigint", () -> generateInteger(63)),
            createDecimal(6, 2),
            createDecimal(5, 5),
            createDecimal(15, 0),
            createDecimal(18, 4),
            createDecimal(18, 18),
            createDecimal(19, 0),
            createDecimal(19, 4),
            createDecimal(20, 10),
            createDecimal(30, 30),
            createDecimal(38, 6),
            new Column("f32", "real", this::generateFloat),
            new Column("f64", "double precision", this::generateFloat),
            new Column("day", "date", () -> generateTime().toLocalDate().toString()),
            new Column("local", "timestamp", () -> generateTime().toString()),
            new Column("instant", "timestamptz", () -> generateTime() + "Z"),
            new Column("clock", "time", () -> generateTime().toLocalTime().toString()));
  }

  /** Loads one part of distinct values, and one of repeated rows, which have dictionary codes. */
  void createTable(DifferentialSession session) throws IOException, SQLException {
    String name = range.getTableName();
    session.createTable(
        name,
        columns.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ")),
        "");
    session.loadCsv(name, generateRows(ROWS_PER_LOAD));
    session.loadCsv(name, generateRows(4).repeat(ROWS_PER_LOAD));
  }

  private String generateRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(_ ->
            columns.stream()
                .map(column -> random.drawBoolean(0.1) ? "" : column.generator().get())
                .collect(Collectors.joining(",", "", "\n")))
        .collect(Collectors.joining());
  }

  private Column createDecimal(int precision, int scale) {
    return new Column(
        "n%d_%d".formatted(precision, scale),
        "numeric(%d,%d)".formatted(precision, scale),
        () ->
            new BigDecimal(generateUnscaled(BigInteger.TEN.pow(precision), scale), scale)
                .toPlainString());
  }

  private String generateInteger(int bitCount) {
    return generateUnscaled(BigInteger.ONE.shiftLeft(bitCount), 0).toString();
  }

  /** Half of the values are within one unit of a round number, where bins and roundings change. */
  private BigInteger generateUnscaled(BigInteger typeLimit, int scale) {
    BigInteger limit =
        range == ValueRange.FULL ? typeLimit : typeLimit.min(BigInteger.TEN.pow(scale + 2));
    int digitCount = random.drawInt(Math.max(1, scale - 1), limit.toString().length());
    BigInteger value =
        random.drawBoolean(0.5)
            ? new BigInteger(
                String.join(
                    "",
                    random.drawList(
                        digitCount, digitCount, () -> Integer.toString(random.drawInt(0, 9)))))
            : BigInteger.TEN
                .pow(digitCount - 1)
                .multiply(BigInteger.valueOf(random.drawInt(0, 10)))
                .add(BigInteger.valueOf(random.drawInt(-1, 1)));
    value = value.min(limit.subtract(BigInteger.ONE));
    if (range == ValueRange.POSITIVE) {
      return value.max(BigInteger.ONE);
    }
    return random.drawBoolean(0.4) ? value.negate() : value;
  }

  private String generateFloat() {
    if (range == ValueRange.FULL && random.drawBoolean(0.3)) {
      return random.chooseOne("NaN", "Infinity", "-Infinity", "-0", "0", "3e38", "1e-38");
    }
    return new BigDecimal(generateUnscaled(BigInteger.TEN.pow(17), 1), 1).toPlainString();
  }

  private LocalDateTime generateTime() {
    LocalDateTime origin =
        range == ValueRange.FULL && random.drawBoolean(0.5)
            ? LocalDateTime.of(random.chooseOne(List.of(1970, 2000, 1901, 2300)), 1, 1, 0, 0)
            : LocalDateTime.of(2024, 3, 10, 0, 0);
    return origin
        .plus(
            random.drawInt(-40, 40),
            random.chooseOne(List.of(ChronoUnit.MINUTES, ChronoUnit.HOURS, ChronoUnit.DAYS)))
        .plus(random.drawInt(-1, 1), ChronoUnit.MICROS);
  }
}
