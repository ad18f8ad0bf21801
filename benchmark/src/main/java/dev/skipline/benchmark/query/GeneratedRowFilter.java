package dev.skipline.benchmark.query;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedBlock;
import dev.skipline.benchmark.data.ValueType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/** Selects the generated rows in {@code window} that satisfy all {@code conditions}. */
public record GeneratedRowFilter(TimeWindow window, List<Condition> conditions) {
  public static final GeneratedRowFilter ALL_ROWS =
      new GeneratedRowFilter(new TimeWindow(Long.MIN_VALUE, Long.MAX_VALUE), List.of());

  public boolean canMatchLoad(Dataset dataset, int loadIndex) {
    return dataset.getStartMillis(loadIndex + 1) > window.fromMillis()
        && dataset.getStartMillis(loadIndex) - Dataset.MAX_LATENESS_MILLIS < window.toMillis();
  }

  /** Returns the indexes of the matching rows of {@code block}, in order. */
  public int[] findMatches(GeneratedBlock block) {
    int[] matches = new int[block.rowCount()];
    Arrays.setAll(matches, row -> row);
    for (Condition condition : conditions) {
      matches = selectMatches(block, matches, condition);
      if (matches.length == 0) {
        return matches;
      }
    }
    long[] times = block.getCodes(CallFields.START_TIME);
    return filterRows(
        matches, row -> times[row] >= window.fromMillis() && times[row] < window.toMillis());
  }

  /** Returns those of {@code rowIndexes} at which {@code block} satisfies {@code condition}. */
  public static int[] selectMatches(GeneratedBlock block, int[] rowIndexes, Condition condition) {
    return filterRows(rowIndexes, bindCondition(condition, block));
  }

  private static int[] filterRows(int[] rows, IntPredicate predicate) {
    IntArrayList matches = new IntArrayList();
    for (int row : rows) {
      if (predicate.test(row)) {
        matches.add(row);
      }
    }
    return matches.toIntArray();
  }

  private static IntPredicate bindCondition(Condition condition, GeneratedBlock block) {
    return switch (condition) {
      case Condition.In in ->
          bindTest(block, in.field(), new LongOpenHashSet(in.codes())::contains);
      case Condition.NotEqual(Field field, long excluded) ->
          bindTest(block, field, code -> code != excluded);
      case Condition.Range(Field field, Long minimum, Long maximum) ->
          bindTest(
              block,
              field,
              code -> (minimum == null || code >= minimum) && (maximum == null || code <= maximum));
      case Condition.Like(Field field, String fragment, boolean isPrefix) -> {
        LongPredicate test =
            code -> {
              String text = field.type().formatter().apply(code);
              return isPrefix ? text.startsWith(fragment) : text.contains(fragment);
            };
        Map<Long, Boolean> results = new HashMap<>();
        yield bindTest(block, field, code -> results.computeIfAbsent(code, test::test));
      }
      case Condition.NotNull(Field field) -> bindTest(block, field, _ -> true);
      case Condition.Or or -> bindCondition(or.left(), block).or(bindCondition(or.right(), block));
    };
  }

  private static IntPredicate bindTest(GeneratedBlock block, Field field, LongPredicate test) {
    long[] codes = block.getCodes(field);
    return row -> codes[row] != ValueType.NULL && test.test(codes[row]);
  }
}
