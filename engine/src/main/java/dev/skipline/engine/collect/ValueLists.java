package dev.skipline.engine.collect;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A list or set of longs or strings for each group, held in the form in which nodes exchange it:
 * little-endian longs, or {@link TextEntries}.
 *
 * <p>A set is a list too. Additions are appended, and duplicates are removed in bulk: often while
 * that shrinks the list, and rarely once it does not. A serialized set may thus hold duplicates. A
 * set of longs becomes a {@link LongBitmap} once it is dense enough.
 */
public final class ValueLists {
  private static final int BYTES_PER_GROUP = 128;
  private static final int MAX_PAGE_BYTES = 1 << 16;
  private static final int MIN_SHARED_BYTES = 1 << 12;
  private static final int FIRST_COMPACTION_BYTES = 1 << 11;
  private static final long MAX_DEFERRED_BYTES = 1 << 27;
  private static final long MAX_LIST_BYTES = 1 << 30;

  private static final class ValueList {
    /** The entries before those of {@link #page}. */
    final List<ByteRange> ranges = new ArrayList<>();

    @Nullable LongBitmap bitmap;
    long rangeBytes;
    byte[] page = ByteArrays.EMPTY_ARRAY;
    int pageSize;
    long chargedBytes;
    long compactedBytes;
    long nextCompactionBytes = FIRST_COMPACTION_BYTES;
    boolean isRepetitive = true;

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
  private final @Nullable Deduplicator deduplicator;
  private ValueList[] lists = {};
  private int groupCount;

  public ValueLists(boolean holdsText, boolean distinct, MemoryReservation memory) {
    this.holdsText = holdsText;
    this.memory = memory;
    deduplicator =
        !distinct ? null : holdsText ? new TextDeduplicator(memory) : new LongDeduplicator(memory);
  }

  public void ensureCapacity(int minGroupCount) {
    lists = memory.growArray(lists, minGroupCount);
    while (groupCount < minGroupCount) {
      memory.addBytes(BYTES_PER_GROUP);
      lists[groupCount++] = new ValueList();
    }
  }

  /** Adds the strings, or the sort keys, of the rows that are not NULL. */
  public void addValues(int[] groupIds, Vector values) {
    if (values instanceof TextVector text) {
      addText(groupIds, text);
    } else {
      addLongs(groupIds, Vectors.toSortKeys(values), values.nulls(), values.size());
    }
  }

