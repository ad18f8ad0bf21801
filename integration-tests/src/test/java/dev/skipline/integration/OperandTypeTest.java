package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the types of cast targets and of operands that are compared with a subquery. */
class OperandTypeTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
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
  void charMatchesPaddedVarcharCastInSubquery() throws Exception {
    assertThat(cluster.queryRows("SELECT 'a'::char(4) = (SELECT 'a '::varchar)"))
        .containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c IN (SELECT t::varchar)",
        "c >= ALL (SELECT 'a '::varchar)",
        "(c, 1) IN (SELECT 'a '::varchar, 1)",
        "c IN (SELECT 'b'::varchar UNION SELECT t)",
        "c IN (VALUES ('a '::varchar), ('b'))",
        "c NOT IN (SELECT t)",
        "c <> (SELECT max(k) FROM (SELECT v) q(k))",
        "EXISTS (WITH q(k) AS (SELECT 'a '::varchar) SELECT FROM q WHERE (SELECT k = c))",
        "EXISTS (SELECT FROM (SELECT c) p(k) JOIN (SELECT t::varchar) q(k) USING (k))",
        "coalesce(c, 'x') = 'a '",
        "coalesce(c, 'x') <> t",
        "c = coalesce(v, t)",
        "c <> coalesce(t, v)",
        "c = CASE WHEN t > '' THEN t ELSE c END",
        "c IN ('a '::text, 'b'::text)",
        "c NOT IN (t, 'b'::text)",
        "c = ANY (ARRAY[v, 'b'])",
        "nullif(c, t::varchar) IS NULL",
        "nullif(c, t) IS NOT NULL",
        "concat(nullif(v, 'b'::char(2)), '.') = 'a .'",
        "array_position(ARRAY[c], t) = 1",
        "array_position(ARRAY['a '::varchar(3)], c) IS NULL"
      })
  void stringTypeDecidesWhetherTrailingSpacesCount(String predicate) throws Exception {
    String source = " FROM (VALUES ('a'::char(4), 'a '::varchar(3), 'a '::text)) s(c, v, t)";
    assertThat(cluster.queryRows("SELECT " + predicate + source + " WHERE " + predicate))
        .containsExactly("t");
  }

  @Test
  void castAcceptsQuotedCatalogSchema() throws Exception {
    assertThat(cluster.queryRows("SELECT '1'::\"pg_catalog\".\"int4\"")).containsExactly("1");
  }

  @Test
  void viewAcceptsWideNumericSum() throws Exception {
    cluster.executeSql("CREATE TABLE charges (plan int, amount numeric(19,4))");
    assertThatCode(() ->
            cluster.executeSql(
                "CREATE MATERIALIZED VIEW totals AS SELECT plan, sum(amount) FROM charges GROUP BY 1"))
        .doesNotThrowAnyException();
  }
}
