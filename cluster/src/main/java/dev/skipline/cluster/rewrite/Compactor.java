package dev.skipline.cluster.rewrite;

import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.CatalogLease;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.Commit;
import dev.skipline.cluster.catalog.state.PartReference;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts merges as independent jobs, each with its own commit, so that a slow or failed node delays
 * only the jobs that use it. One thread calls it.
 */
final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);
  private static final int NODES_PER_JOB = 4;
  private static final int MIN_JOB_COUNT = 2;

  private record DayKey(long tableId, int projectionId, int day) {}

  /** When this leader first saw the day with its current number of base rows. */
  private record DayActivity(long rowCount, long changeNanos) {}

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;
  private final Semaphore finishedJobs = new Semaphore(0);
  private final AtomicInteger runningJobCount = new AtomicInteger();

  /** Days that a job is merging, or failed to merge a moment ago. */
  private final Set<DayKey> claimedDays = ConcurrentHashMap.newKeySet();

  /** Consecutive failures. Such a day is retried alone, so that it cannot fail other days again. */
  private final Map<DayKey, Integer> failureCounts = new ConcurrentHashMap<>();

  private Map<DayKey, DayActivity> activities = new HashMap<>();

  Compactor(CatalogClient catalog, RpcClient client, QueryContext context) {
    this.catalog = catalog;
    this.client = client;
    this.context = context;
  }

  /** Starts the jobs that are due and fit, then waits up to {@code timeout} for any job to end. */
  void runJobs(Duration timeout) throws InterruptedException {
    CatalogState state = catalog.getCachedState();
    int maxJobCount = Math.max(MIN_JOB_COUNT, state.nodes().size() / NODES_PER_JOB);
    NavigableMap<DayKey, List<Part>> merges = findMerges(state);
    while (!merges.isEmpty() && runningJobCount.get() < maxJobCount) {
      // Small merges of one table share a job, and thus its catalog entries.
      long tableId = merges.firstKey().tableId;
      RewritePlan plan = new RewritePlan();
      List<DayKey> days = new ArrayList<>();
      do {
        days.add(merges.firstKey());
        plan.mergeParts(merges.pollFirstEntry().getValue());
      } while (!merges.isEmpty()
          && !plan.isFull(1)
          && canShareJob(days.getFirst(), merges.firstKey()));
      claimedDays.addAll(days);
      runningJobCount.incrementAndGet();
      Thread.startVirtualThread(() -> runJob(tableId, plan, days));
    }
    if (finishedJobs.tryAcquire(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
      finishedJobs.drainPermits();
    }
  }

  private boolean canShareJob(DayKey first, DayKey second) {
    return first.tableId == second.tableId
        && !failureCounts.containsKey(first)
        && !failureCounts.containsKey(second);
  }

  /** Indexes and rollups are cheap to merge and come first; most queries read the newest days. */
  private NavigableMap<DayKey, List<Part>> findMerges(CatalogState state) {
    NavigableMap<DayKey, List<Part>> merges =
        new TreeMap<>(
            Comparator.<DayKey, Boolean>comparing(key -> key.projectionId == Projection.BASE_ID)
                .thenComparing(DayKey::day, Comparator.reverseOrder())
                .thenComparingLong(DayKey::tableId)
                .thenComparingInt(DayKey::projectionId));
    Map<DayKey, DayActivity> previousActivities = activities;
    activities = new HashMap<>();
    long nowNanos = System.nanoTime();
    for (Table table : state.tables().values()) {
      long tableId = table.schema().id();
      table
          .getParts(Projection.BASE_ID)
          .getPartsByDay()
          .forEach((day, baseParts) -> {
            DayKey baseKey = new DayKey(tableId, Projection.BASE_ID, day);
            long rowCount = baseParts.stream().mapToLong(Part::rowCount).sum();
            DayActivity previous = previousActivities.get(baseKey);
            DayActivity activity =
                previous != null && previous.rowCount == rowCount
                    ? previous
                    : new DayActivity(rowCount, nowNanos);
            activities.put(baseKey, activity);
            table
                .partsByProjection()
                .forEach((projectionId, parts) -> {
                  List<Part> merged =
                      CompactionPolicy.selectMerge(
                          parts.getPartsByDay().getOrDefault(day, List.of()),
                          Duration.ofNanos(nowNanos - activity.changeNanos));
                  if (!merged.isEmpty() && areReadable(merged, state)) {
                    merges.put(new DayKey(tableId, projectionId, day), merged);
                  }
                });
          });
    }
    claimedDays.forEach(merges::remove);
    return merges;
  }

  private static boolean areReadable(List<Part> parts, CatalogState state) {
    return parts.stream()
        .flatMap(part -> part.segments().stream())
        .allMatch(segment ->
            segment.replicas().stream().anyMatch(nodeId -> state.getNode(nodeId).isLive()));
  }

  private void runJob(long tableId, RewritePlan plan, List<DayKey> days) {
    Duration retryDelay = Duration.ZERO;
    try {
      mergeParts(tableId, plan);
      days.forEach(failureCounts::remove);
    } catch (RuntimeException | OutOfMemoryError failure) {
      LOGGER.warn(
          "A compaction of table {} failed and will be retried: {}", tableId, failure.toString());
      days.forEach(day -> failureCounts.merge(day, 1, Integer::sum));
      retryDelay = FAILURE_DELAY.multipliedBy(failureCounts.getOrDefault(days.getFirst(), 1));
    } finally {
      runningJobCount.decrementAndGet();
      finishedJobs.release();
      CompletableFuture.delayedExecutor(retryDelay.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> days.forEach(claimedDays::remove));
    }
  }

  private void mergeParts(long tableId, RewritePlan plan) {
    long startNanos = System.nanoTime();
    try (CatalogLease lease = catalog.readState()) {
      // The plan came from a cached state, whose files were not leased.
      Table table = lease.getState().getTable(tableId);
      if (plan.getRemovedParts().stream()
          .anyMatch(part -> PartReference.of(part).findPart(table) == null)) {
        return;
      }
      try (WriteJob job = new WriteJob(catalog, client, tableId, true)) {
        List<Part> merged = plan.buildParts(job, lease.getState(), context);
        catalog.commitWrite(
            Commit.of(job.getWriteId(), table.schema(), plan.getRemovedParts(), merged));
        LOGGER.info(
            "Merged {} parts of table {} into {} parts of {} bytes in {} ms",
            plan.getRemovedParts().size(),
            table.schema().name(),
            merged.size(),
            merged.stream().mapToLong(Part::getSegmentBytes).sum(),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      }
    }
  }
}
