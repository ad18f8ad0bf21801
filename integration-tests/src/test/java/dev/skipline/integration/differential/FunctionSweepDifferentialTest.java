package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.function.FunctionDefinition;
import dev.skipline.core.function.FunctionRegistry;
import dev.skipline.core.type.TypeKind;
import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Calls every registered function and cast of numbers and text with extreme and random arguments. A
 * call gives PostgreSQL's value or fails, and few fail where PostgreSQL succeeds.
 */
class FunctionSweepDifferentialTest extends DifferentialTestBase {
  private static final int CALLS_PER_OVERLOAD = 15 * SCALE;

  /** PostgreSQL 15 overflows in these calls, and returns a meaningless value. */
  private static final Pattern OVERFLOWING_CALL =
      Pattern.compile("(?s)\"right\".*'-2147483648'|\"width_bucket\".*e308");

  /** PostgreSQL takes these from the C library, whose last digit differs between platforms. */
  private static final Set<String> TRANSCENDENTAL_FUNCTIONS =
      Set.of("cbrt ln log exp sin cos tan asin acos atan atan2 power".split(" "));

  /** Other tests compare these with arguments that they mostly accept. */
  private static final Set<String> EXCLUDED_FUNCTIONS =
      Set.of("to_char", "to_date", "to_timestamp", "ilike");

  private static final List<TypeKind> KINDS =
      Stream.of(TypeKind.values())
          .filter(kind -> kind.isNumeric() || kind == TypeKind.TEXT || kind == TypeKind.BOOLEAN)
          // Only a column has this kind.
          .filter(kind -> kind != TypeKind.WIDE_DECIMAL)
          .toList();
  private static final List<String> NUMBERS =
      List.of(
          "0 -0 1 -1 2 3 10 0.5 -0.5 1.5 2.5 -2.5 0.1 0.99999999 1.00000001 100.000 1e15 1e16 1e-5 1e-30 1e30 32767.5 2147483647.5 -2147483648.5 9223372036854775807 9007199254740993 0.49999999999999994 1e38"
              .split(" "));
  private static final List<String> TEXTS =
      List.of(
          "",
          " ",
          "a",
          "ab",
          "aba",
          "a,b,,c",
          ",",
          "  a b ",
          "É",
          "é😀ß",
          "ǅx y_z",
          "\\",
          "%",
          "a%_",
          "\n",
          " 12 ",
          "+1",
          "-0",
          "1e3",
          "1e400",
          "1e-400",
          ".5",
          "5.",
          "1_0",
          "0x1f",
          "1f",
          "1d",
          "NaN",
          "-inf",
          "Infinity",
          "t",
          "TRU",
          "off",
          "o",
          "2147483648",
          "１");

  private final RandomSource random = new RandomSource(SEED, 0);
  private int callCount;
  private int refusalCount;

