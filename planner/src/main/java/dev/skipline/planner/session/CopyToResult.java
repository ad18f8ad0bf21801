package dev.skipline.planner.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** A running COPY TO STDOUT. */
final class CopyToResult implements StatementResult.CopyOut {
  private final List<Column> columns;
  private final CopyFormat format;
  private final TextFormat textFormat;
  private final BatchCursor cursor;
  private final boolean[] forceQuoted;
  private final ByteArrayList line = new ByteArrayList();
  private final ByteArrayList field = new ByteArrayList();

  CopyToResult(
      QueryProcessor.PlannedQuery query, Map<String, String> options, RunningStatement statement) {
    columns = query.columns();
    format = new CopyFormat(options, Lists.transform(columns, Column::name));
    textFormat = new TextFormat(statement.settings.getTimeZone());
    cursor = statement.attachCursor(query.openCursor());
    forceQuoted = new boolean[columns.size()];
    for (int column = 0; column < forceQuoted.length; column++) {
      forceQuoted[column] = format.isForceQuoted(columns.get(column).name());
    }
  }

  @Override
  public int getColumnCount() {
    return columns.size();
  }

  @Override
  public long writeRows(OutputStream output) {
    if (format.hasHeader) {
      for (Column column : columns) {
        byte[] name = column.name().getBytes(UTF_8);
        format.appendField(name, name.length, false, line);
        line.add(format.delimiter);
      }
      writeLine(output);
    }
    long rowCount = 0;
    for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
      for (int row = 0; row < batch.rowCount(); row++) {
        appendRow(batch, row);
        writeLine(output);
      }
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  private void appendRow(Batch batch, int row) {
    for (int column = 0; column < columns.size(); column++) {
      Vector values = batch.getColumn(column);
      if (values.isNull(row)) {
        line.addElements(line.size(), format.nullText);
      } else {
        field.clear();
        textFormat.formatRow(columns.get(column).type(), values, row, field);
        format.appendField(field.elements(), field.size(), forceQuoted[column], line);
      }
      line.add(format.delimiter);
    }
  }

  /** Writes the line with a line break in place of its last delimiter. */
  private void writeLine(OutputStream output) {
    line.size(Math.max(0, line.size() - 1));
    line.add((byte) '\n');
    try {
      output.write(line.elements(), 0, line.size());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    line.clear();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
