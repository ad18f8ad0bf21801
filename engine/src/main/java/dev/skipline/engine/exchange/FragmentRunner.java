package dev.skipline.engine.exchange;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.operator.PlanExecutor;
import dev.skipline.engine.operator.WindowSlice;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one task of a {@link Fragment} on the calling thread. */
public record FragmentRunner(Fragment fragment, OperatorContext context) {
  /** The heap for the sub-buckets of one run of one input, beyond which they spill. */
  private static final long MAX_SUB_BUCKET_BYTES = 16 << 20;

  private static final long SUB_BUCKET_PAGE_BYTES = 256 << 10;

  /**
   * The heap for the groups of a run that is not split, which is also at most the free memory over
   * the divisor.
   */
  private static final long MAX_WHOLE_RUN_BYTES = 24 << 20;

  private static final int WHOLE_RUN_DIVISOR = 10;

  /** An input of a task; {@code merge} is set if its rows are partial aggregates. */
  public record Input(CellReader reader, @Nullable GroupMerge merge) {}

  /**
   * The buckets of a task.
   *
   * @param bucketBounds the first bucket of each run, and then the end of the last run
   * @param splitBits if not 0, each run is partitioned again by so many further bits of the hash,
   *     and each of these <i>sub-buckets</i> is a run of its own
   * @param window set if it turns the sorted rows of the only input into the fragment's input
   */
  public record Runs(int[] bucketBounds, int splitBits, @Nullable WindowSlice window) {
    public Runs(int[] bucketBounds, int splitBits) {
      this(bucketBounds, splitBits, null);
    }
  }

  /** Writes the result for {@code runs} of {@code inputs} to {@code output}. */
  public void runOnBuckets(List<Input> inputs, Runs runs, TaskOutput output) {
    int[] bounds = runs.bucketBounds;
    if (runs.window != null) {
      try (BatchCursor rows =
          runs.window.openCursor(
              types ->
                  inputs.getFirst().reader.openRows(types, bounds[0], bounds[bounds.length - 1]),
              context)) {
        runOnRows(rows, output);
      }
      return;
    }
    try (Mergers mergers = new Mergers()) {
      writeResult(
          new RunCursor(
              bounds.length - 1,
              (run, memory) ->
                  runs.splitBits == 0 || mergers.mergeWhole(inputs, bounds[run], bounds[run + 1])
                      ? openRun(inputs, mergers, bounds[run], bounds[run + 1], memory)
                      : openSplitRun(
                          inputs, mergers, bounds[run], bounds[run + 1], runs.splitBits, memory)),
          output);
    }
  }

  /** Writes the result for {@code rows}, the only input, to {@code output}. */
  public void runOnRows(BatchCursor rows, TaskOutput output) {
    writeResult(new PlanExecutor(context, _ -> rows).openCursor(fragment.bucketPlan()), output);
  }

  private void writeResult(BatchCursor rows, TaskOutput output) {
    try (rows;
        OutputWriter writer =
            new OutputWriter(
                output, fragment.taskPlan().outputs(), fragment.partitioning(), context)) {
      writer.writeAll(new PlanExecutor(context, _ -> rows).openCursor(fragment.taskPlan()));
    }
  }

  private BatchCursor openRun(
      List<Input> inputs, Mergers mergers, int firstBucket, int endBucket, MemoryBudget memory) {
    Function<Plan, BatchCursor> inputOpener =
        leaf -> {
          int index = Fragment.findInputIndex(leaf);
          Input input = inputs.get(index);
          GroupMerge merge = input.merge;
          return merge == null
              ? input.reader.openRows(Vectors.getTypes(leaf.outputs()), firstBucket, endBucket)
              : mergers
                  .getMerger(index, merge)
                  .mergeBuckets(input.reader, firstBucket, endBucket, memory);
        };
    return new PlanExecutor(context.withMemory(memory), inputOpener)
        .openCursor(fragment.bucketPlan());
  }

