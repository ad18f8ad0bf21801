package dev.skipline.cli.load;

import dev.skipline.cli.client.ProgressPrinter;
import java.sql.SQLException;

/** Shows the progress and the retries of loads. */
final class LoadProgress extends ProgressPrinter implements LoadClient.Listener {
  LoadProgress(long totalBytes) {
    super("sent", "sorting and replicating");
    setTotalBytes(totalBytes);
  }

  @Override
  public void addSentBytes(long byteCount) {
    addTransferredBytes(byteCount);
  }

  @Override
  public void reportRetry(SQLException failure) {
    printLine(System.err, "Retrying: " + failure.getMessage());
  }
}
