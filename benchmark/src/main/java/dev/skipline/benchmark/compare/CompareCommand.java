package dev.skipline.benchmark.compare;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DatasetOptions;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.fault.Subprocesses;
import dev.skipline.server.local.ClusterOptions;
import dev.skipline.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Loads the same files into each engine and hands the engines to {@link Comparison}. */
@Command(
    name = "compare",
    description =
        "Runs Skipline, ClickHouse and DuckDB on the same files and queries. Needs Node.js and npm.")
public final class CompareCommand implements Callable<Integer> {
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

  @Mixin private Comparison comparison;

  /** The cost of loading an engine; its file also marks the engine's data as complete. */
  record LoadFigures(double seconds, double cpuSeconds, double compactionCpuSeconds) {}

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(loadCount > 0, "--loads must be positive");
    checkArgument(
        List.of("skipline", "clickhouse", "duckdb", "baseline").containsAll(engineNames),
        "--engines accepts skipline, clickhouse, duckdb and baseline: %s",
        engineNames);
    checkArgument(
        engineNames.contains("baseline") == (baselineLauncher != null),
        "--baseline-launcher and baseline in --engines require each other");
    Dataset dataset = datasetOptions.getDataset();
    Path directory =
        rootDirectory
            .toAbsolutePath()
            .resolve(
                "seed%d-%dx%dx%d-%s"
                    .formatted(
                        dataset.seed(),
                        loadCount,
                        dataset.rowsPerLoad(),
                        dataset.columnCount(),
                        dataset.startDate()));
    List<Path> files = generateFiles(dataset, directory.resolve("parquet"));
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
        Path engineDirectory = Files.createDirectories(directory.resolve(name));
        Path figuresFile = engineDirectory.resolve("load.json");
        if (!Files.exists(figuresFile)) {
          MoreFiles.deleteDirectoryContents(engineDirectory);
        }
        Engine engine = startEngine(name, dataset, engineDirectory);
        engines.put(name, engine);
        if (!Files.exists(figuresFile)) {
          JsonMapper.shared().writeValue(figuresFile, loadEngine(engine, files));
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
      return comparison.compareEngines(engines, dataset, loadCount) ? 0 : 1;
    } finally {
      for (Engine engine : engines.values()) {
        engine.close();
      }
    }
  }

  private List<Path> generateFiles(Dataset dataset, Path directory)
      throws IOException, SQLException, InterruptedException {
    if (!Files.exists(directory)) {
      Path incomplete = Files.createDirectories(directory.resolveSibling("incomplete"));
      Workers.runTasks(
          comparison.getClientCount(),
          loadCount,
          index -> LoadFileFormat.PARQUET.writeLoad(dataset, "calls", index, incomplete));
      Files.move(incomplete, directory);
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private Engine startEngine(String name, Dataset dataset, Path directory)
      throws IOException, SQLException, InterruptedException {
    int clientCount = comparison.getClientCount();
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

  private static LoadFigures loadEngine(Engine engine, List<Path> files)
      throws IOException, SQLException, InterruptedException {
    // This process is Skipline's load client, so its CPU time counts too.
    double initialCpuSeconds =
        engine.getCpuSeconds() + Engine.getCpuSeconds(ProcessHandle.current());
    long startNanos = System.nanoTime();
    engine.loadFiles(files);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double loadedCpuSeconds = engine.getCpuSeconds();
    double cpuSeconds =
        loadedCpuSeconds + Engine.getCpuSeconds(ProcessHandle.current()) - initialCpuSeconds;
    engine.finishCompaction();
    return new LoadFigures(seconds, cpuSeconds, engine.getCpuSeconds() - loadedCpuSeconds);
  }
}
