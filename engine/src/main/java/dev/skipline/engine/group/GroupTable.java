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
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps rows of key columns to dense group IDs in first-seen order. NULL equals NULL. Keys are
 * packed into as few 64-bit words as their bounds allow, strings as {@link TextWords} and objects
 * as interned IDs. A group's key is that of its first row. Not thread-safe.
 */
public final class GroupTable implements AutoCloseable {
  private static final int MAX_RESERVED_GROUPS = 16_000;

  /**
   * A key column.
   *
   * @param interner null for a type with sort keys
   * @param words the words of a TEXT column, which use {@code interner}
   * @param negativeZeros the groups whose first row holds -0.0, which is packed as 0.0
   * @param variants the first rows' values that are not identical to their interned values
   */
  private record KeyColumn(
      DataType type,
      @Nullable ValueInterner interner,
      @Nullable TextWords words,
      BitSet negativeZeros,
      KeyVariants variants) {}

  private final MemoryReservation memory;
  private final List<KeyColumn> columns = new ArrayList<>();
  private final LongKeyTable table;
  private final GroupIdCache cache;
  private boolean allowsDuplicateKeys;

  public GroupTable(List<DataType> keyTypes, MemoryBudget budget) {
    this(keyTypes, new MemoryReservation(budget));
  }

