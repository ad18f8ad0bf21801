package dev.skipline.storage.synopsis;

import dev.skipline.core.type.Representation;
import dev.skipline.storage.io.ByteSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes the layout of {@link SynopsisTable}. */
public final class SynopsisTableWriter {
  private final boolean isText;
  private final Map<LongArrayList, Integer> setIndexes = new HashMap<>();
  private final LongArrayList setOffsets = LongArrayList.of(0);
  private final LongArrayList setKeys = new LongArrayList();
  private final Map<ByteBuffer, Integer> stringIndexes = new HashMap<>();
  private final LongArrayList stringOffsets = LongArrayList.of(0);
  private final ByteSink strings = new ByteSink();

  private SynopsisTableWriter(boolean isText) {
    this.isText = isText;
  }

  public static void writeTable(
      List<Synopsis> units, Representation representation, ByteSink sink) {
    new SynopsisTableWriter(representation == Representation.TEXT).writeUnits(units, sink);
  }

  private void writeUnits(List<Synopsis> units, ByteSink sink) {
    // Units without values borrow one, so that they do not widen the packed keys.
    List<byte[]> placeholder =
        units.stream()
            .map(Synopsis::values)
            .filter(values -> !values.isEmpty())
            .findFirst()
            .orElse(List.of(new byte[Long.BYTES]));
    LongArrayList states = new LongArrayList(units.size());
    LongArrayList minKeys = new LongArrayList(units.size());
    LongArrayList maxKeys = new LongArrayList(units.size());
    LongArrayList nullCounts = new LongArrayList(units.size());
    for (Synopsis unit : units) {
      List<byte[]> values = unit.values().isEmpty() ? placeholder : unit.values();
      states.add(
          switch (unit.kind()) {
            case BOUNDS -> SynopsisTable.BOUNDS;
            case EXTREMES -> SynopsisTable.EXTREMES;
            case VALUE_SET -> addValueSet(unit.values());
          });
      minKeys.add(toKey(values.getFirst()));
      maxKeys.add(toKey(values.getLast()));
      nullCounts.add(unit.nullCount());
    }
    for (LongArrayList column : List.of(states, minKeys, maxKeys, nullCounts)) {
      PackedArray.writeArray(column, sink);
    }
    sink.writeVarLong(setIndexes.size());
    PackedArray.writeArray(setOffsets, sink);
    PackedArray.writeArray(setKeys, sink);
    sink.writeVarLong(stringIndexes.size());
    PackedArray.writeArray(stringOffsets, sink);
    sink.writeBytes(strings);
  }

  /** Returns the state of a unit with exactly {@code values}. */
  private int addValueSet(List<byte[]> values) {
    if (values.isEmpty()) {
      return SynopsisTable.ONLY_NULLS;
    }
    // A set without gaps says no more than its extremes.
    if (values.size() == 1
        || (!isText && toKey(values.getLast()) - toKey(values.getFirst()) == values.size() - 1)) {
      return SynopsisTable.EXTREMES;
    }
    LongArrayList keys = new LongArrayList(values.size());
    values.forEach(value -> keys.add(toKey(value)));
    Integer index = setIndexes.putIfAbsent(keys, setIndexes.size());
    if (index == null) {
      setKeys.addAll(keys);
      setOffsets.add(setKeys.size());
      index = setIndexes.size() - 1;
    }
    return SynopsisTable.FIRST_SET + index;
  }

  private long toKey(byte[] value) {
    if (!isText) {
      return Synopsis.decodeKey(value);
    }
    Integer index = stringIndexes.putIfAbsent(ByteBuffer.wrap(value), stringIndexes.size());
    if (index == null) {
      strings.writeBytes(value, 0, value.length);
      stringOffsets.add(strings.size());
      index = stringIndexes.size() - 1;
    }
    return index;
  }
}
