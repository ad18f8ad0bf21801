package dev.skipline.broker.copy;

import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.statement.OutputCursor;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.formats.export.ParquetExport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A running COPY TO STDOUT in Parquet format. The file is encoded in steps of the statement, so the
 * work is scheduled, and a cancel frees its buffers while the session waits for its client.
 */
public final class ParquetCopyResult implements StatementResult.CopyOut {
  private static final int MESSAGE_BYTES = 64 << 10;

  private final RunningStatement statement;
  private final ParquetExport export;
  private final int columnCount;

  public ParquetCopyResult(
      QueryProcessor.PlannedQuery query, RunningStatement statement, SpillSpace spillSpace) {
    this.statement = statement;
    List<Column> columns = query.declaredColumns().get();
    columnCount = columns.size();
    MemoryBudget memory = statement.getContext().getMemory();
    export =
        new ParquetExport(
            columns,
            new OutputCursor(
                statement.limitRows(query.openCursor()), new MemoryReservation(memory)),
            memory,
            spillSpace);
    statement.attachResult(export::close);
  }

  @Override
  public int getColumnCount() {
    return columnCount;
  }

  @Override
  public boolean isBinary() {
    return true;
  }

  @Override
  public long writeRows(OutputStream output) {
    byte[] message = new byte[MESSAGE_BYTES];
    try {
      for (int length = readMessage(message); length > 0; length = readMessage(message)) {
        output.write(message, 0, length);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    statement.close();
    return export.getRowCount();
  }

  private int readMessage(byte[] message) {
    return statement.runStep(() -> {
      long previousRowCount = export.getRowCount();
      int length = export.readBytes(message);
      statement.addRows(export.getRowCount() - previousRowCount);
      return length;
    });
  }

  @Override
  public void close() {
    statement.abandon();
  }
}
