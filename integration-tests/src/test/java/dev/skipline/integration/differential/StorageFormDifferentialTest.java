package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.function.FunctionDefinition;
import dev.skipline.core.function.FunctionRegistry;
import dev.skipline.core.type.TypeKind;
import dev.skipline.integration.differential.DifferentialSession.Mode;
import dev.skipline.integration.differential.StorageFormTable.ValueRange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.core.Oid;

/**
 * Applies functions and operators to every storage form of numbers and times, and uses each call as
 * a key, in filters and in aggregates. A rewrite or kernel must not assume one representation.
 */
class StorageFormDifferentialTest extends DifferentialTestBase {
  private static final List<String> INTEGERS = List.of("i16", "i32", "i64");

  /** The columns, then values whose precision is too long for a column or whose scale varies. */
  private static final List<String> DECIMALS =
      List.of(
          "n6_2",
          "n5_5",
          "n15_0",
          "n18_4",
          "n18_18",
          "n19_0",
          "n19_4",
          "n20_10",
          "n30_30",
          "n38_6",
          "n6_2::numeric(25, 1)",
          "n19_4::numeric(17, 1)",
          "n20_10::numeric",
          "coalesce(n6_2, 0)",
          "coalesce(n19_4, 0)",
          "greatest(n6_2, n20_10)",
          "(n18_4 / 3)",
          "extract(epoch FROM instant)");

  private static final List<String> FLOATS = List.of("f32", "f64");
  private static final List<String> NUMBERS =
      Stream.of(INTEGERS, DECIMALS, FLOATS).flatMap(List::stream).toList();
  private static final List<String> TIMES = List.of("day", "local", "instant", "clock");
  private static final List<String> INTERVALS = List.of("(instant - local)", "clock::interval");

  /** Calls that have no overloads. {@code @} is the operand, and {@code #} another of its type. */
  private static final List<String> GENERIC_CALLS =
      List.of(
          "@",
          "@ = #",
          "@ <> #",
          "@ < #",
          "@ >= #",
          "@ IS DISTINCT FROM #",
          "@ IN (#, #)",
          "@ = ANY (ARRAY[#, #])",
          "coalesce(@, #)",
          "nullif(@, #)",
          "greatest(@, #)",
          "least(#, @)",
          "CASE WHEN @ < # THEN @ ELSE # END",
          "(ARRAY[#, @])[2]",
          "@::text");

  private static final List<String> ARITHMETIC_CALLS =
      List.of(
          "@ + #",
          "# - @",
          "@ * #",
          "@ / #",
          "# / @",
          "@ % #",
          "@::smallint",
          "@::bigint",
          "@::numeric(12, 1)",
          "@::numeric(24, 3)",
          "@::numeric",
          "@::real",
          "@::double precision",
          "floor(@ / #)",
          "floor(@ / 2.5)",
          "floor(-@ / 7) * 7",
          "floor((@ + 1) / 10)",
          "ceil(@ / 10)",
          "round(@ / 10, 1)",
          "trunc(@ * 1.5)::bigint",
          "to_timestamp(floor(@ / 60) * 60)");

  private static final List<String> TIME_CALLS =
      List.of(
          "@::date",
          "@::timestamp",
          "@::timestamptz",
          "@::time",
          "floor(extract(epoch FROM @) / 900)",
          "floor(date_part('epoch', @) / 900) * 900");

  /** PostgreSQL does not always round the last digit of these correctly. */
  private static final Set<String> TRANSCENDENTAL_FUNCTIONS =
      Set.of("cbrt ln log exp sin cos tan asin acos atan atan2 power".split(" "));

  private final RandomSource random = new RandomSource(SEED, 1);
  private int comparedCount;
  private int refusalCount;

  @BeforeAll
  static void createTables() throws Exception {
    RandomSource random = new RandomSource(SEED, 0);
    try (DifferentialSession session = openSession()) {
      for (ValueRange range : ValueRange.values()) {
        new StorageFormTable(random, range).createTable(session);
      }
    }
  }

