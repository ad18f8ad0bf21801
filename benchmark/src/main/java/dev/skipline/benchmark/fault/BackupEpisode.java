package dev.skipline.benchmark.fault;

import static dev.skipline.server.node.Role.STORAGE;

import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.history.HistoryRecorder;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Backs up the cluster and restores it into a new one, each while nodes die. The checker treats the
 * new cluster's answers as those of queries that ran during the backup.
 */
final class BackupEpisode {
  private static final Pattern VERSION = Pattern.compile("load version (\\d+)");

  /** Long enough for the command's JVM to start its transfers. */
  private static final int FAULT_DELAY_MILLIS = 3000;

  private BackupEpisode() {}

  static void injectFaults(FaultInjector injector)
      throws IOException, SQLException, InterruptedException, TimeoutException {
    VirtualCluster source = injector.getCluster();
    HistoryRecorder recorder = injector.getRecorder();
    String location = source.getBackupLocation();
    long startMicros = recorder.getMicros();
    String output =
        runWithKills(
            injector,
            List.of(injector.sampleHost(STORAGE), injector.getLeader()),
            source,
            "backup",
            "create",
            location,
            "--node-rate=2");
    long endMicros = recorder.getMicros();
    Matcher version = VERSION.matcher(output);
    if (!version.find()) {
      throw new IOException("backup create printed no load version: " + output);
    }
    VirtualCluster target = source.createRestoreTarget();
    try {
      target.startAllHosts();
      runWithKills(
          injector,
          injector.sampleElements(target.listHosts(STORAGE), 1),
          target,
          "backup",
          "restore",
          location);
      recorder.recordRestoredTables(
          target.listUrls().getFirst(), Long.parseLong(version.group(1)), startMicros, endMicros);
    } finally {
      VirtualHost.killProcesses(target.listHosts());
    }
  }

  /** Returns the command's output. */
  private static String runWithKills(
      FaultInjector injector, List<VirtualHost> hosts, VirtualCluster cluster, String... command)
      throws IOException, SQLException, InterruptedException {
    CompletableFuture<String> output = new CompletableFuture<>();
    Workers.runTasks(
        2,
        2,
        index -> {
          if (index == 0) {
            output.complete(cluster.runCommand(command));
          } else {
            Thread.sleep(FAULT_DELAY_MILLIS);
            injector.killHosts(hosts);
            if (!output.isDone()) {
              injector.recordFault("interrupt backup " + command[1]);
            }
          }
        });
    return output.join();
  }
}
