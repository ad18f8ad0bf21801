package dev.skipline.planner.database;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.BatchCursor;
import java.util.List;

/** An open load that also takes the rows of queries. */
public interface TableLoad extends CopyLoad {
  /**
   * Consumes {@code rows}, which have the types of {@code columns}, and returns their count. Other
   * columns are NULL. After a failure the load can only be closed.
   */
  long appendRows(BatchCursor rows, List<Column> columns, QueryContext context);
}
