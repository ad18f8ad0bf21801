package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the types of cast targets and of operands that are compared with a subquery. */
class OperandTypeTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void charSubqueryIgnoresTrailingSpacesExceptOfText() throws Exception {
    for (String operand : List.of("'ab  '", "code::varchar", "code")) {
      for (String predicate :
          List.of(
              operand + " IN (SELECT 'ab'::char(4))",
              "(" + operand + " NOT IN (SELECT 'ab'::char(4))) IS FALSE",
              operand + " <= ALL (SELECT 'ab'::char(4))",
              operand + " = (SELECT 'ab'::char(4))",
              "(" + operand + ", 1) IN (SELECT 'ab'::char(4), 1)",
              "((" + operand + ", 1) IN (SELECT 'ab'::char(4), 1)) IS TRUE")) {
        assertThat(
                cluster.queryRows(
                    "SELECT count(*) FROM (VALUES ('ab  '), ('x')) v(code) WHERE " + predicate))
            .as(predicate)
            .containsExactly(
                operand.equals("code") ? "0" : operand.equals("code::varchar") ? "1" : "2");
      }
    }
  }

  @Test
  @ExpectedFailure("N50")
  void charMatchesPaddedVarcharCastInSubquery() throws Exception {
    assertThat(cluster.queryRows("SELECT 'a'::char(4) = (SELECT 'a '::varchar)"))
        .containsExactly("t");
  }

  @Test
  void castAcceptsQuotedCatalogSchema() throws Exception {
    assertThat(cluster.queryRows("SELECT '1'::\"pg_catalog\".\"int4\"")).containsExactly("1");
  }

  @Test
  @ExpectedFailure("N52")
  void viewAcceptsWideNumericSum() throws Exception {
    cluster.executeSql("CREATE TABLE charges (plan int, amount numeric(19,4))");
    assertThatCode(() ->
            cluster.executeSql(
                "CREATE MATERIALIZED VIEW totals AS SELECT plan, sum(amount) FROM charges GROUP BY 1"))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedFailure("N53")
  void aggregatesAcceptDifferentOrders() {
    assertThatCode(() ->
            cluster.queryRows(
                "SELECT array_agg(a ORDER BY b), array_agg(b ORDER BY a) FROM (VALUES (1, 2)) v(a, b)"))
        .doesNotThrowAnyException();
  }
}
