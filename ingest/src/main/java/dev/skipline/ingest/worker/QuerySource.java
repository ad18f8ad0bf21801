package dev.skipline.ingest.worker;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.rpc.RpcClient;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.InputReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some rows of a query, whose batches have a vector for each of {@code columnIds}. */
record QuerySource(List<Integer> columnIds, List<Batch> batches) implements ColumnSource {
  // A source ends with the batch that reaches one of these limits.
  static final int MAX_ROW_COUNT = 1 << 18;
  static final long MAX_BYTES = 24 << 20;

  private static final long PAGE_BYTES = 1 << 20;

  /** Passes all of {@code rows} to {@code consumer}, in sources of a bounded size. */
  static void pullRows(
      RpcClient client,
      WriteProtocol.QueryRows rows,
      WorkerSession session,
      Consumer<ColumnSource> consumer) {
    var input = new ExchangeProtocol.TaskInput(List.of(rows.source()), List.of(), null);
    List<Integer> columnIds = rows.columns().stream().map(Column::id).toList();
    // The task's reservation covers the pages.
    try (MemoryBudget memory = new MemoryBudget("query rows", Long.MAX_VALUE, null);
        InputReader reader =
            InputReader.openOnBroker(client, input, PAGE_BYTES, new Cancellation(), memory)) {
      BatchCursor cursor =
          reader.openRows(
              rows.columns().stream().map(Column::type).toList(), 0, Partitioning.BUCKET_COUNT);
      for (List<Batch> batches = readBatches(cursor);
          !batches.isEmpty();
          batches = readBatches(cursor)) {
        session.checkOpen();
        consumer.accept(new QuerySource(columnIds, batches));
      }
    }
  }

  private static List<Batch> readBatches(BatchCursor cursor) {
    List<Batch> batches = new ArrayList<>();
    long rowCount = 0;
    long byteCount = 0;
    while (rowCount < MAX_ROW_COUNT && byteCount < MAX_BYTES) {
      Batch batch = cursor.readBatch();
      if (batch == null) {
        break;
      }
      batches.add(batch);
      rowCount += batch.rowCount();
      byteCount += batch.estimateBytes();
    }
    return batches;
  }

  @Override
  public int getRowCount() {
    return batches.stream().mapToInt(Batch::rowCount).sum();
  }

  @Override
  public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
    int index = columnIds.indexOf(column.id());
    return index < 0 ? null : BatchSource.concatenateColumn(batches, index, column.type());
  }
}
