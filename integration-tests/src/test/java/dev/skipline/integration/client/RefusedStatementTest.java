package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.ExpectedFailure;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Valid statements that are still refused. Each test states the correct result. */
class RefusedStatementTest {
  @Test
  @ExpectedFailure("K23")
  void streamsALateralUnnestOfManyOuterRows() throws Exception {
    assertResult(
        "SELECT count(*) FROM generate_series(1, 2000000) n, unnest(ARRAY[n, -n]) m", "4000000");
  }

  @Test
  @ExpectedFailure("K31")
  void passesAnOuterAggregateToASubquery() throws Exception {
    assertResult(
        "SELECT (SELECT label FROM numbers WHERE id = max(n.bucket)) FROM numbers n", "row 9");
  }

  @Test
  @ExpectedFailure("K31")
  void groupsByASetReturningFunction() throws Exception {
    assertResult(
        "SELECT unnest(ARRAY[id, bucket]), count(*) FROM numbers WHERE id = 3 GROUP BY 1", "3|2");
  }

  @Test
  @ExpectedFailure("K31")
  void interpolatesAPercentileOfIntervals() throws Exception {
    assertResult(
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id * interval '1 minute') FROM numbers WHERE id < 2",
        "00:00:30");
  }

  private static void assertResult(String sql, String expectedRow) throws Exception {
    try {
      assertThat(SharedCluster.getCluster().queryRows(sql)).containsExactly(expectedRow);
    } catch (SQLException failure) {
      throw new AssertionError("refused with SQLSTATE " + failure.getSQLState(), failure);
    }
  }
}
