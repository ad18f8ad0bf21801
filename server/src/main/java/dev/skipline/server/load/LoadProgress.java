package dev.skipline.server.load;

import java.io.Console;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Shows the progress of loads on standard error: in place on a terminal, otherwise as lines. */
final class LoadProgress implements LoadClient.Listener, AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private final long totalBytes;
  private final boolean isTerminal =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private final long startNanos = System.nanoTime();
  private final AtomicLong sentBytes = new AtomicLong();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  LoadProgress(long totalBytes) {
    this.totalBytes = totalBytes;
    long intervalMillis = isTerminal ? 250 : 2000;
    var _ =
        timer.scheduleWithFixedDelay(
            this::printProgress, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  @Override
  public void addSentBytes(long byteCount) {
    sentBytes.addAndGet(byteCount);
  }

  @Override
  public void reportRetry(SQLException failure) {
    printLine(System.err, "Retrying: " + failure.getMessage());
  }

  synchronized void printLine(PrintStream stream, String line) {
    System.err.print(isTerminal ? ERASE_LINE : "");
    stream.println(line);
  }

  private synchronized void printProgress() {
    long sent = sentBytes.get();
    String line =
        String.format(
            Locale.ROOT,
            "%3d%%  %.1f of %.1f MB sent, %.0f s%s",
            totalBytes == 0 ? 100 : 100 * sent / totalBytes,
            sent / 1e6,
            totalBytes / 1e6,
            getElapsedSeconds(),
            sent < totalBytes ? "" : ", sorting and replicating");
    System.err.print(isTerminal ? ERASE_LINE + line : line + System.lineSeparator());
  }

  @Override
  public void close() {
    timer.close();
    System.err.print(isTerminal ? ERASE_LINE : "");
  }
}
