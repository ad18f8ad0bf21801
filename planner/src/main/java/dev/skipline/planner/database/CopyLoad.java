package dev.skipline.planner.database;

import dev.skipline.core.schema.Column;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/** An open load: any number of inputs that become visible together. */
public interface CopyLoad extends AutoCloseable {
  /**
   * Does what must precede the request for the data of a COPY with {@code options}. It may wait for
   * other transactions.
   */
  default void prepareInput(Map<String, String> options, QueryContext context) {}

  /**
   * Consumes one COPY input and returns its row count. After a failure the load can only be closed.
   *
   * @param columns the COPY column list; empty if the statement has none
   * @param options the COPY options by lower-case name, which this method validates; an option
   *     without a value maps to "true"
   */
  long appendInput(
      InputStream input, List<Column> columns, Map<String, String> options, QueryContext context);

  /** Makes the rows durable and visible, and returns the load version that first held them. */
  long commit(QueryContext context);

  /** Aborts the load unless it has committed. */
  @Override
  void close();
}
