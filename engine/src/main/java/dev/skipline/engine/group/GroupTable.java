package dev.skipline.engine.group;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps rows of key columns to dense group IDs in first-seen order. NULL equals NULL. Keys are
 * packed into as few 64-bit words as their types allow, variable-width values as interned IDs. A
 * group's key is that of its first row. Not thread-safe.
 */
public final class GroupTable implements AutoCloseable {
  private static final int BLOCK_ROWS = 256;
  private static final int MAX_RESERVED_GROUPS = 16_000;

  /** The position of {@code bitCount} bits in a packed key. */
  private record Field(int word, int shift, int bitCount) {}

  /**
   * A key column has an interner, which gives NULL an ID, or else a NULL flag.
   *
   * @param negativeZeros the groups whose first row holds -0.0, which is packed as 0.0
   * @param variants the first rows' values that are not identical to their interned values
   */
  private record KeyColumn(
      DataType type,
      Field value,
      @Nullable Field nullFlag,
      @Nullable ValueInterner interner,
      BitSet negativeZeros,
      KeyVariants variants) {}

  private final MemoryReservation memory;
  private final List<KeyColumn> columns = new ArrayList<>();
  private final int width;
  private final PackedKeyTable table;
  private final GroupIdCache cache;

  /** The interner of a sole key column, whose IDs are the group IDs. */
  private final @Nullable ValueInterner soleInterner;

  private long[] packedKeys = {};
  private boolean allowsDuplicateKeys;

  public GroupTable(List<DataType> keyTypes, MemoryBudget budget) {
    this(keyTypes, new MemoryReservation(budget));
  }

  /** Creates a table that shares the reservation of the operator that contains it. */
  public GroupTable(List<DataType> keyTypes, MemoryReservation memory) {
    this.memory = memory;
    IntArrayList usedBits = IntArrayList.of(PackedKeyTable.ID_BITS);
    for (DataType type : keyTypes) {
      ValueInterner interner =
          switch (type.getRepresentation()) {
            case LONG, DOUBLE -> null;
            case TEXT -> new TextInterner(memory);
            case OBJECT ->
                type.kind() == TypeKind.NUMERIC
                    ? new NumericInterner(memory)
                    : new ObjectInterner(type, memory);
          };
      int bitCount =
          switch (type.kind()) {
            case BOOLEAN -> 2;
            case SMALLINT -> 16;
            case INTEGER -> 32;
            default -> interner == null ? 64 : 31;
          };
      Field value = allocateField(usedBits, bitCount);
      columns.add(
          new KeyColumn(
              type,
              value,
              interner == null ? allocateField(usedBits, 1) : null,
              interner,
              new BitSet(),
              new KeyVariants(memory)));
    }
    width = usedBits.size();
    table = new PackedKeyTable(width, memory);
    cache = new GroupIdCache(columns.size(), memory);
    soleInterner = columns.size() == 1 ? columns.getFirst().interner : null;
  }

  private static Field allocateField(IntArrayList usedBits, int bitCount) {
    int word = 0;
    while (usedBits.getInt(word) + bitCount > 64) {
      if (++word == usedBits.size()) {
        usedBits.add(0);
      }
    }
    return new Field(word, usedBits.set(word, usedBits.getInt(word) + bitCount), bitCount);
  }

  /**
   * Saves the rehashing on the way to {@code groupCount} groups, as far as they fit the CPU cache.
   */
  public void reserveGroups(int groupCount) {
    if (soleInterner == null && !columns.isEmpty()) {
      table.ensureCapacity(Math.min(groupCount, MAX_RESERVED_GROUPS));
    }
  }

  /** Writes each row's group ID to {@code groupIds}, adding groups as needed. */
  public void addKeys(Batch keys, int[] groupIds) {
    int firstNewGroup = getGroupCount();
    mapKeys(keys, true, groupIds);
    for (int i = 0; i < columns.size() && getGroupCount() > firstNewGroup; i++) {
      if (keys.getColumn(i) instanceof DoubleVector doubles) {
        markNegativeZeros(columns.get(i), doubles.values(), groupIds, firstNewGroup);
      } else if (soleInterner == null && keys.getColumn(i) instanceof ObjectVector objects) {
        recordVariants(columns.get(i), objects, groupIds, firstNewGroup);
      }
    }
  }

