package dev.skipline.core.join;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Booleans;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.function.Kernel;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.core.vector.VectorList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The call {@code in_set(value, keys)}, which is the form of an IN list of many LONG or TEXT keys.
 *
 * @param keys at least one; they ascend strictly and are not NULL
 */
public record KeySet(Expression value, VectorList keys) {
  public static final String FUNCTION = "in_set";

  private record ExactDomain(Domain domain, long estimateBytes) implements VectorList.Index {}

  /** A superset of the keys of at most {@link JoinPolicy#MAX_DOMAIN_RANGES} ranges. */
  public record Bounds(Domain domain, boolean isExact) implements VectorList.Index {
    @Override
    public long estimateBytes() {
      return 16L * domain.getRangeCount();
    }
  }

  public static boolean supportsType(DataType type) {
    return type.getRepresentation() == Representation.LONG
        || type.getRepresentation() == Representation.TEXT;
  }

  /** Returns the set of the boxed {@code items}, which may repeat but are not NULL. */
  public static KeySet ofItems(Expression value, List<?> items) {
    if (value.type().getRepresentation() == Representation.LONG) {
      long[] keys = items.stream().mapToLong(Long.class::cast).toArray();
      Arrays.sort(keys);
      int keyCount = 1;
      for (int index = 1; index < keys.length; index++) {
        keys[keyCount] = keys[index];
        keyCount += keys[index] == keys[keyCount - 1] ? 0 : 1;
      }
      return new KeySet(value, new VectorList(LongVector.of(Arrays.copyOf(keys, keyCount))));
    }
    TextVector text = (TextVector) VectorBuilder.buildVector(DataType.TEXT, items);
    int[] rows = IntStream.range(0, text.size()).toArray();
    IntArrays.unstableSort(rows, text::compareRows);
    VectorBuilder keys = new VectorBuilder(DataType.TEXT, rows.length);
    keys.reserveText(text.ends()[text.size() - 1]);
    for (int index = 0; index < rows.length; index++) {
      if (index == 0 || text.compareRows(rows[index - 1], rows[index]) != 0) {
        keys.appendRow(text, rows[index]);
      }
    }
    return new KeySet(value, new VectorList(keys.build()));
  }

  public static @Nullable KeySet match(Expression expression) {
    return expression instanceof Call(String function, List<Expression> arguments, _)
            && function.equals(FUNCTION)
            && arguments.get(1) instanceof Constant(VectorList keys, _)
        ? new KeySet(arguments.getFirst(), keys)
        : null;
  }

  /** Returns the tested column, if the value is nothing else. */
  public Expression.@Nullable ColumnReference findColumn() {
    return value instanceof Expression.ColumnReference column ? column : null;
  }

  public Call toCall() {
    return new Call(
        FUNCTION,
        List.of(value, new Constant(keys, DataType.ofArray(value.type()))),
        DataType.BOOLEAN);
  }

  public Kernel createKernel() {
    KeyIndex index = KeyIndex.of(keys);
    return (arguments, rowCount) -> {
      boolean[] flags = new boolean[rowCount];
      index.findMembers(arguments[0], flags);
      long[] results = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        results[row] = flags[row] ? 1 : 0;
      }
      return new LongVector(rowCount, results, arguments[0].nulls());
    };
  }

  /** Whether {@code other} tests the same value, and passes only values that this set does. */
  public boolean includesSet(KeySet other) {
    if (!value.equals(other.value) || other.keys.size() > keys.size()) {
      return false;
    }
    boolean[] flags = new boolean[other.keys.size()];
    KeyIndex.of(keys).findMembers(other.keys.getVector(), flags);
    return Booleans.indexOf(flags, false) < 0;
  }

  public Bounds getBounds() {
    return keys.getIndex(Bounds.class, KeySet::computeBounds);
  }

  private static Bounds computeBounds(Vector keys) {
    int last = keys.size() - 1;
    if (keys instanceof TextVector text) {
      return new Bounds(
          TextDomain.ofRange(copyKey(text, 0), TextDomain.getSuccessor(copyKey(text, last))),
          last == 0);
    }
    LongVector longs = (LongVector) keys;
    LongDomain exact = findRanges(longs, JoinPolicy.MAX_DOMAIN_RANGES);
    return exact != null
        ? new Bounds(exact, true)
        : new Bounds(LongDomain.ofRange(longs.values()[0], longs.values()[last]), false);
  }

  /** Returns exactly the keys, or null if they are over {@link JoinPolicy#MAX_PRUNING_KEYS}. */
  public @Nullable Domain findDomain() {
    return keys.size() > JoinPolicy.MAX_PRUNING_KEYS
        ? null
        : keys.getIndex(ExactDomain.class, KeySet::computeDomain).domain();
  }

  private static ExactDomain computeDomain(Vector keys) {
    if (keys instanceof TextVector text) {
      return new ExactDomain(
          TextDomain.ofStrings(
              IntStream.range(0, text.size()).mapToObj(row -> copyKey(text, row)).toList()),
          2 * text.estimateCopyBytes(0, text.size()) + 32L * text.size());
    }
    LongDomain domain = requireNonNull(findRanges((LongVector) keys, Integer.MAX_VALUE));
    return new ExactDomain(domain, 16L * domain.getRangeCount());
  }

  /** Returns null if the keys form more than {@code maxRangeCount} ranges. */
  private static @Nullable LongDomain findRanges(LongVector keys, int maxRangeCount) {
    long[] values = keys.values();
    LongArrayList bounds = LongArrayList.of(values[0]);
    for (int index = 1; index < keys.size(); index++) {
      if (values[index] != values[index - 1] + 1) {
        if (bounds.size() / 2 + 1 == maxRangeCount) {
          return null;
        }
        bounds.add(values[index - 1]);
        bounds.add(values[index]);
      }
    }
    bounds.add(values[keys.size() - 1]);
    return new LongDomain(bounds.toLongArray(), false);
  }

  private static byte[] copyKey(TextVector keys, int row) {
    return Arrays.copyOfRange(keys.bytes(), keys.starts()[row], keys.ends()[row]);
  }
}
