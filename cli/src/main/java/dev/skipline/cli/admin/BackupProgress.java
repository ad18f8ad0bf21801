package dev.skipline.cli.admin;

import dev.skipline.backup.BackupListener;
import dev.skipline.cli.client.ProgressPrinter;
import java.util.Locale;

/** Prints the progress, notices and result of a backup command. */
final class BackupProgress extends ProgressPrinter implements BackupListener {
  BackupProgress(String verb) {
    super(verb, "finishing");
  }

  @Override
  public void printNotice(String message) {
    printLine(System.err, "note: " + message);
  }

  /** Prints a sentence that ends with the elapsed time. */
  void printResult(String text) {
    printLine(System.out, String.format(Locale.ROOT, "%s in %.1f s.", text, getElapsedSeconds()));
  }
}
