package dev.skipline.cluster.write;

import dev.skipline.cluster.input.Validity;
import dev.skipline.cluster.input.DenseColumn;
import dev.skipline.cluster.input.RowPermutation;
import dev.skipline.cluster.input.CodedColumn;
import dev.skipline.cluster.input.ColumnSink;
import dev.skipline.cluster.input.ColumnSource;
import dev.skipline.cluster.input.PackedBits;
import dev.skipline.cluster.input.ShortCodes;
import dev.skipline.cluster.input.VectorBuffer;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.DistinctLimit;
import dev.skipline.storage.encoding.DoubleFormat;
import dev.skipline.storage.encoding.TextDictionary;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes vectors as {@link PackedColumn}s. One instance reuses its arrays and serves one thread.
 */
final class ColumnPacker {

  private static final int SHORT_TEXT_BYTES = 2 * Long.BYTES;

  private final VectorBuffer columnBuffer = new VectorBuffer();
  private final VectorBuffer scratch = new VectorBuffer();
  private final BitOutput batchOutput = new BitOutput();
  private final TextDictionary dictionary = new TextDictionary();
  private char[] entryIds = {};

  PackedRows packBatch(Batch batch) {
    RowPermutation identity = new RowPermutation(Vectors.createSequence(0, batch.rowCount()));
    int[] offsets = new int[batch.columns().size()];
    batchOutput.clear();
    for (int column = 0; column < offsets.length; column++) {
      offsets[column] = batchOutput.alignToByte();
      packDense(DenseColumn.removeNulls(batch.getColumn(column)), identity, batchOutput);
    }
    return new PackedRows(batch.rowCount(), offsets, batchOutput.toPaddedArray());
  }

  /** Packs one column that is given as in {@link ColumnSink}, without a dictionary. */
  PackedRows packValues(int rowCount, long[] validityWords, Vector values) {
    batchOutput.clear();
    int headerOffset = batchOutput.allocateBytes(PackedColumn.HEADER_BYTES);
    writeValidity(validityWords, values.size(), rowCount, batchOutput);
    packPlainValues(values, batchOutput).write(batchOutput.getBytes(), headerOffset);
    return new PackedRows(rowCount, new int[] {headerOffset}, batchOutput.toPaddedArray());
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

  /** Appends one column of {@code source} in the order of {@code permutation}. */
  void packColumn(ColumnSource source, Column column, RowPermutation permutation, BitOutput output) {
    CodedColumn codes = source.readCodes(column, columnBuffer);
    if (codes != null) {
      packCodes(codes, permutation, output);
    } else {
      packDense(source.readDense(column, columnBuffer), permutation, output);
    }
  }

  private void packDense(DenseColumn source, RowPermutation permutation, BitOutput output) {
    int headerOffset = startColumn(source.validity(), permutation, output);
    int count = source.values().size();
    PackedColumn header;
    // IDs are assigned in source order, so that the random reads of the sort touch 2 bytes per row.
    if (count > 0 && source.values() instanceof TextVector text && assignEntryIds(text)) {
      long[] numbers = scratch.getLongs(count);
      gatherIds(entryIds, permutation.selectValueIndexes(source.validity()), count, numbers);
      header = writeEntries(packNumbers(numbers, count, output), output);
    } else {
      header = packPlainValues(permutation.selectValues(source), output);
    }
    header.write(output.getBytes(), headerOffset);
  }

  /** Appends space for a header, whose offset it returns, and the permuted {@code validity}. */
  private static int startColumn(Validity validity, RowPermutation permutation, BitOutput output) {
    int headerOffset = output.allocateBytes(PackedColumn.HEADER_BYTES);
    int rowCount = permutation.getRowCount();
    if (validity.getValueCount() < rowCount) {
      writeValidity(permutation.selectValidity(validity), validity.getValueCount(), rowCount, output);
    }
    return headerOffset;
  }

  /** Appends {@code source} without decoding it. */
  private void packCodes(CodedColumn source, RowPermutation permutation, BitOutput output) {
    int headerOffset = startColumn(source.validity(), permutation, output);
    int count = source.validity().getValueCount();
    byte[] codes = permutation.selectCodes(source);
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

  /** Returns false if too many of {@code strings} are distinct. */
  private boolean assignEntryIds(TextVector strings) {
    entryIds = entryIds.length < strings.size() ? new char[strings.size()] : entryIds;
    dictionary.clear();
    return dictionary.addStrings(
        strings,
        entryIds,
        new DistinctLimit(Math.min(strings.size(), 2 * CodedColumn.MAX_ENTRY_COUNT)));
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
