package dev.skipline.integration.differential;

import java.util.List;
import org.junit.jupiter.api.Test;

/** NUMERIC and INTERVAL results on both sides of the limits of 64 and 128 bits. */
class UnboxedValueDifferentialTest extends DifferentialTestBase {
  private static final List<String> EXPRESSIONS =
      List.of(
          "price / nullif(amount, 0)",
          "amount::numeric / nullif(price, 0) / 1024.0",
          "price * amount * 1.2345",
          "price * amount * amount - amount",
          "-abs(price * amount) + amount / 7.0",
          "round(price * 100 / nullif(amount, 0), 2)",
          "trunc(amount / 3.0, 1) + ceil(price / 7) - floor(price / 9)",
          "(price / 7)::numeric(18, 3)",
          "(price / 3)::bigint",
          "CASE WHEN id % 3 = 0 THEN 0 WHEN id % 3 = 1 THEN price * amount END",
          "coalesce(price / nullif(amount, 0), amount, 0.50)",
          "nullif(price * amount, 0)",
          "finish - start",
          "id * interval '1 second' / 7",
          "extract(epoch from finish - start) / 60",
          "id * interval '1.5 seconds'",
          "start + id * interval '7 minutes' + (finish - start) - start");

  @Test
  void valuesScalesAndSumsMatchPostgres() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "unboxed",
          "id integer, size integer, price numeric(18,4), amount bigint, start timestamptz,"
              + " finish timestamptz",
          "");
      for (int size : new int[] {1, 4, 9, 13, 18}) {
        session.loadQueryResult(
            "unboxed",
            """
            SELECT n, $, nullif(hashint4(n)::numeric * hashint4(-n) % 1e$, 3) * 0.0001,
              nullif(hashint4(n * 3)::numeric * hashint4(n * 5) % 1e$, 4),
              timestamptz '2024-03-09 00:00Z' + n * interval '11 minutes',
              timestamptz '2024-03-09 00:00Z' + hashint4(nullif(n, 5)) * interval '$ milliseconds'
            FROM generate_series(1, 400) AS n
            """
                .replace("$", Integer.toString(size)));
      }
      session.setTimeZone("America/New_York");
      for (String expression : EXPRESSIONS) {
        for (String query :
            List.of(
                "SELECT id, size, ($)::text FROM unboxed",
                "SELECT id % 2, sum($)::text, avg($)::text, count($) FROM unboxed GROUP BY 1",
                "SELECT size, sum($)::text, min($), max($) FROM unboxed GROUP BY 1",
                "SELECT count(*), sum(n * n) FROM (SELECT count(*) n FROM unboxed GROUP BY $) g",
                "SELECT size, count(*) FROM unboxed WHERE $ > '2' OR $ = '0' GROUP BY 1")) {
          session.compareRows(query.replace("$", expression));
        }
      }
    }
  }
}
