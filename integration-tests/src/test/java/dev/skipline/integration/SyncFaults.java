package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes {@code fsync} fail with EIO or block, reads block, or disks appear full, in chosen nodes.
 */
record SyncFaults(TestCluster cluster) {
  /**
   * Restarts the running nodes with {@code sync-fault.c} preloaded, waits until they are ready, and
   * returns their processes by node ID.
   */
  Map<String, Process> restartWithLibrary(String... nodeIds) throws Exception {
    var local = cluster.getLocalCluster();
    Path library = local.getDirectory().resolve("sync-fault.so");
    CommandResult.run(
            new ProcessBuilder("gcc", "-shared", "-fPIC", "-xc", "-", "-o", library.toString()),
            Resources.toString(Resources.getResource("sync-fault.c"), UTF_8))
        .assertSuccess();
    Map<String, Process> processes = new HashMap<>();
    for (String nodeId : nodeIds) {
      var node = local.getNode(nodeId);
      long pid = local.findProcess(node).orElseThrow().pid();
      String commandLine = Files.readString(Path.of("/proc/" + pid + "/cmdline"));
      cluster.killNodes(nodeId);
      Files.deleteIfExists(local.getDirectory().resolve("run", nodeId + ".ready"));
      ProcessBuilder builder =
          new ProcessBuilder(Splitter.on('\0').omitEmptyStrings().splitToList(commandLine))
              .directory(local.getDirectory().toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(local.getLogFile(node).toFile()));
      builder.environment().put("LD_PRELOAD", library.toString());
      builder.environment().put("SYNC_FAULT_FILE", getFaultFile().toString());
      builder.environment().put("SYNC_STALL_FILE", getStallFile(nodeId).toString());
      builder.environment().put("READ_STALL_FILE", getReadStallFile(nodeId).toString());
      builder.environment().put("FREE_SPACE_FILE", getFreeSpaceFile().toString());
      Process process = builder.start();
      processes.put(nodeId, process);
      Files.writeString(local.getDirectory().resolve("run", nodeId + ".pid"), process.pid() + "\n");
    }
    cluster.startNodes(nodeIds);
    return processes;
  }

  void beginFault() throws IOException {
    Files.createFile(getFaultFile());
  }

  void endFault() throws IOException {
    Files.delete(getFaultFile());
  }

  void beginStall(String nodeId) throws IOException {
    Files.createFile(getStallFile(nodeId));
  }

  /** Like {@link #beginStall}, and also blocks the writes to the node's log. */
  void beginStallWithLog(String nodeId) throws IOException {
    Files.writeString(getStallFile(nodeId), "log");
  }

  void endStall(String nodeId) throws IOException {
    Files.delete(getStallFile(nodeId));
  }

  /** Blocks the node's reads of stored files until the result is closed. */
  AutoCloseable stallReads(String nodeId) throws IOException {
    Path file = Files.createFile(getReadStallFile(nodeId));
    return () -> Files.delete(file);
  }

  boolean hasBlockedRead(String nodeId) throws IOException {
    return Files.size(getReadStallFile(nodeId)) > 0;
  }

  /** Makes the nodes see {@code byteCount} of free space until the result is closed. */
  AutoCloseable setFreeSpace(long byteCount) throws IOException {
    try (var file = new RandomAccessFile(getFreeSpaceFile().toFile(), "rw")) {
      file.setLength(byteCount);
    }
    return () -> Files.delete(getFreeSpaceFile());
  }

  private Path getReadStallFile(String nodeId) {
    return cluster.getLocalCluster().getDirectory().resolve("read-stall-" + nodeId);
  }

  private Path getFreeSpaceFile() {
    return cluster.getLocalCluster().getDirectory().resolve("free-space");
  }

  private Path getStallFile(String nodeId) {
    return cluster.getLocalCluster().getDirectory().resolve("sync-stall-" + nodeId);
  }

  private Path getFaultFile() {
    return cluster.getLocalCluster().getDirectory().resolve("sync-fault");
  }
}