  private void addLongs(int[] groupIds, long[] values, boolean @Nullable [] nulls, int count) {
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        ValueList list = lists[groupIds[row]];
        if (list.bitmap == null || !list.bitmap.offerValue(values[row])) {
          int offset = allocateBytes(list, Long.BYTES);
          LittleEndian.putLong(list.page, offset, values[row]);
        }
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

  /** Adds the serialized lists, and retains the bytes of long ones instead of copying them. */
  public void addLists(int[] groupIds, TextVector serialized) {
    for (int row = 0; row < serialized.size(); row++) {
      ValueList list = lists[groupIds[row]];
      int length = serialized.getLength(row);
      ByteRange range =
          new ByteRange(serialized.bytes(), serialized.starts()[row], serialized.ends()[row]);
      if (!holdsText && LongBitmap.isSerializedBitmap(range)) {
        list.closePage();
        uniteBitmaps(list, List.of(LongBitmap.deserialize(range)));
      } else if (length < MIN_SHARED_BYTES) {
        int offset = allocateBytes(list, length);
        System.arraycopy(serialized.bytes(), serialized.starts()[row], list.page, offset, length);
      } else {
        // The sender has removed the duplicates that are cheap to remove.
        compactAbove(list, Math.max(list.nextCompactionBytes, MAX_DEFERRED_BYTES / groupCount));
        chargeBytes(list, length);
        list.addRange(range);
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
    compactAbove(list, list.nextCompactionBytes);
    int length = Math.max(minBytes, Math.clamp(2 * list.rangeBytes, 32, MAX_PAGE_BYTES));
    chargeBytes(list, length + 48L);
    list.page = new byte[length];
  }

  private void chargeBytes(ValueList list, long byteCount) {
    memory.addBytes(byteCount);
    list.chargedBytes += byteCount;
  }

  /** Closes the page, and removes duplicates if the list is longer than {@code thresholdBytes}. */
  private void compactAbove(ValueList list, long thresholdBytes) {
    list.closePage();
    int byteCount = checkSize(list.rangeBytes);
    if (deduplicator == null || byteCount <= Math.max(thresholdBytes, list.compactedBytes)) {
      return;
    }
    if (!holdsText && uniteBitmaps(list, List.of())) {
      return;
    }
    byteCount = checkSize(list.rangeBytes);
    chargeBytes(list, byteCount);
    ByteRange distinct = deduplicator.removeDuplicates(list.ranges, byteCount);
    chargeBytes(list, distinct.bytes().length - list.chargedBytes);
    list.ranges.clear();
    list.rangeBytes = 0;
    list.addRange(distinct);
    list.compactedBytes = list.rangeBytes;
    list.isRepetitive = 2 * list.rangeBytes < byteCount;
    list.nextCompactionBytes =
        Math.max(
            FIRST_COMPACTION_BYTES,
            2 * list.rangeBytes
                + Math.min(MAX_DEFERRED_BYTES, (list.isRepetitive ? 4 : 24) * list.rangeBytes));
  }

  /**
   * Moves the values of a list with a closed page, and {@code added}, into one bitmap if they are
   * dense enough, and otherwise into its ranges. Returns whether they are.
   */
  private boolean uniteBitmaps(ValueList list, List<LongBitmap> added) {
    List<LongBitmap> bitmaps = new ArrayList<>(added);
    if (list.bitmap != null) {
      bitmaps.add(list.bitmap);
    }
    memory.checkAvailable(list.chargedBytes);
    list.bitmap = LongBitmap.findUnion(bitmaps, list.ranges, list.rangeBytes);
    if (list.bitmap == null) {
      bitmaps.forEach(bitmap -> appendValues(list, bitmap));
      return false;
    }
    long bitmapBytes = (long) list.bitmap.words().length * Long.BYTES;
    chargeBytes(list, bitmapBytes - list.chargedBytes);
    list.ranges.clear();
    list.rangeBytes = 0;
    list.compactedBytes = 0;
    list.isRepetitive = true;
    list.nextCompactionBytes = Math.max(FIRST_COMPACTION_BYTES, bitmapBytes);
    return true;
  }

  private void appendValues(ValueList list, LongBitmap bitmap) {
    chargeBytes(list, (long) bitmap.countValues() * Long.BYTES);
    list.addRange(bitmap.listValues());
  }

  static int checkSize(long byteCount) {
    if (byteCount > MAX_LIST_BYTES) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY, "values collected by an aggregate exceed 1 GiB");
    }
    return (int) byteCount;
  }

  /** Returns the lists of the groups {@code [from, from + count)}, for {@link #addLists}. */
  public TextVector serializeLists(int from, int count) {
    int[] starts = new int[count];
    int[] ends = new int[count];
    int byteCount = 0;
    List<ByteRange> ranges = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ValueList list = lists[from + i];
      compactAbove(list, list.isRepetitive ? 0 : Long.MAX_VALUE);
      starts[i] = byteCount;
      for (ByteRange range : list.bitmap == null ? list.ranges : List.of(list.bitmap.serialize())) {
        ranges.add(range);
        byteCount = checkSize((long) byteCount + range.getLength());
      }
      ends[i] = byteCount;
    }
    memory.checkAvailable(byteCount);
    byte[] bytes = new byte[byteCount];
    ByteRange.copyAll(ranges, bytes, 0);
    return new TextVector(count, bytes, starts, ends, null);
  }

  public int countValues(int group) {
    compactAbove(lists[group], 0);
    LongBitmap bitmap = lists[group].bitmap;
    int count = bitmap == null ? 0 : bitmap.countValues();
    for (ByteRange range : lists[group].ranges) {
      count +=
          holdsText
              ? TextEntries.countEntries(range.bytes(), range.start(), range.end())
              : range.getLength() / Long.BYTES;
    }
    return count;
  }

  /**
   * Returns a group's strings, or its longs as sort keys of {@code type}; a list keeps its order.
   */
  public Vector readValues(int group, DataType type) {
    int count = countValues(group);
    memory.checkAvailable(lists[group].rangeBytes + 16L * count);
    LongBitmap bitmap = lists[group].bitmap;
    byte[] bytes =
        bitmap == null ? new byte[(int) lists[group].rangeBytes] : bitmap.listValues().bytes();
    ByteRange.copyAll(lists[group].ranges, bytes, 0);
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
