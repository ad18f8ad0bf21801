package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A conjunct raises no error for a row that an earlier one excludes, unlike in PostgreSQL. */
class ConjunctOrderTest {
  private static TestCluster cluster;

  @BeforeAll
  static void loadTables() throws Exception {
    cluster = TestCluster.startWithSingleMember(1, 1);
    cluster.executeSql("CREATE TABLE readings (id integer, samples integer)");
    cluster.executeSql("CREATE TABLE valid (id integer)");
    cluster.copyCsv("readings", "1,5\n2,4\n3,0\n");
    cluster.copyCsv("valid", "1\n2\n");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "readings r WHERE EXISTS (SELECT FROM valid v WHERE v.id = r.id)",
        "readings r WHERE (SELECT v.id FROM valid v WHERE v.id >= r.id LIMIT 1) IS NOT NULL",
        "readings WHERE id IN (SELECT id FROM valid)",
        "readings WHERE id + random() < 3",
        "readings r LEFT JOIN valid v ON v.id = r.id WHERE coalesce(v.id, 0) + r.samples > 0",
        "readings r, valid v WHERE v.id = r.id",
        "readings r JOIN readings s(n, m) ON n = id WHERE EXISTS (SELECT FROM valid v WHERE v.id = n)",
        "(SELECT samples, sum(id) OVER (PARTITION BY samples) AS total FROM readings) w WHERE total < 3",
        "(SELECT samples, sum(id) AS total FROM readings GROUP BY 1) g WHERE total < 3",
        "readings r WHERE EXISTS (SELECT FROM valid v WHERE v.id = r.id) AND 9 / samples IN (TABLE valid)",
        "readings r GROUP BY id, samples HAVING EXISTS (SELECT FROM valid v WHERE v.id = r.id)",
        "readings GROUP BY samples HAVING sum(id) < 3"
      })
  void earlierConjunctGuardsDivision(String guardedRows) {
    assertDivisionIsGuarded(guardedRows);
  }

  @Test
  @ExpectedFailure("B3")
  void joinConditionGuardsDivision() {
    assertDivisionIsGuarded("readings r JOIN valid v ON v.id = r.id AND v.id + r.samples > 0");
  }

  @Test
  void laterConjunctOfKeyStillGuardsAggregate() {
    assertDivisionIsGuarded(
        "readings GROUP BY samples HAVING sum(id / samples) >= 0 AND samples + 1 > 1");
  }

  private static void assertDivisionIsGuarded(String guardedRows) {
    String sql = "SELECT samples FROM " + guardedRows + " AND 100 / samples > 1";
    assertThat(assertDoesNotThrow(() -> cluster.queryRows(sql)))
        .containsExactlyInAnyOrder("4", "5");
  }
}
