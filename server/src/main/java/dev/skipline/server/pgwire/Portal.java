package dev.skipline.server.pgwire;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Booleans;
import dev.skipline.broker.session.Session;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.StatementDescription;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextBlock;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.ObjectVector;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with bound parameters, and the position reached in its result. */
final class Portal implements AutoCloseable {
  /** The value, and its forms in the evaluator, a scan request or the query log. */
  private static final int PARAMETER_COPIES = 3;

  private final Session session;
  private final StallTracker stalls;
  private final PreparedStatement statement;
  private final @Nullable ParsedStatement parsed;
  private final List<Expression.Constant> parameters;
  private final FormatCodes resultFormats;
  private final int size;
  private final long heapBytes;

  private @Nullable StatementResult result;
  private @Nullable Batch batch;
  private int nextRow;
  private long startNanos;
  private boolean isClosed;

  /** The number of savepoints that are older than this portal. */
  private int savepointDepth;

  /** {@code size} is what counts against the session's limit. */
  Portal(
      Session session,
      StallTracker stalls,
      PreparedStatement statement,
      @Nullable ParsedStatement parsed,
      List<Expression.Constant> parameters,
      FormatCodes resultFormats,
      int size) {
    this.session = session;
    this.stalls = stalls;
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    this.size = size;
    this.parsed = parsed;
    long byteCount = parsed == null ? 0 : ParsedStatement.estimateBytes(parsed.text());
    for (Expression.Constant parameter : parameters) {
      byteCount += PARAMETER_COPIES * ObjectVector.estimateValueBytes(parameter.value());
    }
    heapBytes = byteCount;
    savepointDepth = session.getSavepointCount();
  }

  /** Call it after savepoints were released. */
  void updateSavepointDepth() {
    savepointDepth = Math.min(savepointDepth, session.getSavepointCount());
  }

  boolean isNewerThanLastSavepoint() {
    return savepointDepth >= session.getSavepointCount();
  }

  PreparedStatement getStatement() {
    return statement;
  }

  int getSize() {
    return size;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns null for an empty query. */
  @Nullable ParsedStatement getParsed() {
    return parsed;
  }

  /**
   * Writes the result's RowDescription or NoData.
   *
   * @param mayStart whether to take the columns from the execution, which saves an analysis
   */
  void describeResult(MessageWriter writer, boolean mayStart) throws IOException {
    boolean usesResult = result != null || (mayStart && getParsed() != null);
    if (!usesResult) {
      StatementDescription description = statement.inferTypes(session);
      writer.writeRowDescription(
          description.columns(), description.origins(), statement.getModifiers(), resultFormats);
    } else if (startStatement() instanceof StatementResult.Rows rows) {
      writer.writeRowDescription(
          rows.columns(), rows.origins(), statement.getModifiers(), resultFormats);
    } else {
      writer.writeEmptyMessage(MessageWriter.NO_DATA);
    }
  }

  /** Starts the statement if needed, and returns null if it has no rows. */
  @Nullable List<Column> getResultColumns() {
    return startStatement() instanceof StatementResult.Rows rows ? rows.columns() : null;
  }

  /** Runs the statement and returns its command tag, or null if {@code maxRows} suspended it. */
  @Nullable String execute(
      MessageReader reader, MessageWriter writer, long maxRows, boolean isExtended)
      throws IOException {
    try {
      return runStatement(reader, writer, maxRows, isExtended);
    } catch (IOException | RuntimeException failure) {
      session.getControl().failStatements(failure);
      throw failure;
    }
  }

  private @Nullable String runStatement(
      MessageReader reader, MessageWriter writer, long maxRows, boolean isExtended)
      throws IOException {
    StatementResult started = startStatement();
    if (isClosed && !(started instanceof StatementResult.Rows)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already been executed");
    }
    String tag =
        switch (started) {
          case StatementResult.Command command -> command.tag();
          case StatementResult.Rows rows -> sendRows(rows, writer, maxRows);
          case StatementResult.CopyIn copy ->
              "COPY " + receiveCopy(copy, reader, writer, isExtended);
          case StatementResult.CopyOut copy -> "COPY " + sendCopy(copy, writer);
          case StatementResult.BinaryCopyOut(var rows) -> "COPY " + sendBinaryCopy(rows, writer);
        };
    if (tag != null) {
      close();
    }
    return tag;
  }

  @Override
  public void close() {
    if (!isClosed && result != null) {
      stalls.endStatement();
      result.close();
    }
    isClosed = true;
    batch = null;
  }

  private StatementResult startStatement() {
    if (result == null) {
      if (isClosed) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the portal was closed by an error in its transaction");
      }
      startNanos = System.nanoTime();
      result = session.executeStatement(requireNonNull(parsed), parameters);
      stalls.beginStatement();
      if (result instanceof StatementResult.Rows rows) {
        statement.checkResultColumns(rows.columns(), rows.origins());
      }
    }
    return result;
  }

