package dev.skipline.server.load;

import dev.skipline.cluster.input.ParquetSplitter;
import dev.skipline.server.client.ConnectionUrl;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Loads Parquet and CSV files through the PostgreSQL protocol: one transaction with a load ID and a
 * COPY per file. The ID makes it safe to repeat the transaction after any failure. Thread-safe.
 */
public final class LoadClient {
  private static final int MESSAGE_BYTES = 1 << 18;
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

  private final ConnectionUrl url;
  private final Map<String, String> commonOptions;
  private final Map<String, String> csvOptions;
  private final Listener listener;
  private volatile boolean hasConnected;

  public LoadClient(ConnectionUrl url) {
    this(url, Map.of(), Map.of(), new Listener() {});
  }

  /** Adds the COPY options {@code commonOptions} for all files and {@code csvOptions} for CSV. */
  public LoadClient(
      ConnectionUrl url,
      Map<String, String> commonOptions,
      Map<String, String> csvOptions,
      Listener listener) {
    this.url = url;
    this.commonOptions = commonOptions;
    this.csvOptions = csvOptions;
    this.listener = listener;
  }

  public Result loadFiles(String table, String loadId, List<Path> files)
      throws IOException, SQLException, InterruptedException {
    return loadFiles(table, loadId, null, files);
  }

  /**
   * Loads {@code files} atomically, and removes the load {@code replacedLoadId} in the same commit.
   */
  public Result loadFiles(
      String table, String loadId, @Nullable String replacedLoadId, List<Path> files)
      throws IOException, SQLException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      AtomicLong sentBytes = new AtomicLong();
      try (Connection connection = url.connect();
          Statement statement = connection.createStatement()) {
        hasConnected = true;
        PGConnection postgres = connection.unwrap(PGConnection.class);
        statement.execute("BEGIN");
        statement.execute("SET skipline.load_id = " + quoteLiteral(postgres, loadId));
        if (replacedLoadId != null) {
          statement.execute(
              "SET skipline.replace_load_id = " + quoteLiteral(postgres, replacedLoadId));
        }
        long rowCount = 0;
        for (int index = 0; index < files.size(); index++) {
          rowCount +=
              copyFile(postgres, table, files.get(index), index < files.size() - 1, sentBytes);
        }
        statement.execute("COMMIT");
        try (ResultSet version = statement.executeQuery("SELECT load_version()")) {
          version.next();
          return new Result(version.getLong(1), rowCount);
        }
      } catch (SQLException failure) {
        if (!hasConnected || attempt == MAX_ATTEMPTS || !isRetryable(failure)) {
          throw failure;
        }
        listener.addSentBytes(-sentBytes.get());
        listener.reportRetry(failure);
        Thread.sleep(125L << attempt);
      }
    }
  }

  /** Returns whether the same load may succeed later, or may even have been committed. */
  static boolean isRetryable(SQLException failure) {
    return RETRYABLE_STATES.matcher(String.valueOf(failure.getSQLState())).matches();
  }

  private long copyFile(
      PGConnection connection, String table, Path file, boolean isDeferred, AtomicLong sentBytes)
      throws IOException, SQLException {
    try (FileChannel channel = FileChannel.open(file)) {
      // The default is UTC rather than the client's zone, so a file loads alike from any machine.
      Map<String, String> options = new TreeMap<>(Map.of("timezone", "UTC"));
      options.putAll(commonOptions);
      options.putAll(Map.of("file_name", file.toString(), "deferred", String.valueOf(isDeferred)));
      byte[] footer = {};
      if (ParquetSplitter.isParquet(channel) || file.toString().endsWith(".parquet")) {
        footer = ParquetSplitter.readFooter(channel, file.toString());
        options.putAll(Map.of("format", "parquet", "footer_length", String.valueOf(footer.length)));
      } else {
        options.putAll(Map.of("format", "csv", "detect", "true"));
        options.putAll(csvOptions);
      }
      StringJoiner sql =
          new StringJoiner(
              ", ", "COPY " + quoteTable(connection, table) + " FROM STDIN WITH (", ")");
      for (Map.Entry<String, String> option : options.entrySet()) {
        sql.add(option.getKey() + " " + quoteLiteral(connection, option.getValue()));
      }
      CopyIn copy = connection.getCopyAPI().copyIn(sql.toString());
      sendBytes(new ByteArrayInputStream(footer), copy, _ -> {});
      sendBytes(
          Channels.newInputStream(channel.position(0)),
          copy,
          byteCount -> {
            sentBytes.addAndGet(byteCount);
            listener.addSentBytes(byteCount);
          });
      return copy.endCopy();
    }
  }

  private static void sendBytes(InputStream input, CopyIn copy, IntConsumer progress)
      throws IOException, SQLException {
    byte[] buffer = new byte[MESSAGE_BYTES];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      copy.writeToCopy(buffer, 0, count);
      progress.accept(count);
    }
  }

  /** Keeps a name that is valid SQL, so that letter case and quotes work as in a statement. */
  private static String quoteTable(PGConnection connection, String table) throws SQLException {
    return table.matches("(?:public\\.)?(?:[A-Za-z_]\\w*|\"[^\"]+\")")
        ? table
        : connection.escapeIdentifier(table);
  }

  private static String quoteLiteral(PGConnection connection, String text) throws SQLException {
    return "'" + connection.escapeLiteral(text) + "'";
  }
}
