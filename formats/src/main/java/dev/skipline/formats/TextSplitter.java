package dev.skipline.formats;

import dev.skipline.core.schema.Column;
import dev.skipline.storage.encoding.Species;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Cuts CSV and PostgreSQL's text format at record boundaries. */
final class TextSplitter implements InputBlockReader.RecordScanner {
  private static final VectorSpecies<Byte> SPECIES = Species.BYTES;

  private final TextDialect dialect;

  private TextSplitter(TextDialect dialect) {
    this.dialect = dialect;
  }

  static void splitRecords(
      InputStream input,
      List<Column> columns,
      InputOptions options,
      InputReport report,
      SplitSink sink)
      throws IOException {
    InputBlockReader reader = new InputBlockReader(input, options.fileName());
    TextDialect dialect = bufferLeadingRecords(reader, options.dialect());
    if (reader.getLength() == 2 && reader.getBytes()[0] == '\\' && reader.getBytes()[1] == '.') {
      report.markLoneEndMarker();
    }
    TextHeader header =
        TextHeader.read(reader.getBytes(), reader.getLength(), dialect, columns, options, report);
    if (header.skippedRecords().byteCount() == reader.getLength()
        && !reader.isAtEnd()
        && reader.getBytes()[reader.getLength() - 1] != dialect.terminator()) {
      throw InputErrors.createRowError(
          options.fileName(),
          header.skippedRecords().recordCount(),
          "the header does not end within the first " + (reader.getLength() >> 20) + " MiB");
    }
    InputContext context = report.resolveColumns(columns, header.layout().columns(), options);
    report.setLayout(header.layout());
    if (header.dialect().suggestsDecimalComma()) {
      report.requireDecimalPoint();
    }
    reader.skipRecords(header.skippedRecords());
    reader.transferSplits(
        new TextSplitter(header.dialect()),
        blocks ->
            new RecordSplit(context, header.dialect(), header.layout(), header.names(), blocks),
        sink);
  }

  /** Buffers the first two records, and returns {@code dialect} with the input's terminator. */
  private static TextDialect bufferLeadingRecords(InputBlockReader reader, TextDialect dialect)
      throws IOException {
    while (true) {
      byte[] bytes = reader.getBytes();
      int length = reader.getLength();
      TextDialect found =
          dialect.withSeparators(
              dialect.delimiter(), findTerminator(bytes, length, dialect), false);
      if (new TextSplitter(found).scanRecords(bytes, length, false, 1).recordCount() >= 2
          || !reader.extendBuffer()) {
        return found;
      }
    }
  }

  /** As in PostgreSQL, the first line break outside quotes decides what ends a record. */
  private static byte findTerminator(byte[] bytes, int length, TextDialect dialect) {
    boolean isQuoted = false;
    for (int i = 0; i < length && (isQuoted || bytes[i] != '\n'); i++) {
      if (dialect.isCsv() && bytes[i] == dialect.quote()) {
        isQuoted = !isQuoted;
      } else if (bytes[i] == dialect.escape() && (isQuoted || !dialect.isCsv())) {
        i++;
      } else if (!isQuoted && bytes[i] == '\r' && (i + 1 == length || bytes[i + 1] != '\n')) {
        return '\r';
      }
    }
    return '\n';
  }

  @Override
  public InputBlockReader.Records scanRecords(
      byte[] bytes, int length, boolean isEndOfInput, long firstRow) {
    if (isEndOfInput) {
      // No block follows, so no row number depends on the record count.
      return new InputBlockReader.Records(findEndOfData(bytes, length), 0);
    }
    boolean isCsv = dialect.isCsv();
    boolean hasEscape = !isCsv || dialect.escape() != dialect.quote();
    boolean isQuoted = false;
    int recordCount = 0;
    int end = 0;
    int position = 0;
    while (position < length) {
      int limit = Math.min(length, position + SPECIES.length());
      if (limit - position == SPECIES.length()) {
        ByteVector vector = ByteVector.fromArray(SPECIES, bytes, position);
        if (!hasEscape || !vector.eq(dialect.escape()).anyTrue()) {
          long quoted = isCsv ? computePrefixParity(vector.eq(dialect.quote()).toLong()) : 0;
          quoted = isQuoted ? ~quoted : quoted;
          isQuoted = quoted < 0;
          long terminators = vector.eq(dialect.terminator()).toLong() & ~quoted;
          if (terminators != 0) {
            recordCount += Long.bitCount(terminators);
            end = position + Long.SIZE - Long.numberOfLeadingZeros(terminators);
          }
          position = limit;
        }
      }
      while (position < limit) {
        byte value = bytes[position++];
        if (hasEscape && value == dialect.escape() && (isQuoted || !isCsv)) {
          position++;
        } else if (isCsv && value == dialect.quote()) {
          isQuoted = !isQuoted;
        } else if (value == dialect.terminator() && !isQuoted) {
          recordCount++;
          end = position;
        }
      }
    }
    return new InputBlockReader.Records(end, recordCount);
  }

  /** Returns a mask whose bit {@code i} is the parity of bits 0 to {@code i} of {@code bits}. */
  private static long computePrefixParity(long bits) {
    long parity = bits;
    for (int shift = 1; shift < Long.SIZE && bits != 0; shift *= 2) {
      parity ^= parity << shift;
    }
    return parity;
  }

  /**
   * Excludes a last line that holds only the end-of-data marker, which psql sends. In the text
   * format, pg_restore sends empty lines after it.
   */
  private int findEndOfData(byte[] bytes, int length) {
    int end = length;
    while (!dialect.isCsv() && end > 1 && bytes[end - 1] == '\n' && bytes[end - 2] == '\n') {
      end--;
    }
    end -= end > 0 && bytes[end - 1] == '\n' ? 1 : 0;
    end -= end > 0 && bytes[end - 1] == '\r' ? 1 : 0;
    int start = end - 2;
    boolean isMarker =
        !dialect.isLenient()
            && (end < length || !dialect.isCsv())
            && start >= 0
            && bytes[start] == '\\'
            && bytes[start + 1] == '.'
            && (start == 0 || bytes[start - 1] == dialect.terminator());
    return isMarker ? start : length;
  }
}
