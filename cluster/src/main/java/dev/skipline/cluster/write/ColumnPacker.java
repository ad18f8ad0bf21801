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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes vectors as {@link PackedColumn}s. One instance reuses its arrays and serves one thread.
 */
final class ColumnPacker {
  private static final int MAX_DICTIONARY_SPAN = 4 << 20;

  private final VectorBuffer scratch = new VectorBuffer();
  private final BitOutput batchOutput = new BitOutput();
  private final IntArrayList entryRows = new IntArrayList();
  private int[] valueRows = {};

  /** For each byte offset, 1 plus the index of the entry that starts there, or 0. */
  private int[] entriesByStart = {};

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
    boolean[] selectedNulls = scratch.getNulls(rows.length);
    int count = 0;
    for (int i = 0; i < rows.length; i++) {
      boolean isNull = nulls[rows[i]];
      selectedNulls[i] = isNull;
      presentRows[count] = rows[i];
      count += isNull ? 0 : 1;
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
    int width = Long.SIZE - Long.numberOfLeadingZeros((max - min) >>> shift);
    width = width > PackedBits.MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
    output.packValues(numbers, count, min, shift, width);
    return new PackedColumn(count, min, width, shift, entryCount, (int) textLength);
  }

  /** Keeps a source's dictionary, which shows as rows that share byte ranges, without hashing. */
  private PackedColumn packText(
      TextVector vector, int[] rows, int count, long[] numbers, BitOutput output) {
    int[] starts = vector.starts();
    int[] ends = vector.ends();
    long totalLength = 0;
    int span = 0;
    for (int row = 0; row < vector.size(); row++) {
      totalLength += ends[row] - starts[row];
      span = Math.max(span, ends[row]);
    }
    if (totalLength <= 2L * span || (span > MAX_DICTIONARY_SPAN && totalLength <= 8L * span)) {
      long textLength = 0;
      for (int i = 0; i < count; i++) {
        numbers[i] = vector.getLength(rows[i]);
        textLength += numbers[i];
      }
      PackedColumn header = packNumbers(numbers, count, 0, textLength, output);
      copyText(vector, rows, count, textLength, output);
      return header;
    }
    long textLength = assignEntries(vector, rows, count, span, numbers);
    PackedColumn header = packNumbers(numbers, count, entryRows.size(), textLength, output);
    long entryEnd = 0;
    for (int entry = 0; entry < entryRows.size(); entry++) {
      int row = entryRows.getInt(entry);
      entryEnd += vector.getLength(row);
      output.writeBits(entryEnd, Integer.SIZE);
      entriesByStart[vector.getLength(row) == 0 ? span : starts[row]] = 0;
    }
    copyText(vector, entryRows.elements(), entryRows.size(), textLength, output);
    return header;
  }

  /** Stores each row's entry index in {@code codes}, and returns the entries' total length. */
  private long assignEntries(TextVector vector, int[] rows, int count, int span, long[] codes) {
    entriesByStart = IntArrays.grow(entriesByStart, span + 1, 0);
    entryRows.clear();
    int[] entries = entriesByStart;
    int[] entryLengths = scratch.getEnds(count + 1);
    entryLengths[0] = -1;
    int[] starts = vector.starts();
    int[] ends = vector.ends();
    long textLength = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int length = ends[row] - starts[row];
      // The empty string starts where another value does.
      int key = length == 0 ? span : starts[row];
      if (entryLengths[entries[key]] != length) {
        entryRows.add(row);
        entries[key] = entryRows.size();
        entryLengths[entryRows.size()] = length;
        textLength += length;
      }
      codes[i] = entries[key] - 1L;
    }
    return textLength;
  }

  private static void copyText(
      TextVector vector, int[] rows, int count, long textLength, BitOutput output) {
    int offset = output.allocateBytes(textLength);
    byte[] target = output.getBytes();
    for (int i = 0; i < count; i++) {
      int length = vector.getLength(rows[i]);
      System.arraycopy(vector.bytes(), vector.starts()[rows[i]], target, offset, length);
      offset += length;
    }
  }
}
