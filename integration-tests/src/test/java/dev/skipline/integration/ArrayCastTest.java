package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cast to an array type applies the modifiers of the element type to each element. */
class ArrayCastTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '{1.005,NULL,2}'::numeric(30,2)[]                 | {1.01,NULL,2.00}
          '{1.005,NULL,2}'::numeric(18,2)[]                 | {1.01,NULL,2.00}
          literal::numeric(30,2)[]                          | {1.01}
          ARRAY[amount]::numeric(30,2)[]                    | {1.01}
          ARRAY[amount::text]::numeric(50,2)[]              | {1.01}
          ARRAY[1]::numeric(30,2)[]                         | {1.00}
          1.01 = ANY(literal::numeric(30,2)[])              | t
          amount = ANY(literal::numeric(30,2)[])            | f
          '{abc,NULL,d}'::varchar(2)[]                      | {ab,NULL,d}
          literal::varchar(3)[]                             | {1.0}
          ARRAY[amount]::varchar(3)[]                       | {1.0}
          ARRAY[DATE '2026-01-02']::varchar(4)[]            | {2026}
          '{1.23456789}'::float(10)[]                       | {1.2345679}
          """)
  void arrayCastAppliesElementModifiers(String expression, String expected) throws Exception {
    assertThat(
            cluster.queryRows(
                "SELECT " + expression + " FROM (VALUES ('{1.005}', 1.005)) v(literal, amount)"))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          100        | numeric(30,28) | 22003
          100        | numeric(4,2)   | 22003
          abc        | char(2)        | 0A000
          01:02:03.5 | time(0)        | 0A000
          2026-01-02 | timestamp(0)   | 0A000
          2026-01-02 | timestamptz(0) | 0A000
          """)
  void arrayCastRejectsOverflowAndUnsupportedModifiers(
      String element, String type, String expectedState) {
    assertThatCode(() -> cluster.queryRows("SELECT '{" + element + "}'::" + type + "[]"))
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getSQLState()).isEqualTo(expectedState));
  }
}
