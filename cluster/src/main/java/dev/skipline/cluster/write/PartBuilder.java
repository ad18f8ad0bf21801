package dev.skipline.cluster.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.write.WriteProtocol.BuildRequest;
import dev.skipline.cluster.write.WriteProtocol.BuildResult;
import dev.skipline.cluster.write.WriteProtocol.BuiltSegment;
import dev.skipline.cluster.write.WriteProtocol.DayRange;
import dev.skipline.cluster.write.WriteProtocol.NodeFailure;
import dev.skipline.cluster.write.WriteProtocol.Selection;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.segment.SegmentSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The second phase of a {@link Shuffle}: has the segments built, and writes the manifests. */
final class PartBuilder {

  private final WriteJob job;
  private final TableSchema schema;
  private final Shuffle.LoadNumbers loadNumbers;
  private final boolean isNewLoad;
  private final Queue<Part> parts = new ConcurrentLinkedQueue<>();
  private final AtomicLong fetchedRowCount = new AtomicLong();

  PartBuilder(
      WriteJob job, TableSchema schema, Shuffle.LoadNumbers loadNumbers, boolean isNewLoad) {
    this.isNewLoad = isNewLoad;
    this.job = job;
    this.schema = schema;
    this.loadNumbers = loadNumbers;
  }

  List<Part> buildParts(Map<Integer, RunSet> runsByProjection, QueryContext context) {
    int nodeCount = job.getWritableNodes().size();
    TaskGroup builds = new TaskGroup(job.getMaxTaskCount());
    runsByProjection.forEach((projectionId, runs) -> {
      List<BuildPlanner.Group> groups =
          BuildPlanner.planGroups(
              runs.getDays().keySet(),
              runs.getSamples(),
              isNewLoad && projectionId == Projection.BASE_ID,
              nodeCount,
              job.getWorkerMemoryBytes() / 3);
      for (BuildPlanner.Group group : groups) {
        startGroup(projectionId, runs, group, builds, context);
      }
    });
    builds.awaitTasks(context);
    verifyRuns(runsByProjection.values(), builds, context);
    long expectedCount = runsByProjection.values().stream().mapToLong(RunSet::getRowCount).sum();
    checkState(
        fetchedRowCount.get() == expectedCount,
        "segments hold %s of %s sorted rows",
        fetchedRowCount,
        expectedCount);
    return parts.stream().sorted(Comparator.comparingLong(Part::minTime)).toList();
  }

  private void verifyRuns(Collection<RunSet> runSets, TaskGroup tasks, QueryContext context) {
    Map<NodeAddress, List<WriteProtocol.RunId>> runIdsByNode = new HashMap<>();
    for (RunSet runs : runSets) {
      runs.findRuns(Integer.MIN_VALUE, Integer.MAX_VALUE, null, null)
          .forEach((node, runIds) ->
              runIdsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).addAll(runIds));
    }
    runIdsByNode.forEach((node, runIds) ->
        tasks.startTask(
            () -> {
              try {
                WriteProtocol.readRuns(
                    job.getClient(),
                    node,
                    job.listRelays(),
                    WriteProtocol.VERIFY,
                    new WriteProtocol.VerifyRequest(runIds));
              } catch (SqlException failure) {
                throw SqlException.of(
                    SqlState.CLUSTER_UNAVAILABLE,
                    "cannot verify the sorted rows on %s: %s",
                    node,
                    failure.getMessage());
              }
            },
            context));
    tasks.awaitTasks(context);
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
                buildSelection(projectionId, runs, group, group.selections().get(taskIndex));
            fetchedRowCount.addAndGet(results[taskIndex].fetchedRowCount());
            if (remainingCount.decrementAndGet() == 0) {
              TaskGroup manifests = new TaskGroup(4);
              Stream.of(results)
                  .flatMap(result -> result.segments().stream())
                  .collect(Collectors.groupingBy(segment -> segment.days().day()))
                  .values()
                  .forEach(segments ->
                      manifests.startTask(
                          () -> parts.add(createPart(projectionId, runs, segments)), context));
              manifests.awaitTasks(context);
            }
          },
          context);
    }
  }

  /**
   * Each failed attempt excludes a node, so the attempts end at the latest when too few are left.
   */
  private BuildResult buildSelection(
      int projectionId, RunSet runs, BuildPlanner.Group group, Selection selection) {
    while (true) {
      List<StorageNodeInfo> replicas = job.chooseReplicas(group.taskWeight());
      StorageNodeInfo builder = job.acquireNode(replicas);
      if (builder == null) {
        continue;
      }
      try {
        BuildRequest request =
            new BuildRequest(
                job.getWriteId(),
                schema,
                projectionId,
                selection,
                group.taskWeight(),
                group.selections().size(),
                isNewLoad,
                runs.findRuns(
                    group.days().getFirst(),
                    group.days().getLast(),
                    selection.lowKey(),
                    selection.highKey()),
                job.allocateFileIndexes(group.days().size()),
                replicas);
        BuildResult result =
            job.getClient()
                .callBlocking(
                    builder.address(), WriteProtocol.BUILD, request, WriteProtocol.WORK_TIMEOUT);
        if (result.failures().isEmpty()) {
          return result;
        }
        result.failures().forEach(job::excludeNode);
      } catch (SqlException failure) {
        if (failure.getState() == SqlState.UNDEFINED_FILE) {
          throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, failure.getMessage(), failure);
        }
        if (!Shuffle.isNodeFailure(failure)) {
          throw failure;
        }
        job.excludeNode(new NodeFailure(builder.id(), failure.getState(), failure.getMessage()));
      } finally {
        job.releaseNode(builder);
      }
    }
  }

  private Part createPart(int projectionId, RunSet runs, List<BuiltSegment> segments) {
    int day = segments.getFirst().days().day();
    // Only the base layout can have several parts per day in one shuffle.
    DayRange times =
        projectionId == Projection.BASE_ID
            ? segments.stream().map(BuiltSegment::days).reduce(DayRange::merge).orElseThrow()
            : requireNonNull(runs.getDays().get(day));
    List<SegmentSummary> summaries = segments.stream().map(BuiltSegment::summary).toList();
    return new Part(
        projectionId,
        day,
        times.minTime(),
        times.maxTime(),
        summaries.stream().mapToLong(SegmentSummary::rowCount).sum(),
        summaries.stream().mapToInt(SegmentSummary::chunkCount).sum(),
        loadNumbers.getLoadNumbers(projectionId, day),
        job.storeFile(Manifest.build(summaries)),
        segments.stream().map(BuiltSegment::file).toList());
  }
}
