package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.maintenance.CompactionPolicy;
import dev.skipline.catalog.placement.BucketCountPolicy;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.BackgroundSteps;
import dev.skipline.ingest.worker.NodeSlots;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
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
import java.util.stream.Stream;

/**
 * Starts merges as independent jobs, each with its own commit, so that a slow or failed node delays
 * only the jobs that use it. One thread calls it.
 */
public final class Compactor {
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);
  private static final int NODES_PER_JOB = 4;
  private static final int MIN_JOB_COUNT = 2;

  /** How much faster compaction's timers run; tests raise it to replay months of hourly loads. */
  private static final int CLOCK_RATE = Integer.getInteger("skipline.compactionClockRate", 1);

  private static final int MIN_PERIODIC_LOAD_COUNT = 4;
  private static final long MIN_POLL_MILLIS = 5;

  record DayKey(long tableId, int projectionId, int day) {}

  /**
   * When this leader last saw a load add rows to a day.
   *
   * @param rowCount includes the hidden rows, so that a DELETE does not look like a load
   * @param minIntervalNanos the shortest time between two of the {@code changeCount} changes
   */
  private record DayActivity(
      long rowCount,
      long lastLoadNumber,
      long changeNanos,
      int changeCount,
      long minIntervalNanos) {
    DayActivity recordRows(long newRowCount, long newLastLoadNumber, long nowNanos) {
      return newRowCount <= rowCount && newLastLoadNumber <= lastLoadNumber
          ? new DayActivity(newRowCount, lastLoadNumber, changeNanos, changeCount, minIntervalNanos)
          : new DayActivity(
              newRowCount,
              newLastLoadNumber,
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

  /** Consecutive merges that were built in vain, since their sources changed too much. */
  private final Map<DayKey, Integer> conflictCounts = new ConcurrentHashMap<>();

  private final ReservationQueue<DayKey> reservations = new ReservationQueue<>();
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
      DayKey firstDay = merges.firstKey();
      Map<DayKey, List<Part>> sourcesByDay = new HashMap<>();
      do {
        Map.Entry<DayKey, List<Part>> merge = merges.pollFirstEntry();
        sourcesByDay.put(merge.getKey(), merge.getValue());
        plan.mergeParts(merge.getValue());
      } while (!merges.isEmpty()
          && !plan.isFull(1)
          && canShareJob(state.getTable(tableId), firstDay, merges.firstKey()));
      boolean isPurge =
          !Collections.disjoint(groupErasedParts(state, tableId).keySet(), sourcesByDay.keySet());
      claimedDays.addAll(sourcesByDay.keySet());
      runningJobCount.incrementAndGet();
      Thread.startVirtualThread(() -> runJob(firstDay, sourcesByDay, isPurge));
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
        && Stream.of(first, second)
            .noneMatch(day -> failureCounts.containsKey(day) || blocksDeletes(day));
  }

  private boolean blocksDeletes(DayKey day) {
    return conflictCounts.getOrDefault(day, 0) >= DeletionBarrier.MAX_CONFLICT_COUNT;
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
    conflictCounts.keySet().removeIf(key -> !merges.containsKey(key) && !claimedDays.contains(key));
    claimedDays.forEach(merges::remove);
    // A removal of loads would fail the merge.
    merges
        .keySet()
        .removeIf(key ->
            reservations.isBlocked(
                key, PendingWrite.collectReservingWrites(state, key.tableId, List.of(key.day))));
    reservations.removeClosedWrites(state.openWrites().keySet());
    return merges;
  }

  private Map<DayKey, List<Part>> findTableMerges(
      CatalogState state, Table table, Map<DayKey, DayActivity> previousActivities) {
    Map<DayKey, List<Part>> merges = new HashMap<>();
    long nowNanos = System.nanoTime();
    long tableId = table.schema().id();
    Predicate<Part> isMergeable =
        Retention.selectPendingParts(table, parts -> areReadable(parts, state)).negate();
    table
        .getParts(Projection.BASE_ID)
        .getPartsByDay()
        .forEach((day, baseParts) -> {
          DayKey baseKey = new DayKey(tableId, Projection.BASE_ID, day);
          long rowCount =
              baseParts.stream()
                  .mapToLong(part -> part.rowCount() + part.getDeletedRowCount())
                  .sum();
          long lastLoadNumber =
              baseParts.stream()
                  .filter(part -> !part.loadNumbers().isEmpty())
                  .mapToLong(part -> part.loadNumbers().getLast())
                  .reduce(0, Math::max);
          DayActivity previous = previousActivities.get(baseKey);
          DayActivity activity =
              previous != null
                  ? previous.recordRows(rowCount, lastLoadNumber, nowNanos)
                  : new DayActivity(rowCount, lastLoadNumber, nowNanos, 1, Long.MAX_VALUE);
          activities.put(baseKey, activity);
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
          if (areReadable(parts, state)) {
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

  /** Returns whether each segment of {@code parts} has a live replica. */
  public static boolean areReadable(List<Part> parts, CatalogState state) {
    return parts.stream()
        .flatMap(part -> part.segments().stream())
        .allMatch(segment -> !state.listLiveReplicas(segment).isEmpty());
  }

  private void runJob(DayKey firstDay, Map<DayKey, List<Part>> sourcesByDay, boolean isPurge) {
    Set<DayKey> days = sourcesByDay.keySet();
    Runnable job =
        () -> {
          Set<DayKey> conflicts =
              new MergeJob(catalog, client, firstDay.tableId, sourcesByDay, context)
                  .runMerges(blocksDeletes(firstDay), isPurge ? purgeSlots : null);
          days.forEach(day ->
              conflictCounts.compute(
                  day,
                  (_, count) ->
                      conflicts.contains(day)
                          ? Integer.valueOf(count == null ? 1 : count + 1)
                          : null));
        };
    Duration retryDelay = Duration.ZERO;
    try {
      if (BackgroundSteps.tryAction("A compaction of table " + firstDay.tableId, job)) {
        days.forEach(failureCounts::remove);
      } else {
        days.forEach(day -> failureCounts.merge(day, 1, Integer::sum));
        retryDelay = FAILURE_DELAY.multipliedBy(failureCounts.getOrDefault(firstDay, 1));
      }
    } finally {
      runningJobCount.decrementAndGet();
      finishedJobs.release();
      CompletableFuture.delayedExecutor(retryDelay.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> days.forEach(claimedDays::remove));
    }
  }
}
