package dev.skipline.benchmark.fault;

import dev.skipline.benchmark.BenchmarkMain;
import dev.skipline.benchmark.history.EventTable;
import dev.skipline.benchmark.history.HistoryEntry;
import dev.skipline.benchmark.history.HistoryFile;
import dev.skipline.benchmark.history.HistoryRecorder;
import dev.skipline.benchmark.history.RecordingOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Records traffic while it injects faults into a cluster of its own, then checks the history. */
@Command(
    name = "faults",
    description =
        "Injects faults into a private cluster under traffic and checks every reply. Needs Linux with iproute2, nftables and faketime.")
public final class FaultsCommand implements Callable<Integer> {
  private static final String SANDBOX_PROPERTY = "skipline.faults.sandboxed";

  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      required = true,
      description = "Receives the history, the logs and the disk snapshots.")
  private Path outputDirectory;

  @Mixin private RecordingOptions options;
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      defaultValue = "1",
      description = "Each round runs every scenario once, in random order.")
  private int roundCount;

  @Option(
      names = "--scenarios",
      paramLabel = "NAME",
      split = ",",
      description = "The scenarios to run.")
  private List<Scenario> scenarios = new ArrayList<>(List.of(Scenario.values()));

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    if (!Boolean.getBoolean(SANDBOX_PROPERTY)) {
      return runInSandbox();
    }
    // Fails if libfaketime is absent; preloading it would only print a warning.
    Subprocesses.runProgram("faketime", "-f", "+1", "true");
    Path directory = Files.createDirectories(outputDirectory).toAbsolutePath();
    Path historyFile = directory.resolve("history.jsonl");
    VirtualCluster cluster = new VirtualCluster(directory, clusterOptions);
    EventTable table = options.createTable("events");
    try (HistoryFile history = new HistoryFile(historyFile, table)) {
      cluster.startAllHosts();
      HistoryRecorder recorder = new HistoryRecorder(cluster.listUrls(), table, history, options);
      recorder.recordDuring(
          _ -> runRounds(cluster, history, recorder),
          _ -> recorder.cycleLearning(),
          recorder::runReports);

      try {
        cluster.awaitZoneSpread();
      } catch (TimeoutException failure) {
        history.appendViolation("placement: " + failure.getMessage());
      }
      try {
        cluster.awaitGarbageCollection();
      } catch (TimeoutException failure) {
        history.appendViolation("garbage collection: " + failure.getMessage());
      }
    } catch (TimeoutException failure) {
      throw new IOException("the cluster did not start: " + failure.getMessage(), failure);
    } finally {
      VirtualHost.killProcesses(cluster.listHosts());
    }
    return options.getCheck().checkFile(historyFile);
  }

  /** Reruns this command in new namespaces; its exit removes every process, mount and link. */
  private int runInSandbox() throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "setpriv",
                "--pdeathsig=KILL",
                "unshare",
                "--map-root-user",
                "--net",
                "--mount",
                "--pid",
                "--mount-proc",
                "--kill-child"));
    command.addAll(
        JavaCommands.buildCommand(
            List.of("-Xmx3g", "-XX:-UsePerfData", "-D" + SANDBOX_PROPERTY + "=true"),
            BenchmarkMain.class));
    command.addAll(commandSpec.root().commandLine().getParseResult().originalArgs());
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  private void runRounds(VirtualCluster cluster, HistoryFile history, HistoryRecorder recorder)
      throws IOException, SQLException, InterruptedException {
    SplittableRandom random = new SplittableRandom(options.getSeed());
    for (int round = 0; round < roundCount; round++) {
      Thread.sleep(Duration.ofSeconds(3));
      // Rollbacks during the round restore these.
      for (VirtualHost host : cluster.listHosts()) {
        FaultInjector.takeSnapshot(host);
      }
      cluster.backUpCatalog();
      Collections.shuffle(scenarios, random);
      for (Scenario scenario : scenarios) {
        FaultInjector injector = new FaultInjector(cluster, recorder, random.split());
        try {
          runEpisode(scenario, injector, history);
        } catch (TimeoutException failure) {
          history.appendViolation(
              "recovery: after " + injector.listFaults() + ", " + failure.getMessage());
          return;
        }
      }
    }
  }

  private static void runEpisode(Scenario scenario, FaultInjector injector, HistoryFile history)
      throws IOException, SQLException, InterruptedException, TimeoutException {
    // The episode starts early, so that it includes the queries that are running at the injection.
    long startMicros = history.getMicros();
    Thread.sleep(Duration.ofSeconds(1));
    scenario.injectFaults(injector);
    injector.runTraffic();
    injector.removeFaults();
    for (VirtualHost host : injector.getCluster().listHosts()) {
      if (host.hasCrashed()) {
        history.appendViolation("recovery: " + host + " exited during " + injector.listFaults());
      }
    }
    long endMicros = history.getMicros();
    injector.getCluster().startAllHosts();
    history.appendEntry(
        new HistoryEntry.Episode(
            startMicros,
            endMicros,
            history.getMicros(),
            scenario.toString(),
            injector.listFaults(),
            scenario.requiresAvailability(),
            injector.listDisconnectedBrokers()));
    System.out.printf(
        "%6.0f s %s %s: recovered in %.1f s%n",
        startMicros / 1e6,
        scenario,
        injector.listFaults(),
        (history.getMicros() - endMicros) / 1e6);
  }
}
