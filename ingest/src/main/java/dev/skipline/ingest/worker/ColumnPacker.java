package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodeSelection;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnLimit;
import dev.skipline.formats.ColumnSink;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.PackedBits;
import dev.skipline.formats.ShortCodes;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.storage.encoding.DistinctLimit;
import dev.skipline.storage.encoding.DoubleFormat;
import dev.skipline.storage.encoding.TextDictionary;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes vectors as {@link PackedColumn}s. One instance reuses its arrays and serves one thread.
 */
final class ColumnPacker {

  private static final int SHORT_TEXT_BYTES = 2 * Long.BYTES;
  private static final int PROBE_COUNT = 2048;

  private final VectorBuffer columnBuffer = new VectorBuffer();
  private final VectorBuffer scratch = new VectorBuffer();
  private final BitOutput batchOutput = new BitOutput();
  private final TextDictionary dictionary = new TextDictionary();
  private long[] validity = {};
  private int[] valueRows = {};

  private char[] entryIds = {};

  ShuffledRows packBatch(Batch batch) {
    int[] rows = Vectors.createSequence(0, batch.rowCount());
    int[] offsets = new int[batch.columns().size()];
    batchOutput.clear();
    for (int column = 0; column < offsets.length; column++) {
      offsets[column] = batchOutput.alignToByte();
      packVector(batch.getColumn(column), rows, batchOutput);
    }
    return new ShuffledRows(rows.length, offsets, batchOutput.toPaddedArray());
  }

  /** Packs one column that is given as in {@link ColumnSink}, without a dictionary. */
  ShuffledRows packValues(int rowCount, long[] validityWords, Vector values) {
    batchOutput.clear();
    int headerOffset = batchOutput.allocateBytes(PackedColumn.HEADER_BYTES);
    writeValidity(validityWords, values.size(), rowCount, batchOutput);
    packPlainValues(values, batchOutput).write(batchOutput.getBytes(), headerOffset);
    return new ShuffledRows(rowCount, new int[] {headerOffset}, batchOutput.toPaddedArray());
  }

  /** Appends {@code values}, which have no NULL, and may overwrite them. */
  private PackedColumn packPlainValues(Vector values, BitOutput output) {
    int count = values.size();
    return switch (values) {
      case LongVector vector -> packNumbers(vector.values(), count, output);
      case DoubleVector vector -> {
        long[] keys = scratch.getLongs(count);
        DoubleFormat format =
            count == 0
                ? DoubleFormat.fromByte(0)
                : DoubleFormat.encodeValues(vector.values(), count, keys);
        yield packNumbers(keys, count, output).withFormat(format);
      }
      case TextVector vector -> {
        long[] lengths = scratch.getLongs(count);
        long textLength = computeLengths(vector, lengths);
        PackedColumn header = packNumbers(lengths, count, output);
        copyText(vector, textLength, output);
        yield header.withCounts(count, 0, (int) textLength);
      }
      case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
    };
  }

  /** Appends one column of {@code source} in the order of {@code selection}. */
  void packColumn(ColumnSource source, Column column, CodeSelection selection, BitOutput output) {
    CodedColumn codes = source.readCodes(column, columnBuffer);
    if (codes != null && !hasLongEntry(codes)) {
      packCodes(codes, selection, output);
    } else {
      packVector(source.readColumn(column, columnBuffer), selection.getRows(), output);
    }
  }

  private static boolean hasLongEntry(CodedColumn codes) {
    return codes.entries() instanceof TextVector entries
        && IntStream.range(0, entries.size())
            .anyMatch(entry -> entries.getLength(entry) > ColumnLimit.MAX_SHORT_TEXT_BYTES);
  }

  /** Appends the given rows of {@code source}, or only NULLs if it is null. */
  private void packVector(@Nullable Vector source, int[] rows, BitOutput output) {
    int headerOffset = output.allocateBytes(PackedColumn.HEADER_BYTES);
    boolean[] nulls = source == null ? null : source.nulls();
    int count = nulls == null ? rows.length : packValidity(nulls, rows, output);
    int[] selected = nulls == null ? rows : valueRows;
    long[] numbers = scratch.getLongs(count);
    PackedColumn header =
        switch (source) {
          case null -> packNumbers(numbers, 0, output);
          case TextVector vector -> packText(vector, selected, count, numbers, output);
          default ->
              packPlainValues(scratch.selectValues(source, selected, 0, count, null), output);
        };
    header.write(output.getBytes(), headerOffset);
  }

