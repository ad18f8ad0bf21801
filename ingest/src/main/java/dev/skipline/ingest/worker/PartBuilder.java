package dev.skipline.ingest.worker;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.HomeReplicas;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.worker.WriteProtocol.BuildRequest;
import dev.skipline.ingest.worker.WriteProtocol.BuildResult;
import dev.skipline.ingest.worker.WriteProtocol.BuiltSegment;
import dev.skipline.ingest.worker.WriteProtocol.DayRange;
import dev.skipline.ingest.worker.WriteProtocol.NodeFailure;
import dev.skipline.ingest.worker.WriteProtocol.Selection;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import dev.skipline.storage.segment.SegmentSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The second phase of a {@link Shuffle}: has the segments built, and writes the manifests. */
final class PartBuilder {

  /** The size up to which days of a rollup share their nodes. A query reads few of its columns. */
  private static final long COLOCATED_ROLLUP_BYTES = 64 << 20;

  private static final int MAX_COLOCATED_DAY_COUNT = 32;

  /** The selection at {@code index} in {@code group}. */
  private record Task(int projectionId, RunSet runs, BuildPlanner.Group group, int index) {}

  private final WriteJob job;
  private final TableSchema schema;
  private final Shuffle.LoadNumbers loadNumbers;
  private final boolean isNewLoad;
  private final RunRecovery recovery;
  private final Queue<Part> parts = new ConcurrentLinkedQueue<>();
  private final AtomicLong fetchedRowCount = new AtomicLong();
  private Set<Integer> strayDays = Set.of();

  PartBuilder(
      WriteJob job,
      TableSchema schema,
      Shuffle.LoadNumbers loadNumbers,
      boolean isNewLoad,
      RunRecovery recovery) {
    this.recovery = recovery;
    this.isNewLoad = isNewLoad;
    this.job = job;
    this.schema = schema;
    this.loadNumbers = loadNumbers;
  }

  List<Part> buildParts(Map<Integer, RunSet> runsByProjection, QueryContext context) {
    // Without a writable node, the choice of replicas waits for one or fails with a retryable
    // error.
    int nodeCount = Math.max(1, job.getWritableNodes().size());
    TaskGroup builds = new TaskGroup(job.getMaxTaskCount());
    RunSet baseRuns = runsByProjection.get(Projection.BASE_ID);
    if (isNewLoad && baseRuns != null) {
      strayDays = StrayDays.selectDays(baseRuns.getDays().values());
    }
    runsByProjection.forEach((projectionId, runs) -> {
      List<BuildPlanner.Group> groups =
          BuildPlanner.planGroups(
              runs.getDays().keySet(),
              strayDays,
              runs.getSamples(),
              isNewLoad && projectionId == Projection.BASE_ID,
              ProjectionLayout.of(schema, projectionId).isIndex()
                  ? job.chooseBucketCount(projectionId, runs.estimateMaxDayRows())
                  : 0,
              nodeCount,
              job.getWorkerMemoryBytes() / 3);
      for (BuildPlanner.Group group : groups) {
        startGroup(projectionId, runs, group, builds, context);
      }
    });
    builds.awaitTasks(context);
    long expectedCount = runsByProjection.values().stream().mapToLong(RunSet::getRowCount).sum();
    checkState(
        fetchedRowCount.get() == expectedCount,
        "segments hold %s of %s sorted rows",
        fetchedRowCount,
        expectedCount);
    return parts.stream().sorted(Comparator.comparingLong(Part::minTime)).toList();
  }