  @Test
  void flooredQuotientsOfEveryFormMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String operand : NUMBERS) {
        compareCall(session, "floor(" + operand + " / 10)", false);
      }
    }
    assertThat(comparedCount).isEqualTo(NUMBERS.size());
  }

  @Test
  void squareRootsNearTiesMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.compareRows(
          "SELECT sqrt(round(1 - power(0.1::numeric(40, 39), n), n)) FROM generate_series(1, 38) n");
    }
  }

  @Test
  void operatorsAndCastsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      compareTemplates(session, GENERIC_CALLS, NUMBERS);
      compareTemplates(session, ARITHMETIC_CALLS, NUMBERS);
      session.setTimeZone("America/New_York");
      compareTemplates(session, GENERIC_CALLS, TIMES);
      compareTemplates(session, TIME_CALLS, TIMES);
    }
    assertThat(refusalCount).isLessThan(comparedCount / 10);
  }

  @Test
  void registeredFunctionsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.setTimeZone("America/New_York");
      for (FunctionDefinition overload : FunctionRegistry.listOverloads()) {
        for (int index = 0; index < overload.parameters().size(); index++) {
          List<String> operands = listOperands(overload.parameters().get(index));
          // String functions have their own tests, and a large count would exhaust memory.
          if (operands.isEmpty()
              || (overload.parameters().getFirst() == TypeKind.TEXT
                  && overload.parameters().get(index).isInteger())) {
            continue;
          }
          for (String operand : drawOperands(operands)) {
            compareCall(
                session,
                createCall(overload, index, operand),
                TRANSCENDENTAL_FUNCTIONS.contains(overload.name()));
          }
        }
      }
    }
    assertThat(refusalCount).isLessThan(comparedCount / 10);
  }

  @Test
  void joinsAndSetOperationsOfTwoFormsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String left : NUMBERS) {
        for (String right : drawOperands(NUMBERS)) {
          String template =
              random.chooseOne(
                  "SELECT x AS key, count(*), sum(floor(y / 10))::int FROM @ a JOIN # b ON x = y WHERE x > 0.5 GROUP BY 1",
                  "SELECT x AS key, count(y) FROM @ a LEFT JOIN # b ON floor(x / 10) = y GROUP BY 1",
                  "SELECT count(*) FROM @ a JOIN # b ON x >= y AND x < y + 1",
                  "SELECT count(*) FROM @ a WHERE x IN (SELECT y FROM # b)",
                  "SELECT x AS key FROM @ a UNION SELECT y FROM # b");
          String table = ValueRange.SIGNED.getTableName();
          compareQuery(
              session,
              template
                  .replace("@", "(SELECT %s AS x FROM %s)".formatted(left, table))
                  .replace("#", "(SELECT %s AS y FROM %s)".formatted(right, table)));
        }
      }
    }
  }

  private void compareTemplates(
      DifferentialSession session, List<String> templates, List<String> operands) {
    for (String template : templates) {
      for (String operand : drawOperands(operands)) {
        String call = template.replace("@", operand);
        while (call.contains("#")) {
          String constant =
              TIMES.contains(operand)
                  ? "'2024-03-10 03:00'"
                  : random.chooseOne("10", "-3", "0.5", "100.00", "1e20");
          call =
              call.replaceFirst(
                  "#", random.drawBoolean(0.6) ? constant : random.chooseOne(operands));
        }
        compareCall(session, call, false);
      }
    }
  }

  /** Returns a share of {@code operands} that grows with the scale of the test. */
  private List<String> drawOperands(List<String> operands) {
    int count = SCALE * Math.ceilDiv(operands.size(), 12);
    return count >= operands.size()
        ? operands
        : random.drawList(count, count, () -> random.chooseOne(operands));
  }

  private static List<String> listOperands(TypeKind parameter) {
    return switch (parameter) {
      case SMALLINT -> INTEGERS.subList(0, 1);
      case INTEGER -> INTEGERS.subList(0, 2);
      case BIGINT -> INTEGERS;
      case DECIMAL, NUMERIC -> DECIMALS;
      case REAL -> FLOATS;
      case DOUBLE -> NUMBERS;
      case DATE -> List.of("day");
      case TIMESTAMP -> List.of("day", "local");
      case TIMESTAMPTZ -> List.of("instant");
      case TIME -> List.of("clock");
      case INTERVAL -> INTERVALS;
      default -> List.of();
    };
  }

  /** Returns a call whose argument {@code operandIndex} is {@code operand}, among constants. */
  private String createCall(FunctionDefinition overload, int operandIndex, String operand) {
    String name = overload.name();
    List<String> arguments = new ArrayList<>();
    for (TypeKind parameter : overload.parameters()) {
      arguments.add(arguments.size() == operandIndex ? operand : drawConstant(overload, parameter));
    }
    if (Character.isLetter(name.charAt(0))) {
      return "\"%s\"(%s)".formatted(name, String.join(", ", arguments));
    }
    return "%s %s %s"
        .formatted(arguments.size() == 2 ? arguments.getFirst() : "", name, arguments.getLast());
  }

  private String drawConstant(FunctionDefinition overload, TypeKind kind) {
    String text =
        switch (kind) {
          case TEXT ->
              switch (overload.name()) {
                case "timezone", "make_timestamptz" -> "Asia/Kolkata";
                case "to_char" ->
                    overload.parameters().getFirst().isNumeric() ? "S9990D99" : "YYYY-MM-DD HH24";
                case "date_trunc" -> random.chooseOne("hour", "day", "month");
                default -> random.chooseOne("epoch", "year", "day", "second");
              };
          case DATE, TIMESTAMP, TIMESTAMPTZ, TIME -> "2024-03-10 00:30";
          case INTERVAL -> random.chooseOne("15 minutes", "1 day");
          case INET -> "10.1.0.0";
          case SMALLINT, INTEGER, BIGINT -> random.chooseOne("1", "3", "7");
          default -> random.chooseOne("2", "0.5", "10");
        };
    return "'%s'::%s".formatted(text, kind.getSqlName());
  }

  /** Compares the uses of {@code call} on the first table for which both systems compute it. */
  private void compareCall(DifferentialSession session, String call, boolean isTranscendental) {
    boolean isRefused = false;
    for (ValueRange range : ValueRange.values()) {
      String table = range.getTableName();
      String projection = "SELECT %s AS value FROM %s".formatted(call, table);
      QueryOutcome values = session.queryPostgres(projection);
      if (values.error() != null) {
        continue;
      }
      isRefused = isRefused(session, projection);
      if (!isRefused) {
        comparedCount++;
        if (isTranscendental) {
          compareQuery(session, "SELECT *, %s AS approximate FROM %s".formatted(call, table));
        } else {
          compareQuery(session, projection);
          compareUses(session, "(" + call + ")", table, values);
        }
        return;
      }
    }
    refusalCount += isRefused ? 1 : 0;
  }

  /** An internal error is no refusal. */
  private static boolean isRefused(DifferentialSession session, String sql) {
    try {
      session.querySkipline(sql);
      return false;
    } catch (SQLException error) {
      return !error.getSQLState().startsWith("XX");
    }
  }

  private void compareUses(
      DifferentialSession session, String call, String table, QueryOutcome values) {
    List<String> literals =
        values.rows().stream()
            .map(List::getFirst)
            .filter(Objects::nonNull)
            .map(value -> "'" + value + "'")
            .toList();
    if (literals.isEmpty()) {
      return;
    }
    String aggregates =
        switch (values.typeOids().getFirst()) {
          case Oid.BOOL -> "bool_and($), bool_or($)";
          case Oid.INT2, Oid.INT4, Oid.INT8, Oid.NUMERIC ->
              "min($) AS key_min, max($) AS key_max, sum($), avg($)";
          default -> "min($) AS key_min, max($) AS key_max";
        };
    for (String template :
        List.of(
            "SELECT $ AS key, count(*) FROM % WHERE ? GROUP BY 1",
            "SELECT count(DISTINCT $), count(*) FILTER (WHERE ?), count(*) FILTER (WHERE ?), "
                + aggregates
                + " FROM %")) {
      String sql = template.replace("%", table);
      while (sql.contains("?")) {
        String test =
            random.chooseOne("= ", "<> ", "< ", "<= ", "> ", ">= ") + random.chooseOne(literals);
        sql = sql.replaceFirst("\\?", "\\$ " + test);
      }
      compareQuery(session, sql.replace("$", call));
    }
  }

  private static void compareQuery(DifferentialSession session, String sql) {
    session.compareOutcomes(sql, Mode.FULL_SCAN, Mode.UNCACHED);
  }
}
