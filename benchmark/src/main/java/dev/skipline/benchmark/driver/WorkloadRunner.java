package dev.skipline.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.skipline.benchmark.workload.Mix;
import dev.skipline.benchmark.workload.MixQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Sends a workload to a cluster and records what happens. */
final class WorkloadRunner {
  /** One query in this many is sent as EXPLAIN ANALYZE, in place of its plain form. */
  private static final int EXPLAIN_PERIOD = 20;

  /**
   * Each interval has its own range of query indexes. Its queries thus repeat no earlier interval,
   * and do not depend on how many queries a closed loop before it completed.
   */
  private static final long INDEXES_PER_INTERVAL = 1L << 32;

  private final ConnectionPool connections;
  private final ClusterMonitor monitor;
  private final DatasetLoader loader;

  private final AtomicLong nextQueryIndex = new AtomicLong();
  private int intervalCount;

  /**
   * The settings of one interval.
   *
   * @param rate Poisson arrivals per second; 0 selects a closed loop of {@code clientCount} clients
   * @param loadInterval the time between loads; zero for none
   */
  record Plan(
      Mix workload,
      Duration duration,
      double rate,
      int clientCount,
      Duration loadInterval,
      int answerSampleCount) {}

  WorkloadRunner(ConnectionPool connections, ClusterMonitor monitor, DatasetLoader loader) {
    this.connections = connections;
    this.monitor = monitor;
    this.loader = loader;
  }

  /** Returns once every query scheduled within the plan's duration has ended. */
  RunRecord runPlan(Plan plan) throws IOException, SQLException, InterruptedException {
    nextQueryIndex.set(INDEXES_PER_INTERVAL * intervalCount++);
    ClusterMonitor.Observation initial = monitor.observeCluster();
    long startNanos = System.nanoTime();
    RunRecord record = new RunRecord(startNanos, startNanos + plan.duration().toNanos());
    record.observations().add(initial);
    List<Workers.Task> tasks =
        List.of(
            _ -> sendQueries(plan, record),
            _ -> pollCluster(record),
            _ -> commitLoads(plan, record));
    Workers.runTasks(tasks.size(), tasks.size(), index -> tasks.get(index).run(index));
    record.observations().add(monitor.observeCluster());
    return record;
  }

  private void sendQueries(Plan plan, RunRecord record)
      throws IOException, SQLException, InterruptedException {
    AtomicInteger sampleCount = new AtomicInteger();
    if (plan.rate() == 0) {
      Workers.runTasks(
          plan.clientCount(),
          plan.clientCount(),
          _ -> {
            for (long now = System.nanoTime(); now < record.endNanos(); now = System.nanoTime()) {
              executeQuery(plan, record, nextQueryIndex.getAndIncrement(), now, sampleCount);
            }
          });
      return;
    }
    SplittableRandom random = new SplittableRandom(plan.workload().seed());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long next = record.startNanos();
          next < record.endNanos();
          next += (long) (random.nextExponential() * 1e9 / plan.rate())) {
        long scheduledNanos = next;
        long queryIndex = nextQueryIndex.getAndIncrement();
        sleepUntil(scheduledNanos);
        executor.execute(() -> executeQuery(plan, record, queryIndex, scheduledNanos, sampleCount));
      }
    }
  }

  private void executeQuery(
      Plan plan,
      RunRecord record,
      long queryIndex,
      long scheduledNanos,
      AtomicInteger sampleCount) {
    int loadCount = monitor.getKnownLoadCount();
    MixQuery query = plan.workload().createMixQuery(queryIndex, loadCount);
    String sql = query.sql().renderForTable(loader.table());
    boolean isExplained = queryIndex % EXPLAIN_PERIOD == 0;
    // Samples are evenly spaced in time, and chosen before the outcome is known.
    double dueSampleCount =
        plan.answerSampleCount()
            * (double) (scheduledNanos - record.startNanos())
            / (double) plan.duration().toNanos();
    boolean isSampled =
        !isExplained
            && sampleCount.getAndUpdate(count -> count < dueSampleCount ? count + 1 : count)
                < dueSampleCount;
    String statement = isExplained ? ScanFigures.EXPLAIN_PREFIX + sql : sql;
    String error = null;
    ScanFigures figures = null;
    try {
      var rows = connections.executeSql(statement);
      if (isExplained) {
        figures = ScanFigures.parse(rows);
      } else if (isSampled) {
        record
            .answerSamples()
            .add(new RunRecord.AnswerSample(query, sql, loadCount, System.nanoTime(), rows));
      }
    } catch (SQLException failure) {
      error = failure.getSQLState() + " " + failure.getMessage() + "\n    " + sql;
    } catch (InterruptedException | RuntimeException failure) {
      error = failure + "\n    " + sql;
    }
    long sqlHash = Hashing.farmHashFingerprint64().hashString(sql, UTF_8).asLong();
    record
        .executions()
        .add(
            new RunRecord.Execution(
                query.queryClass(),
                query.getClassLabel(),
                query.getLabel(),
                sqlHash,
                StatementCosts.hashStatement(statement),
                scheduledNanos,
                System.nanoTime(),
                error,
                figures));
  }

  private void pollCluster(RunRecord record) throws InterruptedException {
    long interval = ClusterMonitor.POLL_INTERVAL.toNanos();
    for (long next = record.startNanos() + interval;
        next + interval <= record.endNanos();
        next += interval) {
      sleepUntil(next);
      try {
        record.observations().add(monitor.observeCluster());
      } catch (SQLException failure) {
        System.err.println("Cannot poll the cluster: " + failure.getMessage());
      }
    }
  }

  private void commitLoads(Plan plan, RunRecord record)
      throws IOException, SQLException, InterruptedException {
    long interval = plan.loadInterval().toNanos();
    if (interval == 0) {
      return;
    }
    for (long next = record.startNanos() + interval / 2;
        Math.max(next, System.nanoTime()) < record.endNanos();
        next += interval) {
      int loadIndex = monitor.getKnownLoadCount();
      Path file = loader.generateFile(loadIndex);
      try {
        sleepUntil(next);
        long startNanos = System.nanoTime();
        loader.loadFile(loadIndex, file);
        monitor.recordLoadCount(loadIndex + 1);
        record.commits().add(new RunRecord.Commit(startNanos, System.nanoTime()));
      } finally {
        Files.delete(file);
      }
    }
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(nanos - System.nanoTime()));
  }
}
