package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CachedStatisticsTest extends SqlTestBase {
  @Test
  void cachedDistributedPlanReportsTableSize() throws Exception {
    executeSql("CREATE TABLE numbers (value integer)");
    cluster.copyCsv("numbers", "1\n2\n3\n");
    executeSql("SET skipline.distribution = always");
    String sql = "SELECT value, rank() OVER (PARTITION BY value % 2 ORDER BY value) FROM numbers";
    assertThat(explainAnalyze(sql).get("exchange_tasks").asLong()).isPositive();
    var cached = explainAnalyze(sql);
    assertThat(cached.get("exchange_tasks").asLong()).isZero();
    assertThat(cached.get("rows_total").asLong()).isEqualTo(3);
  }
}
