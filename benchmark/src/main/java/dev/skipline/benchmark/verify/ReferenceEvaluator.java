package dev.skipline.benchmark.verify;

import com.google.common.collect.Ordering;
import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.RowBlock;
import dev.skipline.benchmark.data.ValueType;
import dev.skipline.benchmark.query.Condition;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.Query;
import dev.skipline.benchmark.query.TimeWindow;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the expected answer of a query by regenerating and scanning the rows of every load that
 * can overlap its window. It reads no file and shares no code with the server.
 */
public final class ReferenceEvaluator {
  private static final int BLOCKS_PER_TASK = 64;

  private final Dataset dataset;
  private final Query query;
  private final List<Output> keys;
  private final List<Output.Aggregate> aggregates;

  private record Task(int loadIndex, int firstBlock) {}

  private ReferenceEvaluator(Dataset dataset, Query query) {
    this.dataset = dataset;
    this.query = query;
    keys = query.getKeys();
    aggregates = query.getAggregates();
  }

  /** Returns the answer over loads [0, loadCount), with the value classes of ValueType.decode. */
  public static List<List<@Nullable Object>> evaluateQuery(
      Dataset dataset, Query query, int loadCount) {
    ReferenceEvaluator evaluator = new ReferenceEvaluator(dataset, query);
    List<Task> tasks = evaluator.listTasks(loadCount);
    return evaluator.aggregates.isEmpty()
        ? evaluator.selectRows(tasks)
        : evaluator.aggregateRows(tasks);
  }

  private List<Task> listTasks(int loadCount) {
    List<Task> tasks = new ArrayList<>();
    for (int load = 0; load < loadCount; load++) {
      if (dataset.getStartMillis(load + 1) > query.window().fromMillis()
          && dataset.getStartMillis(load) - Dataset.MAX_LATENESS_MILLIS
              < query.window().toMillis()) {
        for (int block = 0; block < dataset.getBlockCount(load); block += BLOCKS_PER_TASK) {
          tasks.add(new Task(load, block));
        }
      }
    }
    return tasks;
  }

  private List<List<@Nullable Object>> selectRows(List<Task> tasks) {
    return sortAndLimit(
        tasks.parallelStream()
            .flatMap(task -> {
              List<List<@Nullable Object>> rows = new ArrayList<>();
              scanBlocks(
                  task,
                  (block, matches) -> {
                    long[][] columns = getKeyCodes(block);
                    for (int row : matches) {
                      rows.add(decodeKey(getKey(columns, row)));
                    }
                  });
              return sortAndLimit(rows.iterator()).stream();
            })
            .toList()
            .iterator());
  }

  private List<List<@Nullable Object>> aggregateRows(List<Task> tasks) {
    Map<LongArrayList, Accumulator[]> groups = new ConcurrentHashMap<>();
    if (keys.isEmpty()) {
      groups.put(new LongArrayList(), createAccumulators());
    }
    tasks.parallelStream()
        .forEach(task -> {
          Map<LongArrayList, Accumulator[]> taskGroups = new HashMap<>();
          scanBlocks(task, (block, matches) -> aggregateBlock(block, matches, taskGroups));
          taskGroups.forEach(
              (key, added) -> groups.merge(key, added, ReferenceEvaluator::mergeAccumulators));
        });
    return sortAndLimit(
        groups.entrySet().stream()
            .map(group -> {
              List<@Nullable Object> row = decodeKey(group.getKey());
              Arrays.stream(group.getValue())
                  .forEach(accumulator -> row.add(accumulator.getResult()));
              return row;
            })
            .iterator());
  }

  private void aggregateBlock(
      RowBlock block, int[] matches, Map<LongArrayList, Accumulator[]> groups) {
    long[][] columns = getKeyCodes(block);
    Accumulator[][] targets = new Accumulator[block.rowCount()][];
    for (int row : matches) {
      targets[row] = groups.computeIfAbsent(getKey(columns, row), _ -> createAccumulators());
    }
    for (int index = 0; index < aggregates.size(); index++) {
      Output.Aggregate aggregate = aggregates.get(index);
      long[] codes = block.getCodes(aggregate.field());
      for (int row :
          aggregate.filter() == null
              ? matches
              : filterRows(matches, bindCondition(aggregate.filter(), block))) {
        targets[row][index].addCode(codes[row]);
      }
    }
  }

  /** Passes each block that has matching rows to {@code consumer}, with those rows' indexes. */
  private void scanBlocks(Task task, BiConsumer<RowBlock, int[]> consumer) {
    int endBlock =
        Math.min(dataset.getBlockCount(task.loadIndex()), task.firstBlock() + BLOCKS_PER_TASK);
    for (int blockIndex = task.firstBlock(); blockIndex < endBlock; blockIndex++) {
      RowBlock block = dataset.createBlock(task.loadIndex(), blockIndex);
      int[] matches = new int[block.rowCount()];
      Arrays.setAll(matches, row -> row);
      for (Condition condition : query.conditions()) {
        matches =
            matches.length == 0 ? matches : filterRows(matches, bindCondition(condition, block));
      }
      if (matches.length > 0) {
        long[] times = block.getCodes(CallFields.START_TIME);
        TimeWindow window = query.window();
        consumer.accept(
            block,
            filterRows(
                matches,
                row -> times[row] >= window.fromMillis() && times[row] < window.toMillis()));
      }
    }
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

  private static IntPredicate bindCondition(Condition condition, RowBlock block) {
    return switch (condition) {
      case Condition.In in -> bindTest(block, in.field(), new LongArrayList(in.codes())::contains);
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

  private static IntPredicate bindTest(RowBlock block, Field field, LongPredicate test) {
    long[] codes = block.getCodes(field);
    return row -> codes[row] != ValueType.NULL && test.test(codes[row]);
  }

  private long[][] getKeyCodes(RowBlock block) {
    long[][] columns = new long[keys.size()][];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          keys.get(index) instanceof Output.TimeBucket bucket
              ? Arrays.stream(block.getCodes(CallFields.START_TIME))
                  .map(millis -> millis - Math.floorMod(millis, bucket.millis()))
                  .toArray()
              : block.getCodes(((Output.Value) keys.get(index)).field());
    }
    return columns;
  }

  private static LongArrayList getKey(long[][] columns, int row) {
    LongArrayList key = new LongArrayList(columns.length);
    for (long[] codes : columns) {
      key.add(codes[row]);
    }
    return key;
  }

  private List<@Nullable Object> decodeKey(LongArrayList key) {
    List<@Nullable Object> row = new ArrayList<>(query.outputs().size());
    for (int index = 0; index < key.size(); index++) {
      Field field =
          keys.get(index) instanceof Output.Value value ? value.field() : CallFields.START_TIME;
      row.add(field.type().decode(key.getLong(index)));
    }
    return row;
  }

  private Accumulator[] createAccumulators() {
    Accumulator[] accumulators = new Accumulator[aggregates.size()];
    Arrays.setAll(accumulators, index -> new Accumulator(aggregates.get(index)));
    return accumulators;
  }

  private static Accumulator[] mergeAccumulators(Accumulator[] targets, Accumulator[] sources) {
    for (int index = 0; index < targets.length; index++) {
      targets[index].merge(sources[index]);
    }
    return targets;
  }

  private List<List<@Nullable Object>> sortAndLimit(Iterator<List<@Nullable Object>> rows) {
    return Ordering.from(Answers.createComparator(query.ordering())).leastOf(rows, query.limit());
  }
}
