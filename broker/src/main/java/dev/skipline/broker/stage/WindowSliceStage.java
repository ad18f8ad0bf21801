package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.operator.PartitionSummary;
import dev.skipline.engine.operator.WindowSlice;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.InputReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link WindowSlice} on each output of a sort by range, on the node that holds it. A sort
 * that is repeated may order ties differently, so the loss of one of them restarts all slices.
 */
final class WindowSliceStage extends ConsumerStage {
  private final Plan.Window windows;

  /** The operators above the windows; null in the stage that summarizes. */
  private final @Nullable Fragment fragment;

  WindowSliceStage(
      StageContext context, Plan.Window windows, @Nullable Fragment fragment, Stage sorted) {
    super(context, List.of(sorted));
    this.windows = windows;
    this.fragment = fragment;
  }

  @Override
  Layout planTasks() {
    if (fragment == null) {
      return planSlices(
          Fragment.of(
              Fragment.createInput(0, List.of(WindowSlice.SUMMARY_COLUMN)),
              new Partitioning.Single()),
          _ -> new WindowSlice(windows, null));
    }
    List<List<WindowSlice.Boundary>> boundaries =
        WindowSlice.computeBoundaries(windows, readSummaries(), context.operators());
    context.query().getStatistics().addCount(QueryStatistics.Counter.SKEW_TASKS, boundaries.size());
    return planSlices(fragment, index -> new WindowSlice(windows, boundaries.get(index)));
  }

  private List<List<PartitionSummary>> readSummaries() {
    var stage = new WindowSliceStage(context, windows, null, inputs.getFirst());
    try {
      stage.completeOutputs();
      return stage.listOutputs().stream().map(this::readSummaries).toList();
    } finally {
      stage.closeOutputs();
    }
  }

  private List<PartitionSummary> readSummaries(StageOutput output) {
    List<PartitionSummary> summaries = new ArrayList<>();
    try (InputReader reader =
        context.openReader(StageContext.createInput(List.of(output), PageRange.ALL, null, 0))) {
      BatchCursor rows = reader.openRows(List.of(WindowSlice.SUMMARY_COLUMN.type()), 0, 1);
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        summaries.addAll(WindowSlice.decodeSummaries(batch));
      }
    }
    return summaries;
  }

  private Layout planSlices(Fragment taskFragment, IntFunction<WindowSlice> slices) {
    var encoded = ExchangeProtocol.EncodedFragment.encode(taskFragment);
    List<TaskPlan> tasks = new ArrayList<>();
    for (StageOutput source : inputs.getFirst().listOutputs()) {
      var runs = new FragmentRunner.Runs(new int[] {0, 1}, 0, slices.apply(tasks.size()));
      tasks.add(
          new TaskPlan(
              () ->
                  new ExchangeProtocol.FragmentTask(
                      encoded,
                      List.of(
                          StageContext.createInput(
                              List.of(source), PageRange.ofBuckets(0, 1), null, 0)),
                      runs,
                      context.createLimits(tasks.size())),
              source.sumBytes(),
              source instanceof RemoteResult result ? List.of(result.node().getId()) : List.of()));
    }
    return new Layout(tasks, false, true);
  }
}
