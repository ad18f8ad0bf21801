package dev.skipline.broker.stage;

import com.google.common.primitives.Longs;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.fragment.DivisibleWindows;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fragment with windows. If its input proves to have a large and skewed bucket, the rows are
 * sorted by range instead, and a {@link WindowSliceStage} evaluates each range.
 */
final class WindowStage implements Stage {
  /**
   * Dividing takes three more passes over all rows, so a bucket must hold at least 1 row in so
   * many.
   */
  private static final int MAX_BUCKET_SHARE_DIVISOR = 32;

  private final StageContext context;
  private final DivisibleWindows windows;
  private final Stage input;

  /** Owns the input once it is chosen. */
  private @Nullable Stage chosen;

  WindowStage(StageContext context, DivisibleWindows windows, Stage input) {
    this.context = context;
    this.windows = windows;
    this.input = input;
  }

  @Override
  public void completeOutputs() {
    if (chosen == null) {
      input.completeOutputs();
      chosen =
          hasLargeBucket()
              ? createSlicedStage()
              : new ComputeStage(context, windows.fragment(), List.of(input), List.of());
    }
    chosen.completeOutputs();
  }

  private boolean hasLargeBucket() {
    long[] bucketBytes = StageOutput.sumBucketBytes(input.listOutputs());
    return input.getMerge() == null
        && Longs.max(bucketBytes)
            > Math.max(
                context.policy().maxWindowBytes(),
                LongStream.of(bucketBytes).sum() / MAX_BUCKET_SHARE_DIVISOR);
  }

  private Stage createSlicedStage() {
    Plan rows = windows.planUnsortedRows();
    List<SortKey> order = windows.listSortKeys();
    Stage sampled =
        new ComputeStage(
            context, Fragment.of(rows, new Partitioning.RoundRobin()), List.of(input), List.of(0));
    Plan sort = new Plan.Sort(Fragment.createInput(0, rows.outputs()), order, ScanOutput.NO_LIMIT);
    Stage sorted =
        new ComputeStage(
            context,
            Fragment.of(sort, new Partitioning.Single()),
            List.of(new RangeStage(context, rows.outputs(), order, sampled)),
            List.of());
    return new WindowSliceStage(
        context, windows.isolateWindows(), windows.createUpperFragment(), sorted);
  }

  @Override
  public List<StageOutput> listOutputs() {
    return chosen == null ? List.of() : chosen.listOutputs();
  }

  @Override
  public void discardOutputs(Set<UUID> resultIds) {
    if (chosen != null) {
      chosen.discardOutputs(resultIds);
    }
  }

  @Override
  public int getEpoch() {
    return chosen == null ? 0 : chosen.getEpoch();
  }

  @Override
  public boolean mayChangeEpoch() {
    return chosen == null || chosen.mayChangeEpoch();
  }

  @Override
  public boolean mayRestart() {
    return chosen == null || chosen.mayRestart();
  }

  @Override
  public void close() {
    (chosen == null ? input : chosen).close();
  }
}