  /** The task that finishes last writes the group's manifests. */
  private void startGroup(
      int projectionId,
      RunSet runs,
      BuildPlanner.Group group,
      TaskGroup builds,
      QueryContext context) {
    BuildResult[] results = new BuildResult[group.selections().size()];
    AtomicInteger remainingCount = new AtomicInteger(results.length);
    for (int index = 0; index < results.length; index++) {
      int taskIndex = index;
      builds.startTask(
          () -> {
            results[taskIndex] =
                buildSelection(new Task(projectionId, runs, group, taskIndex), null);
            fetchedRowCount.addAndGet(results[taskIndex].fetchedRowCount());
            if (remainingCount.decrementAndGet() == 0) {
              TaskGroup manifests = new TaskGroup(4);
              Stream.of(results)
                  .flatMap(result -> result.segments().stream())
                  .collect(Collectors.groupingBy(segment -> segment.days().day()))
                  .values()
                  .forEach(segments ->
                      manifests.startTask(
                          () ->
                              parts.add(
                                  createPart(
                                      projectionId,
                                      runs,
                                      segments,
                                      selectBuckets(
                                          group, results, segments.getFirst().days().day()))),
                          context));
              manifests.awaitTasks(context);
            }
          },
          context);
    }
  }

  /**
   * Each failed attempt excludes a node, so the attempts end at the latest when too few are left.
   *
   * @param slowBuilder if not null, this call hedges an attempt on that node
   */
  private BuildResult buildSelection(Task task, @Nullable StorageNodeInfo slowBuilder) {
    BuildPlanner.Group group = task.group;
    BucketLayout buckets = group.buckets();
    Bucket bucket =
        buckets == null
            ? findRollupBucket(task.projectionId, group)
            : new Bucket(task.projectionId, buckets.getBucket(task.index), buckets.bucketCount());
    while (true) {
      recovery.replaceStalledNodes();
      List<StorageNodeInfo> replicas = job.chooseReplicas(group.taskWeight(), bucket);
      if (!job.checkReplicaSpace(replicas)) {
        continue;
      }
      StorageNodeInfo builder =
          job.acquireNode(replicas.stream().filter(node -> !node.equals(slowBuilder)).toList());
      if (builder == null) {
        if (slowBuilder != null) {
          throw job.createShortageError("no other replica can build the segment");
        }
        continue;
      }
      Optional<BuildResult> result =
          slowBuilder != null
              ? callBuilder(task, builder, replicas)
              : job.runHedged(
                  task.projectionId,
                  group.taskWeight(),
                  () -> callBuilder(task, builder, replicas),
                  () -> Optional.of(buildSelection(task, builder)));
      if (result.isPresent()) {
        return result.get();
      }
    }
  }

