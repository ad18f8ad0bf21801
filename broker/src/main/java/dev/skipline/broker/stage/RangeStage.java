package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.plan.RowLayout;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.fragment.StagePlan;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.InputReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link StagePlan.Range}. The broker sorts a sample of the input to find the splitters, and
 * the node of each output of the input partitions it, so that the rows cross the network only once.
 */
final class RangeStage extends ConsumerStage {
  private static final long SAMPLE_BYTES = 1 << 20;

  private final List<ColumnReference> columns;
  private final List<DataType> types;
  private final List<SortKey> order;

  /** They outlast a restart, so that each bucket keeps its rows. */
  private @Nullable Batch splitters;

  /** {@code orderById} refers to the IDs of {@code columns}. */
  RangeStage(
      StageContext context, List<ColumnReference> columns, List<SortKey> orderById, Stage input) {
    super(context, List.of(input));
    this.columns = columns;
    types = Vectors.getTypes(columns);
    order = new RowLayout(columns).resolveOrder(orderById);
  }

  @Override
  Layout planTasks() {
    List<StageOutput> sources = inputs.getFirst().listOutputs();
    if (splitters == null) {
      splitters = chooseSplitters(sources);
    }
    var fragment =
        ExchangeProtocol.EncodedFragment.encode(
            Fragment.of(
                Fragment.createInput(0, columns), new Partitioning.Range(order, splitters)));
    long taskBytes =
        Math.ceilDiv(
            StageOutput.sumBytes(sources) + 1, ComputeStage.countEvenTasks(context, sources));
    List<TaskPlan> tasks = new ArrayList<>();
    for (StageOutput source : sources) {
      int taskCount =
          Math.clamp(Math.ceilDiv(source.sumBytes(), taskBytes), 0, Partitioning.BUCKET_COUNT);
      for (int index = 0; index < taskCount; index++) {
        int firstBucket = index * Partitioning.BUCKET_COUNT / taskCount;
        int endBucket = (index + 1) * Partitioning.BUCKET_COUNT / taskCount;
        tasks.add(
            new TaskPlan(
                () ->
                    new ExchangeProtocol.FragmentTask(
                        fragment,
                        List.of(
                            StageContext.createInput(
                                List.of(source),
                                PageRange.ofBuckets(firstBucket, endBucket),
                                null,
                                0)),
                        new FragmentRunner.Runs(new int[] {firstBucket, endBucket}, 0),
                        context.createLimits(tasks.size())),
                source.sumBytes() / taskCount,
                source instanceof RemoteResult result
                    ? List.of(result.node().getId())
                    : List.of()));
      }
    }
    return new Layout(tasks, true, true);
  }

  private Batch chooseSplitters(List<StageOutput> sources) {
    Batch sample = readSample(sources);
    int[] sortedRows = RowSorter.sortRows(sample, order);
    int[] rows = new int[Math.min(sample.rowCount(), Partitioning.BUCKET_COUNT - 1)];
    Arrays.setAll(
        rows, index -> sortedRows[(int) ((index + 1L) * sample.rowCount() / (rows.length + 1))]);
    return Vectors.compactText(sample.selectRows(rows, rows.length));
  }

  /** Reads the first buckets of a round-robin output, or a slice of the first. */
  private Batch readSample(List<StageOutput> sources) {
    long bucketBytes = StageOutput.sumBytes(sources) / Partitioning.BUCKET_COUNT + 1;
    int endBucket = Math.clamp(SAMPLE_BYTES / bucketBytes, 1, Partitioning.BUCKET_COUNT / 8);
    PageRange range =
        new PageRange(
            0, 0, endBucket, 0, Math.clamp(bucketBytes / SAMPLE_BYTES, 1, Integer.MAX_VALUE));
    List<Batch> batches = new ArrayList<>();
    try (InputReader reader =
            context.openReader(StageContext.createInput(sources, range, null, 0));
        MemoryReservation memory = new MemoryReservation(context.query().getMemory())) {
      BatchCursor rows = reader.openRows(types, 0, endBucket);
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        memory.addBytes(2 * batch.estimateBytes());
        batches.add(batch);
      }
      return Vectors.concatenateBatches(types, batches);
    }
  }
}
