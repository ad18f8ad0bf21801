package dev.skipline.ingest.learning;

/**
 * Sums what a rollup saves, without what it saves its {@link LearningPolicy#BURST_QUERY_COUNT}
 * costliest queries. Query costs have a heavy tail, so a search for the greatest plain sum finds
 * the rollup that fits one past burst and no later query.
 */
final class RecurringSaving {
  /** The costliest entries by saving per query, descending. */
  private final double[] querySavings = new double[LearningPolicy.BURST_QUERY_COUNT];

  private final double[] queryCounts = new double[LearningPolicy.BURST_QUERY_COUNT];
  private double savedRows;

  /** Adds {@code queryCount} queries that save {@code rows} together. A decayed query is one. */
  void addQueries(double queryCount, double rows) {
    savedRows += rows;
    double count = Math.max(1, queryCount);
    double querySaving = rows / count;
    for (int index = querySavings.length - 1;
        index >= 0 && querySaving > querySavings[index];
        index--) {
      if (index + 1 < querySavings.length) {
        querySavings[index + 1] = querySavings[index];
        queryCounts[index + 1] = queryCounts[index];
      }
      querySavings[index] = querySaving;
      queryCounts[index] = count;
    }
  }

  double getSavedRows() {
    double burstRows = 0;
    double remainingCount = LearningPolicy.BURST_QUERY_COUNT;
    for (int index = 0; index < querySavings.length; index++) {
      double count = Math.min(remainingCount, queryCounts[index]);
      burstRows += count * querySavings[index];
      remainingCount -= count;
    }
    // Less than a row passes no threshold, but directs a search that has reached few queries.
    return Math.max(savedRows - burstRows, 1e-13 * savedRows);
  }
}
