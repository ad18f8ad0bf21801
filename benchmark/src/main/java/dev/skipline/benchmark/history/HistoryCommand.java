package dev.skipline.benchmark.history;

import dev.skipline.benchmark.driver.BrokerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records and checks histories of a cluster whose faults something else injects. */
@Command(
    name = "history",
    description = "Records client traffic and checks it against the guarantees.")
public final class HistoryCommand {
  @Command(
      name = "record",
      description =
          "Creates a table named TABLE_history_SEED, records loads and queries on it, and checks them. All brokers must be up at the start and the end.")
  int recordHistory(
      @Mixin BrokerOptions brokers,
      @Mixin RecordingOptions options,
      @Option(
              names = "--duration",
              paramLabel = "SECONDS",
              defaultValue = "60",
              description = "The length of the run.")
          int durationSeconds,
      @Parameters(paramLabel = "FILE", description = "Receives the history as JSON Lines.")
          Path file)
      throws IOException, SQLException, InterruptedException {
    EventTable table =
        options.createTable(
            brokers.getTable() + "_history_" + Long.toUnsignedString(options.getSeed()));
    try (HistoryFile history = new HistoryFile(file, table)) {
      new HistoryRecorder(brokers.getUrls(), table, history, options)
          .recordDuring(_ -> Thread.sleep(Duration.ofSeconds(durationSeconds)));
    }
    return options.getCheck().checkFile(file);
  }

  @Command(name = "check", description = "Checks a recorded history.")
  int checkHistory(
      @Mixin CheckOptions options,
      @Parameters(paramLabel = "FILE", description = "The history.") Path file)
      throws IOException {
    return options.checkFile(file);
  }
}