  /** Appends the given rows of {@code source} without decoding them. */
  private void packCodes(CodedColumn source, CodeSelection selection, BitOutput output) {
    int headerOffset = output.allocateBytes(PackedColumn.HEADER_BYTES);
    int count = source.validity().getValueCount();
    byte[] codes = selection.selectCodes(source);
    if (count < selection.getRows().length) {
      writeValidity(selection.selectValidity(source), count, selection.getRows().length, output);
    }
    PackedColumn header =
        switch (source.entries()) {
          case LongVector entries -> packNumberCodes(entries, codes, count, output);
          case DoubleVector entries -> {
            long[] keys = new long[entries.size()];
            DoubleFormat format = DoubleFormat.encodeValues(entries.values(), keys.length, keys);
            yield packNumberCodes(LongVector.of(keys), codes, count, output).withFormat(format);
          }
          case TextVector entries -> packTextCodes(entries, codes, count, output);
          case ObjectVector _ ->
              throw new IllegalArgumentException("object vectors are not stored");
        };
    header.write(output.getBytes(), headerOffset);
  }

  private PackedColumn packNumberCodes(
      LongVector entries, byte[] codes, int count, BitOutput output) {
    PackedColumn header = PackedColumn.fitNumbers(entries.values(), entries.size(), count);
    if (header.width() > Short.SIZE) {
      long[] numbers = scratch.getLongs(count);
      for (int i = 0; i < count; i++) {
        numbers[i] = entries.values()[ShortCodes.getCode(codes, i) - 1];
      }
      return packNumbers(numbers, count, output);
    }
    char[] table = new char[entries.size() + 1];
    for (int entry = 0; entry < entries.size(); entry++) {
      table[entry + 1] = (char) ((entries.values()[entry] - header.base()) >>> header.shift());
    }
    ShortCodes.translateCodes(codes, count, table);
    output.packCodes(codes, count, 0, header.width());
    return header;
  }

  private PackedColumn packTextCodes(
      TextVector entries, byte[] codes, int count, BitOutput output) {
    char[] table = new char[entries.size() + 1];
    dictionary.clear();
    dictionary.addStrings(entries, table, null);
    boolean hasDuplicates = dictionary.size() < entries.size();
    if (hasDuplicates) {
      System.arraycopy(table, 0, table, 1, entries.size());
      ShortCodes.translateCodes(codes, count, table);
    }
    PackedColumn header = new PackedColumn(count, 0, dictionary.size() - 1L, 0, 0, 0, 0);
    output.packCodes(codes, count, hasDuplicates ? 0 : 1, header.width());
    return writeEntries(header, output);
  }

