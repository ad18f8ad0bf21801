package dev.skipline.cli.client;

import java.io.Console;
import java.io.PrintStream;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Shows a transfer's progress on standard error: in place on a terminal, otherwise as lines. */
public class ProgressPrinter implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private final String verb;
  private final String finalPhase;
  private final boolean isTerminal =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private final long startNanos = System.nanoTime();
  private final AtomicLong transferredBytes = new AtomicLong();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /**
   * @param verb what happens to the bytes, such as "sent"
   * @param finalPhase what happens after the last byte
   */
  public ProgressPrinter(String verb, String finalPhase) {
    this.verb = verb;
    this.finalPhase = finalPhase;
  }

  /** Starts to print. Call it once. */
  public final void setTotalBytes(long totalBytes) {
    long intervalMillis = isTerminal ? 250 : 2000;
    var _ =
        timer.scheduleWithFixedDelay(
            () -> printProgress(totalBytes), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  public final void addTransferredBytes(long byteCount) {
    transferredBytes.addAndGet(byteCount);
  }

  public final double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  public final synchronized void printLine(PrintStream stream, String line) {
    System.err.print(isTerminal ? ERASE_LINE : "");
    stream.println(TerminalText.escapeControlCharacters(line));
  }

  private synchronized void printProgress(long totalBytes) {
    long transferred = transferredBytes.get();
    String line =
        String.format(
            Locale.ROOT,
            "%3d%%  %.1f of %.1f MB %s, %.0f s%s",
            totalBytes == 0 ? 100 : 100 * transferred / totalBytes,
            transferred / 1e6,
            totalBytes / 1e6,
            verb,
            getElapsedSeconds(),
            transferred < totalBytes ? "" : ", " + finalPhase);
    System.err.print(isTerminal ? ERASE_LINE + line : line + System.lineSeparator());
  }

  @Override
  public final void close() {
    timer.close();
    System.err.print(isTerminal ? ERASE_LINE : "");
  }
}
