package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.local.ClusterOptions;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import dev.skipline.server.node.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster of real processes with small heaps in a temporary directory. Nodes are named {@code
 * catalog-1..3}, {@code broker-1..} and {@code storage-1..}. Closing it kills the processes,
 * deletes the data and keeps the logs in {@code target/cluster-logs}.
 */
public final class TestCluster implements AutoCloseable {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms32m",
          "-Xmx768m",
          "catalog:-Xmx256m",
          "catalog:" + StartupOptions.C1_ONLY,
          "-XX:ActiveProcessorCount=2",
          "-ea:dev.skipline...");

  private static final List<String> SERVER_OPTIONS = List.of("--warm-up-seconds=0");

  static {
    System.setProperty("skipline.nodeClassPath", PackedClassPath.VALUE);
  }

  private final PortBlock ports;
  private final Thread shutdownHook = new Thread(this::destroyCluster);
  private volatile LocalCluster cluster;

  private TestCluster(PortBlock ports, LocalCluster cluster) {
    this.ports = ports;
    this.cluster = cluster;
  }

  /** Starts three catalog members and the given nodes; see {@link ClusterOptions#jvmOptions}. */
  public static TestCluster start(int storageNodeCount, int brokerCount, String... jvmOptions)
      throws IOException, InterruptedException {
    return start(storageNodeCount, brokerCount, List.of(jvmOptions), List.of());
  }

  public static TestCluster start(
      int storageNodeCount, int brokerCount, List<String> jvmOptions, List<String> serverOptions)
      throws IOException, InterruptedException {
    return configure(storageNodeCount, brokerCount, jvmOptions, serverOptions).startOrClose();
  }

  /**
   * Like {@link #start}, but with only {@code catalog-1}, for tests that inject no faults. Three
   * members use a third of the CPU time of a small cluster.
   */
  public static TestCluster startWithSingleMember(
      int storageNodeCount, int brokerCount, String... jvmOptions)
      throws IOException, InterruptedException {
    return startWithSingleMember(storageNodeCount, brokerCount, List.of(jvmOptions), List.of());
  }

  public static TestCluster startWithSingleMember(
      int storageNodeCount, int brokerCount, List<String> jvmOptions, List<String> serverOptions)
      throws IOException, InterruptedException {
    TestCluster started = configure(storageNodeCount, brokerCount, jvmOptions, serverOptions);
    Path directory = started.cluster.getDirectory();
    Path layoutFile = directory.resolve("cluster.json");
    JsonNode layout = JsonMapper.shared().readTree(layoutFile);
    layout
        .withArrayProperty("nodes")
        .removeIf(node -> node.get("id").asString().matches("catalog-[23]"));
    JsonMapper.shared().writeValue(layoutFile, layout);
    started.cluster = LocalCluster.open(directory);
    return started.startOrClose();
  }

  private TestCluster startOrClose() throws IOException, InterruptedException {
    try {
      startAllNodes();
    } catch (IOException failure) {
      close();
      throw failure;
    }
    return this;
  }

  /** Assigns directories and ports without starting any process. */
  public static TestCluster configure(
      int storageNodeCount, int brokerCount, List<String> jvmOptions, List<String> serverOptions)
      throws IOException {
    return configure(PortBlock.reserve(), storageNodeCount, brokerCount, jvmOptions, serverOptions);
  }

  static TestCluster configure(
      PortBlock ports,
      int storageNodeCount,
      int brokerCount,
      List<String> jvmOptions,
      List<String> serverOptions)
      throws IOException {
    ClusterOptions options =
        new ClusterOptions(
            storageNodeCount,
            brokerCount,
            0,
            ports.getFirstPort(),
            addDefaultJvmOptions(jvmOptions),
            Stream.concat(SERVER_OPTIONS.stream(), serverOptions.stream()).toList());
    Path directory = Files.createTempDirectory("skipline-" + findCallerName() + "-");
    TestCluster cluster = new TestCluster(ports, LocalCluster.configure(directory, options));
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    return cluster;
  }

  private static List<String> addDefaultJvmOptions(List<String> jvmOptions) {
    List<String> options = new ArrayList<>(JVM_OPTIONS);
    options.addAll(StartupOptions.CLASS_ARCHIVE);
    if (!jvmOptions.contains(StartupOptions.C1_ONLY)) {
      for (String option : StartupOptions.DELAYED_COMPILATION) {
        Collections.addAll(options, "broker:" + option, "storage:" + option);
      }
    }
    options.addAll(jvmOptions);
    return options;
  }

  /** Gives access to the nodes' ports, directories, logs and processes. */
  public LocalCluster getLocalCluster() {
    return cluster;
  }

  public List<String> listNodeIds(Role role) {
    return cluster.listNodes(role).stream().map(LocalNode::id).toList();
  }

  public Path getDataDirectory(String nodeId) {
    return cluster.getDataDirectory(cluster.getNode(nodeId));
  }

  public String getUrl() throws IOException {
    return cluster.getUrl();
  }

  public Connection connect() throws IOException, SQLException {
    return connect("broker-1");
  }

  public Connection connect(String brokerId) throws IOException, SQLException {
    return connect(brokerId, Map.of());
  }

  /** Connects as the administrator, unless the pgjdbc {@code properties} name another user. */
  public Connection connect(String brokerId, Map<String, String> properties)
      throws IOException, SQLException {
    Properties driverProperties = new Properties();
    driverProperties.setProperty("socketTimeout", "300");
    driverProperties.putAll(properties);
    return ConnectionUrl.parse(cluster.getUrl(cluster.getNode(brokerId))).connect(driverProperties);
  }

  /** Runs {@code sql} on a new connection. */
  public void executeSql(String sql) throws IOException, SQLException {
    try (Connection connection = connect()) {
      executeSql(connection, sql);
    }
  }

  public static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs {@code sql} on a new connection; see {@link #queryRows(Connection, String)}. */
  public List<String> queryRows(String sql) throws IOException, SQLException {
    try (Connection connection = connect()) {
      return queryRows(connection, sql);
    }
  }

  /** Returns each row as its text values joined by "|", with "null" for NULL. */
  public static List<String> queryRows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readRows(statement.executeQuery(sql));
    }
  }

  public static List<String> readRows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    int columnCount = result.getMetaData().getColumnCount();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= columnCount; column++) {
        row.add(result.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  /** Loads {@code csv} as one load and returns its row count. */
  public long copyCsv(String table, String csv) throws IOException, SQLException {
    try (Connection connection = connect()) {
      return copyCsv(connection, table, csv);
    }
  }

  public static long copyCsv(Connection connection, String table, String csv)
      throws IOException, SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY " + table + " FROM STDIN WITH (FORMAT csv)",
            new ByteArrayInputStream(csv.getBytes(UTF_8)));
  }

  /** Waits until {@code sql} returns the single row {@code expected}. */
  public void waitUntilResult(String sql, String expected) throws Exception {
    assertThat(pollRows(sql, List.of(expected)::equals)).containsExactly(expected);
  }

  /** Waits until a row of {@code sql} contains the text {@code expected}. */
  public void waitUntilRowContains(String sql, String expected) throws Exception {
    Predicate<String> matches = row -> row.contains(expected);
    assertThat(pollRows(sql, rows -> rows.stream().anyMatch(matches))).anyMatch(matches);
  }

  /**
   * Returns the second of two consecutive results that satisfy {@code condition}, or the last one
   * at the timeout.
   */
  private List<String> pollRows(String sql, Predicate<List<String>> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
    while (true) {
      boolean wasSatisfied = condition.test(queryRows(sql));
      List<String> rows = queryRows(sql);
      if ((wasSatisfied && condition.test(rows)) || System.nanoTime() - deadlineNanos > 0) {
        return rows;
      }
      Thread.sleep(200);
    }
  }

  /** Sends SIGKILL and waits for the exits. */
  public void killNodes(String... nodeIds) throws IOException, InterruptedException {
    cluster.killNodes(getNodes(nodeIds));
  }

  public void killAllNodes() throws IOException, InterruptedException {
    cluster.killNodes(cluster.listNodes());
  }

  /** Starts those of the nodes that are down and waits until they are ready. */
  public void startNodes(String... nodeIds) throws IOException, InterruptedException {
    cluster.startNodes(getNodes(nodeIds));
  }

  public void startAllNodes() throws IOException, InterruptedException {
    cluster.start();
  }

  public void pauseNode(String nodeId) throws IOException, InterruptedException {
    sendSignal(nodeId, "STOP");
  }

  public void resumeNode(String nodeId) throws IOException, InterruptedException {
    sendSignal(nodeId, "CONT");
  }

  public static void deleteRecursively(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  @Override
  public void close() {
    if (Runtime.getRuntime().removeShutdownHook(shutdownHook)) {
      destroyCluster();
    }
  }

  private void destroyCluster() {
    try (ports) {
      killAllNodes();
      Path logDirectory =
          Files.createDirectories(
              Path.of("target", "cluster-logs").resolve(cluster.getDirectory().getFileName()));
      for (LocalNode node : cluster.listNodes()) {
        Path logFile = cluster.getLogFile(node);
        if (Files.exists(logFile)) {
          Files.move(logFile, logDirectory.resolve(logFile.getFileName()));
        }
      }
      deleteRecursively(cluster.getDirectory());
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException("cannot destroy " + cluster.getDirectory(), failure);
    }
  }

  private List<LocalNode> getNodes(String... nodeIds) {
    return Stream.of(nodeIds).map(cluster::getNode).toList();
  }

  private void sendSignal(String nodeId, String signal) throws IOException, InterruptedException {
    long pid = cluster.findProcess(cluster.getNode(nodeId)).orElseThrow().pid();
    CommandResult.run("sh", "-c", "kill -" + signal + " " + pid).assertSuccess();
  }

  private static String findCallerName() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames ->
            frames
                .map(StackWalker.StackFrame::getDeclaringClass)
                .filter(type -> type != TestCluster.class)
                .findFirst())
        .orElseThrow()
        .getSimpleName();
  }
}
