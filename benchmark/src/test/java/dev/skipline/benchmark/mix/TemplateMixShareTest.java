package dev.skipline.benchmark.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.workload.MixQuery;
import dev.skipline.benchmark.workload.QueryClass;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TemplateMixShareTest {
  private static final Dataset DATASET = new Dataset(1, 250, 1_000_000, LocalDate.of(2026, 10, 1));
  private static final int QUERY_COUNT = 2000;

  @Test
  void holdsBackHalfOfEachMix() {
    for (MixKind kind : MixKind.listTemplateKinds()) {
      List<SqlTemplate> tuning = SqlTemplate.readTemplates(kind.toString(), TemplateSet.TUNING);
      List<SqlTemplate> all = SqlTemplate.readTemplates(kind.toString(), TemplateSet.ALL);
      assertThat(all)
          .hasSize(2 * tuning.size())
          .extracting(SqlTemplate::name)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TUNING", "HELD_BACK"})
  void repeatsHalfOfTheBiTextsAndFewDrillDownTexts(TemplateSet half) {
    assertThat(getDistinctShare(createQueries(MixKind.BI, half))).isBetween(0.4, 0.55);
    assertThat(getDistinctShare(createQueries(MixKind.DRILL_DOWN, half))).isGreaterThan(0.9);
  }

  @Test
  void keepsTheFiltersOfADrillDownSession() {
    List<MixQuery> queries = createQueries(MixKind.DRILL_DOWN, TemplateSet.TUNING);
    for (int index = 0; index < 7 * 16; index++) {
      String filters =
          queries.get(index).sql().text().replaceAll(".*start_time < '[^']*'(.*) GROUP BY.*", "$1");
      assertThat(queries.get(index + 16).sql().text()).contains(filters);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TUNING", "HELD_BACK"})
  void returnsWholeRowsInOneWideQueryOfSeven(TemplateSet half) {
    long count =
        createQueries(MixKind.WIDE, half).stream()
            .filter(query -> query.sql().text().startsWith("SELECT *"))
            .count();
    assertThat((double) count / QUERY_COUNT).isCloseTo(1.0 / 7, within(0.03));
  }

  @Test
  void derivesTheLatencyLimitFromTheSpanAndScope() {
    long day = Dataset.DAY_MILLIS;
    assertThat(classifyQuery(SqlTemplate.Scope.ALL, day, 1)).isEqualTo(QueryClass.SHORT);
    assertThat(classifyQuery(SqlTemplate.Scope.ALL, day, 2)).isEqualTo(QueryClass.LONG);
    assertThat(classifyQuery(SqlTemplate.Scope.TOWERS, 7 * day, 1)).isEqualTo(QueryClass.SHORT);
    assertThat(classifyQuery(SqlTemplate.Scope.TOWERS, 8 * day, 1)).isEqualTo(QueryClass.LONG);
    assertThat(classifyQuery(SqlTemplate.Scope.KEY, 90 * day, 1)).isEqualTo(QueryClass.SHORT);
  }

  private static QueryClass classifyQuery(SqlTemplate.Scope scope, long millis, int periodCount) {
    return new SqlTemplate(
            "", 1, List.of(millis), SqlTemplate.Placement.SLIDING, scope, periodCount, false, "")
        .classifyQuery(millis);
  }

  private static List<MixQuery> createQueries(MixKind kind, TemplateSet half) {
    TemplateMix mix = TemplateMix.create(kind, half, DATASET, 1);
    return IntStream.range(0, QUERY_COUNT)
        .mapToObj(index -> mix.createMixQuery(index, 2160))
        .toList();
  }

  private static double getDistinctShare(List<MixQuery> queries) {
    return (double) queries.stream().map(MixQuery::sql).distinct().count() / queries.size();
  }
}
