package dev.skipline.formats;

import dev.skipline.core.schema.Column;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts PostgreSQL's binary COPY format at record boundaries. All integers are big-endian.
 *
 * <pre>
 * header:  signature, int32 flags, int32 extension length, extension
 * record:  int16 field count, then per field an int32 length (-1 for NULL) and the value
 * trailer: int16 -1
 * </pre>
 */
final class BinarySplitter implements InputBlockReader.RecordScanner {
  private static final byte[] SIGNATURE =
      "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  private static final int HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;

  private final String fileName;
  private final int fieldCount;

  private BinarySplitter(String fileName, int fieldCount) {
    this.fileName = fileName;
    this.fieldCount = fieldCount;
  }

  static void splitRecords(
      InputStream input,
      List<Column> columns,
      InputOptions options,
      InputReport report,
      SplitSink sink)
      throws IOException {
    String fileName = options.fileName();
    byte[] header = input.readNBytes(HEADER_BYTES);
    if (header.length < HEADER_BYTES
        || !Arrays.equals(header, 0, SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
      throw InputErrors.createFileError(fileName, "COPY file signature not recognized");
    }
    ByteBuffer fields = ByteBuffer.wrap(header).position(SIGNATURE.length);
    int criticalFlags = fields.getInt() >>> 16;
    int extensionLength = fields.getInt();
    if (criticalFlags != 0 || extensionLength < 0) {
      throw InputErrors.createFileError(
          fileName, "invalid flags or extension length in the COPY header");
    }
    input.skipNBytes(extensionLength);
    FieldLayout layout = FieldLayout.matchByPosition(columns);
    InputContext context = report.resolveColumns(columns, columns, options);
    new InputBlockReader(input, fileName)
        .transferSplits(
            new BinarySplitter(fileName, columns.size()),
            blocks -> new RecordSplit(context, null, layout, List.of(), blocks),
            sink);
  }

  @Override
  public InputBlockReader.Records scanRecords(
      byte[] bytes, int length, boolean isEndOfInput, long firstRow) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
    int end = 0;
    int recordCount = 0;
    while (end + Short.BYTES <= length) {
      int actualCount = buffer.getShort(end);
      if (actualCount == -1 && isEndOfInput && end + Short.BYTES == length) {
        return new InputBlockReader.Records(end, recordCount);
      }
      if (actualCount != fieldCount) {
        throw InputErrors.createRowError(
            fileName,
            firstRow + recordCount,
            actualCount == -1
                ? "data follows the end-of-copy marker"
                : "the row has " + actualCount + " fields, expected " + fieldCount);
      }
      long recordEnd = findRecordEnd(buffer, end, firstRow + recordCount);
      if (recordEnd > length) {
        break;
      }
      end = (int) recordEnd;
      recordCount++;
    }
    if (isEndOfInput && end < length) {
      throw InputErrors.createRowError(fileName, firstRow + recordCount, "the row is truncated");
    }
    return new InputBlockReader.Records(end, recordCount);
  }

  /** Returns a value past the buffer's limit if the record at {@code start} is incomplete. */
  private long findRecordEnd(ByteBuffer buffer, int start, long row) {
    long position = (long) start + Short.BYTES;
    for (int field = 0; field < fieldCount; field++) {
      if (position + Integer.BYTES > buffer.limit()) {
        return Long.MAX_VALUE;
      }
      int length = buffer.getInt((int) position);
      if (length < -1) {
        throw InputErrors.createRowError(fileName, row, "invalid field length " + length);
      }
      position += Integer.BYTES + Math.max(0L, length);
    }
    return position;
  }
}
