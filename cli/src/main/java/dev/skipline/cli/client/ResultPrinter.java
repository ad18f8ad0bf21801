package dev.skipline.cli.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Prints one result as its rows arrive. */
interface ResultPrinter {
  /** How a column's text is aligned and, in JSON, whether it is quoted. */
  enum ValueKind {
    NUMBER,
    BOOLEAN,
    TEXT,
    /** A value of another type, such as an interval, in its text format. */
    OTHER
  }

  record ResultColumn(String name, ValueKind kind) {}

  /** Prints a row of UTF-8 values, in which null stands for NULL. */
  void printRow(byte[] @Nullable [] values) throws IOException;

  /** Ends a complete result. */
  void finishResult() throws IOException;

  /** Ends a failed result so that neither a person nor a parser can take it for a complete one. */
  void abortResult() throws IOException;
}
