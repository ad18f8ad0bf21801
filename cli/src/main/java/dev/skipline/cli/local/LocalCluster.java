package dev.skipline.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.server.node.CatalogAccess;
import dev.skipline.server.node.Role;
import dev.skipline.server.node.ServerCommand;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster of separate processes on this machine's loopback interface. The processes outlive this
 * object, and all state is in one directory:
 *
 * <pre>
 * cluster.json       nodes, ports and options
 * password, secret   the administrator's password and the cluster secret; owner-only
 * metrics-token      the bearer token of /metrics; owner-only
 * nodes/ID/          a node's data directory
 * logs/ID.log
 * run/ID.pid, run/ID.ready, run/ID.removed
 * </pre>
 */
public final class LocalCluster {
  public static final String HOST = "127.0.0.1";

  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private static final String LAYOUT_FILE = "cluster.json";
  private static final Pattern REMOVAL_ERROR =
      Pattern.compile("error: storage node \\d+ does not exist");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final ClusterLayout layout;

  private LocalCluster(Path directory, ClusterLayout layout) {
    this.directory = directory;
    this.layout = layout;
  }

  /** Opens an existing cluster directory. */
  public static LocalCluster open(Path directory) throws IOException {
    Path layoutFile = directory.resolve(LAYOUT_FILE);
    if (!Files.exists(layoutFile)) {
      throw new IOException(directory + " holds no cluster; create one with \"cluster start\"");
    }
    return new LocalCluster(
        directory.toRealPath(), JSON.readValue(layoutFile, ClusterLayout.class));
  }

