package dev.skipline.cli.load;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.catalog.state.ShardConflict;
import dev.skipline.cli.client.ConnectionUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Loads Parquet and CSV files through the PostgreSQL protocol: transactions with a load ID and a
 * COPY per file. The ID makes it safe to repeat them after any failure. Thread-safe.
 */
public final class LoadClient {

  private static final int MAX_ATTEMPTS = 8;

  /** The SQLSTATEs of a lost connection, a conflict, overload, a shutdown or unavailable nodes. */
  private static final Pattern RETRYABLE_STATES =
      Pattern.compile("0800[0136]|40...|53[03]00|57P0.|58000");

  /**
   * An acknowledged load.
   *
   * @param loadVersion a version that holds its rows
   * @param notices what the load skipped or filled with NULL
   */
  public record Result(long loadVersion, long rowCount, List<String> notices) {}

  /** Observes loads. Concurrent loads call it concurrently. */
  public interface Listener {
    /** Reports file bytes sent, or with a negative count, bytes that have to be sent again. */
    default void addSentBytes(long byteCount) {}

    default void reportRetry(SQLException failure) {}
  }

  private final List<ConnectionUrl> brokers;
  private final Map<String, String> commonOptions;
  private final Map<String, String> csvOptions;
  private final Listener listener;
  private final Cache<ConnectionUrl, Boolean> failedBrokers =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();
  private volatile boolean hasConnected;

  public LoadClient(List<ConnectionUrl> urls) {
    this(urls, Map.of(), Map.of(), new Listener() {});
  }

  /** Adds the COPY options {@code commonOptions} for all files and {@code csvOptions} for CSV. */
  public LoadClient(
      List<ConnectionUrl> urls,
      Map<String, String> commonOptions,
      Map<String, String> csvOptions,
      Listener listener) {
    brokers = urls.stream().flatMap(url -> url.splitHosts().stream()).toList();
    this.commonOptions = commonOptions;
    this.csvOptions = csvOptions;
    this.listener = listener;
  }

  /** Returns once the whole load, with the files of all its shards, is committed. */
  public Result loadFiles(LoadRequest request)
      throws IOException, SQLException, InterruptedException {
    LoadTable table = new LoadTable(request.table());
    boolean mayBeCommitted = false;
    for (int attempt = 1; ; attempt++) {
      LoadAttempt load = new LoadAttempt(this, request, table, mayBeCommitted);
      try {
        return load.runStreams();
      } catch (SQLException failure) {
        if (!hasConnected || attempt == MAX_ATTEMPTS || !isRetryable(failure)) {
          throw failure;
        }
        mayBeCommitted |= load.hasSentCommit();
        listener.addSentBytes(-load.getSentBytes());
        listener.reportRetry(failure);
        Thread.sleep(125L << attempt);
      }
    }
  }

  /** Returns whether the same load may succeed later, or may even have been committed. */
  static boolean isRetryable(SQLException failure) {
    return RETRYABLE_STATES.matcher(String.valueOf(failure.getSQLState())).matches()
        // Only the user can decide to overwrite the rows of a concurrent load too.
        && !RangeOverwrite.isConflict(failure.getMessage())
        // Another attempt would keep this command's table.
        && !ShardConflict.isConflict(failure.getMessage());
  }

  Listener getListener() {
    return listener;
  }

  /**
   * Connects to the broker with {@code preferredIndex}, or else to the next that accepts. Brokers
   * that failed recently come last, since one that does not answer costs a timeout.
   */
  Connection connectToBroker(int preferredIndex) throws SQLException {
    List<ConnectionUrl> candidates = new ArrayList<>(brokers);
    Collections.rotate(candidates, -preferredIndex);
    Set<ConnectionUrl> failed = Set.copyOf(failedBrokers.asMap().keySet());
    candidates.sort(Comparator.comparing(failed::contains));
    for (int index = 0; ; index++) {
      try {
        ConnectionUrl broker = candidates.get(index);
        Connection connection = broker.connect();
        hasConnected = true;
        if (brokers.size() > 1) {
          BrokerWatchdog.startWatching(broker, connection, () -> failedBrokers.put(broker, true));
        }
        return connection;
      } catch (SQLException failure) {
        if (index == candidates.size() - 1 || !isRetryable(failure)) {
          throw failure;
        }
        failedBrokers.put(candidates.get(index), true);
      }
    }
  }

  Map<String, String> createCopyOptions(boolean isParquet) {
    // The default is UTC rather than the client's zone, so a file loads alike from any machine.
    Map<String, String> options = new TreeMap<>(Map.of("timezone", "UTC", "format", "parquet"));
    options.putAll(commonOptions);
    if (!isParquet) {
      options.putAll(Map.of("format", "csv", "detect", "true"));
      options.putAll(csvOptions);
    }
    return options;
  }
}
