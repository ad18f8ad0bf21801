package dev.skipline.planner.optimizer;

import com.google.common.collect.MapMaker;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.join.CodeArray;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The key column of a join's small input, in the form that scans probe. Keys and columns are put in
 * key order, so equal tables have equal digests however their rows arrived. The forms last as long
 * as the vectors that they were built from, so a cached input is prepared once. Thread-safe.
 */
final class JoinKeys {
  private static final Map<Vector, JoinKeys> BY_VECTOR = new MapMaker().weakKeys().makeMap();

  /** The most keys of a type without a {@link KeySet} that become an IN list. */
  private static final int MAX_BOXED_KEYS = 100_000;

  /** The distinct keys in ascending order, and a row of each. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SortedKeys(VectorList keys, int[] rows) {}

  /** One value per key, or the distinct values, and the call that finds a key's among them. */
  private record Column(VectorList values, Function<Expression, KeyLookup> lookup) {}

  /** Null unless the keys are dense integers. */
  private final @Nullable KeyRange range;

  /** Null if there are more keys than a list may have. */
  private final @Nullable SortedKeys sorted;

  private final int keyCount;
  private final boolean areUnique;
  private final Map<Vector, Column> columns = new MapMaker().weakKeys().makeMap();

  private JoinKeys(Vector column) {
    boolean isListed =
        column.size() <= JoinPolicy.MAX_TABLE_ROWS
            && column.estimateOwnBytes() <= JoinPolicy.MAX_TABLE_BYTES;
    range = isListed ? KeyRange.of(column) : null;
    int[] rows;
    if (range == null) {
      rows = isListed ? sortDistinctRows(column) : null;
    } else {
      TaskMemory.chargeBuffer(range.length() / 4 + (long) Integer.BYTES * column.size());
      rows = range.sortRows((LongVector) column, range.buildBitmap((LongVector) column));
    }
    keyCount = rows == null ? -1 : rows.length;
    areUnique = keyCount == column.size() - Vectors.countNulls(column);
    sorted =
        rows == null
            ? null
            : new SortedKeys(createList(column.selectRows(rows, rows.length)), rows);
  }

  private static int[] sortDistinctRows(Vector column) {
    TaskMemory.chargeBuffer((long) RowSorter.BYTES_PER_ROW * column.size());
    int[] rows =
        RowSorter.sortRows(
            new Batch(column.size(), List.of(column)), List.of(new SortKey(0, false, false)));
    int presentCount = column.size() - Vectors.countNulls(column);
    int count = Math.min(1, presentCount);
    for (int index = 1; index < presentCount; index++) {
      int previous = rows[count - 1];
      boolean isNew =
          column instanceof LongVector longs
              ? longs.values()[previous] != longs.values()[rows[index]]
              : ValueOrder.compareRows(column, previous, column, rows[index]) != 0;
      rows[count] = rows[index];
      count += isNew ? 1 : 0;
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  static JoinKeys of(Vector column) {
    JoinKeys keys = BY_VECTOR.get(column);
    if (keys == null) {
      keys = new JoinKeys(column);
      BY_VECTOR.put(column, keys);
    }
    return keys;
  }

  private static VectorList createList(Vector elements) {
    VectorList list = new VectorList(Vectors.compactText(elements));
    TaskMemory.retainBytes(list.estimateBytes());
    return list;
  }

  /** Returns the predicate that {@code probeKey} is one of {@code keys}, or null if it has none. */
  static @Nullable Expression createFilter(
      Expression probeKey, Vector keys, DataType keyType, ExpressionFactory factory) {
    return probeKey.type().kind() == TypeKind.ARRAY || BrokerExpressions.requiresBroker(probeKey)
        ? null
        : of(keys).createFilter(probeKey, keyType, factory);
  }

  private @Nullable Expression createFilter(
      Expression probeKey, DataType keyType, ExpressionFactory factory) {
    // Few ranges of keys become an exact domain, which is cheaper to plan than a list.
    if (sorted != null
        && range != null
        && keyCount > JoinPolicy.MAX_DOMAIN_RANGES
        && keyCount < range.length()
        && new KeySet(probeKey, sorted.keys).getBounds().isExact()) {
      return new KeySet(probeKey, sorted.keys).toCall();
    }
    if (range != null && keyCount > JoinPolicy.MAX_LISTED_KEYS && keyCount == range.length()) {
      return Expressions.combineConjuncts(
          List.of(
              factory.createCall(">=", probeKey, new Constant(range.first(), keyType)),
              factory.createCall(
                  "<=", probeKey, new Constant(range.first() + range.length() - 1, keyType))));
    }
    if (sorted == null) {
      return null;
    }
    if (keyCount > JoinPolicy.MAX_LISTED_KEYS && KeySet.supportsType(keyType)) {
      return new KeySet(probeKey, sorted.keys).toCall();
    }
    return keyCount > MAX_BOXED_KEYS
        ? null
        : factory.createCall("any", probeKey, new Constant(sorted.keys, DataType.ofArray(keyType)));
  }

  /** Whether no two keys are equal. NULL equals nothing. */
  boolean areUnique() {
    return areUnique;
  }

  /**
   * Returns the value of {@code column} in the row whose key equals {@code probeKey}, or else NULL.
   * The {@code keys} are unique, and few enough for a list.
   */
  static Expression createLookup(Expression probeKey, Vector keys, Vector column, DataType type) {
    Column prepared = of(keys).getColumn(keys, column, type);
    return createSubscript(prepared.values, prepared.lookup.apply(probeKey), type);
  }

  /** Returns the element of {@code values} that {@code lookup} finds. */
  static Expression createSubscript(VectorList values, KeyLookup lookup, DataType type) {
    return new Call(
        "subscript", List.of(new Constant(values, DataType.ofArray(type)), lookup.toCall()), type);
  }

  private Column getColumn(Vector keys, Vector column, DataType type) {
    Column prepared = columns.get(column);
    if (prepared == null) {
      prepared = prepareColumn(keys, column, type);
      columns.put(column, prepared);
    }
    return prepared;
  }

  private Column prepareColumn(Vector keys, Vector column, DataType type) {
    DictionaryColumn coded = DictionaryColumn.encode(column, type);
    coded = coded == null ? null : coded.sortValues();
    int width = coded == null ? 0 : CodeArray.computeWidth(coded.values().size());
    if (coded != null && range != null && range.prefersCodeArray(width)) {
      long first = range.first();
      long[] words = CodeArray.createWords(range.length(), width);
      long[] values = ((LongVector) keys).values();
      for (int row = 0; row < keys.size(); row++) {
        if (!keys.isNull(row)) {
          CodeArray.setCode(words, width, (int) (values[row] - first), coded.codes()[row] + 1);
        }
      }
      VectorList list = createList(LongVector.of(words));
      return new Column(
          createList(coded.values()), key -> new KeyLookup.Direct(key, list, first, width));
    }
    VectorList keyList = Objects.requireNonNull(sorted).keys;
    int[] rows = sorted.rows;
    if (coded == null) {
      return new Column(
          createList(column.selectRows(rows, rows.length)),
          key -> new KeyLookup.Indexed(key, keyList, null));
    }
    long[] codes = new long[rows.length];
    for (int index = 0; index < codes.length; index++) {
      codes[index] = coded.codes()[rows[index]] + 1L;
    }
    VectorList codeList = createList(LongVector.of(codes));
    return new Column(
        createList(coded.values()), key -> new KeyLookup.Indexed(key, keyList, codeList));
  }
}
