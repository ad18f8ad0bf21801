package dev.skipline.broker.statement;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Fails a result with the batch that exceeds {@code max_rows_returned}. A statement that reads no
 * stored rows is exempt, since clients list the catalogs with such statements.
 */
final class RowLimitCursor implements BatchCursor {
  private final BatchCursor source;
  private final long maxRowCount;
  private final QueryStatistics statistics;
  private long rowCount;

  RowLimitCursor(BatchCursor source, long maxRowCount, QueryStatistics statistics) {
    this.source = source;
    this.maxRowCount = maxRowCount;
    this.statistics = statistics;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = source.readBatch();
    rowCount += batch == null ? 0 : batch.rowCount();
    if (rowCount > maxRowCount && statistics.getCount(QueryStatistics.Counter.ROWS_TOTAL) > 0) {
      throw SqlException.of(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the statement returns more than %d rows, the max_rows_returned of its workload group",
          maxRowCount);
    }
    return batch;
  }

  @Override
  public void close() {
    source.close();
  }
}