  private void recordVariants(KeyColumn column, Vector values, int[] groupIds, int firstNewGroup) {
    Vector interned = requireNonNull(column.interner).getValues();
    for (int row = 0, group = firstNewGroup, groupCount = getGroupCount();
        group < groupCount;
        row++) {
      if (groupIds[row] == group) {
        Object value = values.getValue(row);
        if (value != null
            && !value.equals(interned.getValue((int) readField(group, column.value)))) {
          column.variants.addVariant(group, value);
        }
        group++;
      }
    }
  }

  private void markNegativeZeros(
      KeyColumn column, double[] values, int[] groupIds, int firstNewGroup) {
    for (int row = 0, group = firstNewGroup, groupCount = getGroupCount();
        group < groupCount;
        row++) {
      if (groupIds[row] == group) {
        if (Double.compare(values[row], -0.0) == 0) {
          column.negativeZeros.set(group);
        }
        group++;
      }
    }
  }

  /**
   * Writes each row's group ID, or -1 if it has none or duplicates are allowed, to {@code
   * groupIds}.
   */
  public void findKeys(Batch keys, int[] groupIds) {
    if (allowsDuplicateKeys || getGroupCount() == 0) {
      Arrays.fill(groupIds, 0, keys.rowCount(), -1);
    } else {
      mapKeys(keys, false, groupIds);
    }
  }

  /**
   * Returns a vector whose rows can replace those of {@code values} as key column {@code column}
   * and are cheaper to look up. Scans use it to hash a dictionary once instead of every row.
   */
  public Vector internValues(int column, Vector values) {
    if (soleInterner != null) {
      return values;
    }
    KeyColumn keyColumn = columns.get(column);
    Vector ids = toFixedWidth(keyColumn, values, true);
    if (values instanceof ObjectVector) {
      // An ID cannot represent a variant of its interned value.
      Vector interned = requireNonNull(keyColumn.interner).getValues();
      long[] idValues = ((LongVector) ids).values();
      for (int row = 0; row < values.size(); row++) {
        if (!Objects.equals(values.getValue(row), interned.getValue((int) idValues[row]))) {
          return values;
        }
      }
    }
    return ids;
  }

  /** Removes all groups. Vectors returned earlier stay valid. */
  public void clearGroups() {
    table.clearKeys();
    cache.clearGroups();
    for (KeyColumn column : columns) {
      column.negativeZeros.clear();
      column.variants.clearVariants();
      if (column.interner != null) {
        column.interner.clearValues();
      }
    }
  }

  /**
   * Lets {@link #addKeys} skip the lookup and create a group for every row. The table must be
   * empty.
   */
  public void allowDuplicateKeys(boolean allowed) {
    allowsDuplicateKeys = allowed;
    table.setAppendsOnly(allowed);
    if (soleInterner instanceof TextInterner text) {
      text.setAppendsOnly(allowed);
    }
  }

  /** Returns the bytes charged to the table's reservation. */
  public long getUsedBytes() {
    return memory.getUsedBytes();
  }

  public int getGroupCount() {
    return soleInterner == null ? table.getKeyCount() : soleInterner.getValueCount();
  }

  /** Returns the keys of the groups {@code [from, from + count)}. */
  public Batch getKeys(int from, int count) {
    return Vectors.compactText(selectKeys(Vectors.createSequence(from, count)));
  }

  /** Returns the keys of {@code groupIds}. Text columns share the table's bytes. */
  public Batch selectKeys(int[] groupIds) {
    List<Vector> vectors = new ArrayList<>(columns.size());
    for (KeyColumn column : columns) {
      vectors.add(
          soleInterner == null
              ? unpackColumn(column, groupIds)
              : soleInterner.getValues().selectRows(groupIds, groupIds.length));
    }
    return new Batch(groupIds.length, vectors);
  }

