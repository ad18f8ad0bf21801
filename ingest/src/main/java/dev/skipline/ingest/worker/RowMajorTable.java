package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.PackedBits;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.storage.encoding.TextDictionary;
import dev.skipline.storage.io.BitPacker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shuffled rows with all columns of a row in a few adjacent words. Reading them in another order
 * costs one cache miss per row, where columns cost one per value. It is about as large as the
 * slices, and serves one thread.
 */
final class RowMajorTable {
  /** The bits {@code [shift, shift + width)} of one of a row's words. */
  private record Field(int word, int shift, int width) {}

  private final List<ColumnFields> columns = new ArrayList<>();

  /** The used bits of each of a row's words. */
  private final IntArrayList usedBitCounts = IntArrayList.of(0);

  private final int rowWordCount;
  private final long[] words;
  private long[] selectedWords = {};

  /**
   * @param sliceColumns the columns of {@code slices}, which include {@code storedColumns}
   */
  RowMajorTable(List<Column> storedColumns, List<Column> sliceColumns, List<ShuffledRows> slices) {
    for (Column column : storedColumns) {
      int index = sliceColumns.indexOf(column);
      columns.add(
          new ColumnFields(
              column.type().getRepresentation(),
              slices.stream().map(slice -> SliceColumn.of(slice, index)).toList()));
    }
    rowWordCount = usedBitCounts.size();
    long rowCount = slices.stream().mapToLong(ShuffledRows::rowCount).sum();
    words = new long[Math.toIntExact(rowCount * rowWordCount)];
    VectorBuffer scratch = new VectorBuffer();
    for (int slice = 0, firstRow = 0; slice < slices.size(); slice++) {
      for (ColumnFields column : columns) {
        column.storeSlice(slice, firstRow, scratch);
      }
      firstRow += slices.get(slice).rowCount();
    }
  }

  /**
   * Returns the rows {@code order[from..from + count)}, in arrays that the next call overwrites.
   */
  Batch readRows(int[] order, int from, int count) {
    selectedWords = LongArrays.grow(selectedWords, count * rowWordCount, 0);
    // Consecutive loads do not depend on each other, so their cache misses overlap.
    for (int word = 0; word < rowWordCount; word++) {
      gatherWord(word, order, from, count);
    }
    return new Batch(count, columns.stream().map(column -> column.readVector(count)).toList());
  }

  private void gatherWord(int word, int[] order, int from, int count) {
    long[] source = words;
    long[] target = selectedWords;
    for (int index = 0, offset = word * count; index < count; index++) {
      target[offset + index] = source[order[from + index] * rowWordCount + word];
    }
  }

  private Field allocateField(int width) {
    int word = 0;
    while (word < usedBitCounts.size() && usedBitCounts.getInt(word) + width > Long.SIZE) {
      word++;
    }
    if (word == usedBitCounts.size()) {
      usedBitCounts.add(0);
    }
    int shift = usedBitCounts.getInt(word);
    usedBitCounts.set(word, shift + width);
    return new Field(word, shift, width);
  }

  /** Stores {@code codes[0..count)}, which fit the field, in the rows from {@code firstRow} on. */
  private void storeField(Field field, long[] codes, int firstRow, int count) {
    long[] target = words;
    int stride = rowWordCount;
    int shift = field.shift;
    for (int row = 0, index = firstRow * stride + field.word; row < count; row++, index += stride) {
      target[index] |= codes[row] << shift;
    }
  }

  /** Sets {@code values[0..count)} to {@code base + (code << scale)} of the selected rows. */
  private void loadField(Field field, long base, int scale, long[] values, int count) {
    long[] source = selectedWords;
    long mask = BitPacker.getMask(field.width);
    int shift = field.shift;
    for (int row = 0, offset = field.word * count; row < count; row++) {
      values[row] = base + (((source[offset + row] >>> shift) & mask) << scale);
    }
  }

  /**
   * One column. Its code is a number's distance from {@code base}, a double's bits, the index of a
   * string in {@code entries}, or {@code start << 32 | end} of a string in {@code text}.
   */
  private final class ColumnFields {
    private final Representation representation;
    private final List<SliceColumn> slices;
    private final Field codeField;
    private final @Nullable Field nullField;
    private final VectorBuffer buffer = new VectorBuffer();
    private long base;
    private int scale;
    private byte[] text = {};
    private int textLength;

    @SuppressWarnings({
      "FieldCanBeLocal",
      "UnusedVariable"
    }) // Keeps the compiler from removing the loads.
    private int prefetchedSum;

    /** {@code start << 32 | end} of each entry in {@code text}. */
    private long @Nullable [] entries;

    /** For each slice, the index in {@code entries} of each of its own entries. */
    private final List<char[]> entryTables = new ArrayList<>();

    ColumnFields(Representation representation, List<SliceColumn> slices) {
      this.representation = representation;
      this.slices = slices;
      List<PackedColumn> headers =
          slices.stream()
              .map(SliceColumn::header)
              .filter(header -> header.valueCount() > 0)
              .toList();
      codeField =
          allocateField(
              headers.isEmpty()
                  ? 0
                  : switch (representation) {
                    case LONG -> fitNumbers(headers);
                    case TEXT -> fitText(headers);
                    case DOUBLE, OBJECT -> Long.SIZE;
                  });
      nullField =
          slices.stream().anyMatch(slice -> slice.header().valueCount() < slice.rowCount())
              ? allocateField(1)
              : null;
    }

