package dev.skipline.cluster.input;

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
  /** The fields that are split and then parsed together, while they are in the L1 cache. */
  private static final int FIELDS_PER_TILE = 2048;

  private final String fileName;
  private final TextDialect dialect;
  private final FieldLayout layout;
  private final TextFormat textFormat;
  private final RecordTokenizer tokenizer;
  private final ValueNormalizer normalizer;
  private final LongArrayList rowNumbers = new LongArrayList();

  /** Columns in which PostgreSQL's syntax has failed once, and whose values are now normalized. */
  private final BitSet normalizedColumns = new BitSet();

  private int expectedRowCount;

  /** Locates the first number like 1.234. It is an error once a decimal comma appears too. */
  private @Nullable SqlException ambiguousPointError;

  TextBlockDecoder(String fileName, TextDialect dialect, FieldLayout layout, ZoneId zone) {
    this.fileName = fileName;
    this.dialect = dialect;
    this.layout = layout;
    textFormat = new TextFormat(zone);
    tokenizer = new RecordTokenizer(dialect);
    normalizer = new ValueNormalizer(dialect);
  }

  @Override
  public Batch decodeBlock(byte[] block, long firstRow) {
    tokenizer.startBlock(block);
    List<VectorBuilder> builders =
        layout.columns().stream()
            .map(column -> new VectorBuilder(column.type(), expectedRowCount))
            .toList();
    for (long row = firstRow; tokenizer.hasRecord(); ) {
      tokenizer.truncateFields(0);
      rowNumbers.clear();
      while (tokenizer.hasRecord() && tokenizer.getFieldCount() < FIELDS_PER_TILE) {
        readRecord(row++);
      }
      for (int index = 0; index < builders.size(); index++) {
        parseColumn(block, index, builders.get(index));
      }
    }
    if (ambiguousPointError != null && normalizer.hasSeenDecimalComma()) {
      throw ambiguousPointError;
    }
    int rowCount = builders.getFirst().size();
    expectedRowCount = rowCount + rowCount / 16;
    return new Batch(rowCount, builders.stream().map(VectorBuilder::build).toList());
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

  private void parseColumn(byte[] block, int index, VectorBuilder builder) {
    Column column = layout.columns().get(index);
    DataType type = column.type();
    boolean isNullable = !isListed(column, dialect.forceNotNullColumns());
    boolean forcesNull = isListed(column, dialect.forceNullColumns());
    boolean isLenient = dialect.isLenient() && type.kind() != TypeKind.TEXT;

    int field = layout.fieldIndexes().get(index);
    try {
      for (int row = 0; row < rowNumbers.size(); row++, field += layout.fieldCount()) {
        if (tokenizer.equalsNullText(field)
            && (tokenizer.isEscaped(field) ? forcesNull : isNullable)) {
          builder.appendNull();
        } else if (isLenient) {
          parseLeniently(block, field, index, type, builder);
        } else {
          textFormat.parseInto(
              type, block, tokenizer.getStart(field), tokenizer.getEnd(field), builder);
        }
      }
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
      }
    }
    builder.appendValue(
        textFormat.parseValue(type, normalizer.normalizeValue(type, tokenizer.getText(field))));
  }
}
