package dev.skipline.planner.database;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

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
    CACHE_HITS,
    SHARED_CACHE_HITS,
    SCANS,
    RETRIES,
    HEDGES,
    COMBINED_PARTIALS,
    MERGE_PARTITIONS,
    BOUNDED_TOP_GROUPS,
    PLANNING_NANOS
  }

  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private final BitSet contactedNodes = new BitSet();
  private final Set<String> projections = new LinkedHashSet<>();

  public synchronized void addCount(Counter counter, long amount) {
    counts.merge(counter, amount, Long::sum);
  }

  public synchronized long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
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
    for (Counter counter : EnumSet.complementOf(EnumSet.of(Counter.PLANNING_NANOS))) {
      figures.put(counter.name().toLowerCase(Locale.ROOT), getCount(counter));
    }
    figures.put("nodes_contacted", getContactedNodeCount());
    figures.put("projections", getProjections());
    figures.put("planning_ms", toMillis(getCount(Counter.PLANNING_NANOS)));
    return figures;
  }

  /** Converts to milliseconds with three decimal places. */
  public static double toMillis(long nanos) {
    return Math.round(nanos / 1e3) / 1e3;
  }
}
