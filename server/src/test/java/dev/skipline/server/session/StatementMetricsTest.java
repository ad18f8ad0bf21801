package dev.skipline.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.junit.jupiter.api.Test;

class StatementMetricsTest {
  @Test
  void skippedRerunIsNoError() {
    PrometheusRegistry registry = new PrometheusRegistry();
    StatementMetrics metrics = new StatementMetrics(registry);
    var _ = metrics.recordFailure(new SqlException(SqlState.DUPLICATE_FILE, "already loaded"));
    var _ = metrics.recordFailure(new SqlException(SqlState.CLUSTER_UNAVAILABLE, "no node"));
    assertThat(
            registry.scrape().stream()
                .flatMap(metric -> metric.getDataPoints().stream())
                .map(point -> point.getLabels().get("sqlstate")))
        .contains("58000")
        .doesNotContain("58P02");
  }
}