    /** Returns the width of the codes. */
    private int fitNumbers(List<PackedColumn> headers) {
      base = headers.stream().mapToLong(PackedColumn::base).min().orElseThrow();
      long max = base;
      long changingBits = 0;
      for (PackedColumn header : headers) {
        max = Math.max(max, header.getMaxNumber());
        changingBits |= (header.base() - base) | (header.maxCode() == 0 ? 0 : 1L << header.shift());
      }
      scale = Long.numberOfTrailingZeros(changingBits) % Long.SIZE;
      return Long.SIZE - Long.numberOfLeadingZeros((max - base) >>> scale);
    }

    /** Returns the width of the codes. */
    private int fitText(List<PackedColumn> headers) {
      TextVector merged =
          headers.stream().allMatch(header -> header.entryCount() > 0) ? mergeEntries() : null;
      if (merged == null) {
        long byteCount = headers.stream().mapToLong(PackedColumn::textLength).sum();
        text = new VectorBuffer().getBytes(byteCount + PackedBits.PADDING_BYTES);
        return Long.SIZE;
      }
      text = merged.bytes();
      long[] ranges = new long[merged.size()];
      for (int entry = 0; entry < ranges.length; entry++) {
        ranges[entry] = ((long) merged.starts()[entry] << Integer.SIZE) | merged.ends()[entry];
      }
      entries = ranges;
      return BitPacker.getWidth(ranges.length - 1L);
    }

    /** Returns null if the slices have too many distinct entries. */
    private @Nullable TextVector mergeEntries() {
      TextDictionary dictionary = new TextDictionary();
      for (SliceColumn slice : slices) {
        entryTables.add(new char[slice.header().entryCount()]);
        dictionary.addEntries(slice.readEntries(), entryTables.getLast());
        if (dictionary.size() > CodedColumn.MAX_ENTRY_COUNT) {
          entryTables.clear();
          return null;
        }
      }
      return dictionary.takeEntries();
    }

    void storeSlice(int sliceIndex, int firstRow, VectorBuffer scratch) {
      SliceColumn slice = slices.get(sliceIndex);
      int rowCount = slice.rowCount();
      int valueCount = slice.header().valueCount();
      long[] codes = scratch.getLongs(rowCount);
      if (valueCount > 0 && codeField.width > 0) {
        slice.unpackNumbers(codes, 0);
        convertToCodes(slice, sliceIndex, codes);
      }
      boolean[] nulls = scratch.getNulls(rowCount);
      if (valueCount < rowCount) {
        PackedBits.insertNulls(
            codes, valueCount, slice.bytes(), slice.getValidityOffset(), nulls, 0, rowCount);
      }
      if (codeField.width > 0) {
        storeField(codeField, codes, firstRow, rowCount);
      }
      if (nullField != null && valueCount < rowCount) {
        for (int row = 0; row < rowCount; row++) {
          codes[row] = nulls[row] ? 1 : 0;
        }
        storeField(nullField, codes, firstRow, rowCount);
      }
    }

    private void convertToCodes(SliceColumn slice, int sliceIndex, long[] numbers) {
      int count = slice.header().valueCount();
      if (representation == Representation.DOUBLE) {
        slice.decodeDoubles(numbers, 0);
      } else if (representation == Representation.LONG) {
        for (int index = 0; index < count; index++) {
          numbers[index] = (numbers[index] - base) >>> scale;
        }
      } else if (entries == null) {
        slice.resolveRanges(text, textLength, numbers, 0);
        textLength += slice.header().textLength();
      } else {
        char[] table = entryTables.get(sliceIndex);
        for (int index = 0; index < count; index++) {
          numbers[index] = table[(int) numbers[index]];
        }
      }
    }

    Vector readVector(int count) {
      long[] values = buffer.getLongs(count);
      boolean[] nulls = null;
      if (nullField != null) {
        nulls = buffer.getNulls(count);
        loadField(nullField, 0, 0, values, count);
        for (int row = 0; row < count; row++) {
          nulls[row] = values[row] != 0;
        }
      }
      loadField(codeField, base, scale, values, count);
      if (representation != Representation.TEXT) {
        return buffer.convertWords(representation, values, count, nulls);
      }
      long[] ranges = entries;
      for (int row = 0; ranges != null && row < count; row++) {
        values[row] = ranges[(int) values[row]];
      }
      TextVector bounds = (TextVector) buffer.convertWords(representation, values, count, nulls);
      TextVector strings = new TextVector(count, text, bounds.starts(), bounds.ends(), nulls);
      if (ranges != null || textLength == 0) {
        return strings;
      }
      prefetchText(bounds.starts(), count);
      // The encoder makes several passes over the strings.
      return Vectors.compactText(strings);
    }

    /** These loads overlap their cache misses, which those of a copy do not. */
    private void prefetchText(int[] starts, int count) {
      byte[] bytes = text;
      int sum = 0;
      for (int row = 0; row < count; row++) {
        sum += bytes[starts[row]];
      }
      prefetchedSum = sum;
    }
  }
}
