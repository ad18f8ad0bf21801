package dev.skipline.ingest.rewrite;

import com.google.common.collect.Lists;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.maintenance.CompactionPolicy;
import dev.skipline.catalog.placement.BucketCountPolicy;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.PartReference;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.BackgroundSteps;
import dev.skipline.ingest.worker.NodeSlots;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts merges as independent jobs, each with its own commit, so that a slow or failed node delays
 * only the jobs that use it. One thread calls it.
 */
public final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);
  private static final int NODES_PER_JOB = 4;
  private static final int MIN_JOB_COUNT = 2;

  /** How much faster compaction's timers run; tests raise it to replay months of hourly loads. */
  private static final int CLOCK_RATE = Integer.getInteger("skipline.compactionClockRate", 1);

  private static final int MIN_PERIODIC_LOAD_COUNT = 4;
  private static final long MIN_POLL_MILLIS = 5;

  record DayKey(long tableId, int projectionId, int day) {}

  /**
   * When this leader first saw the day with its current number of base rows.
   *
   * @param minIntervalNanos the shortest time between two of the {@code changeCount} changes
   */
  private record DayActivity(
      long rowCount, long changeNanos, int changeCount, long minIntervalNanos) {
    DayActivity recordRowCount(long newRowCount, long nowNanos) {
      return newRowCount == rowCount
          ? this
          : new DayActivity(
              newRowCount,
              nowNanos,
              changeCount + 1,
              Math.min(minIntervalNanos, nowNanos - changeNanos));
    }

    Duration getLoadInterval() {
      return Duration.ofNanos(changeCount < MIN_PERIODIC_LOAD_COUNT ? 0 : minIntervalNanos);
    }
  }

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;
  private final Semaphore finishedJobs = new Semaphore(0);
  private final AtomicInteger runningJobCount = new AtomicInteger();

  /** A purge rewrites whole tables, so its jobs together get a small share of each node. */
  private final NodeSlots purgeSlots = new NodeSlots();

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
    CatalogState state = CLOCK_RATE == 1 ? catalog.getCachedState() : readFreshState();
    BackgroundSteps.tryAction("The start of compactions", () -> startJobs(state));
    if (finishedJobs.tryAcquire(
        Math.max(MIN_POLL_MILLIS, timeout.toMillis() / CLOCK_RATE), TimeUnit.MILLISECONDS)) {
      finishedJobs.drainPermits();
    }
  }

  private void startJobs(CatalogState state) {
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
          && canShareJob(state.getTable(tableId), days.getFirst(), merges.firstKey()));
      claimedDays.addAll(days);
      runningJobCount.incrementAndGet();
      Thread.startVirtualThread(() -> runJob(tableId, plan, days));
    }
  }

  /** The cached state is up to half a second old, which is hours at a raised clock rate. */
  private CatalogState readFreshState() {
    try (CatalogLease lease = catalog.readState()) {
      return lease.getState();
    } catch (SqlException _) {
      return catalog.getCachedState();
    }
  }

  /**
   * A learned projection may be dropped at any time, which must not fail the merge of other parts.
   */
  private boolean canShareJob(Table table, DayKey first, DayKey second) {
    return first.tableId == second.tableId
        && table.isLearned(first.projectionId) == table.isLearned(second.projectionId)
        && !failureCounts.containsKey(first)
        && !failureCounts.containsKey(second);
  }

  /** Indexes and rollups are cheap to merge and come first; most queries read the newest days. */
  NavigableMap<DayKey, List<Part>> findMerges(CatalogState state) {
    NavigableMap<DayKey, List<Part>> merges =
        new TreeMap<>(
            Comparator.<DayKey, Boolean>comparing(key -> key.projectionId == Projection.BASE_ID)
                .thenComparing(DayKey::day, Comparator.reverseOrder())
                .thenComparingLong(DayKey::tableId)
                .thenComparingInt(DayKey::projectionId));
    Map<DayKey, DayActivity> previousActivities = activities;
    activities = new HashMap<>();
    for (Table table : state.tables().values()) {
      BackgroundSteps.tryAction(
          "The compaction planning of table " + table.schema().name(),
          () -> merges.putAll(findTableMerges(state, table, previousActivities)));
    }
    failureCounts
        .keySet()
        .removeIf(
            key -> !activities.containsKey(new DayKey(key.tableId, Projection.BASE_ID, key.day)));
    claimedDays.forEach(merges::remove);
    return merges;
  }

  private Map<DayKey, List<Part>> findTableMerges(
      CatalogState state, Table table, Map<DayKey, DayActivity> previousActivities) {
    Map<DayKey, List<Part>> merges = new HashMap<>();
    long nowNanos = System.nanoTime();
    long tableId = table.schema().id();
    Set<Long> reservedLoads = state.collectReservedLoads(tableId);
    Predicate<Part> isMergeable =
        Retention.selectPendingParts(table, parts -> areReadable(parts, state)).negate();
    table
        .getParts(Projection.BASE_ID)
        .getPartsByDay()
        .forEach((day, baseParts) -> {
          DayKey baseKey = new DayKey(tableId, Projection.BASE_ID, day);
          long rowCount = baseParts.stream().mapToLong(Part::rowCount).sum();
          DayActivity previous = previousActivities.get(baseKey);
          DayActivity activity =
              previous != null
                  ? previous.recordRowCount(rowCount, nowNanos)
                  : new DayActivity(rowCount, nowNanos, 1, Long.MAX_VALUE);
          activities.put(baseKey, activity);
          // The removal of a load would fail the merge, or the merge the removal.
          if (holdsAny(baseParts, reservedLoads)) {
            return;
          }
          table
              .partsByProjection()
              .forEach((projectionId, parts) -> {
                List<Part> merged =
                    CompactionPolicy.selectRewrite(
                        table.schema(),
                        parts.getDayParts(day).stream().filter(isMergeable).toList(),
                        Duration.ofNanos(nowNanos - activity.changeNanos).multipliedBy(CLOCK_RATE),
                        activity.getLoadInterval().multipliedBy(CLOCK_RATE));
                if (!merged.isEmpty() && areReadable(merged, state)) {
                  merges.put(new DayKey(tableId, projectionId, day), merged);
                }
              });
        });
    for (List<Part> outdated : BucketCountPolicy.listOutdatedParts(table, state.nodes().size())) {
      Part first = outdated.getFirst();
      if (areReadable(outdated, state)) {
        merges.putIfAbsent(new DayKey(tableId, first.projectionId(), first.day()), outdated);
      }
    }
    groupErasedParts(state, tableId)
        .forEach((key, parts) -> {
          if (areReadable(parts, state) && !holdsAny(parts, reservedLoads)) {
            merges.put(key, parts);
          }
        });
    return merges;
  }

  /** Takes only the oldest erasure that has live parts, so that later ones cannot starve it. */
  private static Map<DayKey, List<Part>> groupErasedParts(CatalogState state, long tableId) {
    return state.erasures().erasures().stream()
        .filter(erasure -> erasure.tableId() == tableId)
        .map(erasure -> erasure.listPendingParts(state))
        .filter(parts -> !parts.isEmpty())
        .limit(1)
        .flatMap(List::stream)
        .collect(
            Collectors.groupingBy(part -> new DayKey(tableId, part.projectionId(), part.day())));
  }

  private static boolean holdsAny(List<Part> parts, Set<Long> loadNumbers) {
    return !loadNumbers.isEmpty()
        && !Collections.disjoint(loadNumbers, Part.collectLoadNumbers(parts));
  }

  /** Returns whether each segment of {@code parts} has a live replica. */
  public static boolean areReadable(List<Part> parts, CatalogState state) {
    return parts.stream()
        .flatMap(part -> part.segments().stream())
        .allMatch(segment -> !state.listLiveReplicas(segment).isEmpty());
  }

  private void runJob(long tableId, RewritePlan plan, List<DayKey> days) {
    Duration retryDelay = Duration.ZERO;
    try {
      if (BackgroundSteps.tryAction(
          "A compaction of table " + tableId, () -> mergeParts(tableId, plan))) {
        days.forEach(failureCounts::remove);
      } else {
        days.forEach(day -> failureCounts.merge(day, 1, Integer::sum));
        retryDelay = FAILURE_DELAY.multipliedBy(failureCounts.getOrDefault(days.getFirst(), 1));
      }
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
      List<Part> sources = plan.getRemovedParts();
      if (sources.stream().anyMatch(part -> PartReference.of(part).findPart(table) == null)
          || holdsAny(sources, lease.getState().collectReservedLoads(tableId))) {
        return;
      }
      PlacementInput.checkAcceptsFiles(lease.getState());
      try (WriteJob job = new WriteJob(catalog, client, tableId, true)) {
        if (!Collections.disjoint(
            groupErasedParts(lease.getState(), tableId).keySet(),
            Lists.transform(
                sources, part -> new DayKey(tableId, part.projectionId(), part.day())))) {
          job.throttleTasks(purgeSlots);
        } else {
          job.avoidLoadReserve();
        }
        List<Part> merged = plan.buildParts(job, lease.getState(), context);
        if (holdsAny(sources, catalog.getCachedState().collectReservedLoads(tableId))) {
          // A DELETE has begun meanwhile.
          return;
        }
        job.commitWrite(
            Commit.of(job.getWriteId(), table.schema(), plan.getRemovedParts(), merged)
                .withRowRevisions(lease.getState())
                .withYield(lease.getState()),
            context);
        logMerges(table, sources, merged, System.nanoTime() - startNanos);
      }
    }
  }

  private static String findName(Table table, int projectionId) {
    return table
        .streamProjections()
        .filter(projection -> projection.id() == projectionId)
        .map(Projection::name)
        .findFirst()
        .orElse("base");
  }

  /**
   * The parts of a single load are as they were loaded, so the log gives the write amplification.
   */
  private static void logMerges(Table table, List<Part> sources, List<Part> merged, long nanos) {
    for (Part part : merged) {
      List<Part> inputs =
          sources.stream()
              .filter(source ->
                  source.projectionId() == part.projectionId() && source.day() == part.day())
              .toList();
      List<Part> loaded = inputs.stream().filter(input -> input.loadNumbers().size() == 1).toList();
      LOGGER.info(
          "Merged {} parts of table {}, projection {}, with {} new rows and {} new bytes, into {} rows and {} bytes in {} ms",
          inputs.size(),
          table.schema().name(),
          findName(table, part.projectionId()),
          loaded.stream().mapToLong(Part::rowCount).sum(),
          CatalogState.countBytes(loaded),
          part.rowCount(),
          CatalogState.countBytes(List.of(part)),
          TimeUnit.NANOSECONDS.toMillis(nanos));
    }
  }
}
