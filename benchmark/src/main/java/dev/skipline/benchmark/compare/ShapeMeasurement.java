package dev.skipline.benchmark.compare;

import com.google.common.math.Quantiles;
import dev.skipline.benchmark.shape.Shape;
import dev.skipline.benchmark.verify.TextAnswers;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One engine's answers to a shape, and its CPU time.
 *
 * @param cpuMillis the mean per query in each run
 * @param error if not null, the engine failed and the lists are incomplete
 */
record ShapeMeasurement(
    List<List<List<@Nullable String>>> answers, List<Double> cpuMillis, @Nullable String error) {
  /** The operating system reports CPU time in steps of 10 ms, so a run repeats cheap queries. */
  private static final double MIN_RUN_CPU_SECONDS = 0.2;

  private static final long MAX_REPETITION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Runs {@code statements} once, unmeasured, which also warms the engine up. */
  static ShapeMeasurement collectAnswers(Engine engine, List<String> statements)
      throws IOException, InterruptedException {
    List<List<List<@Nullable String>>> answers = new ArrayList<>();
    try {
      for (String sql : statements) {
        answers.add(engine.executeQuery(sql, false));
      }
      return new ShapeMeasurement(answers, List.of(), null);
    } catch (SQLException failure) {
      return ofFailure(failure);
    }
  }

  /** Returns this measurement with one more timed run of {@code statements}. */
  ShapeMeasurement addRun(Engine engine, List<String> statements)
      throws IOException, InterruptedException {
    if (error != null) {
      return this;
    }
    long startNanos = System.nanoTime();
    double initialCpuSeconds = engine.getCpuSeconds();
    double cpuSeconds = 0;
    int queryCount = 0;
    try {
      do {
        for (String sql : statements) {
          engine.executeQuery(sql, false);
        }
        queryCount += statements.size();
        cpuSeconds = engine.getCpuSeconds() - initialCpuSeconds;
      } while (cpuSeconds == 0
          || (cpuSeconds < MIN_RUN_CPU_SECONDS
              && System.nanoTime() - startNanos < MAX_REPETITION_NANOS));
    } catch (SQLException failure) {
      return ofFailure(failure);
    }
    List<Double> runs = new ArrayList<>(cpuMillis);
    runs.add(1000 * cpuSeconds / queryCount);
    return new ShapeMeasurement(answers, runs, null);
  }

  /** NaN if there was no timed run. */
  double computeMedianMillis() {
    return cpuMillis.isEmpty() ? Double.NaN : Quantiles.median().compute(cpuMillis);
  }

  /** Describes the first difference of {@code actual} from these answers. */
  Optional<String> findDifference(Shape shape, ShapeMeasurement actual) {
    for (int index = 0; index < answers.size(); index++) {
      Optional<String> difference =
          TextAnswers.findDifference(
              answers.get(index),
              actual.answers.get(index),
              shape.queries().get(index).isOrdered());
      if (difference.isPresent()) {
        return Optional.of("query " + index + ", " + difference.get());
      }
    }
    return Optional.empty();
  }

  private static ShapeMeasurement ofFailure(SQLException failure) {
    String state = failure.getSQLState() == null ? "" : failure.getSQLState() + " ";
    String message = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return new ShapeMeasurement(List.of(), List.of(), state + message);
  }
}
