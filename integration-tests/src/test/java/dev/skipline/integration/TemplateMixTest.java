package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.benchmark.mix.MixKind;
import dev.skipline.benchmark.mix.SqlTemplate;
import dev.skipline.benchmark.mix.TemplateMix;
import dev.skipline.benchmark.mix.TemplateSet;
import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.shape.Suites;
import dev.skipline.benchmark.verify.DuckDbOracle;
import dev.skipline.benchmark.verify.TextAnswers;
import dev.skipline.benchmark.workload.MixQuery;
import dev.skipline.benchmark.workload.QueryClass;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The mixes that are written as SQL templates, and the shapes, with DuckDB as the oracle. */
class TemplateMixTest {
  private static final Dataset DATASET = new Dataset(1, 120, 1500, LocalDate.of(2026, 10, 1));
  private static final String DATASET_OPTIONS = " --columns=120 --rows-per-load=1500";
  private static final int LOAD_COUNT = 40;

  private static TestCluster cluster;

  @BeforeAll
  static void loadCallRecords() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
    runCommand("generate --create-schema --dimension-tables --load --loads=" + LOAD_COUNT)
        .assertSuccess();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void answersEveryTemplateLikeDuckDb() throws Exception {
    List<MixQuery> queries = new ArrayList<>();
    for (MixKind kind : MixKind.listTemplateKinds()) {
      TemplateMix mix = TemplateMix.create(kind, TemplateSet.ALL, DATASET, 1);
      assertThat(mix.templates().size())
          .isEqualTo(SqlTemplate.readTemplates(kind.toString(), TemplateSet.ALL).size());
      for (SqlTemplate template : mix.templates()) {
        for (int index = 0; index < 3; index++) {
          queries.add(mix.createInstance(template, index, LOAD_COUNT));
        }
      }
    }
    assertEqualAnswers(queries);
  }

  @Test
  void answersTheSweepAndTheRelationalAndRandomShapesLikeDuckDb() throws Exception {
    assertEqualAnswers(
        Suites.listShapes(DATASET, LOAD_COUNT, TemplateSet.TUNING, 1).stream()
            .filter(shape ->
                List.of("sweep", "relational", "random", "derived").contains(shape.getSuiteName()))
            .map(shape ->
                new MixQuery(
                    QueryClass.LONG,
                    shape.label(),
                    shape.queries().getFirst(),
                    GeneratedRowFilter.ALL_ROWS,
                    null))
            .toList());
  }

  @Test
  void verifiesAMixOnAMinimalSchemaWhileLoadsCommit() throws Exception {
    String bench =
        "bench --table=plain --mix history --rate=15 --duration=3 --warmup=0 --connections=4 --load-interval=1 --verify=1000 --query-seed=1";
    runCommand("generate --table=plain --create-schema --minimal-schema --load --loads=4")
        .assertSuccess();
    assertThat(cluster.queryRows("SELECT relname FROM pg_class WHERE relname LIKE 'plain%'"))
        .containsExactly("plain");
    assertThat(runCommand(bench).toString()).contains("requires the table plain_towers");

    runCommand("generate --table=plain --dimension-tables --load --loads=0").assertSuccess();
    assertThat(runCommand(bench).assertSuccess())
        .containsPattern("\\d+ loads committed")
        .containsPattern("Verified \\d\\d+ sampled answers: 0 wrong");
  }

  private static void assertEqualAnswers(List<MixQuery> queries) throws Exception {
    assertThat(queries).isNotEmpty();
    SoftAssertions assertions = new SoftAssertions();
    try (Connection connection = cluster.connect();
        DuckDbOracle oracle = new DuckDbOracle(DATASET)) {
      for (MixQuery query : queries) {
        PortableSql sql = query.sql();
        try {
          var expected = oracle.evaluateQuery(sql, query.inputRows(), LOAD_COUNT);
          var actual = ConnectionPool.executeSql(connection, sql.renderForTable("calls"));
          assertions
              .assertThat(TextAnswers.findDifference(expected, actual, sql.isOrdered()))
              .as(sql.text())
              .isEmpty();
        } catch (SQLException failure) {
          assertions.fail("%s: %s", sql.text(), failure);
        }
      }
    }
    assertions.assertAll();
  }

  private static CommandResult runCommand(String arguments) throws Exception {
    return CommandResult.runSkipline(
        (arguments + DATASET_OPTIONS + " --url=" + cluster.getUrl()).split(" ", -1));
  }
}
