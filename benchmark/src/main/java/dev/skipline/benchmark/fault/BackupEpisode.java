package dev.skipline.benchmark.fault;

import static dev.skipline.server.node.Role.STORAGE;

import dev.skipline.benchmark.history.HistoryRecorder;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Backs up the cluster and restores its event table as a copy, each while nodes fail. Both must
 * succeed, and the checker treats a query of the copy as one that ran during the backup.
 */
final class BackupEpisode {
  private static final Pattern VERSION = Pattern.compile("has load version (\\d+)");

  private BackupEpisode() {}

  static void injectFaults(FaultInjector injector)
      throws IOException, SQLException, InterruptedException {
    VirtualCluster cluster = injector.getCluster();
    HistoryRecorder recorder = injector.getRecorder();
    List<VirtualHost> hosts = injector.sampleHosts(STORAGE, 2);
    String table = recorder.getTableName();
    String copy = table + "_copy";

    long startMicros = recorder.getMicros();
    injector.recordFault("back up");
    FutureTask<String> backup = startCommand(cluster, "create", "--node-rate=0.2");
    injector.runTraffic();
    injector.killHosts(List.of(hosts.getFirst(), injector.getLeader()));
    String output = awaitOutput(backup);
    long endMicros = recorder.getMicros();
    Matcher version = VERSION.matcher(output);
    if (!version.find()) {
      throw new IOException("the backup printed no version: " + output);
    }

    injector.recordFault("restore");
    FutureTask<String> restore =
        startCommand(cluster, "restore", "--table=" + table, "--as=" + copy);
    injector.runTraffic();
    injector.pauseHost(hosts.getLast());
    awaitOutput(restore);
    recorder.recordCopy(copy, Long.parseLong(version.group(1)), startMicros, endMicros);
    cluster.runBackupCommand("verify");
  }

  private static FutureTask<String> startCommand(
      VirtualCluster cluster, String subcommand, String... options) {
    FutureTask<String> task = new FutureTask<>(() -> cluster.runBackupCommand(subcommand, options));
    Thread.startVirtualThread(task);
    return task;
  }

  private static String awaitOutput(FutureTask<String> command)
      throws IOException, InterruptedException {
    try {
      return command.get();
    } catch (ExecutionException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
