package dev.skipline.server.session;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the statements and errors of a broker's PostgreSQL and HTTP clients. */
public final class StatementMetrics {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatementMetrics.class);

  private final Histogram durations;
  private final Counter errors;

  public StatementMetrics(PrometheusRegistry registry) {
    durations =
        Histogram.builder()
            .name("skipline_statement_duration_seconds")
            .help("Time from the start of a successful statement to its last row")
            .classicOnly()
            .classicExponentialUpperBounds(0.0005, 2, 18)
            .withoutExemplars()
            .register(registry);
    errors =
        Counter.builder()
            .name("skipline_errors_total")
            .help("Errors reported to clients, failed logins included")
            .labelNames("sqlstate")
            .withoutExemplars()
            .register(registry);
  }

  public void recordSuccess(long startNanos) {
    durations.observe((System.nanoTime() - startNanos) * 1e-9);
  }

  /** Counts {@code failure}, logs it if it indicates a bug, and returns the client's error. */
  public SqlException recordFailure(Throwable failure) {
    SqlException error =
        failure instanceof StackOverflowError
            ? new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
            : SqlException.from(failure);
    // The load command receives this state for a rerun, which it reports as a success.
    if (error.getState() != SqlState.DUPLICATE_FILE) {
      errors.labelValues(error.getState().getCode()).inc();
    }
    if (error.getState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("Internal error", error);
    }
    return error;
  }
}
