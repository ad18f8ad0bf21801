package dev.skipline.planner.session;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.BatchCursor;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/** The outcome of starting a statement. The caller closes it, on success and on failure. */
public sealed interface StatementResult extends AutoCloseable {
  @Override
  void close();

  /** A finished statement and its command tag. */
  record Command(String tag) implements StatementResult {
    @Override
    public void close() {}
  }

  /**
   * Rows, which are complete only once {@code cursor} has returned null.
   *
   * @param command "SELECT", "SHOW" or "EXPLAIN"
   */
  record Rows(String command, List<Column> columns, BatchCursor cursor) implements StatementResult {
    public String formatTag(long rowCount) {
      return command.equals("SHOW") || command.equals("EXPLAIN")
          ? command
          : command + " " + rowCount;
    }

    @Override
    public void close() {
      cursor.close();
    }
  }

  /** A COPY FROM STDIN that awaits its data. Its command tag is "COPY" and the row count. */
  non-sealed interface CopyIn extends StatementResult {
    int getColumnCount();

    /** Whether the format is not line-oriented text, so that clients must send it unchanged. */
    boolean isBinary();

    /** Consumes all of {@code input} and returns the row count. */
    long loadInput(InputStream input);
  }

  /** A COPY TO STDOUT in text or CSV format. Its command tag is "COPY" and the row count. */
  non-sealed interface CopyOut extends StatementResult {
    int getColumnCount();

    /** Writes each line with one {@code write(byte[], int, int)} call; returns the row count. */
    long writeRows(OutputStream output);
  }
}
