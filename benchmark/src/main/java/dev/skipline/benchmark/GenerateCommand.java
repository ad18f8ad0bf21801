package dev.skipline.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DatasetOptions;
import dev.skipline.benchmark.data.DimensionTable;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.data.LoadFile;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.driver.BrokerOptions;
import dev.skipline.benchmark.driver.DatasetLoader;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.cli.client.ConnectionUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "generate",
    description =
        "Generates hourly loads of synthetic call records: one file each, or many if --rows-per-load exceeds 10 million.")
final class GenerateCommand implements Callable<Integer> {
  @Mixin private DatasetOptions datasetOptions;

  @Option(
      names = "--loads",
      paramLabel = "N",
      defaultValue = "24",
      description = "The number of hourly loads.")
  private int loadCount;

  @Option(
      names = "--first-load",
      paramLabel = "N",
      defaultValue = "0",
      description = "The index of the first load.")
  private int firstLoad;

  @Option(
      names = "--shard",
      paramLabel = "I",
      defaultValue = "0",
      description = "Generates only the loads whose index is I modulo --shards.")
  private int shardIndex;

  @Option(
      names = "--shards",
      paramLabel = "N",
      defaultValue = "1",
      description = "The number of machines that divide the loads.")
  private int shardCount;

  @Option(
      names = "--split-loads",
      description =
          "Makes the --shards machines divide the files of every load, instead of the loads.")
  private boolean splitsLoads;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "The number of files in progress at once. Default: one per core, at most 8 for single-file loads.")
  private @Nullable Integer requestedThreadCount;

  @Option(names = "--format", defaultValue = "parquet", description = "parquet (zstd) or csv.")
  private LoadFileFormat format;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Receives the files and schema.sql. With --load, holds the temporary files.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--create-schema",
      description = "First creates the table, index and rollups on the cluster.")
  private boolean createsSchema;

  @Option(
      names = "--minimal-schema",
      description = "Declares only time_column and cluster_by: no index and no rollup.")
  private boolean hasMinimalSchema;

  @Option(
      names = "--dimension-tables",
      description =
          "Also generates the tables of towers, handsets and subscribers, which all mixes but the reference mix join.")
  private boolean generatesDimensionTables;

  @Option(
      names = "--load",
      description = "Loads each file into the cluster and deletes it. Safe to repeat.")
  private boolean loadsFiles;

  @Mixin private BrokerOptions brokers;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        loadCount >= 0 && firstLoad >= 0, "--loads and --first-load must not be negative");
    checkArgument(
        shardIndex >= 0 && shardIndex < shardCount,
        "--shard must be at least 0 and less than --shards");
    checkArgument(
        loadsFiles || outputDirectory != null || (loadCount == 0 && !generatesDimensionTables),
        "pass --output-directory or --load");
    Path directory =
        outputDirectory == null
            ? Files.createTempDirectory("skipline-generate-")
            : Files.createDirectories(outputDirectory);
    try {
      List<ConnectionUrl> urls = createsSchema || loadsFiles ? brokers.getUrls() : List.of();
      generateLoads(
          new DatasetLoader(
              datasetOptions.getDataset(), urls, brokers.getTable(), format, directory));
    } finally {
      if (outputDirectory == null) {
        Files.delete(directory);
      }
    }
    return 0;
  }

  /** Creates or writes the schema, and the dimension tables if requested. */
  private void generateSchema(DatasetLoader loader)
      throws IOException, SQLException, InterruptedException {
    List<String> fullSchema = CallSchema.renderDdl(loader.dataset(), loader.table());
    List<String> statements =
        new ArrayList<>(hasMinimalSchema ? fullSchema.subList(0, 1) : fullSchema);
    List<GeneratedTable> dimensions =
        Stream.of(DimensionTable.values())
            .filter(_ -> generatesDimensionTables)
            .map(table -> table.createTable(loader.dataset(), loader.table()))
            .toList();
    dimensions.forEach(table -> statements.add(CallSchema.renderCreateTable(table)));
    if (createsSchema) {
      loader.executeStatements(statements);
    }
    if (!loadsFiles && outputDirectory != null) {
      Files.writeString(
          outputDirectory.resolve("schema.sql"), String.join(";\n", statements) + ";\n");
    }
    for (GeneratedTable table : dimensions) {
      Path file = table.writeFile(loader.directory());
      if (loadsFiles) {
        try {
          loader.loadTable(table, file);
        } finally {
          Files.delete(file);
        }
      }
    }
  }

  private void generateLoads(DatasetLoader loader)
      throws IOException, SQLException, InterruptedException {
    Dataset dataset = loader.dataset();
    generateSchema(loader);
    int[] loadIndexes =
        IntStream.range(firstLoad, firstLoad + loadCount)
            .filter(index -> splitsLoads || index % shardCount == shardIndex)
            .toArray();
    int fileShardIndex = splitsLoads ? shardIndex : 0;
    int fileShardCount = splitsLoads ? shardCount : 1;
    boolean hasManyFiles =
        LoadFile.listFiles(dataset, firstLoad, fileShardIndex, fileShardCount).size() > 1;
    int coreCount = Runtime.getRuntime().availableProcessors();
    int threadCount =
        Objects.requireNonNullElse(
            requestedThreadCount, hasManyFiles ? coreCount : Math.min(8, coreCount));
    // A second large load keeps the cores busy while the cluster builds the first one's segments.
    int concurrentLoadCount =
        hasManyFiles ? Math.min(threadCount, loadsFiles ? 2 : 1) : threadCount;
    long startNanos = System.nanoTime();
    AtomicInteger completedCount = new AtomicInteger();
    AtomicLong rowCount = new AtomicLong();
    Workers.runTasks(
        concurrentLoadCount,
        loadIndexes.length,
        index -> {
          List<LoadFile> files =
              LoadFile.listFiles(dataset, loadIndexes[index], fileShardIndex, fileShardCount);
          if (loadsFiles) {
            loader.generateAndLoad(loadIndexes[index], fileShardIndex, fileShardCount, threadCount);
          } else {
            Workers.runTasks(
                Math.min(threadCount, files.size()),
                files.size(),
                file -> format.writeFile(files.get(file), loader.table(), loader.directory()));
          }
          files.forEach(file -> rowCount.addAndGet(file.countRows()));
          int completed = completedCount.incrementAndGet();
          if (completed % Math.ceilDiv(loadIndexes.length, 10) == 0) {
            System.err.printf("%d of %d loads%n", completed, loadIndexes.length);
          }
        });
    System.out.printf(
        "%s %,d rows in %d loads in %.1f s%n",
        loadsFiles ? "Loaded" : "Generated",
        rowCount.get(),
        loadIndexes.length,
        (System.nanoTime() - startNanos) / 1e9);
  }
}
