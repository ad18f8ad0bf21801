package dev.skipline.planner.fragment;

/**
 * The sizes that decide whether a plan is distributed, and into how many tasks. Except for {@code
 * minScanBytes}, bytes are those of packed rows. See journal/exchange.md.
 *
 * @param minScanBytes the estimated result of a scan from which operators above it leave the broker
 * @param maxBrokerBytes the input up to which the broker runs a stage whose input it holds
 * @param minTaskBytes the input below which another task costs more than it saves
 * @param maxTaskBytes the input above which a task is divided even if all cores are in use, so that
 *     a retry or the last task takes little time
 * @param minPullBytes the least that a task should pull from each source on average
 * @param runBytes the input of one run of a bucket plan, whose hash tables then fit the CPU cache
 * @param minSliceBytes the least that a task gets of a bucket that several tasks divide
 * @param maxInlineBytes the outputs that one stage may send to the broker in its replies
 * @param maxOutputMemoryBytes the size above which an output spills even if its node has memory
 * @param maxGatherBytes the result up to which the broker has all of it before it returns a row
 * @param maxBroadcastRows lowers the optimizer's limit on a join input that every task gets whole
 * @param maxWindowBytes a larger bucket of windows is divided if it is skewed
 */
public record ExchangePolicy(
    long minScanBytes,
    long maxBrokerBytes,
    long minTaskBytes,
    long maxTaskBytes,
    long minPullBytes,
    long runBytes,
    long minSliceBytes,
    long maxInlineBytes,
    long maxOutputMemoryBytes,
    long maxPageBytes,
    long maxGatherBytes,
    int maxBroadcastRows,
    long maxWindowBytes) {
  public static final ExchangePolicy DEFAULT =
      new ExchangePolicy(
          16 << 20,
          4 << 20,
          4 << 20,
          64 << 20,
          32 << 10,
          128 << 10,
          512 << 10,
          4 << 20,
          Long.MAX_VALUE,
          1 << 20,
          32 << 20,
          Integer.MAX_VALUE,
          64 << 20);

  /**
   * Makes a few thousand rows take every path of a large query. Far slower, and meant for tests.
   */
  public static final ExchangePolicy FORCED =
      new ExchangePolicy(
          0, -1, 8 << 10, 64 << 10, 0, 1 << 10, 256, 0, 16 << 10, 4 << 10, 64 << 10, 100, 4 << 10);

  /** Runs every operator above the scans on the broker. */
  public static final ExchangePolicy NEVER =
      new ExchangePolicy(Long.MAX_VALUE, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, Integer.MAX_VALUE, 0);
}
