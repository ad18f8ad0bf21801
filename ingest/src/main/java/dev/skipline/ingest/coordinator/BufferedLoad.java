package dev.skipline.ingest.coordinator;

import com.google.common.collect.Lists;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.storage.part.Table;
import dev.skipline.worker.read.HeldRows;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds the rows of INSERT statements to a {@link DistributedLoad}, many of them per input. */
final class BufferedLoad implements TableLoad {
  /** A statement uploads its rows whenever they have this size, which fits one split. */
  private static final int MAX_BUFFERED_BYTES = 7 << 20;

  /** What a statement may leave behind, in the memory of its session. */
  private static final int MAX_IDLE_BYTES = 1 << 20;

  /** The digests and report that a load keeps of each COPY, without its file name. */
  private static final int INPUT_RECORD_BYTES = 512;

  private final DistributedLoad load;
  private final TableSchema schema;
  private final InsertedRows insertedRows = new InsertedRows();
  private List<Column> encodedColumns;
  private RowEncoder encoder;

  /** The rows that INSERT statements have reported, and that {@code load} has yet to report. */
  private long unsortedRowCount;

  /** Covers the load between statements, from its first one on. */
  private @Nullable MemoryReservation idleMemory;

  private long inputRecordBytes;
  private boolean hasInput;
  private boolean isUsable = true;

  BufferedLoad(DistributedLoad load, TableSchema schema) {
    this.load = load;
    this.schema = schema;
    LoadRecord original = load.findOriginal();
    // The digest of an INSERT without an entry covers every column that the table had then.
    encodedColumns =
        original != null && original.getCoverage() == LoadedFiles.Coverage.PARTIAL
            ? schema.columns().stream()
                .filter(column -> column.id() <= original.lastColumnId())
                .toList()
            : schema.columns();
    if (encodedColumns.isEmpty()) {
      encodedColumns = schema.columns();
    }
    encoder = new RowEncoder(encodedColumns);
  }

  @Override
  public long appendRows(BatchCursor rows, List<Column> columns, QueryContext context) {
    checkUsable();
    isUsable = false;
    load.prepareInput(Map.of(), context);
    List<Integer> columnIds = columns.stream().map(Column::id).toList();
    if (!Lists.transform(encodedColumns, Column::id).containsAll(columnIds)) {
      uploadRows(1, context);
      encodedColumns = schema.columns();
      encoder = new RowEncoder(encodedColumns);
    }
    int[] indexes =
        encodedColumns.stream().mapToInt(column -> columnIds.indexOf(column.id())).toArray();
    @Nullable Vector[] vectors = new Vector[indexes.length];
    long rowCount = rows instanceof HeldRows held ? appendHeldRows(held, columns, context) : 0;
    try (MemoryReservation memory = new MemoryReservation(context.getMemory())) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        context.checkCancellation();
        for (int index = 0; index < indexes.length; index++) {
          vectors[index] = indexes[index] < 0 ? null : batch.getColumn(indexes[index]);
          schema.checkNotNull(encodedColumns.get(index), vectors[index], batch.rowCount());
        }
        insertedRows.addBatch(batch, columns);
        for (int row = 0; row < batch.rowCount(); row++) {
          encoder.appendRow(vectors, row);
          unsortedRowCount++;
          uploadRows(MAX_BUFFERED_BYTES, context);
        }
        memory.setBytes(2L * encoder.getByteCount());
        rowCount += batch.rowCount();
      }
      uploadRows(MAX_IDLE_BYTES, context);
      chargeIdleMemory(context);
    }
    isUsable = true;
    return rowCount;
  }

  @Override
  public void addQuery(List<Table> tables, String text, boolean copiesTimes) {
    load.addQuery(tables, text, copiesTimes);
  }

  @Override
  public boolean isRetriedInsert() {
    return load.isRetry() && !insertedRows.isEmpty();
  }

  private long appendHeldRows(HeldRows rows, List<Column> columns, QueryContext context) {
    long rowCount = load.appendHeldRows(rows, columns, context);
    if (rowCount > 0) {
      unsortedRowCount += rowCount;
      // The load's digest does not cover these rows, so it must equal that of no other load.
      uploadInput(RowEncoder.createUniqueEmptyInput(), context);
    }
    return rowCount;
  }

  /** Uploads the buffered rows if they have at least {@code minBytes}. */
  private void uploadRows(int minBytes, QueryContext context) {
    if (encoder.getByteCount() >= minBytes) {
      uploadInput(encoder.takeInput(), context);
    }
  }

  private void uploadInput(InputStream input, QueryContext context) {
    hasInput = true;
    long sortedRowCount = load.appendEncodedRows(input, encoder.listEncodedColumns(), context);
    unsortedRowCount -= Math.min(unsortedRowCount, sortedRowCount);
  }

  /** The garbage collector may round an array of this size up to twice its capacity. */
  private void chargeIdleMemory(QueryContext context) {
    if (idleMemory == null) {
      idleMemory = new MemoryReservation(context.getSessionMemory());
    }
    idleMemory.setBytes(2L * encoder.getCapacity() + inputRecordBytes);
  }

  private void checkUsable() {
    if (!isUsable) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION, "an INSERT of the load has failed");
    }
  }

  @Override
  public void prepareInput(Map<String, String> options, QueryContext context) {
    checkUsable();
    uploadRows(1, context);
    inputRecordBytes += INPUT_RECORD_BYTES + 2L * options.getOrDefault("file_name", "").length();
    chargeIdleMemory(context);
    load.prepareInput(options, context);
  }

  @Override
  public long appendInput(
      InputStream input, List<Column> columns, Map<String, String> options, QueryContext context) {
    hasInput = true;
    long sortedRowCount = load.appendInput(input, columns, options, context);
    long insertedRowCount = Math.min(unsortedRowCount, sortedRowCount);
    unsortedRowCount -= insertedRowCount;
    return sortedRowCount - insertedRowCount;
  }

  @Override
  public long commit(QueryContext context) {
    checkUsable();
    // A load needs an input, even if its statements have added no row.
    uploadRows(hasInput ? 1 : 0, context);
    if (!insertedRows.isEmpty()) {
      load.setInsertedRows(insertedRows);
    }
    return load.commit(context);
  }

  @Override
  public void close() {
    if (idleMemory != null) {
      idleMemory.close();
    }
    load.close();
  }
}
