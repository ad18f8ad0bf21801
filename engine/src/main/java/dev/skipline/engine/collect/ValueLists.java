package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A list of longs or strings for each group, held in the form in which nodes exchange it:
 * little-endian longs, or {@link TextEntries}.
 */
final class ValueLists implements GroupValues {
  private static final int BYTES_PER_GROUP = 128;
  private static final int MAX_PAGE_BYTES = 1 << 16;
  private static final int MIN_SHARED_BYTES = 1 << 12;

  private static final class ValueList {
    /** The entries before those of {@link #page}. */
    final List<ByteRange> ranges = new ArrayList<>();

    long rangeBytes;
    byte[] page = ByteArrays.EMPTY_ARRAY;
    int pageSize;

    void closePage() {
      if (pageSize > 0) {
        addRange(new ByteRange(page, 0, pageSize));
      }
      page = ByteArrays.EMPTY_ARRAY;
      pageSize = 0;
    }

    void addRange(ByteRange range) {
      ranges.add(range);
      rangeBytes += range.getLength();
    }
  }

  private final boolean holdsText;
  private final MemoryReservation memory;
  private ValueList[] lists = {};
  private int groupCount;

  ValueLists(boolean holdsText, MemoryReservation memory) {
    this.holdsText = holdsText;
    this.memory = memory;
  }

  @Override
  public void ensureCapacity(int minGroupCount) {
    lists = memory.growArray(lists, minGroupCount);
    while (groupCount < minGroupCount) {
      memory.addBytes(BYTES_PER_GROUP);
      lists[groupCount++] = new ValueList();
    }
  }

  @Override
  public void addValues(int[] groupIds, Vector values) {
    if (values instanceof TextVector text) {
      addText(groupIds, text);
    } else {
      addLongs(groupIds, Vectors.toReversibleSortKeys(values), values.nulls(), values.size());
    }
  }

  private void addLongs(int[] groupIds, long[] values, boolean @Nullable [] nulls, int count) {
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        ValueList list = lists[groupIds[row]];
        int offset = allocateBytes(list, Long.BYTES);
        LittleEndian.putLong(list.page, offset, values[row]);
      }
    }
  }

  private void addText(int[] groupIds, TextVector text) {
    for (int row = 0; row < text.size(); row++) {
      if (!text.isNull(row)) {
        ValueList list = lists[groupIds[row]];
        int offset = allocateBytes(list, TextEntries.countBytes(text.getLength(row)));
        TextEntries.writeEntry(text, row, list.page, offset);
      }
    }
  }

  @Override
  public void addSerialized(int[] groupIds, List<Vector> columns) {
    TextVector serialized = (TextVector) columns.getFirst();
    for (int row = 0; row < serialized.size(); row++) {
      ValueList list = lists[groupIds[row]];
      int length = serialized.getLength(row);
      if (length < MIN_SHARED_BYTES) {
        int offset = allocateBytes(list, length);
        System.arraycopy(serialized.bytes(), serialized.starts()[row], list.page, offset, length);
      } else {
        closePage(list);
        memory.addBytes(length);
        list.addRange(
            new ByteRange(serialized.bytes(), serialized.starts()[row], serialized.ends()[row]));
      }
    }
  }

  /** Returns the offset of {@code byteCount} new bytes in the list's page. */
  private int allocateBytes(ValueList list, int byteCount) {
    if (byteCount > list.page.length - list.pageSize) {
      openPage(list, byteCount);
    }
    list.pageSize += byteCount;
    return list.pageSize - byteCount;
  }

  private void openPage(ValueList list, int minBytes) {
    closePage(list);
    int length = Math.max(minBytes, Math.clamp(2 * list.rangeBytes, 32, MAX_PAGE_BYTES));
    memory.addBytes(length + 48L);
    list.page = new byte[length];
  }

  private static void closePage(ValueList list) {
    list.closePage();
    ByteRange.checkSize(list.rangeBytes);
  }

  @Override
  public List<Vector> serializeGroups(int from, int count) {
    IntFunction<List<ByteRange>> serializer =
        row -> {
          ValueList list = lists[from + row];
          closePage(list);
          return list.ranges;
        };
    return List.of(ByteRange.concatenateRows(count, serializer, memory::addBytes));
  }

  @Override
  public long countValues(int group) {
    closePage(lists[group]);
    long count = 0;
    for (ByteRange range : lists[group].ranges) {
      count +=
          holdsText
              ? TextEntries.countEntries(range.bytes(), range.start(), range.end())
              : range.getLength() / Long.BYTES;
    }
    return count;
  }

  @Override
  public Vector readValues(int group, DataType type) {
    int count = (int) countValues(group);
    memory.checkAvailable(lists[group].rangeBytes + 16L * count);
    byte[] bytes = ByteRange.concatenate(lists[group].ranges);
    if (!holdsText) {
      long[] keys = new long[count];
      ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(keys);
      return Vectors.fromSortKeys(type, count, keys, null);
    }
    int[] starts = new int[count];
    int[] ends = new int[count];
    for (int i = 0, offset = 0; i < count; offset = ends[i++]) {
      ends[i] = offset + TextEntries.readSize(bytes, offset);
      starts[i] = ends[i] - TextEntries.readLength(bytes, offset);
    }
    return new TextVector(count, bytes, starts, ends, null);
  }
}
