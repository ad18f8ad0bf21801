package dev.skipline.benchmark.workload;

import java.util.Locale;

/** The classes of the reference mix, and the two of the other mixes. */
public enum QueryClass {
  /** Panels over sliding windows. */
  DASHBOARD(45, 1000),
  /** Tower-range searches and top-N. */
  SEARCH(20, 1000),
  /** Lookups of one subscriber over 1 to 90 days. */
  SUBSCRIBER(12, 1000),
  /** Lookups by an identifier that has no index. */
  IDENTIFIER(6, 1000),
  /** Month and quarter aggregates. */
  LONG_RANGE(7, 10_000),
  /** Filters, string matches, groupings and top-N on any column. */
  AD_HOC(8, 10_000),
  /** Exact distinct counts and large groupings. */
  HIGH_CARDINALITY(2, 10_000),
  /** In the other mixes, a query over at most a day, a week of a few towers, or one key. */
  SHORT(0, 1000),
  /** Any other query of those mixes. */
  LONG(0, 10_000);

  private final int percent;
  private final int latencyLimitMillis;

  QueryClass(int percent, int latencyLimitMillis) {
    this.percent = percent;
    this.latencyLimitMillis = latencyLimitMillis;
  }

  /** The class's share of the reference mix. */
  public int percent() {
    return percent;
  }

  /** The limit on the class's p99 latency. */
  public int latencyLimitMillis() {
    return latencyLimitMillis;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether this is a search, lookup or dashboard class. */
  public boolean isShort() {
    return latencyLimitMillis == SEARCH.latencyLimitMillis;
  }
}
