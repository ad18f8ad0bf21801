package dev.skipline.broker.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.SpreadsheetText;
import dev.skipline.core.type.TextBlock;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** A running COPY TO STDOUT. */
public final class CopyToResult implements StatementResult.CopyOut {
  private final List<Column> columns;
  private final CopyFormat format;
  private final TextBlock block;
  private final BatchCursor cursor;
  private final boolean[] forceQuoted;

  /** Per column, whether a field of the current block may need quotes or escapes. */
  private final boolean[] needsEncoding;

  private final boolean[] mayHoldFormula;

  private byte[] line = {};

  public CopyToResult(
      QueryProcessor.PlannedQuery query, Map<String, String> options, RunningStatement statement) {
    columns = query.columns();
    format = new CopyFormat(options, Lists.transform(columns, Column::name));
    block =
        new TextBlock(
            Lists.transform(columns, Column::type),
            new TextFormat(statement.getSettings().getTimeZone()));
    needsEncoding = new boolean[columns.size()];
    cursor = statement.attachCursor(statement.limitRows(query.openCursor()));
    forceQuoted = new boolean[columns.size()];
    mayHoldFormula = new boolean[columns.size()];
    for (int column = 0; column < forceQuoted.length; column++) {
      forceQuoted[column] = format.isForceQuoted(columns.get(column).name());
      mayHoldFormula[column] =
          format.escapesFormulas && columns.get(column).type().kind() == TypeKind.TEXT;
    }
  }

  @Override
  public int getColumnCount() {
    return columns.size();
  }

  @Override
  public long writeRows(OutputStream output) {
    if (format.hasHeader) {
      writeHeader(output);
    }
    long rowCount = 0;
    for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
      for (int row = 0; row < batch.rowCount(); ) {
        int count = block.formatRows(batch, row, batch.rowCount());
        writeBlock(count, output);
        row += count;
      }
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  private void writeHeader(OutputStream output) {
    List<byte[]> names = columns.stream().map(column -> column.name().getBytes(UTF_8)).toList();
    reserveLine(names.stream().mapToInt(name -> name.length).sum());
    int position = 0;
    for (byte[] name : names) {
      position = format.writeText(name, 0, name.length, true, false, line, position);
      line[position++] = format.delimiter;
    }
    writeLine(position, output);
  }

  private void writeBlock(int rowCount, OutputStream output) {
    reserveLine(block.getByteCount());
    for (int column = 0; column < needsEncoding.length; column++) {
      needsEncoding[column] = forceQuoted[column] || block.containsAny(column, format.specialBytes);
    }
    for (int row = 0; row < rowCount; row++) {
      writeLine(assembleLine(row * needsEncoding.length), output);
    }
  }

  private int assembleLine(int firstField) {
    int position = 0;
    for (int column = 0, field = firstField; column < needsEncoding.length; column++, field++) {
      int length = block.getLength(field);
      int start = block.getStart(field);
      if (length == TextBlock.NULL_LENGTH) {
        for (byte character : format.nullText) {
          line[position++] = character;
        }
      } else if (needsEncoding[column]
          || length == format.nullText.length
          || (mayHoldFormula[column]
              && SpreadsheetText.isFormula(block.getBytes(), start, start + length))) {
        position =
            format.writeText(
                block.getBytes(),
                start,
                start + length,
                mayHoldFormula[column],
                forceQuoted[column],
                line,
                position);
      } else {
        position = block.copyField(field, line, position);
      }
      line[position++] = format.delimiter;
    }
    return position;
  }

  /** Makes room for a line whose fields have {@code textLength} bytes before encoding. */
  private void reserveLine(int textLength) {
    long length =
        (format.escapesFormulas ? 4L : 2L) * textLength
            + columns.size() * (format.nullText.length + 5L);
    line = ByteArrays.grow(line, Math.toIntExact(length + TextBlock.PADDING_BYTES), 0);
  }

  /** Writes the line with a line break in place of its last delimiter. */
  private void writeLine(int end, OutputStream output) {
    int length = Math.max(1, end);
    line[length - 1] = '\n';
    try {
      output.write(line, 0, length);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    cursor.close();
  }
}
