package dev.skipline.planner.database;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The figures of EXPLAIN ANALYZE and the query log, summed over a statement's table reads.
 * Thread-safe.
 */
public final class QueryStatistics {
  /** A figure; its name in lower case is its name in EXPLAIN output. */
  public enum Counter {
    CHUNKS_TOTAL,
    CHUNKS_AFTER_PART_PRUNING,
    CHUNKS_AFTER_SEGMENT_PRUNING,
    CHUNKS_AFTER_CHUNK_PRUNING,
    CHUNKS_READ,
    ROWS_TOTAL,
    ROWS_READ,
    BYTES_READ,
    DISK_BYTES,
    DISK_READS,
    DISK_WAIT_NANOS,
    CACHE_HITS,
    SHARED_CACHE_HITS,
    SCANS,
    RETRIES,
    HEDGES,
    STEALS,
    COMBINED_PARTIALS,
    MERGE_PARTITIONS,
    EXCHANGE_TASKS,
    SKEW_TASKS,
    EXCHANGE_KEY_FILTERS,
    EXCHANGE_BYTES,
    EXCHANGE_SPILLED_BYTES,
    BOUNDED_TOP_GROUPS,
    STORAGE_CPU_NANOS,
    QUEUED_NANOS,
    CATALOG_READ_NANOS,
    BROKER_QUEUE_NANOS,
    PLANNING_NANOS,
    /** Is read from the statement's account, so it cannot be added to. */
    BROKER_CPU_NANOS
  }

  /** Bounds the memory of the query history. Later stages share one further profile. */
  private static final int MAX_STAGE_COUNT = 24;

  /** Below 2^53, so that JSON parsers read it exactly. */
  private final long queryId;

  private final long startNanos = System.nanoTime();
  private final LongSupplier brokerCpuNanos;
  private volatile boolean isRestricted;
  private final ElapsedTime elapsedTime = new ElapsedTime();
  private final List<StageProfile> stages = new ArrayList<>();
  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private final AtomicLong remainingCpuNanos = new AtomicLong();
  private final BitSet contactedNodes = new BitSet();
  private final Set<String> projections = new LinkedHashSet<>();

  public QueryStatistics() {
    this(() -> 0);
  }

  QueryStatistics(LongSupplier brokerCpuNanos) {
    this(brokerCpuNanos, ThreadLocalRandom.current().nextLong(1, 1L << 53));
  }

  private QueryStatistics(LongSupplier brokerCpuNanos, long queryId) {
    this.queryId = queryId;
    this.brokerCpuNanos = brokerCpuNanos;
  }

  /** Returns the random number that identifies the statement on every node. */
  public long getQueryId() {
    return queryId;
  }

  /** Notes that the statement scans rows or columns that a view hides from its role. */
  public void markRestricted() {
    isRestricted = true;
  }

  /** If so, its plan and figures would reveal hidden data, and only administrators may see them. */
  public boolean isRestricted() {
    return isRestricted;
  }

  /** Returns the figures that the statement's role may see. */
  public QueryStatistics redactFigures() {
    return isRestricted ? new QueryStatistics(() -> 0, queryId) : this;
  }

  /** Returns the further CPU time that the storage nodes predict for the running requests. */
  public long getRemainingCpuNanos() {
    return remainingCpuNanos.get();
  }

  public void addRemainingCpuNanos(long nanos) {
    remainingCpuNanos.addAndGet(nanos);
  }

  public ElapsedTime getElapsedTime() {
    return elapsedTime;
  }

  /** Returns the profile of a stage that starts now. */
  public synchronized StageProfile beginStage(String name) {
    if (stages.size() <= MAX_STAGE_COUNT) {
      stages.add(
          new StageProfile(stages.size() < MAX_STAGE_COUNT ? name : "later stages", startNanos));
    }
    return stages.getLast();
  }

  public synchronized List<Map<String, Object>> listStageFigures() {
    return stages.stream().map(StageProfile::listFigures).toList();
  }

  public synchronized Optional<StageProfile.Request> findSlowestRequest() {
    return stages.stream()
        .flatMap(stage -> stage.findSlowestRequest().stream())
        .max(Comparator.comparingLong(StageProfile.Request::latencyNanos));
  }

  /** Returns the time for which requests waited for the cores of storage nodes. */
  public synchronized long sumStorageQueueNanos() {
    return stages.stream().mapToLong(StageProfile::getQueueNanos).sum();
  }

  public synchronized void addCount(Counter counter, long amount) {
    counts.merge(counter, amount, Long::sum);
  }

  public synchronized long getCount(Counter counter) {
    return counter == Counter.BROKER_CPU_NANOS
        ? brokerCpuNanos.getAsLong()
        : counts.getOrDefault(counter, 0L);
  }

  public synchronized void addContactedNode(int nodeId) {
    contactedNodes.set(nodeId);
  }

  public synchronized int getContactedNodeCount() {
    return contactedNodes.cardinality();
  }

  public synchronized void addProjection(String name) {
    projections.add(name);
  }

  /** Returns the names of the indexes and rollups used. */
  public synchronized List<String> getProjections() {
    return List.copyOf(projections);
  }

  /** Returns the figures under their names in EXPLAIN output, with times in milliseconds. */
  public synchronized Map<String, Object> listFigures() {
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("query_id", queryId);
    for (Counter counter : Counter.values()) {
      if (!counter.name().endsWith("_NANOS")) {
        figures.put(counter.name().toLowerCase(Locale.ROOT), getCount(counter));
      }
    }
    figures.put("nodes_contacted", getContactedNodeCount());
    figures.put("projections", getProjections());
    figures.putAll(listTimes());
    return figures;
  }

  /** Returns the figures that say where the statement's time went. */
  public synchronized Map<String, Object> listTimes() {
    Map<String, Object> figures = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      if (counter.name().endsWith("_NANOS")) {
        figures.put(
            counter.name().toLowerCase(Locale.ROOT).replace("_nanos", "_ms"),
            toMillis(getCount(counter)));
      }
    }
    figures.put("storage_queue_ms", toMillis(sumStorageQueueNanos()));
    figures.putAll(elapsedTime.listFigures());
    figures.put("stages", listStageFigures());
    return figures;
  }

  /** Converts to milliseconds with three decimal places. */
  public static double toMillis(long nanos) {
    return Math.round(nanos / 1e3) / 1e3;
  }
}
