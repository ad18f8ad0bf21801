package dev.skipline.cluster.input;

import dev.skipline.core.vector.DoubleVector;
import java.util.stream.IntStream;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes blocks of CSV or of PostgreSQL's text format: first the fields, then column by column.
 */
final class TextBlockDecoder implements BlockDecoder {
  /** The rows that are split and then parsed together. A few cache lines of each fit in L1. */
  private static final int ROWS_PER_TILE = 64;

  private final String fileName;
  private final TextDialect dialect;
  private final FieldLayout layout;
  private final TextFormat textFormat;
  private final RecordTokenizer tokenizer;
  private final ValueNormalizer normalizer;
  private final LongArrayList rowNumbers = new LongArrayList();

  /** Columns in which PostgreSQL's syntax has failed once, and whose values are now normalized. */
  private final BitSet normalizedColumns = new BitSet();

  private final List<FieldCache> caches;
  private final List<VectorBuffer> buffers;
  private final int[] missedRows = new int[ROWS_PER_TILE];

  /** The rows of the block that precede the current tile. */
  private int rowCount;

  /** Locates the first number like 1.234. It is an error once a decimal comma appears too. */
  private @Nullable SqlException ambiguousPointError;

  TextBlockDecoder(String fileName, TextDialect dialect, FieldLayout layout, ZoneId zone) {
    this.fileName = fileName;
    this.dialect = dialect;
    this.layout = layout;
    textFormat = new TextFormat(zone);
    tokenizer = new RecordTokenizer(dialect);
    normalizer = new ValueNormalizer(dialect);
    caches = layout.columns().stream().map(_ -> new FieldCache()).toList();
    buffers = layout.columns().stream().map(_ -> new VectorBuffer()).toList();
  }

  @Override
  public Batch decodeBlock(byte[] block, long firstRow) {
    tokenizer.startBlock(block);
    rowCount = 0;
    for (long row = firstRow; tokenizer.hasRecord(); ) {
      tokenizer.truncateFields(0);
      rowNumbers.clear();
      while (tokenizer.hasRecord() && rowNumbers.size() < ROWS_PER_TILE) {
        readRecord(row++);
      }
      for (int index = 0; index < buffers.size(); index++) {
        decodeColumn(block, index);
      }
      rowCount += rowNumbers.size();
    }
    if (ambiguousPointError != null && normalizer.hasSeenDecimalComma()) {
      throw ambiguousPointError;
    }
    return new Batch(rowCount, IntStream.range(0, buffers.size()).mapToObj(index -> finishColumn(block, index)).toList());
  }

  private Vector finishColumn(byte[] block, int index) {
    VectorBuffer buffer = buffers.get(index);
    boolean[] nulls = buffer.getNulls(rowCount);
    int firstNullRow = 0;
    while (firstNullRow < rowCount && !nulls[firstNullRow]) {
      firstNullRow++;
    }
    Vector vector =
        buffer.convertWords(
            layout.columns().get(index).type().getRepresentation(),
            buffer.getLongs(rowCount),
            rowCount,
            firstNullRow < rowCount ? nulls : null);
    if (vector instanceof TextVector text) {
      // The cached values are ranges of this block.
      caches.get(index).clear();
      return new TextVector(rowCount, block, text.starts(), text.ends(), text.nulls());
    }
    return vector;
  }

  private void readRecord(long row) {
    int first = tokenizer.getFieldCount();
    try {
      tokenizer.readRecord();
    } catch (SqlException failure) {
      throw InputErrors.createRowError(fileName, row, failure.getMessage());
    }
    int end = tokenizer.getFieldCount();
    int expectedEnd = first + layout.fieldCount();
    // With one field per row, an empty row is the only way to write NULL.
    if (dialect.isLenient() && layout.fieldCount() > 1 && areBlank(first, end)) {
      tokenizer.truncateFields(first);
      return;
    }
    if (end < expectedEnd
        || (end > expectedEnd && !(dialect.isLenient() && areBlank(expectedEnd, end)))) {
      throw InputErrors.createRowError(
          fileName,
          row,
          "the row has " + (end - first) + " fields, expected " + layout.fieldCount());
    }
    for (int field : layout.unnamedFields()) {
      if (!tokenizer.isBlank(first + field)) {
        throw InputErrors.createRowError(
            fileName,
            row,
            "field "
                + (field + 1)
                + " has a value but no name in the header; use --ignore-extra-columns to skip it");
      }
    }
    tokenizer.truncateFields(expectedEnd);
    rowNumbers.add(row);
  }