  @Test
  void functionsAgreeOrRefuse() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (FunctionDefinition overload : FunctionRegistry.listOverloads()) {
        if (KINDS.containsAll(overload.parameters())
            && !EXCLUDED_FUNCTIONS.contains(overload.name())
            && !overload.name().startsWith("make_")) {
          for (int call = 0; call < CALLS_PER_OVERLOAD; call++) {
            compareOverload(session, overload);
          }
        }
      }
    }
    assertThat(refusalCount).isLessThan(callCount / 30);
  }

  @Test
  void valuesOnBucketBoundsAgree() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.compareRows(
          "SELECT n, width_bucket(n::float8, 0, 100, 100) AS ascending, width_bucket(n::float8, 100, 0, 100) AS descending, width_bucket(n / 10::float8, 0, 7, 70) AS fractional FROM generate_series(-1, 101) n");
    }
  }

  @Test
  void castsAgreeOrRefuse() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (TypeKind source : KINDS) {
        for (TypeKind target : KINDS) {
          for (int call = 0; call < CALLS_PER_OVERLOAD; call++) {
            compareCall(session, generateValue(source) + "::" + generateType(target), "exact");
          }
        }
      }
    }
    assertThat(refusalCount).isLessThan(callCount / 20);
  }

  private void compareOverload(DifferentialSession session, FunctionDefinition overload) {
    String name = overload.name();
    List<String> arguments = overload.parameters().stream().map(this::generateValue).toList();
    String call;
    if (Character.isLetter(name.charAt(0))) {
      call = "\"" + name + "\"(" + String.join(", ", arguments) + ")";
    } else {
      call =
          (arguments.size() == 2 ? arguments.getFirst() : "")
              + " "
              + name
              + " "
              + arguments.getLast();
    }
    boolean isApproximate =
        TRANSCENDENTAL_FUNCTIONS.contains(name) && overload.parameters().contains(TypeKind.DOUBLE);
    if (!OVERFLOWING_CALL.matcher(call).find()) {
      compareCall(session, call, isApproximate ? "approximate" : "exact");
    }
  }

  private void compareCall(DifferentialSession session, String call, String alias) {
    String sql = "SELECT " + call + " AS " + alias;
    callCount++;
    try {
      session.querySkipline(sql);
    } catch (SQLException error) {
      assertThat(error.getSQLState()).as(sql).isNotIn("XX000", "42883", "42601");
      refusalCount += session.queryPostgres(sql).error() == null ? 1 : 0;
      return;
    }
    session.compareOutcomes(sql, Mode.UNCACHED);
  }

  private String generateType(TypeKind kind) {
    return switch (kind) {
      case DECIMAL -> "numeric(18," + random.drawInt(0, 9) + ")";
      case TEXT -> random.drawBoolean(0.8) ? "text" : "varchar(3)";
      default -> kind.getSqlName();
    };
  }

  private String generateValue(TypeKind kind) {
    String text =
        switch (kind) {
          case BOOLEAN -> random.drawBoolean(0.5) ? "t" : "f";
          case SMALLINT -> generateInteger(15);
          case INTEGER -> generateInteger(31);
          case BIGINT -> generateInteger(63);
          case DECIMAL -> generateDecimal(9, 0, 9);
          case NUMERIC ->
              random.drawBoolean(0.5) ? random.chooseOne(NUMBERS) : generateDecimal(25, -5, 30);
          case REAL, DOUBLE -> generateFloat(kind);
          default -> random.chooseOne(TEXTS);
        };
    return "'" + text + "'::" + generateType(kind);
  }

  private String generateInteger(int bitCount) {
    BigInteger limit = BigInteger.ONE.shiftLeft(bitCount);
    return switch (random.drawInt(0, 9)) {
      case 0 -> limit.negate().toString();
      case 1 -> limit.subtract(BigInteger.ONE).toString();
      case 2, 3 -> new BigInteger(generateDigits(20)).remainder(limit).toString();
      default -> Integer.toString(random.drawInt(-3, 6));
    };
  }

  private String generateFloat(TypeKind kind) {
    List<String> extremes =
        kind == TypeKind.REAL
            ? List.of("3.4028235e38", "1e-45")
            : List.of("1.7976931348623157e308", "-1e308", "5e-324");
    return switch (random.drawInt(0, 9)) {
      case 0 -> random.chooseOne(List.of("NaN", "Infinity", "-Infinity"));
      case 1 -> random.chooseOne(extremes);
      case 2, 3, 4, 5 -> random.chooseOne(NUMBERS);
      default -> generateDecimal(17, -5, 20);
    };
  }

  private String generateDecimal(int maxDigitCount, int minScale, int maxScale) {
    return new BigDecimal(
            new BigInteger(generateDigits(maxDigitCount)), random.drawInt(minScale, maxScale))
        .toPlainString();
  }

  private String generateDigits(int maxCount) {
    return (random.drawBoolean(0.3) ? "-" : "")
        + String.join(
            "", random.drawList(1, maxCount, () -> Integer.toString(random.drawInt(0, 9))));
  }
}
