package dev.skipline.cluster.write;

import dev.skipline.cluster.input.NullBits;
import dev.skipline.cluster.input.PackedBits;
import dev.skipline.cluster.input.VectorBuffer;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.DistinctLimit;
import dev.skipline.storage.encoding.TextDictionary;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes vectors as {@link PackedColumn}s. One instance reuses its arrays and serves one thread.
 */
final class ColumnPacker {
  private static final int MAX_ENTRY_COUNT = 1 << Character.SIZE;
  private static final int SHORT_TEXT_BYTES = 2 * Long.BYTES;

  private final VectorBuffer scratch = new VectorBuffer();
  private final BitOutput batchOutput = new BitOutput();
  private final TextDictionary dictionary = new TextDictionary();
  private int[] valueRows = {};

  private char[] entryIds = {};

  PackedRows packBatch(Batch batch) {
    int[] rows = Vectors.createSequence(0, batch.rowCount());
    int[] offsets = new int[batch.columns().size()];
    batchOutput.clear();
    for (int column = 0; column < offsets.length; column++) {
      offsets[column] = batchOutput.alignToByte();
      packColumn(batch.getColumn(column), rows, batchOutput);
    }
    return new PackedRows(rows.length, offsets, batchOutput.toPaddedArray());
  }

  /** Appends the given rows of {@code source}, or only NULLs if it is null. */
  void packColumn(@Nullable Vector source, int[] rows, BitOutput output) {
    int headerOffset = output.allocateBytes(PackedColumn.HEADER_BYTES);
    boolean[] nulls = source == null ? null : source.nulls();
    int count = nulls == null ? rows.length : packValidity(nulls, rows, output);
    int[] selected = nulls == null ? rows : valueRows;
    long[] numbers = scratch.getLongs(count);
    PackedColumn header =
        switch (source) {
          case null -> packNumbers(numbers, 0, 0, 0, output);
          case LongVector vector -> {
            gatherLongs(vector.values(), selected, count, numbers);
            yield packNumbers(numbers, count, 0, 0, output);
          }
          case DoubleVector vector -> {
            gatherDoubles(vector.values(), selected, count, numbers);
            yield packNumbers(numbers, count, 0, 0, output);
          }
          case TextVector vector -> packText(vector, selected, count, numbers, output);
          case ObjectVector _ ->
              throw new IllegalArgumentException("object vectors are not stored");
        };
    header.write(output.getBytes(), headerOffset);
  }

  private static void gatherLongs(long[] values, int[] rows, int count, long[] numbers) {
    for (int i = 0; i < count; i++) {
      numbers[i] = values[rows[i]];
    }
  }

  private static void gatherDoubles(double[] values, int[] rows, int count, long[] numbers) {
    for (int i = 0; i < count; i++) {
      numbers[i] = Double.doubleToRawLongBits(values[rows[i]]);
    }
  }

  /** Leaves the rows that are not NULL in {@code valueRows}, and returns their count. */
  private int packValidity(boolean[] nulls, int[] rows, BitOutput output) {
    valueRows = IntArrays.grow(valueRows, rows.length, 0);
    int[] presentRows = valueRows;
    boolean[] selectedNulls = scratch.selectNulls(nulls, rows, 0, rows.length);
    int count = BitmapKernels.listValueRows(selectedNulls, rows.length, presentRows);
    for (int i = 0; i < count; i++) {
      presentRows[i] = rows[presentRows[i]];
    }
    if (count > 0 && count < rows.length) {
      int offset = output.allocateBytes(PackedBits.computeLength(rows.length, 1));
      NullBits.packFlags(selectedNulls, rows.length, output.getBytes(), offset);
    }
    return count;
  }

  private static PackedColumn packNumbers(
      long[] numbers, int count, int entryCount, long textLength, BitOutput output) {
    long first = count == 0 ? 0 : numbers[0];
    long min = first;
    long max = first;
    long changingBits = 0;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, numbers[i]);
      max = Math.max(max, numbers[i]);
      changingBits |= numbers[i] ^ first;
    }
    int shift = Long.numberOfTrailingZeros(changingBits) % Long.SIZE;
    int width = BitPacker.getWidth((max - min) >>> shift);
    if (shift > 0) {
      for (int i = 0; i < count; i++) {
        numbers[i] >>= shift;
      }
    }
    output.packValues(numbers, count, min >> shift, width);
    return new PackedColumn(count, min, width, shift, entryCount, (int) textLength);
  }

  private PackedColumn packText(
      TextVector vector, int[] rows, int count, long[] numbers, BitOutput output) {
    entryIds = entryIds.length < vector.size() ? new char[vector.size()] : entryIds;
    dictionary.clear();
    // IDs are assigned in source order, so that the random reads of the sort touch 2 bytes per row.
    if (count == 0
        || !dictionary.addStrings(
            vector, entryIds, new DistinctLimit(Math.min(count, 2 * MAX_ENTRY_COUNT)))) {
      TextVector values =
          (TextVector)
              scratch.selectRows(
                  new TextVector(
                      vector.size(), vector.bytes(), vector.starts(), vector.ends(), null),
                  rows,
                  0,
                  count);
      long textLength = computeLengths(values, numbers);
      PackedColumn header = packNumbers(numbers, count, 0, textLength, output);
      copyText(values, textLength, output);
      return header;
    }
    gatherIds(entryIds, rows, count, numbers);
    PackedColumn header =
        packNumbers(numbers, count, dictionary.size(), dictionary.getByteCount(), output);
    TextVector entries = dictionary.getEntries(Vectors.createSequence(0, dictionary.size()));
    long entryEnd = 0;
    for (int entry = 0; entry < entries.size(); entry++) {
      entryEnd += entries.getLength(entry);
      output.writeBits(entryEnd, Integer.SIZE);
    }
    copyText(entries, entryEnd, output);
    return header;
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
