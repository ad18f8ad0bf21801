package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.read.RemoteGroups;
import dev.skipline.broker.read.RemotePartials;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.scan.DistributedScan;
import dev.skipline.broker.table.LearningReader;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.operator.PlanExecutor;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.BrokerPlans;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.fragment.DivisibleWindows;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.planner.fragment.StagePlan;
import dev.skipline.worker.read.HeldRows;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates the stages of one gather. */
public final class StageBuilder {
  /** A stage that has run, and also {@code consumer} over its groups if that is set. */
  private record KeyedGroups(Stage stage, @Nullable Fragment consumer) implements RemoteGroups {

    @Override
    public @Nullable Batch readBatch() {
      throw new IllegalStateException("only a later stage reads the outputs of a keyed stage");
    }

    @Override
    public void close() {
      stage.close();
    }
  }

  private final StageContext context;
  private final Function<Plan.RemoteScan, LearningReader> readers;
  private final BrokerPlans plans;

  /** The results of the {@link StagePlan.Groups} that no stage has taken yet, by their scans. */
  private final IdentityHashMap<Plan, BatchCursor> scannedGroups = new IdentityHashMap<>();

  private final IdentityHashMap<StagePlan, Stage> scanStages = new IdentityHashMap<>();

  public StageBuilder(
      Router router,
      QueryContext query,
      BrokerPlans plans,
      Function<TableQuery, LearningReader> readerFactory) {
    context = StageContext.create(router, query, plans.policy(), plans.operators());
    readers = readerFactory.compose(plans::resolveScan);
    this.plans = plans;
  }

  /** Returns the rows of {@code gather}. Closing the cursor frees the outputs of all stages. */
  public BatchCursor openGather(FragmentedPlan.Gather gather) {
    BatchCursor rows;
    try {
      boolean hasRemoteGroups = scanGroups(gather.stage(), null);
      Plan brokerPlan = gather.brokerPlan();
      rows =
          brokerPlan != null && !hasRemoteGroups && context.policy().maxBrokerBytes() >= 0
              ? openOnBroker(brokerPlan)
              : new GatherCursor(
                  context, createStage(gather.stage()), Vectors.getTypes(gather.outputs()));
    } catch (RuntimeException | Error failure) {
      scannedGroups.values().forEach(BatchCursor::close);
      throw failure;
    }
    return new HeldRows() {
      @Override
      public List<Split> takeSplits() {
        return rows instanceof HeldRows held ? held.takeSplits() : List.of();
      }

      @Override
      public @Nullable Batch readBatch() {
        return rows.readBatch();
      }

      @Override
      public void close() {
        rows.close();
        scannedGroups.values().forEach(BatchCursor::close);
      }
    };
  }

  /**
   * Scans the groups below {@code plan}, and returns whether any stay on the storage nodes.
   *
   * @param consumer the fragment whose only input is {@code plan}, or null
   */
  private boolean scanGroups(StagePlan plan, @Nullable Fragment consumer) {
    boolean hasRemoteGroups = false;
    if (plan instanceof StagePlan.Groups(Plan.RemoteScan scan)
        && !scannedGroups.containsKey(scan)) {
      Fragment fragment =
          consumer != null
              ? consumer
              : Fragment.of(Fragment.createInput(0, scan.outputs()), partitionGroups(scan));
      BatchCursor groups =
          readers
              .apply(scan)
              .executeKeepingPartials((tasks, query, _) ->
                  new KeyedGroups(
                      KeyedStage.runStage(context, tasks, query, fragment),
                      tasks.returnsPartials(query) ? null : consumer));
      scannedGroups.put(scan, groups);
      hasRemoteGroups = groups instanceof RemoteGroups;
    }
    for (StagePlan input : plan.getInputs()) {
      hasRemoteGroups |= scanGroups(input, findSoleConsumer(plan));
    }
    return hasRemoteGroups;
  }

  private static @Nullable Fragment findSoleConsumer(StagePlan plan) {
    return plan instanceof StagePlan.Compute compute
            && compute.inputs().size() == 1
            && DivisibleWindows.match(compute.fragment()) == null
        ? compute.fragment()
        : null;
  }