  /** Creates a table that shares the reservation of the operator that contains it. */
  public GroupTable(List<DataType> keyTypes, MemoryReservation memory) {
    this.memory = memory;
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
      TextWords words = interner instanceof TextInterner text ? new TextWords(text) : null;
      columns.add(new KeyColumn(type, interner, words, new BitSet(), new KeyVariants(memory)));
    }
    table = new LongKeyTable(columns.size(), memory);
    cache = new GroupIdCache(columns.size(), memory);
  }

  /** Returns the interner of a sole key column if its IDs are the group IDs. */
  private @Nullable ValueInterner findSoleInterner() {
    KeyColumn column = columns.size() == 1 ? columns.getFirst() : null;
    return column == null || (column.words != null && column.words.packsNumbers())
        ? null
        : column.interner;
  }

  /**
   * Saves the rehashing on the way to {@code groupCount} groups, as far as they fit the CPU cache.
   */
  public void reserveGroups(int groupCount) {
    table.reserveKeys(columns.isEmpty() ? 0 : Math.min(groupCount, MAX_RESERVED_GROUPS));
  }

  /**
   * Arranges the empty table for batches that are sorted by the LONG key {@code column}, and whose
   * values are spread from {@code min} to {@code max}. Any other rows still get their groups.
   */
  public void expectSortedRows(int column, long min, long max) {
    table.expectSortedRows(column, min, max);
  }

  /** Writes each row's group ID to {@code groupIds}, adding groups as needed. */
  public void addKeys(Batch keys, int[] groupIds) {
    for (int i = 0; i < columns.size(); i++) {
      chooseTextForm(i, keys.getColumn(i));
    }
    int firstNewGroup = getGroupCount();
    mapKeys(keys, true, groupIds);
    for (int i = 0; i < columns.size() && getGroupCount() > firstNewGroup; i++) {
      if (keys.getColumn(i) instanceof DoubleVector doubles) {
        markNegativeZeros(columns.get(i), doubles.values(), groupIds, firstNewGroup);
      } else if (columns.size() > 1 && keys.getColumn(i) instanceof ObjectVector objects) {
        recordVariants(i, objects, groupIds, firstNewGroup);
      }
    }
  }

  private void chooseTextForm(int index, Vector values) {
    if (values instanceof TextVector text) {
      requireNonNull(columns.get(index).words).chooseForm(text);
    }
  }

  private void recordVariants(int index, Vector values, int[] groupIds, int firstNewGroup) {
    KeyColumn column = columns.get(index);
    Vector interned = requireNonNull(column.interner).getValues();
    for (int row = 0, group = firstNewGroup, groupCount = getGroupCount();
        group < groupCount;
        row++) {
      if (groupIds[row] == group) {
        Object value = values.getValue(row);
        if (value != null && !value.equals(interned.getValue((int) table.getValue(group, index)))) {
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
    chooseTextForm(column, values);
    if (findSoleInterner() != null) {
      return values;
    }
    KeyColumn keyColumn = columns.get(column);
    if (keyColumn.interner == null) {
      return values;
    }
    LongVector ids = toFixedWidth(keyColumn, values, true);
    if (values instanceof ObjectVector) {
      // An ID cannot represent a variant of its interned value.
      Vector interned = requireNonNull(keyColumn.interner).getValues();
      long[] idValues = ids.values();
      for (int row = 0; row < values.size(); row++) {
        if (!Objects.equals(values.getValue(row), interned.getValue((int) idValues[row]))) {
          return values;
        }
      }
    }
    return ids;
  }

  /**
   * Like {@link #internValues}, for the strings of a TEXT column as {@link NumericText} packs them.
   */
  public Vector internPackedText(int column, LongVector packed) {
    return requireNonNull(columns.get(column).words).acceptPackedText()
        ? packed
        : NumericText.unpackRows(packed);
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
    if (columns.size() == 1 && columns.getFirst().interner instanceof TextInterner text) {
      text.setAppendsOnly(allowed);
    }
  }

  /** Returns the bytes charged to the table's reservation. */
  public long getUsedBytes() {
    return memory.getUsedBytes();
  }

  public int getColumnCount() {
    return columns.size();
  }

  public int getGroupCount() {
    ValueInterner soleInterner = findSoleInterner();
    return soleInterner == null ? table.getKeyCount() : soleInterner.getValueCount();
  }

  /** Returns the keys of the groups {@code [from, from + count)}, in {@link ScratchArrays}. */
  public Batch getKeys(int from, int count) {
    int[] groupIds = ScratchArrays.takeUninitializedInts(count);
    for (int i = 0; i < count; i++) {
      groupIds[i] = from + i;
    }
    ValueInterner soleInterner = findSoleInterner();
    return Vectors.compactText(
        soleInterner == null
            ? restoreColumns(table.getKeys(from, count), groupIds, count)
            : new Batch(
                count,
                List.of(ScratchArrays.selectRows(soleInterner.getValues(), groupIds, count))));
  }

  /** Returns the keys of {@code groupIds}. Text columns may share the table's bytes. */
  public Batch selectKeys(int[] groupIds) {
    ValueInterner soleInterner = findSoleInterner();
    return soleInterner == null
        ? ScratchArrays.callAllocating(
            () -> restoreColumns(table.selectKeys(groupIds), groupIds, groupIds.length))
        : new Batch(
            groupIds.length,
            List.of(soleInterner.getValues().selectRows(groupIds, groupIds.length)));
  }

  private void mapKeys(Batch keys, boolean insert, int[] groupIds) {
    int rowCount = keys.rowCount();
    ValueInterner soleInterner = findSoleInterner();
    if (soleInterner != null) {
      soleInterner.mapValues(keys.getColumn(0), rowCount, insert, groupIds);
      return;
    }
    LongVector[] values = new LongVector[columns.size()];
    for (int i = 0; i < values.length; i++) {
      LongVector column = toFixedWidth(columns.get(i), keys.getColumn(i), insert);
      values[i] = new LongVector(rowCount, column.values(), column.nulls());
    }
    if (!insert) {
      table.findKeys(values, rowCount, groupIds);
      return;
    }
    int[] missingRows = allowsDuplicateKeys ? null : cache.findGroups(values, rowCount, groupIds);
    if (missingRows == null) {
      table.addKeys(values, rowCount, groupIds);
    } else if (missingRows.length > 0) {
      for (int i = 0; i < values.length; i++) {
        values[i] = values[i].selectRows(missingRows, missingRows.length);
      }
      int[] missingIds = new int[missingRows.length];
      table.addKeys(values, missingRows.length, missingIds);
      for (int i = 0; i < missingRows.length; i++) {
        groupIds[missingRows[i]] = missingIds[i];
        cache.addGroup(missingRows[i], missingIds[i]);
      }
    }
  }

  /** Longs in a column with an interner are a result of {@link #internValues}. */
  private static LongVector toFixedWidth(KeyColumn column, Vector values, boolean insert) {
    return switch (values) {
      case LongVector longs -> longs;
      case DoubleVector _ ->
          new LongVector(values.size(), Vectors.toSortKeys(values), values.nulls());
      case TextVector text -> requireNonNull(column.words).encodeTexts(text, insert);
      case ObjectVector _ -> requireNonNull(column.interner).mapToIds(values, insert);
    };
  }

  private Batch restoreColumns(LongVector[] values, int[] groupIds, int count) {
    List<Vector> vectors = new ArrayList<>(columns.size());
    for (KeyColumn column : columns) {
      vectors.add(restoreColumn(column, values[vectors.size()], groupIds));
    }
    return new Batch(count, vectors);
  }

  /** The inverse of {@link #toFixedWidth}, which may modify {@code values}. */
  private static Vector restoreColumn(KeyColumn column, LongVector values, int[] groupIds) {
    if (column.words != null) {
      return column.words.decodeWords(values);
    }
    if (column.interner != null) {
      return column.variants.applyVariants(
          Vectors.selectByCodes(column.interner.getValues(), values), groupIds);
    }
    for (int i = 0; !column.negativeZeros.isEmpty() && i < values.size(); i++) {
      if (column.negativeZeros.get(groupIds[i])) {
        values.values()[i] = SortKeys.fromDoubleWithSignedZero(-0.0);
      }
    }
    return Vectors.fromSortKeys(column.type, values.size(), values.values(), values.nulls());
  }

  @Override
  public void close() {
    memory.close();
  }
}
