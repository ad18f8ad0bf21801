package dev.skipline.planner.database;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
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
    RETRIES,
    HEDGES,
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
}