  /** Creates a cluster directory, or applies {@code options} to an existing one. Starts nothing. */
  public static synchronized LocalCluster configure(Path directory, ClusterOptions options)
      throws IOException {
    if (Files.isRegularFile(directory)) {
      throw new IOException(directory + " is a file, not a directory");
    }
    for (String name : List.of("nodes", "logs", "run")) {
      Files.createDirectories(
          Files.createDirectories(directory).resolve(name),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    try (FileChannel _ = lockDirectory(directory)) {
      Path layoutFile = directory.resolve(LAYOUT_FILE);
      boolean exists = Files.exists(layoutFile);
      ClusterLayout previous = exists ? open(directory).layout : ClusterLayout.EMPTY;
      LocalCluster cluster =
          new LocalCluster(
              directory.toRealPath(),
              previous.applyOptions(options, new LocalCluster(directory, previous)::isRemoved));
      for (LocalNode node : previous.nodes()) {
        if (!cluster.listNodes().contains(node) && cluster.findProcess(node).isPresent()) {
          throw new IOException(
              node.id() + " is running on port " + node.sqlPort() + "; stop it to change the port");
        }
      }
      if (!exists) {
        writePrivateFile(directory.resolve("password"), generateSecret(16));
        writePrivateFile(directory.resolve("secret"), generateSecret(32));
        writePrivateFile(directory.resolve("metrics-token"), generateSecret(16));
      }
      if (!cluster.layout.equals(previous)) {
        writePrivateFile(layoutFile, JSON.writeValueAsString(cluster.layout));
      }
      return cluster;
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public CatalogAccess getCatalogAccess() {
    return CatalogAccess.of(listCatalogMembers(), directory.resolve("secret"));
  }

  private List<String> listCatalogMembers() {
    return listNodes(Role.CATALOG).stream().map(node -> HOST + ":" + node.rpcPort()).toList();
  }

  public List<LocalNode> listNodes() {
    return layout.nodes();
  }

  public List<LocalNode> listNodes(Role role) {
    return layout.listNodes(role);
  }

  public LocalNode getNode(String id) {
    return listNodes().stream()
        .filter(node -> node.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node \"" + id + "\""));
  }

  public Path getDataDirectory(LocalNode node) {
    return directory.resolve("nodes", node.id());
  }

  public Path getLogFile(LocalNode node) {
    return directory.resolve("logs", node.id() + ".log");
  }

  public String readPassword() throws IOException {
    return Files.readString(directory.resolve("password")).strip();
  }

  /** Returns the administrator's URL of the first broker. */
  public String getUrl() throws IOException {
    return getUrl(listNodes(Role.BROKER).getFirst());
  }

  public String getUrl(LocalNode broker) throws IOException {
    return "postgresql://"
        + ServerCommand.ADMIN_USER
        + ":"
        + readPassword()
        + "@"
        + HOST
        + ":"
        + broker.sqlPort()
        + "/skipline";
  }

  /** Returns the live process of {@code node}; never an unrelated process that reuses its PID. */
  public Optional<ProcessHandle> findProcess(LocalNode node) throws IOException {
    long pid;
    try {
      pid = Long.parseLong(Files.readString(getRunFile(node, "pid")).strip());
    } catch (NoSuchFileException | NumberFormatException absent) {
      return Optional.empty();
    }
    String marker = getProcessMarker(node) + " ";
    return ProcessHandle.of(pid)
        .filter(process -> process.info().commandLine().orElse("").contains(marker));
  }

  /** Whether the most recently launched process of {@code node} has finished starting. */
  public boolean hasStarted(LocalNode node) {
    return Files.exists(getRunFile(node, "ready"));
  }

  /** Whether the last process of {@code node} exited because the catalog has removed the node. */
  boolean isRemoved(LocalNode node) {
    return Files.exists(getRunFile(node, "removed"));
  }

  /** Starts whichever nodes are down, and returns once all are ready, except removed ones. */
  public void start() throws IOException, InterruptedException {
    startNodes(listNodes());
  }

  public void startNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (LocalNode node : nodes) {
      processes.add(launchNode(node));
    }
    long deadline = System.nanoTime() + START_TIMEOUT.plusSeconds(nodes.size()).toNanos();
    while (!nodes.stream().allMatch(node -> hasStarted(node) || isRemoved(node))) {
      for (int index = 0; index < nodes.size(); index++) {
        LocalNode node = nodes.get(index);
        if (!processes.get(index).isAlive()) {
          recordExit(node);
        } else if (System.nanoTime() - deadline > 0 && !hasStarted(node)) {
          throw createStartFailure(node, "did not become ready before the timeout");
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Throws unless {@code node} exited because it was drained. */
  private void recordExit(LocalNode node) throws IOException {
    // A JVM that fails to start logs "Error" or "Exception".
    boolean wasRemoved =
        readLogTail(node).reversed().stream()
            .filter(line -> line.matches("(?i)(?:error|exception).*"))
            .limit(1)
            .anyMatch(REMOVAL_ERROR.asPredicate());
    if (!wasRemoved) {
      throw createStartFailure(node, "exited");
    }
    Files.writeString(getRunFile(node, "removed"), "");
  }

  /** Launches the process of {@code node} unless it is running. Does not wait for readiness. */
  public ProcessHandle launchNode(LocalNode node) throws IOException {
    // A file lock excludes other processes only.
    synchronized (LocalCluster.class) {
      try (FileChannel _ = lockDirectory(directory)) {
        Optional<ProcessHandle> running = findProcess(node);
        if (running.isPresent()) {
          return running.get();
        }
        Files.deleteIfExists(getRunFile(node, "ready"));
        // A restored catalog may list the node again.
        Files.deleteIfExists(getRunFile(node, "removed"));
        Process process =
            new ProcessBuilder(buildCommand(node))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(node).toFile()))
                .start();
        process.getOutputStream().close();
        Files.writeString(getRunFile(node, "pid"), process.pid() + "\n");
        return process.toHandle();
      }
    }
  }

  /** Stops brokers first, so that their running statements can finish. */
  public void stop() throws IOException, InterruptedException {
    for (Role role : List.of(Role.BROKER, Role.STORAGE, Role.CATALOG)) {
      stopNodes(listNodes(role));
    }
  }

  /** Sends SIGTERM, then SIGKILL after a timeout, and returns once the processes have exited. */
  public void stopNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    if (!signalAndAwaitExit(nodes, ProcessHandle::destroy)) {
      killNodes(nodes);
    }
  }

  /** Sends SIGKILL and returns once the processes have exited. */
  public void killNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    if (!signalAndAwaitExit(nodes, ProcessHandle::destroyForcibly)) {
      throw new IOException("a node in " + directory + " is still running after SIGKILL");
    }
  }

  private boolean signalAndAwaitExit(List<LocalNode> nodes, Consumer<ProcessHandle> signal)
      throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      findProcess(node).ifPresent(signal);
    }
    long deadline = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (LocalNode node : nodes) {
      while (findProcess(node).isPresent()) {
        if (System.nanoTime() - deadline > 0) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    return true;
  }

  private List<String> buildCommand(LocalNode node) throws IOException {
    List<String> command = new ArrayList<>();
    // A new session detaches the node from the terminal's SIGINT and SIGHUP.
    command.add("setsid");
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getProcessMarker(node));
    command.addAll(JvmOptions.chooseOptions(layout, node));
    Collections.addAll(
        command,
        "-cp",
        System.getProperty("skipline.nodeClassPath", System.getProperty("java.class.path")),
        "dev.skipline.cli.Main",
        "server",
        "--role=" + node.role(),
        "--data-directory=" + getDataDirectory(node),
        "--zone=" + node.zone(),
        "--port=" + node.rpcPort(),
        "--http-port=" + node.httpPort(),
        "--catalog=" + String.join(",", listCatalogMembers()),
        "--secret-file=" + directory.resolve("secret"),
        "--metrics-token-file=" + directory.resolve("metrics-token"),
        "--ready-file=" + getRunFile(node, "ready"));
    switch (node.role()) {
      case CATALOG ->
          Collections.addAll(
              command,
              "--admin-password-file=" + directory.resolve("password"),
              "--replicas=" + layout.getReplicaCount());
      case BROKER -> command.add("--sql-port=" + node.sqlPort());
      case STORAGE -> {}
    }
    List<String> overrides = layout.selectServerOptions(node);
    ClusterLayout.overrideOptions(
        command.subList(command.indexOf("server") + 1, command.size()), overrides);
    return command;
  }

  /** The first JVM argument, because {@link ProcessHandle.Info} truncates long command lines. */
  private String getProcessMarker(LocalNode node) {
    return "-Dskipline.node=" + getDataDirectory(node);
  }

  private Path getRunFile(LocalNode node, String extension) {
    return directory.resolve("run", node.id() + "." + extension);
  }

  private List<String> readLogTail(LocalNode node) throws IOException {
    List<String> lines = new String(Files.readAllBytes(getLogFile(node)), UTF_8).lines().toList();
    return lines.subList(Math.max(0, lines.size() - 30), lines.size());
  }

  private IOException createStartFailure(LocalNode node, String reason) throws IOException {
    return new IOException(
        node.id()
            + " "
            + reason
            + "; the end of "
            + getLogFile(node)
            + ":\n"
            + String.join("\n", readLogTail(node)));
  }

  private static FileChannel lockDirectory(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve("run", "lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  private static String generateSecret(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Replaces {@code file} atomically. Temporary files are created with mode 0600. */
  private static void writePrivateFile(Path file, String content) throws IOException {
    Path temporary = Files.createTempFile(file.toAbsolutePath().getParent(), null, null);
    Files.writeString(temporary, content + "\n", StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
