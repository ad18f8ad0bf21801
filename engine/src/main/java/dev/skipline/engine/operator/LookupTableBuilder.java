package dev.skipline.engine.operator;

import dev.skipline.core.join.CodeArray;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.join.LookupTable;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds a {@link LookupTable} from rows in any order, of which it keeps two bytes per value. */
public final class LookupTableBuilder {
  private static final int PAGE_KEYS = 1 << Character.SIZE;

  /** The bitmap of 65,536 adjacent integers, and their dictionary IDs for each column. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Page(long[] keyBits, char[][] ids) {}

  private final int keyIndex;
  private final int[] valueIndexes;
  private final long maxBytes;
  private final MemoryBudget memory;
  private final List<GroupTable> dictionaries = new ArrayList<>();
  private final Long2ObjectMap<Page> pages = new Long2ObjectOpenHashMap<>();
  private long minKey = Long.MAX_VALUE;
  private long maxKey = Long.MIN_VALUE;
  private long keyCount;

  private LookupTableBuilder(
      List<DataType> types, int keyIndex, long maxBytes, MemoryBudget memory) {
    this.keyIndex = keyIndex;
    this.maxBytes = maxBytes;
    this.memory = memory;
    valueIndexes = IntStream.range(0, types.size()).filter(index -> index != keyIndex).toArray();
    for (int index : valueIndexes) {
      dictionaries.add(new GroupTable(List.of(types.get(index)), memory));
    }
  }

  /**
   * Returns the table of the rows of {@code cursor}, charged to {@code memory}. Returns null if a
   * key repeats, a column has too many values, or the work needs over {@code maxBytes}.
   */
  public static @Nullable LookupTable tryBuildTable(
      BatchCursor cursor, List<DataType> types, int keyIndex, long maxBytes, MemoryBudget memory) {
    LookupTable table;
    try (MemoryBudget workMemory = new MemoryBudget("lookup table", Long.MAX_VALUE, memory)) {
      var builder = new LookupTableBuilder(types, keyIndex, maxBytes, workMemory);
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        if (!builder.addRows(batch)) {
          return null;
        }
      }
      table = builder.buildTable();
    }
    if (table != null) {
      memory.reserveBytes(table.estimateBytes());
    }
    return table;
  }

  private boolean addRows(Batch batch) {
    int[][] ids = new int[valueIndexes.length][batch.rowCount()];
    for (int column = 0; column < ids.length; column++) {
      GroupTable dictionary = dictionaries.get(column);
      dictionary.addKeys(
          new Batch(batch.rowCount(), List.of(batch.getColumn(valueIndexes[column]))), ids[column]);
      if (dictionary.getGroupCount() > JoinPolicy.MAX_DICTIONARY_SIZE) {
        return false;
      }
    }
    LongVector keys = (LongVector) batch.getColumn(keyIndex);
    Page page = null;
    long pageIndex = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (keys.isNull(row)) {
        continue;
      }
      long key = keys.values()[row];
      if (page == null || key >> Character.SIZE != pageIndex) {
        pageIndex = key >> Character.SIZE;
        page = findOrCreatePage(pageIndex);
      }
      char offset = (char) key;
      if (page == null || (page.keyBits[offset >>> 6] >>> offset & 1) != 0) {
        return false;
      }
      page.keyBits[offset >>> 6] |= 1L << offset;
      for (int column = 0; column < ids.length; column++) {
        page.ids[column][offset] = (char) ids[column][row];
      }
      minKey = Math.min(minKey, key);
      maxKey = Math.max(maxKey, key);
      keyCount++;
    }
    return true;
  }

  /** Returns null if a new page would exceed {@link #maxBytes}. */
  private @Nullable Page findOrCreatePage(long index) {
    Page page = pages.get(index);
    if (page == null
        && tryReserveBits(PAGE_KEYS * (1L + (long) Character.SIZE * valueIndexes.length))) {
      page = new Page(new long[PAGE_KEYS / Long.SIZE], new char[valueIndexes.length][PAGE_KEYS]);
      pages.put(index, page);
    }
    return page;
  }

  private boolean tryReserveBits(long bitCount) {
    if (memory.getReservedBytes() + bitCount / Byte.SIZE > maxBytes) {
      return false;
    }
    memory.reserveBytes(bitCount / Byte.SIZE);
    return true;
  }

  /** Returns null without keys, since an ordinary join then needs no scan at all. */
  private @Nullable LookupTable buildTable() {
    long span = maxKey - minKey;
    long bitsPerKey =
        1
            + dictionaries.stream()
                .mapToLong(values -> CodeArray.computeWidth(values.getGroupCount()))
                .sum();
    if (keyCount == 0
        || span < 0
        || span >= JoinPolicy.MAX_KEY_RANGE
        || span * bitsPerKey / Byte.SIZE > JoinPolicy.MAX_TABLE_BYTES
        || !tryReserveBits(span * bitsPerKey)) {
      return null;
    }
    List<LookupTable.Column> columns = new ArrayList<>();
    for (GroupTable dictionary : dictionaries) {
      int valueCount = dictionary.getGroupCount();
      // Equal tables then have equal digests, on any broker and however their rows arrived.
      int[] order =
          RowSorter.sortRows(
              dictionary.selectKeys(Vectors.createSequence(0, valueCount)),
              List.of(new SortKey(0, false, false)));
      int[] codesById = new int[valueCount];
      for (int index = 0; index < valueCount; index++) {
        codesById[order[index]] = index + 1;
      }
      int column = columns.size();
      columns.add(
          new LookupTable.Column(
              new VectorList(Vectors.compactText(dictionary.selectKeys(order).getColumn(0))),
              packCodes(
                  CodeArray.computeWidth(valueCount),
                  (page, offset) -> codesById[page.ids[column][offset]])));
    }
    return new LookupTable(minKey, maxKey, keyCount, packCodes(1, (_, _) -> 1), columns);
  }

  private interface CodeSource {
    int getCode(Page page, int offset);
  }

  private VectorList packCodes(int width, CodeSource source) {
    long[] words = CodeArray.createWords((int) (maxKey - minKey) + 1, width);
    for (Long2ObjectMap.Entry<Page> entry : pages.long2ObjectEntrySet()) {
      Cancellation.checkCurrent();
      packPage(
          entry.getValue(),
          (int) ((entry.getLongKey() << Character.SIZE) - minKey),
          width,
          source,
          words);
    }
    return new VectorList(LongVector.of(words));
  }

  private static void packPage(
      Page page, int firstIndex, int width, CodeSource source, long[] words) {
    for (int word = 0; word < page.keyBits.length; word++) {
      for (long bits = page.keyBits[word]; bits != 0; bits &= bits - 1) {
        int offset = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        CodeArray.setCode(words, width, firstIndex + offset, source.getCode(page, offset));
      }
    }
  }
}
