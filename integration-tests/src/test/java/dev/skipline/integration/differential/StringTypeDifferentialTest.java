package dev.skipline.integration.differential;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares expressions whose result depends on a type that clients see only as text. */
class StringTypeDifferentialTest extends DifferentialTestBase {
  /** Every string type, and a BPCHAR that keeps the trailing spaces of a VARCHAR. */
  private static final List<String> OPERANDS =
      List.of("c", "v", "t", "t::name", "'a '", "coalesce(missing, v)");

  /** In these forms, {@code @} and {@code #} are operands. */
  private static final List<String> STRING_FORMS =
      List.of(
          "coalesce(@, #)",
          "coalesce(missing, @, #)",
          "CASE WHEN id % 2 = 0 THEN @ ELSE # END",
          "CASE WHEN id % 3 = 0 THEN @ WHEN id % 3 = 1 THEN # END",
          "nullif(@, #)",
          "coalesce(missing, nullif(@, #))",
          "(ARRAY[@, #])[2]",
          "(ARRAY[@] || ARRAY[#])[2]",
          "(array_remove(ARRAY[@, 'b'], #))[1]",
          "lag(coalesce(@), 1, #) OVER (ORDER BY id)",
          "string_agg(coalesce(@, #), '-') OVER (ORDER BY id)",
          "(SELECT k FROM (SELECT @ k, 1 n UNION ALL SELECT #, 2) u WHERE n = 2)",
          "(SELECT k FROM (SELECT c k, 0 n UNION ALL SELECT @, 1 UNION ALL SELECT #, 2) u WHERE n = 1)",
          "(SELECT k FROM (VALUES (@, 1), (#, 2)) u(k, n) WHERE n = 2)",
          "@ || #",
          "replace(@, #, '-')",
          "rpad(@, 5, #)",
          "btrim(@, #)",
          "split_part(@, #, 2)",
          "upper(coalesce(@, #))");

  private static final List<String> OTHER_FORMS =
      List.of(
          "@ = #",
          "@ < #",
          "@ IS DISTINCT FROM #",
          "@ BETWEEN # AND #",
          "@ IN (#, 'b')",
          "@ IN ('a ', current_schema, #)",
          "@ IN ('a '::varchar, 'b'::name, #)",
          "@ = ANY (ARRAY[#])",
          "@ IN (SELECT #)",
          "(@, 1) IN (SELECT #, 1)",
          "CASE @ WHEN # THEN 1 ELSE 0 END",
          "greatest(@, #) = 'a '",
          "least(@, #) = c",
          "array_position(ARRAY[@], #)",
          "v LIKE coalesce(@, #)",
          "strpos(@, #)",
          "starts_with(@, #)",
          "length(coalesce(@, #))");

  private static final List<String> AGGREGATE_FORMS =
      List.of(
          "string_agg(coalesce(@, #), '|' ORDER BY id)",
          "string_agg(CASE WHEN id > 2 THEN @ ELSE # END, '|' ORDER BY id)",
          "string_agg(DISTINCT coalesce(@, #), '|')",
          "count(DISTINCT coalesce(@, #))",
          "count(DISTINCT (coalesce(@, #), 1))",
          "max(coalesce(@, #)) FILTER (WHERE id < 4) = 'a '",
          "mode() WITHIN GROUP (ORDER BY coalesce(@, #)) = 'a '");

  @Test
  void operandsOfEveryStringTypeMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "string_types", "id int, c char(4), v varchar(8), t text, missing char(4)", "");
      session.loadCsv(
          "string_types",
          "1,a,\"a \",\"a \",\n2,a,a,\"a  \",\n3,,\"a \",a,\n4,b,,\"a \",\n5,a,\"b \",,\n");
      for (String form : STRING_FORMS) {
        // The cast shows whether trailing spaces are dropped, and the comparisons show the type.
        compareOperands(
            session, "concat((%1$s)::text, '|', (%1$s) = 'a ', (%1$s) = c)".formatted(form));
      }
      OTHER_FORMS.forEach(form -> compareOperands(session, form));
      AGGREGATE_FORMS.forEach(form -> compareOperands(session, form));
      String nested = "nullif(".repeat(30) + "coalesce(missing, t)" + ", 'b')".repeat(29) + ", v)";
      session.compareRows("SELECT id, " + nested + " IS NULL FROM string_types");
    }
  }

  @Test
  void catalogNamesAndPatternsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable("aliased", "id int", "");
      session.createTable("\"Quoted Alias\"", "id int", "");
      ExpressionGenerator.readResourceLines("string-types.sql", "--").forEach(session::compareRows);
      session.compareOutcomes("SELECT 'absent'::regnamespace", DifferentialSession.Mode.UNCACHED);
    }
  }

  private static void compareOperands(DifferentialSession session, String form) {
    for (String first : OPERANDS) {
      String outputs =
          OPERANDS.stream()
              .map(second -> form.replace("@", first).replace("#", second) + " AS result")
              .collect(Collectors.joining(", "));
      session.compareRows("SELECT " + outputs + " FROM string_types");
    }
  }
}
