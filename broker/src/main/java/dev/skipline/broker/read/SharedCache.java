package dev.skipline.broker.read;

import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  /** A value, or else the task of computing it, for which other brokers wait until it is closed. */
  interface Claim extends AutoCloseable {
    byte @Nullable [] findValue();

    /** Starts to store the value, without waiting. */
    void storeValue(byte[] value);

    @Override
    void close();
  }

  /** Looks up {@code key}. It waits while another broker that is alive computes the value. */
  Claim claimValue(String key, QueryContext context);

  /**
   * Like {@link #claimValue}, for a caller that computes the value in any case. It does not wait.
   *
   * @param hitListener learns on another thread whether the value existed or was being computed
   */
  Claim startClaim(String key, QueryContext context, Consumer<Boolean> hitListener);
}
