package dev.skipline.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.benchmark.catalog.CatalogBenchmark;
import dev.skipline.benchmark.compare.CompareCommand;
import dev.skipline.benchmark.compare.ShapesCommand;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DatasetOptions;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.benchmark.fault.FaultsCommand;
import dev.skipline.benchmark.history.HistoryCommand;
import dev.skipline.benchmark.mix.MixKind;
import dev.skipline.benchmark.mix.MixOptions;
import dev.skipline.benchmark.verify.DuckDbOracle;
import dev.skipline.benchmark.workload.Mix;
import dev.skipline.benchmark.workload.MixQuery;
import dev.skipline.cli.client.ConnectionUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The open-loop driver. The exit status is 1 after any error or wrong answer. */
@Command(
    name = "bench",
    description = "Runs a query mix against generated call records.",
    modelTransformer = BenchCommand.SubcommandNamesAsValues.class,
    subcommands = {
      AccessCommand.class,
      CatalogBenchmark.class,
      ColdCommand.class,
      CompareCommand.class,
      FaultsCommand.class,
      HistoryCommand.class,
      ShapesCommand.class
    })
public final class BenchCommand implements Callable<Integer> {
  @Mixin private BrokerOptions brokers;
  @Mixin private DatasetOptions datasetOptions;
  @Mixin private MixOptions mixOptions;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "600",
      split = ",",
      description =
          "Queries per second, open loop. 0 runs a closed loop of --clients. Several rates run in turn, with no pause.")
  private List<Double> rates = new ArrayList<>();

  @Option(
      names = "--connections",
      paramLabel = "N",
      defaultValue = "200",
      description = "Connections, used in rotation; production has 2200.")
  private int connectionCount;

  @Option(
      names = "--clients",
      paramLabel = "N",
      defaultValue = "8",
      description = "Concurrent queries in a closed loop.")
  private int clientCount;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description = "The measured interval.")
  private int durationSeconds;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description = "An unmeasured closed loop before it.")
  private int warmupSeconds;

  @Option(
      names = "--load-interval",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description = "Appends the next hourly load this often; 0 never does.")
  private int loadIntervalSeconds;

  @Option(
      names = "--incident",
      description = "Aims 80%% of the queries at the same 81 towers and the same hour.")
  private boolean isIncident;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A session setting, such as skipline.cache=off. Repeatable.")
  private List<String> settings = new ArrayList<>();

  @Option(
      names = "--query-seed",
      paramLabel = "N",
      description = "Determines the queries. Default: a new seed for each run.")
  private @Nullable Long querySeed;

  @Option(
      names = "--verify",
      paramLabel = "N",
      defaultValue = "100",
      description = "The number of answers to recompute after the run.")
  private int answerSampleCount;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description = "A query fails after waiting this long.")
  private int timeoutSeconds;

  @Option(names = "--by-template", description = "Reports each template instead of each class.")
  private boolean reportsTemplates;

  @Option(
      names = "--cpu-per-class",
      paramLabel = "SECONDS",
      defaultValue = "0",
      description = "Then runs each class alone for this long and reports its CPU per query.")
  private int classSeconds;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Writes each query's time, latency and SQLSTATE as CSV.")
  private @Nullable Path timelineFile;

  /** Lets {@code --mix} take the value {@code history}, which is also a subcommand. */
  static final class SubcommandNamesAsValues implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      command.parser().allowSubcommandsAsOptionParameters(true);
      return command;
    }
  }

  @Command(name = "queries", description = "Prints queries of a mix without running them.")
  void printQueries(
      @Mixin DatasetOptions options,
      @Option(
              names = "--loads",
              paramLabel = "N",
              defaultValue = "24",
              description = "The number of loads in the table.")
          int loadCount,
      @Option(
              names = "--count",
              paramLabel = "N",
              defaultValue = "100",
              description = "The number of queries.")
          int queryCount,
      @Mixin MixOptions selectedMix,
      @Option(
              names = "--query-seed",
              paramLabel = "N",
              defaultValue = "1",
              description = "Determines the queries.")
          long seed) {
    checkArgument(loadCount > 0, "--loads must be positive");
    Mix mix = selectedMix.createMix(options.getDataset(), seed, OptionalInt.empty());
    for (int index = 0; index < queryCount; index++) {
      MixQuery query = mix.createMixQuery(index, loadCount);
      System.out.println(query.sql().renderForTable("calls") + "; -- " + query.getLabel());
    }
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(
        rates.stream().allMatch(rate -> rate >= 0)
            && durationSeconds > 0
            && loadIntervalSeconds >= 0,
        "--duration must be positive; --rate and --load-interval must not be negative");
    Dataset dataset = datasetOptions.getDataset();
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    List<ConnectionUrl> urls = brokers.getUrls();
    List<RunRecord> records = new ArrayList<>();
    Path directory = Files.createTempDirectory("skipline-bench-");
    try (ConnectionPool monitorConnection = new ConnectionPool(urls, 1, List.of(), timeout);
        ConnectionPool connections = new ConnectionPool(urls, connectionCount, settings, timeout)) {
      ClusterMonitor monitor = new ClusterMonitor(monitorConnection, dataset, brokers.getTable());
      int loadCount = monitor.observeCluster().loadCount();
      Mix workload =
          mixOptions.createMix(
              dataset,
              querySeed != null ? querySeed : System.currentTimeMillis(),
              isIncident ? OptionalInt.of(loadCount - 1) : OptionalInt.empty());
      if (mixOptions.getKind() != MixKind.REFERENCE) {
        monitor.checkDimensionTables();
        if (answerSampleCount > 0) {
          DuckDbOracle.checkDriver();
        }
      }
      List<String> labels = workload.listLabels(loadCount, reportsTemplates);
      System.out.printf(
          "The %s mix, query seed %d: %,d rows, %d columns, %d loads; %d connections to %d brokers; settings %s%n",
          isIncident ? "incident" : mixOptions.getKind(),
          workload.seed(),
          dataset.countRows(loadCount),
          dataset.columnCount(),
          loadCount,
          connectionCount,
          urls.size(),
          settings);

      WorkloadRunner runner =
          new WorkloadRunner(
              connections,
              monitor,
              new DatasetLoader(
                  dataset, urls, brokers.getTable(), LoadFileFormat.PARQUET, directory));
      RunRecord warmup = runner.runPlan(createClosedLoop(workload, warmupSeconds));
      new RunReport(warmup, System.out).printErrors();
      for (double rate : rates) {
        records.add(
            runner.runPlan(
                new WorkloadRunner.Plan(
                    workload,
                    Duration.ofSeconds(durationSeconds),
                    rate,
                    clientCount,
                    Duration.ofSeconds(loadIntervalSeconds),
                    answerSampleCount)));
        printReport(
            records.getLast(), StatementCosts.fetchCosts(monitorConnection, records.getLast()));
      }
      if (timelineFile != null) {
        RunReport.writeTimeline(records, timelineFile);
      }
      if (classSeconds > 0) {
        printCpuPerClass(runner, workload, labels);
      }
    } finally {
      Files.delete(directory);
    }
    boolean isSuccessful = true;
    for (RunRecord record : records) {
      isSuccessful &=
          verifyAnswers(dataset, record) && record.countSuccesses() == record.executions().size();
    }
    return isSuccessful ? 0 : 1;
  }

  private static boolean verifyAnswers(Dataset dataset, RunRecord record)
      throws IOException, SQLException, InterruptedException {
    List<String> wrongAnswers = SampleVerifier.findWrongAnswers(dataset, record);
    wrongAnswers.forEach(answer -> System.out.println("WRONG: " + answer));
    System.out.printf(
        "Verified %d sampled answers: %d wrong%n",
        record.answerSamples().size(), wrongAnswers.size());
    return wrongAnswers.isEmpty();
  }

  private void printReport(RunRecord record, StatementCosts costs) {
    RunReport report = new RunReport(record, System.out);
    report.printLatencies(
        reportsTemplates ? RunRecord.Execution::label : RunRecord.Execution::classLabel, costs);
    report.printSummary();
    report.printCpuBalance();
    costs.printCostliestQueries(System.out);
    report.printErrors();
  }

  private void printCpuPerClass(WorkloadRunner runner, Mix workload, List<String> labels)
      throws IOException, SQLException, InterruptedException {
    for (String label : labels) {
      RunRecord record =
          runner.runPlan(createClosedLoop(workload.selectLabel(label), classSeconds));
      System.out.printf(
          "%-34s %9.3f ms CPU/query over %d queries%n",
          label, record.getCpuMillisPerQuery(), record.countSuccesses());
      new RunReport(record, System.out).printErrors();
    }
  }

  private WorkloadRunner.Plan createClosedLoop(Mix workload, int seconds) {
    return new WorkloadRunner.Plan(
        workload, Duration.ofSeconds(seconds), 0, clientCount, Duration.ZERO, 0);
  }
}
