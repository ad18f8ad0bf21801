package dev.skipline.benchmark.history;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of every command that checks a history. */
public final class CheckOptions {
  @Option(
      names = "--require-all-features",
      description =
          "Fail unless the history shows indexes, caches, rebalancing and each other counted feature in use.")
  private boolean requiresAllFeatures;

  /** Prints the summary and the violations of a history; returns the exit status. */
  public int checkFile(Path file) throws IOException {
    return HistoryChecker.checkFile(file, requiresAllFeatures, System.out);
  }
}
