package dev.skipline.benchmark.driver;

import dev.skipline.benchmark.workload.MixQuery;
import dev.skipline.benchmark.workload.QueryClass;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Everything that the driver observed in one measurement interval. Times are System.nanoTime. */
record RunRecord(
    long startNanos,
    long endNanos,
    Queue<Execution> executions,
    List<ClusterMonitor.Observation> observations,
    List<Commit> commits,
    Queue<AnswerSample> answerSamples) {
  RunRecord(long startNanos, long endNanos) {
    this(
        startNanos,
        endNanos,
        new ConcurrentLinkedQueue<>(),
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>(),
        new ConcurrentLinkedQueue<>());
  }

  /** {@code statementKey} is the {@link StatementCosts#hashStatement} of the text as sent. */
  record Execution(
      QueryClass queryClass,
      String classLabel,
      String label,
      long sqlHash,
      long statementKey,
      long scheduledNanos,
      long endNanos,
      @Nullable String error,
      @Nullable ScanFigures figures) {
    /** An error misses every latency limit. */
    double getLatencyMillis() {
      return error == null ? getElapsedMillis() : Double.POSITIVE_INFINITY;
    }

    double getElapsedMillis() {
      return (endNanos - scheduledNanos) / 1e6;
    }

    /** Returns the first word of the error, normally its SQLSTATE; empty after a success. */
    String getErrorCode() {
      return error == null ? "" : error.split("\\s", 2)[0];
    }
  }

  record Commit(long startNanos, long acknowledgedNanos) {}

  /** A reply, and the number of loads known to be committed before the query was sent. */
  record AnswerSample(
      MixQuery query,
      String sql,
      int minimumLoadCount,
      long endNanos,
      List<List<@Nullable String>> rows) {}

  double getSeconds() {
    return (endNanos - startNanos) / 1e9;
  }

  long countSuccesses() {
    return executions.stream().filter(execution -> execution.error() == null).count();
  }

  double getCpuMillisPerQuery() {
    return 1000
        * observations.getLast().getTotalCpuSecondsSince(observations.getFirst())
        / (double) countSuccesses();
  }
}
