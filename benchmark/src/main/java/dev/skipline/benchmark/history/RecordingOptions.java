package dev.skipline.benchmark.history;

import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that records a history. */
public final class RecordingOptions {
  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Determines the rows, the requests and any injected faults.")
  private long seed;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "200",
      description = "The most queries per second.")
  private int rate;

  @Option(
      names = "--bulk-rows",
      paramLabel = "N",
      defaultValue = "500000",
      description =
          "The rows in each of five large loads. With far fewer, no grouping needs a distributed merge.")
  private int bulkRowCount;

  @Option(
      names = "--extended",
      description =
          "Also check every statement that changes rows on a second table, and send distinct counts that 16 or more storage nodes may merge in a tree.")
  private boolean isExtended;

  @Mixin private CheckOptions check;

  public long getSeed() {
    return seed;
  }

  public int getRate() {
    return rate;
  }

  public boolean isExtended() {
    return isExtended;
  }

  public CheckOptions getCheck() {
    return check;
  }

  public EventTable createTable(String name) {
    return EventTable.create(name, seed, bulkRowCount);
  }
}
