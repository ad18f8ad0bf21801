package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.admission.Permit;
import dev.skipline.broker.admission.WorkCost;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.KeyedGrouper;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.ScanCostModel;
import dev.skipline.broker.scan.DistributedScan;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.planner.access.KeyedPlan;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.fragment.PlanProperties;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ExchangeProtocol;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fragment over the groups of a {@link KeyedPlan}, with a task for each bucket of the index
 * on a node that stores it. Its input stage partitions the rows that the index lacks.
 */
final class KeyedStage extends ConsumerStage {

  /** The rows of one day in a range of keys, whose groups then fit the CPU cache. */
  private static final long RANGE_DAY_ROW_COUNT = 48 << 10;

  private final KeyedGrouper.Tasks tasks;
  private final GroupQuery query;
  private final Fragment fragment;
  private final @Nullable GroupMerge merge;

  private KeyedStage(
      StageContext context, KeyedGrouper.Tasks tasks, GroupQuery query, Fragment fragment) {
    super(context, List.of(ScanStage.ofRows(context, () -> scanOtherRows(context, tasks, query))));
    this.tasks = tasks;
    this.query = query;
    merge =
        tasks.returnsPartials(query)
            ? new GroupMerge(KeyedScan.replaceSets(query.groups()), query.selection(), 0)
            : null;
    this.fragment = merge == null ? fragment : createPartialFragment(merge.groups());
  }

  private static Fragment createPartialFragment(ScanOutput.Groups groups) {
    List<ColumnReference> columns = GroupMerge.listPartialColumns(groups);
    return Fragment.of(
        Fragment.createInput(0, columns),
        groups.keys().isEmpty()
            ? new Partitioning.Single()
            : new Partitioning.Hash(
                List.copyOf(columns.subList(0, groups.keys().size())),
                Partitioning.NullKeys.GROUP));
  }

