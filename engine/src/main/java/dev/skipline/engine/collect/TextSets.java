package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/** A set of strings for each group, in two parts: {@link NumericText} as longs, and the others. */
final class TextSets implements GroupValues {
  private final MemoryReservation memory;
  private final LongSets numeric;
  private final WordSets others;
  private long[] packedValues = {};

  TextSets(MemoryReservation memory) {
    this.memory = memory;
    numeric = new LongSets(memory);
    others = new WordSets(memory);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    numeric.ensureCapacity(groupCount);
  }

  @Override
  public boolean clearGroups() {
    others.clearGroups();
    return numeric.clearGroups();
  }

  @Override
  public void allowCompactSections() {
    numeric.allowCompactSections();
    others.allowSections();
  }

  /** Longs stand for the strings that {@link NumericText} packs into them. */
  @Override
  public void addValues(int[] groupIds, Vector values) {
    if (!(values instanceof TextVector text)) {
      numeric.addValues(groupIds, values);
      return;
    }
    int count = text.size();
    packedValues = memory.growArray(packedValues, count);
    if (NumericText.packRows(text, packedValues)) {
      numeric.addValues(groupIds, new LongVector(count, packedValues, text.nulls()));
      return;
    }
    for (int row = 0; row < count; row++) {
      if (text.isNull(row)) {
        continue;
      }
      if (packedValues[row] == NumericText.NOT_NUMERIC) {
        others.addText(groupIds[row], text.bytes(), text.starts()[row], text.getLength(row));
      } else {
        numeric.addValue(groupIds[row], packedValues[row]);
      }
    }
  }

  @Override
  public void addHexText(int[] groupIds, Batch words) {
    if (words.rowCount() == 0) {
      return;
    }
    int format = (int) ((LongVector) words.columns().getLast()).values()[0];
    int width = WordCodec.getWidth(format);
    long[][] columns = new long[width][];
    Arrays.setAll(columns, word -> ((LongVector) words.getColumn(word)).values());
    long[] first = columns[0];
    long[] last = columns[width - 1];
    boolean[] nulls = words.getColumn(0).nulls();
    long minLetterBits = WordCodec.requiresLetter(format) ? 0 : 1;
    FormatSets sets = others.getSets(format);
    long[] row = new long[width];
    for (int index = 0, count = words.rowCount(); index < count; index++) {
      if (nulls != null && nulls[index]) {
        continue;
      }
      row[0] = first[index];
      row[width - 1] = last[index];
      for (int word = 1; word < width - 1; word++) {
        row[word] = columns[word][index];
      }
      long letterBits = minLetterBits | WordCodec.findLetterBits(row[0]);
      WordCodec.hashRow(row, width);
      if (letterBits == 0) {
        addDecodedRow(groupIds[index], format, row);
      } else {
        sets.addRow(groupIds[index], row, 0);
      }
    }
  }

  /** Adds a row whose string may have another format. */
  private void addDecodedRow(int group, int format, long[] row) {
    byte[] text = new byte[WordCodec.getMaxLength(format)];
    int length = WordCodec.decodeRow(format, row, 0, text);
    long packed = NumericText.packText(text, 0, length);
    if (packed == NumericText.NOT_NUMERIC) {
      others.addText(group, text, 0, length);
    } else {
      numeric.addValue(group, packed);
    }
  }

  @Override
  public void addSerialized(int[] groupIds, List<Vector> columns) {
    numeric.addSerialized(groupIds, columns);
    others.addSerialized(groupIds, (TextVector) columns.get(1));
  }

  @Override
  public List<Vector> serializeGroups(int from, int count) {
    return List.of(
        numeric.serializeGroups(from, count).getFirst(), others.serializeGroups(from, count));
  }

  @Override
  public long countValues(int group) {
    return numeric.countValues(group) + others.countValues(group);
  }

  @Override
  public Vector readValues(int group, DataType type) {
    long[] packed = Vectors.toSortKeys(numeric.readValues(group, DataType.BIGINT));
    memory.checkAvailable(
        2L * ByteRange.checkSize(others.estimateTextBytes(group))
            + 3L * NumericText.MAX_LENGTH * packed.length);
    VectorBuilder values = new VectorBuilder(type, packed.length);
    others.appendValues(group, values);
    byte[] bytes = new byte[NumericText.MAX_LENGTH];
    for (long value : packed) {
      values.appendText(bytes, 0, NumericText.unpackText(value, bytes));
    }
    return values.build();
  }
}
