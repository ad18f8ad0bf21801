package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.skipline.integration.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SubqueryGroupKeyTest extends SqlTestBase {
  @Test
  @ExpectedFailure("W20")
  void repeatedSubqueryIsTheGroupKey() {
    String sql =
        "SELECT (SELECT x + 1), count(*) FROM (VALUES (1), (1)) v(x) GROUP BY (SELECT x + 1)";
    assertThat(assertDoesNotThrow(() -> queryRows(sql))).containsExactly("2|2");
  }
}
