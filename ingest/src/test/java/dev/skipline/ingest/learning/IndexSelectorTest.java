package dev.skipline.ingest.learning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.learning.CandidateSource.Candidate;
import dev.skipline.ingest.learning.IndexSelector.Coverage;
import dev.skipline.ingest.learning.IndexSelector.Demand;
import dev.skipline.planner.access.WorkloadLog;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexSelectorTest {
  private static final long DAY_ROWS = 1_000_000;
  private static final long[] ROW_COUNTS =
      WorkloadLog.DAY_COUNTS.stream()
          .mapToLong(dayCount -> DAY_ROWS * Math.min(dayCount, 400))
          .toArray();
  private static final int KEY = 1;
  private static final double ANY_SIZE = 1e15;
  private static final Coverage LOCATOR = new Coverage(Set.of(KEY), LearnedProjection.ALL_DAYS);

  @Test
  void locatorCoversTheDaysThatLookupsRead() {
    assertThat(selectIndex(List.of(), ANY_SIZE, createDemand(100, 8)).dayCount()).isEqualTo(8);
    assertThat(selectIndex(List.of(), ANY_SIZE, createDemand(100, 400)).dayCount())
        .isEqualTo(LearnedProjection.ALL_DAYS);
    assertThat(selectIndex(List.of(), ANY_SIZE, createDemand(1, 400))).isNull();
    assertThat(selectIndex(List.of(LOCATOR), ANY_SIZE, createDemand(100, 400))).isNull();
  }

  @Test
  void smallBudgetCoversOnlyTheNewestDays() {
    assertThat(selectIndex(List.of(), 10 * 10 * DAY_ROWS, createDemand(100, 400)).dayCount())
        .isEqualTo(8);
  }

  @Test
  void fullBudgetStillProposesALocator() {
    List<Demand> demands = List.of(createDemand(100, 400), createDemand(100, 400, 2, 3));

    Candidate candidate =
        new IndexSelector(KEY, demands, List.of(), _ -> 2, 8.5)
            .selectIndex(ROW_COUNTS, ANY_SIZE, 0, 1000);

    assertThat(((Projection.Index) candidate.projection()).includedColumnIds()).isEmpty();
    assertThat(candidate.dayCount()).isEqualTo(LearnedProjection.ALL_DAYS);
  }

  @Test
  void includesTheColumnsOfFrequentLookupsWhileTheyFit() {
    Demand[] demands = {
      createDemand(100, 400),
      createDemand(100, 400, 2, 3),
      createDemand(50, 400, 3, 4),
      createDemand(0.1, 400, 5, 6, 7, 8)
    };

    Candidate wide = selectIndex(List.of(LOCATOR), ANY_SIZE, demands);
    Candidate narrow = selectIndex(List.of(LOCATOR), 15 * 400 * DAY_ROWS, demands);

    assertThat(((Projection.Index) wide.projection()).includedColumnIds()).containsExactly(2, 3, 4);
    assertThat(wide.savedRows()).isEqualTo(150.0 * 400 * DAY_ROWS);
    assertThat(((Projection.Index) narrow.projection()).includedColumnIds()).containsExactly(2, 3);
    assertThat(
            selectIndex(
                List.of(new Coverage(Set.of(KEY, 2, 3, 4), LearnedProjection.ALL_DAYS)),
                ANY_SIZE,
                demands))
        .isNull();
  }

  /** A locator takes 10 bytes a row, and each included column 2. */
  private static Candidate selectIndex(
      List<Coverage> existing, double maxBytes, Demand... demands) {
    return new IndexSelector(KEY, List.of(demands), existing, _ -> 2, 8.5)
        .selectIndex(ROW_COUNTS, maxBytes, maxBytes, 1000);
  }

  /** Returns lookups that have cost {@code scanCount} scans of the newest {@code dayCount} days. */
  private static Demand createDemand(double scanCount, int dayCount, Integer... columnIds) {
    double[] costs = new double[ROW_COUNTS.length];
    Arrays.setAll(
        costs,
        ageClass ->
            scanCount
                * Math.max(
                    0,
                    Math.min(ROW_COUNTS[ageClass], dayCount * DAY_ROWS)
                        - (ageClass == 0 ? 0 : ROW_COUNTS[ageClass - 1])));
    return new Demand(List.of(columnIds), costs);
  }
}