  private BatchCursor openSplitRun(
      List<Input> inputs,
      Mergers mergers,
      int firstBucket,
      int endBucket,
      int bitCount,
      MemoryBudget memory) {
    OutputSpace space = new OutputSpace(context.spillSpace(), Long.MAX_VALUE);
    List<Input> splitInputs = new ArrayList<>();
    RunCursor cursor =
        new RunCursor(
            1 << bitCount,
            (run, runMemory) -> openRun(splitInputs, mergers, run, run + 1, runMemory));
    try {
      for (int index = 0; index < inputs.size(); index++) {
        Input input = inputs.get(index);
        List<ColumnReference> columns =
            input.merge == null
                ? fragment.listInputColumns(index)
                : GroupMerge.listPartialColumns(input.merge.groups());
        List<Expression> keys =
            input.merge == null
                ? fragment.inputKeys().get(index)
                : List.copyOf(columns.subList(0, input.merge.groups().keys().size()));
        TaskOutput subBuckets = new TaskOutput(space, memory, MAX_SUB_BUCKET_BYTES);
        cursor.outputs.add(subBuckets);
        try (OutputWriter writer =
            new OutputWriter(
                subBuckets, columns, new Partitioning.SubBuckets(keys, bitCount), context)) {
          writer.writeAll(mergers.drainUnfinished(memory));
          writer.writeAll(input.reader.openRows(Vectors.getTypes(columns), firstBucket, endBucket));
        }
        subBuckets.seal();
        splitInputs.add(new Input(subBuckets.openReader(SUB_BUCKET_PAGE_BYTES), input.merge));
      }
    } catch (RuntimeException | Error failure) {
      cursor.close();
      throw failure;
    }
    return cursor;
  }

  /** The mergers of a task's inputs, which all its runs share. */
  private final class Mergers implements AutoCloseable {
    private final Map<Integer, BucketMerger> mergersByInput = new HashMap<>();
    private @Nullable BucketMerger unfinished;
    private boolean hasTooManyGroups;

    BucketMerger getMerger(int input, GroupMerge merge) {
      return mergersByInput.computeIfAbsent(
          input, _ -> new BucketMerger(merge, fragment.aggregatesInput(), context.memory()));
    }

    /**
     * Tries to merge a large run of a sole input without sub-buckets. Many sources may repeat the
     * same groups, and a few cache misses cost less than packing the rows again.
     */
    boolean mergeWhole(List<Input> inputs, int firstBucket, int endBucket) {
      GroupMerge merge = inputs.getFirst().merge;
      if (inputs.size() > 1 || merge == null || hasTooManyGroups) {
        return false;
      }
      long maxBytes =
          Math.min(MAX_WHOLE_RUN_BYTES, context.memory().getAvailableBytes() / WHOLE_RUN_DIVISOR);
      hasTooManyGroups =
          !getMerger(0, merge).addCells(inputs.getFirst().reader, firstBucket, endBucket, maxBytes);
      unfinished = hasTooManyGroups ? mergersByInput.remove(0) : null;
      return !hasTooManyGroups;
    }

    /**
     * Returns, once, the partial batches of the cells that a failed {@link #mergeWhole} has read.
     */
    BatchCursor drainUnfinished(MemoryBudget memory) {
      BatchCursor partials = unfinished == null ? () -> null : unfinished.drainPartials(memory);
      unfinished = null;
      return partials;
    }

    @Override
    public void close() {
      mergersByInput.values().forEach(BucketMerger::close);
      if (unfinished != null) {
        unfinished.close();
      }
    }
  }

  /** The rows of one run after another. What a run charges to its budget is released at its end. */
  private final class RunCursor implements BatchCursor {
    private final int runCount;
    private final BiFunction<Integer, MemoryBudget, BatchCursor> runOpener;

    /** What the runs read, if this cursor owns it. */
    private final List<TaskOutput> outputs = new ArrayList<>();

    private int nextRun;
    private @Nullable BatchCursor cursor;
    private @Nullable MemoryBudget runMemory;

    RunCursor(int runCount, BiFunction<Integer, MemoryBudget, BatchCursor> runOpener) {
      this.runCount = runCount;
      this.runOpener = runOpener;
    }

    @Override
    public @Nullable Batch readBatch() {
      while (true) {
        Batch batch = cursor == null ? null : cursor.readBatch();
        if (batch != null) {
          return batch;
        }
        closeRun();
        if (nextRun == runCount) {
          return null;
        }
        runMemory = new MemoryBudget("fragment", Long.MAX_VALUE, context.memory());
        cursor = runOpener.apply(nextRun++, runMemory);
      }
    }

    private void closeRun() {
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
      if (runMemory != null) {
        runMemory.close();
        runMemory = null;
      }
    }

    @Override
    public void close() {
      closeRun();
      outputs.forEach(TaskOutput::close);
    }
  }
}
