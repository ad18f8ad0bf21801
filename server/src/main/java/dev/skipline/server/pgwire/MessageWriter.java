package dev.skipline.server.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skipline.broker.pgcatalog.ColumnOrigin;
import dev.skipline.broker.transaction.TransactionStatus;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.PostgresType;
import dev.skipline.core.type.TextBlock;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.sql.ErrorPositions;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Buffers backend messages, so that a small response takes one write. A large one is written in
 * pieces, and a client that reads slowly thereby blocks the thread that produces its rows.
 */
final class MessageWriter {
  /** The signature, no flags and no extension. */
  private static final byte[] BINARY_COPY_HEADER =
      Arrays.copyOf("PGCOPY\n\377\r\n".getBytes(ISO_8859_1), 19);

  static final char PARSE_COMPLETE = '1';
  static final char BIND_COMPLETE = '2';
  static final char CLOSE_COMPLETE = '3';
  static final char COPY_DONE = 'c';
  static final char COPY_IN_RESPONSE = 'G';
  static final char COPY_OUT_RESPONSE = 'H';
  static final char EMPTY_QUERY_RESPONSE = 'I';
  static final char NO_DATA = 'n';
  static final char PORTAL_SUSPENDED = 's';

  private static final int FLUSH_THRESHOLD_BYTES = 60 << 10;
  private static final int MAX_IDLE_BUFFER_BYTES = 16 << 10;

  private final OutputStream output;

  /** Guards {@link #output}, to which each write sends whole messages. */
  private final ReentrantLock outputLock = new ReentrantLock();

  private final OutputBuffer buffer = new OutputBuffer();

  /** Bytes past this offset belong to an unfinished message, which the next message overwrites. */
  private int completeBytes;

  MessageWriter(OutputStream output) {
    this.output = output;
  }

  void writeEmptyMessage(char type) throws IOException {
    beginMessage(type);
    endMessage();
  }

  void writeAuthentication(int code, String data) throws IOException {
    beginMessage('R');
    buffer.appendInt(code);
    buffer.appendText(data);
    endMessage();
  }

  void writeNegotiateProtocolVersion(int version, List<String> unknownOptions) throws IOException {
    beginMessage('v');
    buffer.appendInt(version);
    buffer.appendInt(unknownOptions.size());
    unknownOptions.forEach(buffer::appendString);
    endMessage();
  }

  void writeBackendKeyData(int processId, int secretKey) throws IOException {
    beginMessage('K');
    buffer.appendInt(processId);
    buffer.appendInt(secretKey);
    endMessage();
  }

  void writeParameterStatus(String name, String value) throws IOException {
    beginMessage('S');
    buffer.appendString(name);
    buffer.appendString(value);
    endMessage();
  }

  /** Ends a response and flushes it. */
  void writeReadyForQuery(TransactionStatus status) throws IOException {
    beginMessage('Z');
    buffer.appendByte(
        switch (status) {
          case IDLE -> 'I';
          case IN_BLOCK -> 'T';
          case FAILED -> 'E';
        });
    endMessage();
    flush();
    buffer.trim(MAX_IDLE_BUFFER_BYTES);
  }

  void writeParameterDescription(int[] typeOids) throws IOException {
    beginMessage('t');
    buffer.appendShort(typeOids.length);
    for (int oid : typeOids) {
      buffer.appendInt(oid);
    }
    endMessage();
  }