  private boolean areBlank(int firstField, int endField) {
    for (int field = firstField; field < endField; field++) {
      if (!tokenizer.isBlank(field)) {
        return false;
      }
    }
    return true;
  }

  /** Stores one column of the tile in its buffer, as the words of {@link VectorBuffer#convertWords}. */
  private void decodeColumn(byte[] block, int index) {
    int endRow = rowCount + rowNumbers.size();
    long[] words = buffers.get(index).getLongs(endRow);
    boolean[] nulls = buffers.get(index).getNulls(endRow);
    FieldCache cache = caches.get(index);
    int firstField = layout.fieldIndexes().get(index);
    int missCount = cache.findValues(tokenizer, firstField, layout.fieldCount(), rowCount, endRow, words, nulls, missedRows);
    if (missCount == 0) {
      return;
    }
    Vector parsed = parseMissedRows(block, index, missCount);
    // How a value is normalized can depend on the values before it.
    boolean isCacheable = !normalizedColumns.get(index);
    for (int i = 0; i < missCount; i++) {
      int row = missedRows[i];
      words[row] =
          parsed instanceof LongVector longs
              ? longs.values()[i]
              : Double.doubleToRawLongBits(((DoubleVector) parsed).values()[i]);
      nulls[row] = parsed.isNull(i);
      if (isCacheable) {
        cache.putValue(tokenizer, firstField + (row - rowCount) * layout.fieldCount(), words[row], nulls[row]);
      }
    }
  }

  /** Returns numbers as such, and texts as BIGINT ranges of {@code block}. */
  private Vector parseMissedRows(byte[] block, int index, int missCount) {
    Column column = layout.columns().get(index);
    DataType type = column.type();
    boolean isNullable = !isListed(column, dialect.forceNotNullColumns());
    boolean forcesNull = isListed(column, dialect.forceNullColumns());
    boolean isText = type.getRepresentation() == Representation.TEXT;
    VectorBuilder builder = new VectorBuilder(isText ? DataType.BIGINT : type, missCount);
    int firstField = layout.fieldIndexes().get(index);
    int field = firstField;
    try {
      for (int i = 0; i < missCount; i++) {
        field = firstField + (missedRows[i] - rowCount) * layout.fieldCount();
        int start = tokenizer.getStart(field);
        int end = tokenizer.getEnd(field);
        if (tokenizer.equalsNullText(field)
            && (tokenizer.isEscaped(field) ? forcesNull : isNullable)) {
          builder.appendNull();
        } else if (isText) {
          builder.appendLong(((long) start << Integer.SIZE) | TextFormat.checkText(type, block, start, end));
        } else if (dialect.isLenient()) {
          parseLeniently(block, field, index, type, builder);
        } else {
          textFormat.parseInto(type, block, start, end, builder);
        }
      }
      return builder.build();
    } catch (SqlException failure) {
      boolean suggestsEncoding =
          dialect.isLenient()
              && failure.getState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE
              && tokenizer.getText(field).indexOf(0) < 0;
      throw createValueError(
          index,
          field,
          suggestsEncoding
              ? new SqlException(
                  failure.getState(),
                  "not valid UTF-8; name the file's encoding, such as --encoding windows-1252")
              : failure);
    }
  }

  private SqlException createValueError(int index, int field, SqlException cause) {
    return InputErrors.createValueError(
        fileName,
        rowNumbers.getLong(field / layout.fieldCount()),
        layout.columns().get(index),
        tokenizer.getText(field),
        cause);
  }

  private static boolean isListed(Column column, List<String> names) {
    return !names.isEmpty() && (names.contains(column.name()) || names.contains("*"));
  }

  private void parseLeniently(
      byte[] block, int field, int index, DataType type, VectorBuilder builder) {
    int start = tokenizer.getStart(field);
    int end = tokenizer.getEnd(field);
    if (tokenizer.isBlank(field)) {
      builder.appendNull();
      return;
    }
    if (ambiguousPointError == null && normalizer.hasAmbiguousPoint(type, block, start, end)) {
      ambiguousPointError = createValueError(index, field, ValueNormalizer.createSeparatorError());
    }
    if (!normalizedColumns.get(index) && !normalizer.mustNormalize(type, block, start, end)) {
      try {
        textFormat.parseInto(type, block, start, end, builder);
        return;
      } catch (SqlException _) {
        normalizedColumns.set(index);
        caches.get(index).clear();
      }
    }
    builder.appendValue(
        textFormat.parseValue(type, normalizer.normalizeValue(type, tokenizer.getText(field))));
  }
}
