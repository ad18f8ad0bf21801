package dev.skipline.planner.database;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.storage.part.Table;
import java.util.List;

/** An open load that also takes the rows of queries. */
public interface TableLoad extends CopyLoad {
  /**
   * Consumes {@code rows}, which have the types of {@code columns}, and returns their count. Other
   * columns are NULL. After a failure the load can only be closed.
   */
  long appendRows(BatchCursor rows, List<Column> columns, QueryContext context);

  /**
   * Records that the load's rows may be copies of rows of {@code tables}, which is not empty.
   *
   * @param text the statement that reads them, and its parameters
   * @param copiesTimes whether the event time of each row is that of a row of one of them
   */
  default void addQuery(List<Table> tables, String text, boolean copiesTimes) {}

  /** After the commit, returns whether an earlier one had inserted the same rows under its ID. */
  default boolean isRetriedInsert() {
    return false;
  }
}
