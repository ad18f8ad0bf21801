package dev.skipline.benchmark.verify;

import com.google.common.collect.Ordering;
import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedBlock;
import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.StructuredQuery;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the expected answer of a query by regenerating and scanning the rows of every load that
 * can overlap its window. It reads no file and shares no code with the server.
 */
public final class ReferenceEvaluator {
  private static final int BLOCKS_PER_TASK = 64;

  private final Dataset dataset;
  private final StructuredQuery query;
  private final GeneratedRowFilter filter;
  private final List<Output> keys;
  private final List<Output.Aggregate> aggregates;

  private record Task(int loadIndex, int firstBlock) {}

  private ReferenceEvaluator(Dataset dataset, StructuredQuery query) {
    this.dataset = dataset;
    this.query = query;
    filter = new GeneratedRowFilter(query.window(), query.conditions());
    keys = query.getKeys();
    aggregates = query.getAggregates();
  }

  /** Returns the answer over loads [0, loadCount), with the value classes of ValueType.decode. */
  public static List<List<@Nullable Object>> evaluateQuery(
      Dataset dataset, StructuredQuery query, int loadCount) {
    ReferenceEvaluator evaluator = new ReferenceEvaluator(dataset, query);
    List<Task> tasks = evaluator.listTasks(loadCount);
    return evaluator.aggregates.isEmpty()
        ? evaluator.selectRows(tasks)
        : evaluator.aggregateRows(tasks);
  }

  private List<Task> listTasks(int loadCount) {
    List<Task> tasks = new ArrayList<>();
    for (int load = 0; load < loadCount; load++) {
      if (filter.canMatchLoad(dataset, load)) {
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
    Map<LongArrayList, ExpectedAggregate[]> groups = new ConcurrentHashMap<>();
    if (keys.isEmpty()) {
      groups.put(new LongArrayList(), createAccumulators());
    }
    tasks.parallelStream()
        .forEach(task -> {
          Map<LongArrayList, ExpectedAggregate[]> taskGroups = new HashMap<>();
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
      GeneratedBlock block, int[] matches, Map<LongArrayList, ExpectedAggregate[]> groups) {
    long[][] columns = getKeyCodes(block);
    ExpectedAggregate[][] targets = new ExpectedAggregate[block.rowCount()][];
    for (int row : matches) {
      targets[row] = groups.computeIfAbsent(getKey(columns, row), _ -> createAccumulators());
    }
    for (int index = 0; index < aggregates.size(); index++) {
      Output.Aggregate aggregate = aggregates.get(index);
      long[] codes = block.getCodes(aggregate.field());
      for (int row :
          aggregate.filter() == null
              ? matches
              : GeneratedRowFilter.selectMatches(block, matches, aggregate.filter())) {
        targets[row][index].addCode(codes[row]);
      }
    }
  }

  /** Passes each block that has matching rows to {@code consumer}, with those rows' indexes. */
  private void scanBlocks(Task task, BiConsumer<GeneratedBlock, int[]> consumer) {
    int endBlock =
        Math.min(dataset.getBlockCount(task.loadIndex()), task.firstBlock() + BLOCKS_PER_TASK);
    for (int blockIndex = task.firstBlock(); blockIndex < endBlock; blockIndex++) {
      GeneratedBlock block = dataset.createBlock(task.loadIndex(), blockIndex);
      int[] matches = filter.findMatches(block);
      if (matches.length > 0) {
        consumer.accept(block, matches);
      }
    }
  }

  private long[][] getKeyCodes(GeneratedBlock block) {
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

  private ExpectedAggregate[] createAccumulators() {
    ExpectedAggregate[] accumulators = new ExpectedAggregate[aggregates.size()];
    Arrays.setAll(accumulators, index -> new ExpectedAggregate(aggregates.get(index)));
    return accumulators;
  }

  private static ExpectedAggregate[] mergeAccumulators(
      ExpectedAggregate[] targets, ExpectedAggregate[] sources) {
    for (int index = 0; index < targets.length; index++) {
      targets[index].merge(sources[index]);
    }
    return targets;
  }

  private List<List<@Nullable Object>> sortAndLimit(Iterator<List<@Nullable Object>> rows) {
    return Ordering.from(Answers.createComparator(query.ordering())).leastOf(rows, query.limit());
  }
}
