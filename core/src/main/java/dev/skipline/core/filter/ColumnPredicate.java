package dev.skipline.core.filter;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Any predicate of one column, turned into a domain by evaluating it on every value that a unit of
 * data can hold: a value set, a short range of integers or dates, or the time buckets within which
 * the predicate is constant. Each value is evaluated once. If the predicate raises an error, there
 * is no domain, so that only a row can fail the query. Not thread-safe.
 */
public final class ColumnPredicate {
  private static final int BLOCK_BUCKETS = 128;
  private static final int MAX_RANGE_BUCKETS = 4096;

  /** These bound the planning time and the memory, to about 300 KB. */
  private static final int MAX_BLOCK_COUNT = 1024;

  private static final int MAX_VALUE_COUNT = 1024;

  /** A scan tests a domain of more ranges no faster than it looks up the predicate by code. */
  private static final int MAX_DOMAIN_RANGES = 32;

  /** The buckets of {@code width} from number {@code index * BLOCK_BUCKETS} on. */
  private record Block(long width, long index) {}

  private final Expression predicate;
  private final ColumnReference column;
  private final @Nullable BucketWidthFinder widths;
  private final @Nullable Domain keyDomain;
  private final Map<Block, Optional<BitSet>> matchesByBlock = new HashMap<>();
  private final Map<@Nullable Object, Optional<Boolean>> matchesByValue = new HashMap<>();
  private @Nullable ExpressionEvaluator evaluator;

  private ColumnPredicate(
      Expression predicate, ColumnReference column, @Nullable Domain keyDomain) {
    this.keyDomain = keyDomain;
    this.predicate = predicate;
    this.column = column;
    TypeKind kind = column.type().kind();
    widths =
        kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ
            ? new BucketWidthFinder(predicate, column)
            : null;
  }

  /**
   * Returns null unless {@code predicate} reads one column that is not floating-point. Synopses do
   * not tell 0 from -0, and a predicate can.
   */
  public static @Nullable ColumnPredicate of(Expression predicate) {
    KeySet set = KeySet.match(predicate);
    if (set != null && set.findColumn() != null && set.findDomain() != null) {
      return new ColumnPredicate(predicate, requireNonNull(set.findColumn()), set.findDomain());
    }
    Set<ColumnReference> columns = Expressions.collectColumns(predicate);
    ColumnReference column = columns.size() == 1 ? columns.iterator().next() : null;
    return column == null || column.type().hasDistinctEqualValues() || hasLargeConstant(predicate)
        ? null
        : new ColumnPredicate(predicate, column, null);
  }

  /** Compiling a join table would take longer than the pruning saves. */
  private static boolean hasLargeConstant(Expression expression) {
    return expression instanceof Expression.Call call
        ? call.arguments().size() > MAX_VALUE_COUNT
            || call.arguments().stream().anyMatch(ColumnPredicate::hasLargeConstant)
        : expression instanceof Expression.Constant(List<?> elements, _)
            && elements.size() > MAX_VALUE_COUNT;
  }

  /** Returns the matching values if the predicate is a {@link KeySet} of the column. */
  public @Nullable Domain getKeyDomain() {
    return keyDomain;
  }

  public ColumnReference getColumn() {
    return column;
  }

  /** Returns the filter for a unit that has exactly the boxed {@code values}; null if unknown. */
  public @Nullable Filter resolveValues(List<? extends @Nullable Object> values) {
    List<@Nullable Object> matches = new ArrayList<>();
    for (Object value : values) {
      Boolean isMatch = testValue(value);
      if (isMatch == null) {
        return null;
      } else if (isMatch) {
        matches.add(value);
      }
    }
    return matches.isEmpty()
        ? Filter.NONE
        : matches.size() == values.size()
            ? Filter.ALL
            : new Filter.InDomain(column, Domain.ofValues(column.type(), matches));
  }