  private @Nullable String sendRows(StatementResult.Rows rows, MessageWriter writer, long maxRows)
      throws IOException {
    DataType[] types = new DataType[rows.columns().size()];
    Arrays.setAll(types, index -> rows.columns().get(index).type());
    boolean[] isBinary = resultFormats.expand(types.length);
    TextFormat textFormat = new TextFormat(session.getTimeZone());
    TextBlock block =
        Booleans.contains(isBinary, true) ? null : new TextBlock(List.of(types), textFormat);
    long rowCount = 0;
    while (rowCount < maxRows) {
      if (batch == null || nextRow == batch.rowCount()) {
        batch = isClosed ? null : rows.cursor().readBatch();
        nextRow = 0;
        if (batch == null) {
          return rows.formatTag(rowCount);
        }
      }
      int count = (int) Math.min(batch.rowCount() - nextRow, maxRows - rowCount);
      if (block != null) {
        writer.writeTextRows(batch, nextRow, nextRow + count, block);
      } else {
        writer.writeDataRows(batch, nextRow, nextRow + count, types, isBinary, textFormat);
      }
      nextRow += count;
      rowCount += count;
    }
    return null;
  }

  private static long receiveCopy(
      StatementResult.CopyIn copy, MessageReader reader, MessageWriter writer, boolean isExtended)
      throws IOException {
    writer.writeCopyResponse(
        MessageWriter.COPY_IN_RESPONSE, copy.isBinary(), copy.getColumnCount());
    writer.flush();
    CopyInputStream input = new CopyInputStream(reader);
    try {
      long rowCount = copy.loadInput(input);
      input.skipToEnd();
      for (String notice : copy.listNotices()) {
        writer.writeNotice(notice);
      }
      return rowCount;
    } catch (SqlException failure) {
      input.checkConnection();
      if (isExtended) {
        // After CopyInResponse, a client expects no answer to the Sync that followed its Execute.
        input.skipEarlySyncs();
      }
      throw failure;
    }
  }

  private static long sendBinaryCopy(StatementResult.Rows rows, MessageWriter writer)
      throws IOException {
    DataType[] types = rows.columns().stream().map(Column::type).toArray(DataType[]::new);
    writer.writeCopyResponse(MessageWriter.COPY_OUT_RESPONSE, true, types.length);
    long rowCount = writer.writeBinaryCopy(types, rows.cursor());
    writer.writeEmptyMessage(MessageWriter.COPY_DONE);
    return rowCount;
  }

  private static long sendCopy(StatementResult.CopyOut copy, MessageWriter writer)
      throws IOException {
    writer.writeCopyResponse(
        MessageWriter.COPY_OUT_RESPONSE, copy.isBinary(), copy.getColumnCount());
    long rowCount =
        copy.writeRows(
            new OutputStream() {
              @Override
              public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
              }

              @Override
              public void write(byte[] bytes, int offset, int length) throws IOException {
                writer.writeCopyData(bytes, offset, length);
              }
            });
    writer.writeEmptyMessage(MessageWriter.COPY_DONE);
    return rowCount;
  }
}