  /** Leaves the rows that are not NULL in {@code valueRows}, and returns their count. */
  private int packValidity(boolean[] nulls, int[] rows, BitOutput output) {
    valueRows = IntArrays.grow(valueRows, rows.length, 0);
    validity = LongArrays.grow(validity, rows.length / Long.SIZE + 1, 0);
    int[] presentRows = valueRows;
    int count = 0;
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      long bits = 0;
      for (int i = first, end = Math.min(rows.length, first + Long.SIZE); i < end; i++) {
        int bit = nulls[rows[i]] ? 0 : 1;
        bits |= (long) bit << i;
        presentRows[count] = rows[i];
        count += bit;
      }
      validity[first >>> 6] = bits;
    }
    writeValidity(validity, count, rows.length, output);
    return count;
  }

  private static void writeValidity(long[] words, int valueCount, int rowCount, BitOutput output) {
    if (valueCount > 0 && valueCount < rowCount) {
      int offset = output.allocateBytes(PackedBits.computeLength(rowCount, 1));
      for (int row = 0; row < rowCount; row += Long.SIZE) {
        LittleEndian.putLong(output.getBytes(), offset + (row >>> 3), words[row >>> 6]);
      }
    }
  }

  private static PackedColumn packNumbers(long[] numbers, int count, BitOutput output) {
    PackedColumn header = PackedColumn.fitNumbers(numbers, count, count);
    int shift = header.shift();
    if (shift > 0) {
      for (int i = 0; i < count; i++) {
        numbers[i] >>= shift;
      }
    }
    output.packValues(numbers, count, header.base() >> shift, header.width());
    return header;
  }

  private PackedColumn packText(
      TextVector vector, int[] rows, int count, long[] numbers, BitOutput output) {
    entryIds = entryIds.length < vector.size() ? new char[vector.size()] : entryIds;
    TextVector strings =
        new TextVector(vector.size(), vector.bytes(), vector.starts(), vector.ends(), null);
    // NULL rows would hide from the limit that nearly all values are distinct, so values are
    // probed.
    boolean mayRepeat =
        count == rows.length
            || count < 4 * PROBE_COUNT
            || assignEntryIds(
                (TextVector) scratch.selectRows(strings, rows, 0, PROBE_COUNT), count);
    // IDs are assigned in source order, so that the random reads of the sort touch 2 bytes per row.
    if (count == 0
        || !mayRepeat
        || hasLongValues(strings, count)
        || !assignEntryIds(strings, count)) {
      return packPlainValues(scratch.selectRows(strings, rows, 0, count), output);
    }
    gatherIds(entryIds, rows, count, numbers);
    return writeEntries(packNumbers(numbers, count, output), output);
  }

  /** A dictionary would hide the decoded size of such values from the planning of segments. */
  private static boolean hasLongValues(TextVector strings, int valueCount) {
    long totalLength = 0;
    for (int row = 0; row < strings.size(); row++) {
      totalLength += strings.getLength(row);
    }
    return totalLength > (long) valueCount * ColumnLimit.MAX_SHORT_TEXT_BYTES;
  }

  /** Returns false if too many of a column's {@code valueCount} values are distinct. */
  private boolean assignEntryIds(TextVector strings, int valueCount) {
    dictionary.clear();
    return dictionary.addStrings(
        strings,
        entryIds,
        new DistinctLimit(Math.min(valueCount, 2 * CodedColumn.MAX_ENTRY_COUNT)));
  }

  private PackedColumn writeEntries(PackedColumn header, BitOutput output) {
    TextVector entries = dictionary.getEntries(Vectors.createSequence(0, dictionary.size()));
    long entryEnd = 0;
    for (int entry = 0; entry < entries.size(); entry++) {
      entryEnd += entries.getLength(entry);
      output.writeBits(entryEnd, Integer.SIZE);
    }
    copyText(entries, entryEnd, output);
    return header.withCounts(header.valueCount(), dictionary.size(), dictionary.getByteCount());
  }

  private static void gatherIds(char[] ids, int[] rows, int count, long[] numbers) {
    for (int i = 0; i < count; i++) {
      numbers[i] = ids[rows[i]];
    }
  }

  private static long computeLengths(TextVector values, long[] lengths) {
    long totalLength = 0;
    for (int i = 0; i < values.size(); i++) {
      lengths[i] = values.getLength(i);
      totalLength += lengths[i];
    }
    return totalLength;
  }

  private static void copyText(TextVector values, long textLength, BitOutput output) {
    int offset = output.allocateBytes(textLength);
    byte[] target = output.getBytes();
    byte[] source = values.bytes();
    for (int i = 0; i < values.size(); i++) {
      int start = values.starts()[i];
      int length = values.ends()[i] - start;
      if (length <= SHORT_TEXT_BYTES && start <= source.length - SHORT_TEXT_BYTES) {
        // The next value overwrites the excess, or it stays in the padding.
        LittleEndian.putLong(target, offset, LittleEndian.getLong(source, start));
        LittleEndian.putLong(
            target, offset + Long.BYTES, LittleEndian.getLong(source, start + Long.BYTES));
      } else {
        System.arraycopy(source, start, target, offset, length);
      }
      offset += length;
    }
  }
}
