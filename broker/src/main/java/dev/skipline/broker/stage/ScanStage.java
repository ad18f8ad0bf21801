package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.ResultSizeModel;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.scan.DistributedScan;
import dev.skipline.broker.scan.MergeLayouts;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.ValueShares;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.TaskOutput;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.worker.read.ExchangeProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of a scan: rows that a fragment has partitioned, or partial aggregates. The chunks of
 * a lost output are scanned again on other replicas, which gives each bucket the same rows.
 */
final class ScanStage implements Stage {
  /** With smaller shares, the tasks have more even sizes. */
  private static final int SHARES_PER_TASK = 2;

  private final StageContext context;
  private final Supplier<DistributedScan> scanStarter;
  private final @Nullable GroupMerge merge;
  private final List<StageOutput.OnBroker> brokerOutputs = new ArrayList<>();

  /** Partial aggregates that the broker has received or taken from a cache, and not yet packed. */
  private List<Batch> brokerPartials = List.of();

  private @Nullable DistributedScan scan;

  private ScanStage(
      StageContext context, Supplier<DistributedScan> scanStarter, @Nullable GroupMerge merge) {
    this.context = context;
    this.scanStarter = scanStarter;
    this.merge = merge;
  }

  /** Starts a scan whose results are the outputs of {@code fragment}, packed or held. */
  static DistributedScan startScan(
      StageContext context, List<ScanTask> tasks, ScanOutput output, Fragment fragment) {
    Router router = context.router();
    ExchangeProtocol.TaskLimits limits =
        context.createLimits(Math.min(tasks.size(), router.getNodeCount()));
    ResultSizeModel.Shape shape = ResultSizeModel.describeScan(tasks, output, fragment);
    context.permit().acquireIfLarge(router.getCostModel().getResultSizes().estimateBytes(shape));
    DistributedScan scan =
        new DistributedScan(
            router,
            new GroupExchange(router),
            tasks,
            output,
            new ExchangeProtocol.ScanFragment(
                ExchangeProtocol.EncodedFragment.encode(fragment), limits),
            context.query());
    scan.setResultShape(shape);
    return scan;
  }

  /** {@code scanStarter} starts a scan that runs a fragment. */
  static ScanStage ofRows(StageContext context, Supplier<DistributedScan> scanStarter) {
    return new ScanStage(context, scanStarter, null);
  }

  /** Decides how to merge the partial aggregates that a finished {@code scan} has left on nodes. */
  static GroupMerge planMerge(StageContext context, DistributedScan scan, GroupQuery query) {
    List<RemoteResult> held = scan.getRemoteResults().listResults();
    ScanOutput.Groups layout = MergeLayouts.omitLookupTables(query.groups());
    int taskCount = ComputeStage.countEvenTasks(context, List.copyOf(held));
    boolean splitsByValue = scan.splitsByValue(query.groups());
    if (context.router().getFeatureLevel() >= ValueShares.FEATURE_LEVEL
        && ValueShares.canSplit(layout)) {
      ValueShares shares =
          taskCount == 1
              ? null
              : ValueShares.planShares(
                  RemoteResult.sumPartialSizes(held),
                  scan.getRemoteResults().sumBytes() / taskCount / SHARES_PER_TASK,
                  splitsByValue);
      if (shares != null) {
        return new GroupMerge(layout, shares);
      }
    } else if (splitsByValue) {
      // A bucket by value has only part of each count.
      return new GroupMerge(
          layout, GroupSelection.ALL, taskCount, scan.splitsByStripe(query.groups()), null);
    }
    return new GroupMerge(layout, query.selection(), 0);
  }

  /** Takes a finished {@code scan} that has left partial aggregates on its nodes. */
  static ScanStage ofPartials(
      StageContext context, DistributedScan scan, GroupMerge merge, List<Batch> brokerPartials) {
    ScanStage stage = new ScanStage(context, () -> scan, merge);
    stage.scan = scan;
    stage.brokerPartials = brokerPartials;
    return stage;
  }

  @Override
  public void completeOutputs() {
    DistributedScan started = scan == null ? scanStarter.get() : scan;
    scan = started;
    StageOutput.OnBroker received =
        context.writeOutput(output -> {
          brokerPartials.forEach(partial -> addBatch(partial, output));
          brokerPartials = List.of();
          for (ScanStream.Partial partial = started.readPartial();
              partial != null;
              partial = started.readPartial()) {
            addBatch(partial.batch(), output);
          }
        });
    if (received.sumBytes() > 0) {
      brokerOutputs.add(received);
    } else {
      received.rows().close();
    }
  }

  private void addBatch(Batch batch, TaskOutput output) {
    (merge == null ? List.of(batch) : merge.packPartial(batch)).forEach(output::addPacked);
  }

  @Override
  public List<StageOutput> listOutputs() {
    List<StageOutput> outputs = new ArrayList<>(brokerOutputs);
    if (scan != null) {
      outputs.addAll(scan.getRemoteResults().listResults());
    }
    return outputs;
  }

  @Override
  public void discardOutputs(Set<UUID> resultIds) {
    List<RemoteResult> lost =
        StageOutput.selectRemote(listOutputs()).stream()
            .filter(result -> resultIds.contains(result.held().resultId()))
            .toList();
    if (!lost.isEmpty()) {
      context.query().getStatistics().addCount(QueryStatistics.Counter.RETRIES, lost.size());
      requireNonNull(scan).repeatScans(lost);
    }
  }

  @Override
  public boolean followsIndexBuckets() {
    return scan != null && scan.readsIndexBuckets();
  }

  @Override
  public int getEpoch() {
    return 0;
  }

  @Override
  public @Nullable GroupMerge getMerge() {
    return merge;
  }

  @Override
  public void close() {
    brokerOutputs.forEach(output -> output.rows().close());
    if (scan != null) {
      scan.close();
    }
  }
}
