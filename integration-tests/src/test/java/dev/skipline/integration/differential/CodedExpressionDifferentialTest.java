package dev.skipline.integration.differential;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Expressions that are evaluated per combination of codes, or that have such operands. */
class CodedExpressionDifferentialTest extends DifferentialTestBase {
  private static final List<String> EXPRESSIONS =
      List.of(
          "region || '/' || kind",
          "concat_ws('-', kind, region, small)",
          "region < kind",
          "CASE WHEN kind = 'voice' AND region = 'r1' THEN 'a' WHEN small > 2 THEN 'b' END",
          "CASE WHEN small <> 0 AND kind <> 'sms' THEN 100 / small END",
          "CASE WHEN small <> 0 THEN length(region) * 100 / small END",
          "CASE WHEN lower(kind) = 'data' THEN wide % 5 ELSE small END",
          "CASE WHEN region = kind THEN wide % 3 WHEN region LIKE '%2' THEN 7 END",
          "CASE WHEN kind = '12' AND wide > 0 THEN kind::int + small END",
          "CASE WHEN medium < 10 THEN 'a' WHEN medium < 600 THEN 'b' WHEN medium < 900 THEN 'a' END",
          "(medium / 500)::text || upper(region)",
          "medium / 700 + length(kind || region) + wide % 2",
          "to_char(t, 'YYYY-MM-DD HH24')",
          "to_char(t, 'Dy HH12 AM') || region",
          "to_char(t, 'DD HH24 OF')",
          "to_char(t, 'FMMonth DDth, YYYY HH24:MI:SS.MS US')",
          "CASE WHEN medium > 0 THEN 3000 / medium END",
          "length(repeat('x', 3000 / (1520 - medium)))",
          "left(t::text, 15)",
          "extract(hour from t AT TIME ZONE CASE kind WHEN 'sms' THEN 'Asia/Tokyo' ELSE 'UTC' END)");

  @Test
  void keysArgumentsAndFiltersMatchPostgres() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "coded",
          "t timestamptz, region text, kind text, small integer, medium integer, wide bigint",
          "time_column = 't'");
      for (int load = 0; load < 3; load++) {
        session.loadQueryResult(
            "coded",
            """
            SELECT timestamptz '2024-11-03 00:00Z' + n * interval '7 seconds',
              'r' || nullif(abs(hashint4(n)) % (5 + $), 4),
              (ARRAY['voice', 'data', 'sms', '12', 'r1', NULL])[abs(hashint4(-n)) % (6 - $) + 1],
              nullif(hashint4(n * 3) % 4 + $, 5), abs(hashint4(n * 5)) % 1500 + $, hashint4(n * 7)
            FROM generate_series(1, 14000) AS n
            """
                .replace("$", Integer.toString(load)));
      }
      for (String zone : List.of("UTC", "America/St_Johns")) {
        session.setTimeZone(zone);
        for (String expression : EXPRESSIONS) {
          for (String query :
              List.of(
                  "SELECT $, count(*), sum(wide) FROM coded GROUP BY 1",
                  "SELECT $, kind, max(wide) FROM coded WHERE wide % 3 = 0 GROUP BY 1, 2",
                  "SELECT small, count(DISTINCT $), count($) FROM coded GROUP BY 1",
                  "SELECT count(*), sum(wide) FROM coded WHERE length(($)::text) % 2 = 1",
                  "SELECT $, wide FROM coded ORDER BY 1, 2 LIMIT 5")) {
            session.compareRows(query.replace("$", expression));
          }
        }
      }
    }
  }
}