  /**
   * Returns the stage once its tasks have ended; see {@link KeyedGrouper#groupRows}. If they return
   * partials, it has a {@link #getMerge} and has not run {@code fragment}.
   */
  static KeyedStage runStage(
      StageContext context, KeyedGrouper.Tasks tasks, GroupQuery query, Fragment fragment) {
    if (context.router().getFeatureLevel() < KeyedScan.FEATURE_LEVEL) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "an upgrade is not finalized");
    }
    KeyedStage stage = new KeyedStage(context, tasks, query, fragment);
    try {
      stage.planTasks().tasks().forEach(stage::checkAllowedNodes);
      context.permit().runStages(stage::runAdmitted);
      return stage;
    } catch (RuntimeException | Error failure) {
      stage.close();
      throw failure;
    }
  }

  /** Its tasks scan the index, so it is admitted like a scan, by the cost of its shape. */
  private void runAdmitted() {
    Router router = context.router();
    ScanCostModel costs = router.getCostModel();
    QueryStatistics statistics = context.query().getStatistics();
    ScanCostModel.Scan shape = ScanCostModel.describeScan(tasks.indexTasks(), query.groups());
    ScanCostModel.Cost least = costs.estimateLeastCost(shape, 0);
    var cost =
        new WorkCost(
            least.cpuNanos() / Math.clamp(router.getNodeCount(), 1, tasks.bucketCount()), 0, 0, 0);
    context.query().recordScannedDays(ScanTask.countDays(tasks.indexTasks()));
    long startNanos = statistics.getCount(Counter.STORAGE_CPU_NANOS);
    try (Permit _ = router.getAdmission().acquirePermit(context.query(), cost)) {
      completeOutputs();
    } catch (SqlException failure) {
      costs.recordLeastCost(shape, statistics.getCount(Counter.STORAGE_CPU_NANOS) - startNanos, 0);
      throw failure;
    }
    long cpuNanos = statistics.getCount(Counter.STORAGE_CPU_NANOS) - startNanos;
    costs.recordCost(
        shape, new ScanCostModel.Cost(costs.estimateCost(shape).readFraction(), cpuNanos, 0));
  }

  private static DistributedScan scanOtherRows(
      StageContext context, KeyedGrouper.Tasks tasks, GroupQuery query) {
    List<ColumnReference> columns = KeyedScan.listInputColumns(query.groups());
    return ScanStage.startScan(
        context,
        tasks.otherTasks(),
        new ScanOutput.Rows(List.copyOf(columns), List.of(), ScanOutput.NO_LIMIT),
        Fragment.of(
            Fragment.createInput(0, columns),
            new Partitioning.Hash(List.of(tasks.key()), Partitioning.NullKeys.GROUP, null, true)));
  }

  @Override
  public @Nullable GroupMerge getMerge() {
    return merge;
  }

  @Override
  boolean requiresStorageNodes() {
    return true;
  }

  @Override
  Layout planTasks() {
    Map<Integer, List<ScanTask>> tasksByBucket =
        tasks.indexTasks().stream()
            .collect(
                Collectors.groupingBy(
                    task -> requireNonNull(task.part().buckets()).getBucket(task.segmentIndex())));
    List<List<ScanTask>> buckets =
        IntStream.range(0, tasks.bucketCount())
            .mapToObj(bucket -> tasksByBucket.getOrDefault(bucket, List.of()))
            .toList();
    Map<Integer, Integer> nodeIds =
        BucketAssignment.assignBuckets(buckets.stream().map(KeyedStage::findHolderIds).toList());
    var encoded = ExchangeProtocol.EncodedFragment.encode(fragment);
    return new Layout(
        IntStream.range(0, buckets.size())
            .mapToObj(bucket -> planTask(bucket, buckets.get(bucket), nodeIds.get(bucket), encoded))
            .toList(),
        PlanProperties.isDeterministic(fragment) && PlanProperties.isDeterministic(query.groups()),
        false);
  }

  private static StoredFile getFile(ScanTask scan) {
    return scan.part().segments().get(scan.segmentIndex());
  }

  /** Returns the nodes that store all segments of {@code scans}; none if there is no segment. */
  private static Set<Integer> findHolderIds(List<ScanTask> scans) {
    Set<Integer> holderIds =
        new HashSet<>(scans.isEmpty() ? List.of() : getFile(scans.getFirst()).replicas());
    scans.forEach(scan -> holderIds.retainAll(getFile(scan).replicas()));
    return holderIds;
  }

  private TaskPlan planTask(
      int bucket,
      List<ScanTask> scans,
      @Nullable Integer preferredNodeId,
      ExchangeProtocol.EncodedFragment encoded) {
    Set<Integer> holderIds = findHolderIds(scans);
    KeyedScan keyed =
        new KeyedScan(
            query.groups(),
            query.selection().conjuncts(),
            tasks.key(),
            listScans(scans, false),
            BucketLayout.computeStartHash(bucket, tasks.bucketCount()),
            BucketLayout.computeStartHash(bucket + 1, tasks.bucketCount()),
            RANGE_DAY_ROW_COUNT * scans.stream().map(scan -> scan.part().day()).distinct().count(),
            listScans(scans, true));
    return new TaskPlan(
        () -> createRequest(keyed, bucket, encoded),
        ScanTask.sumRows(scans),
        preferredNodeId == null ? List.copyOf(holderIds) : List.of(preferredNodeId),
        scans.isEmpty() ? null : holderIds);
  }

  private List<SegmentScan> listScans(List<ScanTask> scans, boolean isSettled) {
    return scans.stream()
        .filter(scan -> tasks.isSettled().test(scan.part()) == isSettled)
        .map(scan -> scan.createSegmentScan(scan.filter()))
        .toList();
  }

  private ExchangeProtocol.FragmentTask createRequest(
      KeyedScan keyed, int bucket, ExchangeProtocol.EncodedFragment encoded) {
    int[] bounds = {
      BucketLayout.computeBucket(keyed.startHash(), Partitioning.BUCKET_COUNT),
      BucketLayout.computeBucket(keyed.endHash() - 1, Partitioning.BUCKET_COUNT) + 1
    };
    return new ExchangeProtocol.FragmentTask(
        encoded,
        List.of(
            StageContext.createInput(
                inputs.getFirst().listOutputs(),
                PageRange.ofBuckets(bounds[0], bounds[1]),
                null,
                bucket)),
        new FragmentRunner.Runs(bounds, 0),
        context.createLimits(tasks.bucketCount()),
        keyed);
  }
}