  /** Returns the filter for a unit whose values are in {@code min..max}; null if unknown. */
  public @Nullable Filter resolveRange(long min, long max, boolean hasNull) {
    if (column.type().getRepresentation() != Representation.LONG
        || column.type().kind() == TypeKind.BOOLEAN
        || min < Long.MIN_VALUE / 2
        || max > Long.MAX_VALUE / 2) {
      return null;
    }
    if (keyDomain instanceof LongDomain keys) {
      return keys.overlapsRange(min, max) ? null : Filter.NONE;
    }
    long width = widths == null ? 1 : widths.findWidth(min, max);
    LongDomain matches =
        width == 0 || (max - min) / width >= MAX_RANGE_BUCKETS
            ? null
            : findMatchingBuckets(Math.floorDiv(min, width), Math.floorDiv(max, width), width);
    Boolean matchesNull = (matches != null && hasNull) ? testValue(null) : Boolean.FALSE;
    if (matches == null || matchesNull == null) {
      return null;
    }
    if (matches.isEmpty() && !matchesNull) {
      return Filter.NONE;
    }
    return matches.containsRange(min, max) && matchesNull == hasNull
        ? Filter.ALL
        : new Filter.InDomain(column, matches.withNull(matchesNull));
  }

  private @Nullable LongDomain findMatchingBuckets(long first, long last, long width) {
    LongArrayList bounds = new LongArrayList();
    for (long start = first; start <= last; ) {
      long index = Math.floorDiv(start, BLOCK_BUCKETS);
      long base = index * BLOCK_BUCKETS;
      BitSet matches = testBlock(new Block(width, index));
      if (matches == null || bounds.size() > 2 * MAX_DOMAIN_RANGES) {
        return null;
      }
      int from = matches.nextSetBit((int) (start - base));
      while (from >= 0 && base + from <= last) {
        int to = matches.nextClearBit(from);
        long low = (base + from) * width;
        if (!bounds.isEmpty() && bounds.topLong() == low - 1) {
          bounds.popLong();
        } else {
          bounds.add(low);
        }
        bounds.add(Math.min(base + to, last + 1) * width - 1);
        from = matches.nextSetBit(to);
      }
      start = base + BLOCK_BUCKETS;
    }
    return bounds.size() > 2 * MAX_DOMAIN_RANGES
        ? null
        : new LongDomain(bounds.toLongArray(), false);
  }

  private @Nullable BitSet testBlock(Block block) {
    if (matchesByBlock.size() >= MAX_BLOCK_COUNT && !matchesByBlock.containsKey(block)) {
      return null;
    }
    return matchesByBlock
        .computeIfAbsent(
            block,
            _ -> {
              long[] starts = new long[BLOCK_BUCKETS];
              Arrays.setAll(starts, i -> (block.index * BLOCK_BUCKETS + i) * block.width);
              return testRows(LongVector.of(starts));
            })
        .orElse(null);
  }

  private @Nullable Boolean testValue(@Nullable Object value) {
    if (matchesByValue.size() >= MAX_VALUE_COUNT && !matchesByValue.containsKey(value)) {
      return null;
    }
    return matchesByValue
        .computeIfAbsent(
            value,
            _ -> {
              VectorBuilder row = new VectorBuilder(column.type(), 1);
              row.appendValue(value);
              return testRows(row.build()).map(matches -> matches.get(0));
            })
        .orElse(null);
  }

  private Optional<BitSet> testRows(Vector values) {
    LongVector results;
    try {
      evaluator = evaluator == null ? ExpressionEvaluator.compile(predicate) : evaluator;
      results = (LongVector) evaluator.evaluate(_ -> values, values.size());
    } catch (SqlException _) {
      Cancellation.checkCurrent();
      return Optional.empty();
    }
    BitSet matches = new BitSet(values.size());
    for (int row = 0; row < values.size(); row++) {
      matches.set(row, !results.isNull(row) && results.values()[row] != 0);
    }
    return Optional.of(matches);
  }
}
