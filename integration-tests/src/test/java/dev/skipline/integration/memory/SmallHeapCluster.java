package dev.skipline.integration.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/**
 * Two storage nodes and a broker with 1 GB heaps, which exit at any OutOfMemoryError. The table
 * {@code numbers} has {@code id} (from 0), {@code bucket} (id % 10) and {@code label} ("row " +
 * id).
 */
final class SmallHeapCluster implements AutoCloseable {
  static final int ROW_COUNT = 500_000;

  final TestCluster nodes;

  SmallHeapCluster() throws Exception {
    this("1g");
  }

  SmallHeapCluster(String brokerHeapSize) throws Exception {
    // Only C2 has the AES-GCM intrinsics. Without them, a large entry delays the Raft heartbeats.
    nodes =
        TestCluster.start(
            2,
            1,
            "storage:-Xmx1g",
            "broker:-Xmx" + brokerHeapSize,
            "catalog:-XX:TieredStopAtLevel=4",
            "-XX:+ExitOnOutOfMemoryError");
    nodes.executeSql(
        "CREATE TABLE numbers (id integer, bucket integer, label text) WITH (cluster_by = 'id')");
    loadRows("numbers", ROW_COUNT, id -> id + "," + id % 10 + ",row " + id);
  }

  static String joinItems(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }

  /** Creates a table whose column {@code c0} is the row number, and the others are digits. */
  void createWideTable(String name, int columnCount, int rowCount) throws Exception {
    nodes.executeSql(
        "CREATE TABLE %s (%s)"
            .formatted(name, joinItems(columnCount, ", ", i -> "c" + i + " int")));
    String[] tails = new String[7];
    for (int variant = 0; variant < tails.length; variant++) {
      int offset = variant;
      tails[variant] = joinItems(columnCount - 1, "", i -> "," + (i + offset) % 10);
    }
    loadRows(name, rowCount, row -> row + tails[row % tails.length]);
  }

  void loadRows(String table, int rowCount, IntFunction<String> line) throws Exception {
    try (Connection connection = nodes.connect()) {
      CopyIn copy = startCopyIn(connection, table);
      for (int row = 0; row < rowCount; row++) {
        byte[] bytes = (line.apply(row) + "\n").getBytes(UTF_8);
        copy.writeToCopy(bytes, 0, bytes.length);
      }
      assertThat(copy.endCopy()).isEqualTo(rowCount);
    }
  }

  static CopyIn startCopyIn(Connection connection, String table) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)");
  }

  /** Starts a result that the broker sends until the socket's buffers are full. */
  static CopyOut startCopyOut(Connection connection, String query) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + query + ") TO STDOUT (FORMAT csv)");
  }

  /** Starts a result whose portal is suspended after {@code fetchSize} rows. */
  static ResultSet openPortal(Connection connection, String query, int fetchSize)
      throws SQLException {
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    statement.setFetchSize(fetchSize);
    return statement.executeQuery(query);
  }

  static int getProcessId(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }

  long readReservedBytes() throws IOException, InterruptedException {
    LocalCluster local = nodes.getLocalCluster();
    String token = Files.readString(local.getDirectory().resolve("metrics-token")).strip();
    URI uri =
        URI.create(
            "http://%s:%d/metrics"
                .formatted(LocalCluster.HOST, local.getNode("broker-1").httpPort()));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
              HttpResponse.BodyHandlers.ofString())
          .body()
          .lines()
          .filter(line -> line.startsWith("skipline_broker_memory_reserved_bytes "))
          .mapToLong(line -> (long) Double.parseDouble(line.split(" ", 2)[1]))
          .findFirst()
          .orElseThrow();
    }
  }

  void waitUntilReservedBelow(long maxBytes) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (readReservedBytes() >= maxBytes && System.nanoTime() < deadlineNanos) {
      Thread.sleep(50);
    }
    assertThat(readReservedBytes()).isLessThan(maxBytes);
  }

  void assertNodesHealthy() throws IOException {
    LocalCluster local = nodes.getLocalCluster();
    for (LocalNode node : local.listNodes()) {
      assertThat(Files.readAllLines(local.getLogFile(node)))
          .filteredOn(line -> line.contains("OutOfMemoryError"))
          .as(node.id())
          .isEmpty();
      assertThat(local.findProcess(node)).as(node.id()).isPresent();
    }
  }

  @Override
  public void close() {
    nodes.close();
  }
}
