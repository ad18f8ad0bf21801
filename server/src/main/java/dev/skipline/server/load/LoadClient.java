package dev.skipline.server.load;

import dev.skipline.server.client.ConnectionUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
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
   */
  public record Result(long loadVersion, long rowCount) {}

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
    for (int attempt = 1; ; attempt++) {
      LoadAttempt load = new LoadAttempt(this, request);
      try {
        return load.runStreams();
      } catch (SQLException failure) {
        if (!hasConnected || attempt == MAX_ATTEMPTS || !isRetryable(failure)) {
          throw failure;
        }
        listener.addSentBytes(-load.getSentBytes());
        listener.reportRetry(failure);
        Thread.sleep(125L << attempt);
      }
    }
  }

  /** Returns whether the same load may succeed later, or may even have been committed. */
  static boolean isRetryable(SQLException failure) {
    return RETRYABLE_STATES.matcher(String.valueOf(failure.getSQLState())).matches();
  }

  Listener getListener() {
    return listener;
  }

  /** Connects to the broker with {@code preferredIndex}, or else to the next that accepts. */
  Connection connectToBroker(int preferredIndex) throws SQLException {
    for (int offset = 0; ; offset++) {
      try {
        Connection connection = brokers.get((preferredIndex + offset) % brokers.size()).connect();
        hasConnected = true;
        return connection;
      } catch (SQLException failure) {
        if (offset == brokers.size() - 1 || !isRetryable(failure)) {
          throw failure;
        }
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
