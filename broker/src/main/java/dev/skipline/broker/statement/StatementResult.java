package dev.skipline.broker.statement;

import dev.skipline.broker.pgcatalog.ColumnOrigin;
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
   * @param command "SELECT", "FETCH", "SHOW" or "EXPLAIN"
   * @param origins one for each column, or none
   */
  record Rows(String command, List<Column> columns, List<ColumnOrigin> origins, BatchCursor cursor)
      implements StatementResult {
    public Rows(String command, List<Column> columns, BatchCursor cursor) {
      this(command, columns, List.of(), cursor);
    }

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

    /** Returns what {@link #loadInput} skipped or filled with NULL. */
    List<String> listNotices();
  }

  /** A COPY TO STDOUT in PostgreSQL's binary format, which the protocol layer encodes. */
  record BinaryCopyOut(Rows rows) implements StatementResult {
    @Override
    public void close() {
      rows.close();
    }
  }

  /** A COPY TO STDOUT in another format. Its command tag is "COPY" and the row count. */
  non-sealed interface CopyOut extends StatementResult {
    int getColumnCount();

    default boolean isBinary() {
      return false;
    }

    /** Writes each line with one {@code write(byte[], int, int)} call; returns the row count. */
    long writeRows(OutputStream output);
  }
}
