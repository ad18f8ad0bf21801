package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.PackedBits;
import dev.skipline.formats.ShortCodes;
import dev.skipline.formats.Validity;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.storage.encoding.DoubleFormat;
import dev.skipline.storage.encoding.TextDictionary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The concatenation of {@link ShuffledRows} that all have the same columns. */
final class PackedSource implements ColumnSource {
  private final Map<Integer, Integer> indexesByColumnId = new HashMap<>();
  private final List<ShuffledRows> slices;
  private final int rowCount;

  PackedSource(List<Column> columns, List<ShuffledRows> slices) {
    columns.forEach(column -> indexesByColumnId.put(column.id(), indexesByColumnId.size()));
    this.slices = slices.stream().filter(slice -> slice.rowCount() > 0).toList();
    rowCount = Math.toIntExact(slices.stream().mapToLong(ShuffledRows::rowCount).sum());
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
    if (!indexesByColumnId.containsKey(column.id())) {
      return null;
    }
    Representation representation = column.type().getRepresentation();
    long[] words = buffer.getLongs(rowCount);
    boolean[] nulls = buffer.getNulls(rowCount);
    List<SliceColumn> parts = listSlices(column);
    byte[] text =
        buffer.getBytes(
            parts.stream().mapToLong(part -> part.header().textLength()).sum()
                + PackedBits.PADDING_BYTES);
    boolean hasNulls = false;
    int firstRow = 0;
    int textLength = 0;
    for (SliceColumn part : parts) {
      int valueCount = part.header().valueCount();
      part.unpackNumbers(words, firstRow);
      if (representation == Representation.TEXT) {
        part.resolveRanges(text, textLength, words, firstRow);
        textLength += part.header().textLength();
      } else if (representation == Representation.DOUBLE) {
        part.decodeDoubles(words, firstRow);
      }
      hasNulls |= valueCount < part.rowCount();
      PackedBits.insertNulls(
          words,
          valueCount,
          part.bytes(),
          part.getValidityOffset(),
          nulls,
          firstRow,
          part.rowCount());
      firstRow += part.rowCount();
    }
    return buffer.convertWords(representation, words, rowCount, hasNulls ? nulls : null);
  }

  @Override
  public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
    List<SliceColumn> parts = listSlices(column);
    List<PackedColumn> headers =
        parts.stream().map(SliceColumn::header).filter(header -> header.valueCount() > 0).toList();
    if (headers.isEmpty()) {
      return null;
    }
    Representation representation = column.type().getRepresentation();
    if (representation == Representation.TEXT) {
      return headers.stream().allMatch(header -> header.entryCount() > 0)
          ? mergeDictionaries(parts, buffer)
          : null;
    }
    long min = headers.stream().mapToLong(PackedColumn::base).min().orElseThrow();
    long range = headers.stream().mapToLong(PackedColumn::getMaxNumber).max().orElseThrow() - min;
    int format = headers.getFirst().doubleFormat();
    if (Long.compareUnsigned(range, Math.min(CodedColumn.MAX_ENTRY_COUNT, rowCount / 2)) >= 0
        || headers.stream().anyMatch(header -> header.doubleFormat() != format)) {
      return null;
    }
    byte[] codes = buffer.getCodes(rowCount);
    Validity validity = new Validity(rowCount);
    for (SliceColumn part : parts) {
      part.appendCodes(
          part.unpackCodes((int) (part.header().base() - min) + 1, buffer), validity, codes);
    }
    long[] keys = LongStream.rangeClosed(min, min + range).toArray();
    if (representation == Representation.LONG) {
      return new CodedColumn(validity, codes, LongVector.of(keys));
    }
    double[] values = buffer.getDoubles(keys.length);
    DoubleFormat.fromByte(format).decodeKeys(keys, keys.length, values);
    return new CodedColumn(validity, codes, new DoubleVector(keys.length, values, null));
  }

  /** Returns null if the slices have too many distinct entries. */
  private @Nullable CodedColumn mergeDictionaries(List<SliceColumn> parts, VectorBuffer buffer) {
    TextDictionary dictionary = new TextDictionary();
    byte[] codes = buffer.getCodes(rowCount);
    Validity validity = new Validity(rowCount);
    for (SliceColumn part : parts) {
      char[] table = new char[part.header().entryCount()];
      dictionary.addEntries(part.readEntries(), table);
      if (dictionary.size() > CodedColumn.MAX_ENTRY_COUNT) {
        return null;
      }
      for (int entry = 0; entry < table.length; entry++) {
        table[entry]++;
      }
      byte[] values = part.unpackCodes((int) part.header().base(), buffer);
      ShortCodes.translateCodes(values, part.header().valueCount(), table);
      part.appendCodes(values, validity, codes);
    }
    return new CodedColumn(validity, codes, dictionary.takeEntries());
  }

  private List<SliceColumn> listSlices(Column column) {
    Integer index = indexesByColumnId.get(column.id());
    return index == null
        ? List.of()
        : slices.stream().map(slice -> SliceColumn.of(slice, index)).toList();
  }
}
