package dev.skipline.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.query.CallSchema;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final int LOAD_COUNT = 2160;
  private static final Dataset DATASET = new Dataset(1, 40, 1_000_000, LocalDate.of(2026, 10, 1));
  private static final List<WorkloadQuery> QUERIES =
      IntStream.range(0, 20_000)
          .mapToObj(index -> new Workload(DATASET, 1).createQuery(index, LOAD_COUNT))
          .toList();

  @Test
  void drawsEachClassByItsShare() {
    for (QueryClass queryClass : QueryClass.values()) {
      assertThat(getPercent(_ -> true, query -> query.queryClass() == queryClass))
          .isCloseTo(queryClass.percent(), within(1.0));
    }
  }

  @Test
  void touchesTheLastSevenDaysInFourOfFiveQueries() {
    long weekStart = DATASET.getStartMillis(LOAD_COUNT - 7 * 24);
    assertThat(getPercent(_ -> true, query -> query.query().window().toMillis() > weekStart))
        .isCloseTo(80, within(2.0));
  }

  @Test
  void coversHalfOfTheLongRangeQueriesWithRollups() {
    assertThat(
            getPercent(
                query -> query.queryClass() == QueryClass.LONG_RANGE,
                query ->
                    CallSchema.listRollups(DATASET).stream()
                        .anyMatch(rollup -> rollup.covers(query.query()))))
        .isCloseTo(50, within(4.0));
  }

  private static double getPercent(
      Predicate<WorkloadQuery> population, Predicate<WorkloadQuery> predicate) {
    return QUERIES.stream()
        .filter(population)
        .mapToDouble(query -> predicate.test(query) ? 100 : 0)
        .average()
        .orElseThrow();
  }
}