  /** Writes RowDescription, or NoData if {@code columns} is null. */
  void writeRowDescription(
      @Nullable List<Column> columns,
      List<ColumnOrigin> origins,
      int[] modifiers,
      FormatCodes formats)
      throws IOException {
    if (columns == null) {
      writeEmptyMessage(NO_DATA);
      return;
    }
    boolean[] isBinary = formats.expand(columns.size());
    beginMessage('T');
    buffer.appendShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      DataType type = columns.get(index).type();
      buffer.appendString(columns.get(index).name());
      ColumnOrigin origin = origins.isEmpty() ? ColumnOrigin.NONE : origins.get(index);
      buffer.appendInt((int) origin.tableOid());
      buffer.appendShort(origin.columnNumber());
      buffer.appendInt(PostgresType.getOid(type));
      buffer.appendShort(PostgresType.getLength(type));
      buffer.appendInt(modifiers[index]);
      buffer.appendShort(isBinary[index] ? 1 : 0);
    }
    endMessage();
  }

  /** Writes the rows {@code [startRow, endRow)} of {@code batch} with every column as text. */
  void writeTextRows(Batch batch, int startRow, int endRow, TextBlock block) throws IOException {
    int columnCount = block.getColumnCount();
    while (startRow < endRow) {
      int rowCount = block.formatRows(batch, startRow, endRow);
      buffer.size(completeBytes);
      int position =
          buffer.extend(
              block.getByteCount() + rowCount * (7 + 4 * columnCount) + TextBlock.PADDING_BYTES);
      for (int row = 0; row < rowCount; row++) {
        position = writeTextRow(block, row * columnCount, position);
      }
      completeMessages(position);
      startRow += rowCount;
    }
  }

  private int writeTextRow(TextBlock block, int firstField, int start) {
    byte[] bytes = buffer.elements();
    int position = start + 7;
    for (int field = firstField; field < firstField + block.getColumnCount(); field++) {
      buffer.setInt(position, block.getLength(field));
      position = block.copyField(field, bytes, position + 4);
    }
    bytes[start] = 'D';
    buffer.setInt(start + 1, position - start - 1);
    buffer.setShort(start + 5, block.getColumnCount());
    return position;
  }

  /** Like {@link #writeTextRows}, for any formats. */
  void writeDataRows(
      Batch batch,
      int startRow,
      int endRow,
      DataType[] types,
      boolean[] isBinary,
      TextFormat textFormat)
      throws IOException {
    Vector[] vectors = batch.columns().toArray(Vector[]::new);
    for (int row = startRow; row < endRow; row++) {
      beginMessage('D');
      appendRow(vectors, row, types, isBinary, textFormat);
      endMessage();
    }
  }

  /**
   * Writes the CopyData messages of a binary COPY, and returns its row count. Some clients expect
   * the header in the message of the first row, as PostgreSQL sends it.
   */
  long writeBinaryCopy(DataType[] types, BatchCursor rows) throws IOException {
    boolean[] isBinary = new boolean[types.length];
    Arrays.fill(isBinary, true);
    long rowCount = 0;
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      Vector[] vectors = batch.columns().toArray(Vector[]::new);
      for (int row = 0; row < batch.rowCount(); row++) {
        beginCopyData(rowCount++ == 0);
        appendRow(vectors, row, types, isBinary, TextFormat.UTC);
        endMessage();
      }
    }
    beginCopyData(rowCount == 0);
    buffer.appendShort(-1);
    endMessage();
    return rowCount;
  }

  private void beginCopyData(boolean isFirst) {
    beginMessage('d');
    if (isFirst) {
      buffer.appendBytes(BINARY_COPY_HEADER, 0, BINARY_COPY_HEADER.length);
    }
  }

  private void appendRow(
      Vector[] vectors, int row, DataType[] types, boolean[] isBinary, TextFormat textFormat) {
    buffer.appendShort(types.length);
    for (int column = 0; column < types.length; column++) {
      Vector vector = vectors[column];
      if (vector.isNull(row)) {
        buffer.appendInt(-1);
        continue;
      }
      int lengthOffset = buffer.extend(4);
      if (isBinary[column]) {
        BinaryEncoder.appendValue(types[column], vector, row, buffer);
      } else {
        textFormat.formatRow(types[column], vector, row, buffer);
      }
      buffer.setInt(lengthOffset, buffer.size() - lengthOffset - 4);
    }
  }

  void writeCommandComplete(String tag) throws IOException {
    beginMessage('C');
    buffer.appendString(tag);
    endMessage();
  }

  void writeCopyResponse(char type, boolean isBinary, int columnCount) throws IOException {
    int format = isBinary ? 1 : 0;
    beginMessage(type);
    buffer.appendByte(format);
    buffer.appendShort(columnCount);
    for (int column = 0; column < columnCount; column++) {
      buffer.appendShort(format);
    }
    endMessage();
  }

  void writeCopyData(byte[] bytes, int offset, int length) throws IOException {
    beginMessage('d');
    buffer.appendBytes(bytes, offset, length);
    endMessage();
  }

  /** Writes an ErrorResponse and flushes it. {@code severity} is ERROR or FATAL. */
  void writeNotice(String message) throws IOException {
    beginMessage('N');
    appendField('S', "NOTICE");
    appendField('V', "NOTICE");
    appendField('C', "00000");
    appendField('M', message);
    buffer.appendByte(0);
    endMessage();
  }

  void writeError(String severity, SqlException error) throws IOException {
    writeError(severity, error, "");
  }

  /** Includes the error's position in {@code sql}, if it has one. */
  void writeError(String severity, SqlException error, String sql) throws IOException {
    beginMessage('E');
    appendField('S', severity);
    appendField('V', severity);
    appendField('C', error.getState().getCode());
    appendField('M', error.getMessage());
    OptionalInt position =
        sql.isEmpty() ? OptionalInt.empty() : ErrorPositions.findPosition(sql, error);
    if (position.isPresent()) {
      appendField('P', Integer.toString(position.getAsInt()));
    }
    if (error instanceof PreparedStatement.ResultTypeChangedException) {
      // pgjdbc and asyncpg prepare the statement again when they see this routine name.
      appendField('R', "RevalidateCachedQuery");
    }
    buffer.appendByte(0);
    endMessage();
    flush();
  }

  void flush() throws IOException {
    int length = completeBytes;
    completeBytes = 0;
    outputLock.lock();
    try {
      output.write(buffer.elements(), 0, length);
    } finally {
      outputLock.unlock();
    }
    buffer.clear();
  }

  /**
   * Sends a ParameterStatus that changes nothing, which the protocol allows between any two
   * messages. Any thread may call it. It does nothing during another write, which fails itself
   * after a disconnect.
   */
  void sendProbe() throws IOException {
    if (outputLock.tryLock()) {
      try {
        MessageWriter probe = new MessageWriter(output);
        probe.writeParameterStatus("server_encoding", "UTF8");
        probe.flush();
      } finally {
        outputLock.unlock();
      }
    }
  }

  private void appendField(char code, String value) {
    buffer.appendByte(code);
    buffer.appendString(value);
  }

  private void beginMessage(char type) {
    buffer.size(completeBytes);
    buffer.appendByte(type);
    buffer.extend(4);
  }

  private void endMessage() throws IOException {
    buffer.setInt(completeBytes + 1, buffer.size() - completeBytes - 1);
    completeMessages(buffer.size());
  }

  private void completeMessages(int end) throws IOException {
    completeBytes = end;
    if (completeBytes >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }
}
