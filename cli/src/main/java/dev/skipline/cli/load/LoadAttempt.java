package dev.skipline.cli.load;

import com.google.common.base.Throwables;
import dev.skipline.core.error.SqlException;
import dev.skipline.formats.ParquetSplitter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * One attempt at a load: a transaction per connection, whose COMMIT returns when all have
 * committed. Each connection takes the next file that no other has taken.
 */
final class LoadAttempt {
  /** Once one stream has ended, the others have this long to report a more specific outcome. */
  private static final Duration END_TIMEOUT = Duration.ofSeconds(1);

  private static final int MESSAGE_BYTES = 1 << 18;

  private final LoadClient client;
  private final LoadRequest request;
  private final LoadTable target;
  private final boolean mayBeCommitted;
  private final int streamCount;
  private final String streamGroup = UUID.randomUUID().toString();
  private final AtomicInteger nextFileIndex;
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong rowCount = new AtomicLong();
  private final Queue<Long> loadVersions = new ConcurrentLinkedQueue<>();
  private final Queue<String> notices = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  private volatile boolean hasSentCommit;

  /**
   * @param mayBeCommitted whether an earlier attempt has sent COMMIT
   */
  LoadAttempt(LoadClient client, LoadRequest request, LoadTable target, boolean mayBeCommitted) {
    this.target = target;
    this.mayBeCommitted = mayBeCommitted;
    this.client = client;
    this.request = request;
    streamCount = Math.clamp(request.connectionCount(), 1, request.files().size());
    nextFileIndex = new AtomicInteger(streamCount);
  }

  long getSentBytes() {
    return sentBytes.get();
  }

  boolean hasSentCommit() {
    return hasSentCommit;
  }

  LoadClient.Result runStreams() throws IOException, SQLException, InterruptedException {
    CountDownLatch firstEnd = new CountDownLatch(1);
    CountDownLatch lastEnd = new CountDownLatch(streamCount);
    try (ExecutorService threads = Executors.newFixedThreadPool(streamCount)) {
      for (int index = 0; index < streamCount; index++) {
        int streamIndex = index;
        threads.execute(() -> {
          try {
            runStream(streamIndex);
          } catch (IOException | SQLException | RuntimeException | Error failure) {
            if (!end.isDone()) {
              failures.add(failure);
            }
          }
          firstEnd.countDown();
          lastEnd.countDown();
        });
      }
      try {
        firstEnd.await();
        var _ = lastEnd.await(END_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } finally {
        end.complete(true);
      }
    }
    if (!loadVersions.isEmpty()) {
      return new LoadClient.Result(
          Collections.min(loadVersions), rowCount.get(), List.copyOf(notices));
    }
    Throwable failure =
        failures.stream()
            .filter(cause -> !(cause instanceof SQLException sql && LoadClient.isRetryable(sql)))
            .findFirst()
            .orElseGet(failures::element);
    Throwables.throwIfInstanceOf(failure, SQLException.class);
    Throwables.throwIfUnchecked(failure);
    throw (IOException) failure;
  }

  private void runStream(int streamIndex) throws IOException, SQLException {
    try (Connection connection =
            client.connectToBroker(request.shardIndex() * streamCount + streamIndex);
        Statement statement = connection.createStatement()) {
      var _ = end.thenRun(() -> abortConnection(connection));
      PGConnection postgres = connection.unwrap(PGConnection.class);
      LoadTable.Reference reference = target.resolveName(connection);
      String table = reference.sqlName();
      statement.execute("BEGIN ISOLATION LEVEL READ COMMITTED");

      statement.execute("SET skipline.load_id = " + quoteLiteral(postgres, request.loadId()));
      if (!request.replacedLoadIds().isEmpty()) {
        statement.execute(
            "SET skipline.replace_load_ids = "
                + quoteLiteral(postgres, formatArray(request.replacedLoadIds())));
      }
      Map<String, String> options = new HashMap<>();

      if (reference.id() != null) {
        options.put("table_id", reference.id());
      }
      if (streamCount > 1) {
        options.putAll(
            Map.of("stream", streamIndex + "/" + streamCount, "stream_group", streamGroup));
      }
      if (request.shardCount() > 1) {
        options.put("shard", request.shardIndex() + "/" + request.shardCount());
      }
      int fileCount = request.files().size();
      for (int index = streamIndex; index < fileCount; ) {
        int nextIndex = nextFileIndex.getAndIncrement();
        options.put("deferred", String.valueOf(nextIndex < fileCount));
        rowCount.addAndGet(copyFile(postgres, table, request.files().get(index), options));
        index = nextIndex;
      }
      for (SQLWarning notice = connection.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        notices.add(String.valueOf(notice.getMessage()));
      }
      if (request.shardCount() > 1 && streamIndex == 0) {
        // If this command dies while it waits, its files cannot join a later run of the load.
        postgres.getCopyAPI().copyIn("COPY " + table + " FROM STDIN WITH (AWAIT_SHARDS)").endCopy();
      }
      hasSentCommit = true;
      statement.execute("COMMIT");
      try (ResultSet version = statement.executeQuery("SELECT load_version()")) {
        version.next();
        loadVersions.add(version.getLong(1));
      }
    }
  }

  /** Closes the socket, which wakes a stream that waits in COMMIT for one that has failed. */
  private void abortConnection(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException failure) {
      failures.add(failure);
    }
  }

  private long copyFile(
      PGConnection connection,
      String table,
      LoadRequest.InputFile file,
      Map<String, String> streamOptions)
      throws IOException, SQLException {
    String name = file.name();
    try (SeekableByteChannel channel = file.opener().openFile()) {
      boolean isParquet = ParquetSplitter.isParquet(channel) || name.endsWith(".parquet");
      Map<String, String> options = client.createCopyOptions(isParquet);
      options.putAll(streamOptions);
      if (mayBeCommitted) {
        // The rows of an earlier attempt count as loaded by this request.
        options.remove("report_repetition");
      }
      options.put("file_name", name);
      options.put("partition_path", file.opener().findPartitionPath());
      byte[] footer = {};
      if (isParquet) {
        footer = ParquetSplitter.readFooter(channel, name);
        options.put("footer_length", String.valueOf(footer.length));
      }
      StringJoiner sql = new StringJoiner(", ", "COPY " + table + " FROM STDIN WITH (", ")");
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
            client.getListener().addSentBytes(byteCount);
          });
      file.opener().checkUnchanged();
      return copy.endCopy();
    } catch (SQLException | SqlException failure) {
      // A change is the likelier cause of a truncated row or a missing footer.
      file.opener().checkUnchanged();
      throw failure;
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

  private static String formatArray(List<String> elements) {
    return elements.stream()
        .map(element -> '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String quoteLiteral(PGConnection connection, String text) throws SQLException {
    return "'" + connection.escapeLiteral(text) + "'";
  }
}
