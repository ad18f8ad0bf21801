package dev.skipline.broker.read;

import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A byte cache that all brokers of a cluster share. It may lose entries, and its faults are misses.
 */
public interface SharedCache {
  /**
   * Returns the values found, by key.
   *
   * @param partition decides which node holds the entries
   */
  Map<String, byte[]> fetchValues(
      int partition, List<String> keys, Duration timeout, QueryContext context);

  /** Starts to store {@code values}, without waiting. */
  void storeValues(int partition, Map<String, byte[]> values);
}
