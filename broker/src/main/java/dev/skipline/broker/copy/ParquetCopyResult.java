package dev.skipline.broker.copy;

import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.formats.ParquetExport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** A running COPY TO STDOUT in Parquet format. */
public record ParquetCopyResult(StatementResult.Rows rows, MemoryReservation memory)
    implements StatementResult.CopyOut {
  @Override
  public int getColumnCount() {
    return rows.columns().size();
  }

  @Override
  public boolean isBinary() {
    return true;
  }

  @Override
  public long writeRows(OutputStream output) {
    try {
      return ParquetExport.writeFile(rows.columns(), rows.cursor(), memory, output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    rows.close();
    memory.close();
  }
}
