package dev.skipline.cluster.input;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Decodes blocks of CSV or of PostgreSQL's text format: first the fields, then column by column.
 */
final class TextBlockDecoder implements BlockDecoder {
  private final String fileName;
  private final TextDialect dialect;
  private final FieldLayout layout;
  private final TextFormat textFormat;
  private final RecordTokenizer tokenizer;
  private final ValueNormalizer normalizer;
  private final LongArrayList rowNumbers = new LongArrayList();

  /** Columns in which PostgreSQL's syntax has failed once, and whose values are now normalized. */
  private final BitSet normalizedColumns = new BitSet();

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
    rowNumbers.clear();
    for (long row = firstRow; tokenizer.hasRecord(); row++) {
      readRecord(row);
    }
    List<Vector> vectors = new ArrayList<>();
    for (int index = 0; index < layout.columns().size(); index++) {
      vectors.add(parseColumn(block, index));
    }
    return new Batch(rowNumbers.size(), vectors);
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

  private Vector parseColumn(byte[] block, int index) {
    Column column = layout.columns().get(index);
    DataType type = column.type();
    boolean isNullable = !isListed(column, dialect.forceNotNullColumns());
    boolean forcesNull = isListed(column, dialect.forceNullColumns());
    boolean isLenient = dialect.isLenient() && type.kind() != TypeKind.TEXT;
    VectorBuilder builder = new VectorBuilder(type, rowNumbers.size());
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
          dialect.isLenient() && failure.getState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE;
      throw InputErrors.createValueError(
          fileName,
          rowNumbers.getLong(field / layout.fieldCount()),
          column,
          tokenizer.getText(field),
          suggestsEncoding
              ? new SqlException(
                  failure.getState(),
                  "not valid UTF-8; name the file's encoding, such as --encoding windows-1252")
              : failure);
    }
    return builder.build();
  }

  private static boolean isListed(Column column, List<String> names) {
    return names.contains(column.name()) || names.contains("*");
  }

  private void parseLeniently(
      byte[] block, int field, int index, DataType type, VectorBuilder builder) {
    int start = tokenizer.getStart(field);
    int end = tokenizer.getEnd(field);
    if (tokenizer.isBlank(field)) {
      builder.appendNull();
      return;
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