  /** Releases {@code builder}. The result is empty if the attempt must be repeated. */
  private Optional<BuildResult> callBuilder(
      Task task, StorageNodeInfo builder, List<StorageNodeInfo> replicas) {
    BuildPlanner.Group group = task.group;
    Selection selection = group.selections().get(task.index);
    long[] slotBounds = selection.slotBounds();
    int firstDay = group.days().getFirst();
    WriteProtocol.LostSource lostSource = null;
    try {
      BuildRequest request =
          new BuildRequest(
              job.getWriteId(),
              schema,
              task.projectionId,
              selection,
              group.taskWeight(),
              group.selections().size(),
              isNewLoad,
              Part.isStrayDay(firstDay) ? firstDay : null,
              task.runs.findRuns(
                  TimeSlots.toDay(slotBounds[0]),
                  TimeSlots.toDay(slotBounds[slotBounds.length - 1] - 1),
                  selection.lowKey(),
                  selection.highKey()),
              job.allocateFileIndexes(group.days().size()),
              replicas,
              job.getClient().getRelayRouter().getOfferedRelays());
      List<NodeAddress> dependencies =
          new ArrayList<>(recovery.selectReplaceable(request.runIdsByNode().keySet()));
      replicas.forEach(replica -> dependencies.add(replica.address()));
      BuildResult result =
          job.awaitCall(
              job.getClient()
                  .call(
                      builder.address(), WriteProtocol.BUILD, request, WriteProtocol.WORK_TIMEOUT),
              dependencies);
      lostSource = result.lostSource();
      if (lostSource == null && result.failures().isEmpty()) {
        recovery.recordBuild(request, result);
        // A checksum per source node and task would fill the heap of the coordinator.
        return Optional.of(
            new BuildResult(
                result.fetchedRowCount(), result.segments(), List.of(), Map.of(), null));
      }
      result.failures().forEach(job::excludeNode);
    } catch (StalledNodeException _) {
      return Optional.empty();
    } catch (SqlException failure) {
      if (!Shuffle.isNodeFailure(failure)) {
        throw failure;
      }
      job.checkOpen();
      job.excludeNode(new NodeFailure(builder.id(), failure.getState(), failure.getMessage()));
    } finally {
      job.releaseNode(builder);
    }
    // Sorting again needs task slots, so the builder's is released first.
    if (lostSource != null && !recovery.tryReplaceNode(lostSource.node())) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "cannot fetch sorted rows from %s: %s",
          lostSource.node(),
          lostSource.reason());
    }
    return Optional.empty();
  }

  /**
   * Keeps consecutive days of a small learned rollup on the same nodes, since a request costs more
   * than reading them. Returns null for any other part.
   */
  private @Nullable Bucket findRollupBucket(int projectionId, BuildPlanner.Group group) {
    Table table = job.findCurrentTable();
    if (table == null
        || !table.isLearned(projectionId)
        || ProjectionLayout.of(schema, projectionId).rollup() == null) {
      return null;
    }
    // The part of one load must join its day, so the size is that of a whole day.
    long dayBytes =
        table.getParts(projectionId).getPartsByDay().values().stream()
            .mapToLong(dayParts -> dayParts.stream().mapToLong(Part::getSegmentBytes).sum())
            .reduce(
                group.taskWeight() * group.selections().size() / group.days().size(), Math::max);
    long dayCount = Math.min(COLOCATED_ROLLUP_BYTES / (1 + dayBytes), MAX_COLOCATED_DAY_COUNT);
    return dayCount == 0
        ? null
        : Bucket.ofRollupDays(
            projectionId, group.days().getLast(), (int) Long.highestOneBit(dayCount));
  }

  /** Returns the hash ranges of the tasks that have built a segment of {@code day}. */
  private static @Nullable BucketLayout selectBuckets(
      BuildPlanner.Group group, BuildResult[] results, int day) {
    BucketLayout planned = group.buckets();
    return planned == null
        ? null
        : new BucketLayout(
            planned.bucketCount(),
            IntStream.range(0, results.length)
                .filter(task ->
                    results[task].segments().stream()
                        .anyMatch(segment -> segment.days().day() == day))
                .mapToObj(planned.hashRanges()::get)
                .toList());
  }

  private Part createPart(
      int projectionId, RunSet runs, List<BuiltSegment> segments, @Nullable BucketLayout buckets) {
    int day = segments.getFirst().days().day();
    // Only the base layout can have several parts per day in one shuffle.
    DayRange times =
        projectionId == Projection.BASE_ID
            ? segments.stream().map(BuiltSegment::days).reduce(DayRange::merge).orElseThrow()
            : (isNewLoad && day == Part.STRAY_DAY ? strayDays : Set.of(day))
                .stream()
                    .map(sourceDay -> requireNonNull(runs.getDays().get(sourceDay)))
                    .reduce(DayRange::merge)
                    .orElseThrow();
    List<SegmentSummary> summaries = segments.stream().map(BuiltSegment::summary).toList();
    List<Long> partLoads = loadNumbers.getLoadNumbers(projectionId, day);
    StoredFile manifest = job.storeFile(Manifest.build(summaries));
    List<StoredFile> files = segments.stream().map(BuiltSegment::file).toList();
    Table table = job.findCurrentTable();
    if (table != null && projectionId == Projection.BASE_ID) {
      files = HomeReplicas.assignHomes(files, day, partLoads, table.getParts(projectionId));
    }
    return new Part(
        projectionId,
        day,
        times.minTime(),
        times.maxTime(),
        summaries.stream().mapToLong(SegmentSummary::rowCount).sum(),
        summaries.stream().mapToInt(SegmentSummary::chunkCount).sum(),
        partLoads,
        manifest,
        files,
        buckets);
  }
}
