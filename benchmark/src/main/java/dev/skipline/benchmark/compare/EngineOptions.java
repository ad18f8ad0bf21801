package dev.skipline.benchmark.compare;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DatasetOptions;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.fault.Subprocesses;
import dev.skipline.cli.local.ClusterOptions;
import dev.skipline.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/**
 * The engines and the data of a comparison. Starts each engine and loads the same files into it.
 */
final class EngineOptions {
  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      required = true,
      description = "Holds the files and each engine's data, which later runs reuse.")
  private Path rootDirectory;

  @Mixin private DatasetOptions datasetOptions;

  @Option(
      names = "--loads",
      paramLabel = "N",
      defaultValue = "240",
      description = "The number of hourly loads.")
  private int loadCount;

  @Option(
      names = "--engines",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "skipline,clickhouse,duckdb",
      description = "The first is compared with the fastest of the others.")
  private List<String> engineNames;

  @Option(
      names = "--baseline-launcher",
      paramLabel = "FILE",
      description = "The bin/skipline of another release, which runs as the engine \"baseline\".")
  private @Nullable Path baselineLauncher;

  @Option(
      names = "--storage-nodes",
      paramLabel = "N",
      defaultValue = "1",
      description = "Skipline's storage processes; one keeps one replica, like the peers.")
  private int storageNodeCount;

  @Option(
      names = "--jvm-option",
      paramLabel = "[ROLE:]FLAG",
      description = "A JVM flag for Skipline's nodes. Repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  /** The cost of loading an engine; its file also marks the engine's data as complete. */
  record LoadFigures(double seconds, double cpuSeconds, double compactionCpuSeconds) {}

  @FunctionalInterface
  interface Comparer {
    /** Returns whether the comparison of {@code engines}, keyed by name, succeeded. */
    boolean compareEngines(Map<String, Engine> engines)
        throws IOException, SQLException, InterruptedException;
  }

  Dataset getDataset() {
    return datasetOptions.getDataset();
  }

  int getLoadCount() {
    return loadCount;
  }

  /** Returns the directory of the data set's files and engines. */
  Path getDatasetDirectory() {
    Dataset dataset = getDataset();
    return rootDirectory
        .toAbsolutePath()
        .resolve(
            "seed%d-%dx%dx%d-%s"
                .formatted(
                    dataset.seed(),
                    loadCount,
                    dataset.rowsPerLoad(),
                    dataset.columnCount(),
                    dataset.startDate()));
  }

  Path getEngineDirectory(String engineName, Engine.Design design) {
    return getDatasetDirectory()
        .resolve(engineName + (design == Engine.Design.MINIMAL ? "-minimal" : ""));
  }

  /** Runs {@code comparer} on the loaded engines, stops them, and returns the exit status. */
  int runComparison(Engine.Design design, int clientCount, Comparer comparer)
      throws IOException, SQLException, InterruptedException {
    checkArgument(loadCount > 0, "--loads must be positive");
    checkArgument(
        List.of("skipline", "clickhouse", "duckdb", "baseline").containsAll(engineNames),
        "--engines accepts skipline, clickhouse, duckdb and baseline: %s",
        engineNames);
    checkArgument(
        engineNames.contains("baseline") == (baselineLauncher != null),
        "--baseline-launcher and baseline in --engines require each other");
    Dataset dataset = getDataset();
    List<Path> files =
        generateFiles(dataset, getDatasetDirectory().resolve("parquet"), clientCount);
    double rowCount = (double) dataset.countRows(loadCount);
    System.out.printf(
        "%,.0f rows, %d columns, %d loads; zstd Parquet: %.1f bytes/row%n",
        rowCount,
        dataset.columnCount(),
        loadCount,
        (double) files.stream().mapToLong(file -> file.toFile().length()).sum() / rowCount);
    Map<String, Engine> engines = new LinkedHashMap<>();
    try {
      for (String name : engineNames) {
        Path engineDirectory = Files.createDirectories(getEngineDirectory(name, design));
        Path figuresFile = engineDirectory.resolve("load.json");
        if (!Files.exists(figuresFile)) {
          MoreFiles.deleteDirectoryContents(engineDirectory);
        }
        Engine engine = startEngine(name, dataset, engineDirectory, clientCount);
        engines.put(name, engine);
        if (!Files.exists(figuresFile)) {
          JsonMapper.shared().writeValue(figuresFile, loadEngine(engine, files, design));
        }
        LoadFigures figures = JsonMapper.shared().readValue(figuresFile, LoadFigures.class);
        System.out.printf(
            "%-10s loaded in %.0f s: %,.0f rows per core-second, %,.0f with all compaction; %.1f bytes/row in one replica%n",
            name,
            figures.seconds(),
            rowCount / figures.cpuSeconds(),
            rowCount / (figures.cpuSeconds() + figures.compactionCpuSeconds()),
            (double) engine.getStoredBytes() / rowCount);
      }
      return comparer.compareEngines(engines) ? 0 : 1;
    } finally {
      for (Engine engine : engines.values()) {
        engine.close();
      }
    }
  }

  private List<Path> generateFiles(Dataset dataset, Path directory, int threadCount)
      throws IOException, SQLException, InterruptedException {
    if (!Files.exists(directory)) {
      Path incomplete = Files.createDirectories(directory.resolveSibling("incomplete"));
      Workers.runTasks(
          threadCount,
          loadCount,
          index -> LoadFileFormat.PARQUET.writeLoad(dataset, "calls", index, incomplete));
      Files.move(incomplete, directory);
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private Engine startEngine(String name, Dataset dataset, Path directory, int clientCount)
      throws IOException, SQLException, InterruptedException {
    if (name.equals("skipline")) {
      LocalCluster cluster =
          LocalCluster.configure(
              directory, new ClusterOptions(storageNodeCount, 1, 0, 0, jvmOptions, List.of()));
      cluster.start();
      return new SkiplineEngine(dataset, cluster, clientCount);
    }
    if (name.equals("baseline")) {
      List<Object> command =
          new ArrayList<>(
              List.of(
                  requireNonNull(baselineLauncher),
                  "cluster",
                  "start",
                  "--data-directory",
                  directory,
                  "--storage-nodes",
                  storageNodeCount));
      jvmOptions.forEach(option -> command.add("--jvm-option=" + option));
      Subprocesses.runProgram(command.toArray());
      return new SkiplineEngine(dataset, LocalCluster.open(directory), clientCount);
    }
    PeerProcess process =
        new PeerProcess(name, directory, rootDirectory.resolve("packages"), clientCount);
    return name.equals("clickhouse")
        ? new ClickHouseEngine(dataset, process, clientCount)
        : new DuckDbEngine(dataset, process, clientCount);
  }

  private static LoadFigures loadEngine(Engine engine, List<Path> files, Engine.Design design)
      throws IOException, SQLException, InterruptedException {
    // This process is Skipline's load client, so its CPU time counts too.
    double initialCpuSeconds =
        engine.getCpuSeconds() + Engine.getCpuSeconds(ProcessHandle.current());
    long startNanos = System.nanoTime();
    engine.loadFiles(files, design);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double loadedCpuSeconds = engine.getCpuSeconds();
    double cpuSeconds =
        loadedCpuSeconds + Engine.getCpuSeconds(ProcessHandle.current()) - initialCpuSeconds;
    engine.finishCompaction();
    return new LoadFigures(seconds, cpuSeconds, engine.getCpuSeconds() - loadedCpuSeconds);
  }
}
