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
import dev.skipline.storage.encoding.BitmapKernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** The keys in {@code range}, as a {@link CodeArray}. */
  private final @Nullable VectorList bitmap;

  /** Null if there are more keys than a list may have. */
  private final @Nullable SortedKeys sorted;

  private final int keyCount;
  private final boolean areUnique;
  private final Map<Vector, Optional<Column>> columns = new MapMaker().weakKeys().makeMap();

  private JoinKeys(Vector column) {
    range = KeyRange.of(column);
    boolean isListed =
        column.size() <= JoinPolicy.MAX_TABLE_ROWS
            && column.estimateOwnBytes() <= JoinPolicy.MAX_TABLE_BYTES;
    int[] rows;
    if (range == null) {
      bitmap = null;
      rows = isListed ? sortDistinctRows(column) : null;
      keyCount = rows == null ? -1 : rows.length;
    } else {
      TaskMemory.chargeBuffer(
          range.length() / 4 + (isListed ? (long) Integer.BYTES * column.size() : 0));
      long[] words = range.buildBitmap((LongVector) column);
      bitmap = isListed ? null : createList(LongVector.of(words));
      rows = isListed ? range.sortRows((LongVector) column, words) : null;
      keyCount = rows == null ? BitmapKernels.countBits(words, 0, words.length) : rows.length;
    }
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
    if (range != null
        && (bitmap != null
            || (keyCount > JoinPolicy.MAX_LISTED_KEYS && keyCount == range.length()))) {
      List<Expression> tests = new ArrayList<>();
      tests.add(factory.createCall(">=", probeKey, new Constant(range.first(), keyType)));
      tests.add(
          factory.createCall(
              "<=", probeKey, new Constant(range.first() + range.length() - 1, keyType)));
      if (bitmap != null && keyCount < range.length()) {
        tests.add(
            factory.createCall(
                "=",
                new KeyLookup.Direct(probeKey, bitmap, range.first(), 1).toCall(),
                new Constant(1L, DataType.INTEGER)));
      }
      return Expressions.combineConjuncts(tests);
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
   * Whether {@link #createLookup} takes {@code column} of the input whose keys are {@code keys}, in
   * a form that is a {@link CodeArray}.
   */
  static boolean hasCodeArray(Vector keys, Vector column, DataType type) {
    return of(keys)
        .findColumn(keys, column, type)
        .filter(prepared -> prepared.lookup.apply(Expression.TRUE) instanceof KeyLookup.Direct)
        .isPresent();
  }

  /**
   * Returns the value of {@code column} in the row whose key equals {@code probeKey}, or else NULL.
   * The {@code keys} are unique, and either few enough for a list or {@link #hasCodeArray}.
   */
  static Expression createLookup(Expression probeKey, Vector keys, Vector column, DataType type) {
    Column prepared = of(keys).findColumn(keys, column, type).orElseThrow();
    return new Call(
        "subscript",
        List.of(
            new Constant(prepared.values, DataType.ofArray(type)),
            prepared.lookup.apply(probeKey).toCall()),
        type);
  }

  private Optional<Column> findColumn(Vector keys, Vector column, DataType type) {
    Optional<Column> prepared = columns.get(column);
    if (prepared == null) {
      prepared = Optional.ofNullable(prepareColumn(keys, column, type));
      columns.put(column, prepared);
    }
    return prepared;
  }

  private @Nullable Column prepareColumn(Vector keys, Vector column, DataType type) {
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
    if (sorted == null) {
      return null;
    }
    VectorList keyList = sorted.keys;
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