  private void mapKeys(Batch keys, boolean insert, int[] groupIds) {
    if (soleInterner != null) {
      soleInterner.mapValues(keys.getColumn(0), keys.rowCount(), insert, groupIds);
      return;
    }
    long[][] values = new long[columns.size()][];
    for (int i = 0; i < values.length; i++) {
      values[i] = Vectors.toSortKeys(toFixedWidth(columns.get(i), keys.getColumn(i), insert));
    }
    int[] missingRows =
        insert && !allowsDuplicateKeys
            ? cache.findGroups(values, keys, keys.rowCount(), groupIds)
            : null;
    if (missingRows == null) {
      hashKeys(values, keys, insert, groupIds);
    } else if (missingRows.length > 0) {
      List<Vector> missing = new ArrayList<>(values.length);
      for (int i = 0; i < values.length; i++) {
        LongVector column =
            new LongVector(keys.rowCount(), values[i], keys.getColumn(i).nulls())
                .selectRows(missingRows, missingRows.length);
        missing.add(column);
        values[i] = column.values();
      }
      int[] missingIds = new int[missingRows.length];
      hashKeys(values, new Batch(missingRows.length, missing), true, missingIds);
      for (int i = 0; i < missingRows.length; i++) {
        groupIds[missingRows[i]] = missingIds[i];
        cache.addGroup(missingRows[i], missingIds[i]);
      }
    }
  }

  /** {@code values} are the fixed-width forms of {@code keys}, which supply the NULL flags. */
  private void hashKeys(long[][] values, Batch keys, boolean insert, int[] groupIds) {
    for (int from = 0; from < keys.rowCount(); from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, keys.rowCount() - from);
      packedKeys = memory.growArray(packedKeys, (long) count * width);
      Arrays.fill(packedKeys, 0, count * width, 0);
      for (int i = 0; i < values.length; i++) {
        packColumn(columns.get(i), values[i], keys.getColumn(i).nulls(), from, count);
      }
      table.mapKeys(packedKeys, count, insert, groupIds, from);
    }
  }

  private static Vector toFixedWidth(KeyColumn column, Vector values, boolean insert) {
    if (column.interner == null || values instanceof LongVector) {
      return values;
    }
    int[] ids = new int[values.size()];
    column.interner.mapValues(values, ids.length, insert, ids);
    return LongVector.of(Vectors.widenToLongs(ids));
  }

  private void packColumn(
      KeyColumn column, long[] values, boolean @Nullable [] nulls, int from, int count) {
    long[] packed = packedKeys;
    int stride = width;
    int word = column.value.word;
    int shift = column.value.shift;
    long mask = -1L >>> -column.value.bitCount;
    Field nullFlag = column.nullFlag;
    if (nulls == null || nullFlag == null) {
      for (int i = 0; i < count; i++) {
        packed[i * stride + word] |= (values[from + i] & mask) << shift;
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      long isNull = nulls[from + i] ? 1 : 0;
      packed[i * stride + word] |= (values[from + i] & mask & (isNull - 1)) << shift;
      packed[i * stride + nullFlag.word] |= isNull << nullFlag.shift;
    }
  }

  private Vector unpackColumn(KeyColumn column, int[] groupIds) {
    int count = groupIds.length;
    if (column.interner != null) {
      int[] ids = new int[count];
      for (int i = 0; i < count; i++) {
        ids[i] = (int) readField(groupIds[i], column.value);
      }
      return column.variants.applyVariants(
          column.interner.getValues().selectRows(ids, count), groupIds);
    }
    Field nullFlag = requireNonNull(column.nullFlag);
    long[] values = new long[count];
    boolean[] nulls = null;
    for (int i = 0; i < count; i++) {
      values[i] = readField(groupIds[i], column.value);
      if (readField(groupIds[i], nullFlag) != 0) {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[i] = true;
      }
    }
    for (int i = 0; !column.negativeZeros.isEmpty() && i < count; i++) {
      if (column.negativeZeros.get(groupIds[i])) {
        values[i] = SortKeys.fromDoubleWithSignedZero(-0.0);
      }
    }
    return Vectors.fromSortKeys(column.type, count, values, nulls);
  }

  private long readField(int group, Field field) {
    return (table.getKeyWord(group, field.word) << -(field.shift + field.bitCount))
        >> -field.bitCount;
  }

  @Override
  public void close() {
    memory.close();
  }
}