  private static Partitioning partitionGroups(Plan.RemoteScan scan) {
    int keyCount = ((ScanOutput.Groups) scan.output()).keys().size();
    return new Partitioning.Hash(
        List.copyOf(scan.outputs().subList(0, keyCount)), Partitioning.NullKeys.GROUP);
  }

  private BatchCursor openLeaf(Plan leaf) {
    BatchCursor groups = scannedGroups.remove(leaf);
    return groups == null ? plans.openLeaf(leaf) : groups;
  }

  private BatchCursor openOnBroker(Plan plan) {
    return new PlanExecutor(context.operators(), this::openLeaf).openCursor(plan);
  }

  private Stage createStage(StagePlan plan) {
    if (plan.getInputs().size() == 1
        && plan.getInputs().getFirst() instanceof StagePlan.Groups(Plan.RemoteScan scan)
        && scannedGroups.get(scan) instanceof KeyedGroups groups
        && groups.consumer != null
        && groups.consumer.equals(findSoleConsumer(plan))) {
      scannedGroups.remove(scan);
      return groups.stage;
    }
    List<Stage> inputs = plan.getInputs().stream().map(this::createStage).toList();
    return switch (plan) {
      case StagePlan.Scan scan -> {
        Stage stage = ScanStage.ofRows(context, () -> startScan(scan));
        scanStages.put(scan, stage);
        yield stage;
      }
      case StagePlan.Groups(Plan.RemoteScan scan) -> createGroupsStage(scan);
      case StagePlan.Broker(Plan brokerPlan, Partitioning partitioning) ->
          new BrokerStage(
              context, () -> openOnBroker(brokerPlan), brokerPlan.outputs(), partitioning);
      case StagePlan.Compute compute -> {
        DivisibleWindows windows =
            inputs.size() == 1 ? DivisibleWindows.match(compute.fragment()) : null;
        yield windows == null
            ? new ComputeStage(context, compute.fragment(), inputs, compute.divisibleInputs())
            : new WindowStage(context, windows, inputs.getFirst());
      }
      case StagePlan.Range range ->
          new RangeStage(context, range.outputs(), range.order(), inputs.getFirst());
      case StagePlan.Union _ -> new UnionStage(inputs);
    };
  }

  private DistributedScan startScan(StagePlan.Scan plan) {
    StagePlan.JoinBuild join = plan.join();
    Fragment fragment =
        join == null
            ? plan.fragment()
            : JoinKeyFilters.addFilter(
                context, plan.fragment(), join, requireNonNull(scanStages.get(join.stage())));
    return ScanStage.startScan(
        context,
        readers.apply(plan.scan()).planRowScan(listIndexKeys(plan)),
        plan.scan().output(),
        fragment);
  }

  /** Returns the table column by whose index buckets {@code plan} partitions, if it does. */
  private static List<Expression> listIndexKeys(StagePlan.Scan plan) {
    if (!plan.followsIndex()) {
      return List.of();
    }
    Expression key = ((Partitioning.Hash) plan.fragment().partitioning()).keys().getFirst();
    return List.of(
        ((ScanOutput.Rows) plan.scan().output()).columns().get(plan.scan().outputs().indexOf(key)));
  }

  private Stage createGroupsStage(Plan.RemoteScan scan) {
    if (scannedGroups.get(scan) instanceof KeyedGroups keyed && keyed.consumer == null) {
      scannedGroups.remove(scan);
      return keyed.stage;
    }
    if (scannedGroups.get(scan) instanceof RemotePartials partials
        && partials.getStream() instanceof DistributedScan stream) {
      GroupMerge merge = ScanStage.planMerge(context, stream, partials.getQuery());
      // Only the broker can add the counts of a split by value.
      if (merge.valueBucketCount() == 0) {
        scannedGroups.remove(scan);
        return ScanStage.ofPartials(context, stream, merge, partials.takeBrokerPartials());
      }
    }
    return new BrokerStage(context, () -> openLeaf(scan), scan.outputs(), partitionGroups(scan));
  }
}
