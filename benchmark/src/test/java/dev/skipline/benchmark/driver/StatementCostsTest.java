package dev.skipline.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.driver.RunRecord.Execution;
import dev.skipline.benchmark.driver.StatementCosts.Cost;
import dev.skipline.benchmark.workload.QueryClass;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementCostsTest {
  @Test
  void reportsTheShareOfTheCostliestPercent() {
    List<Cost> costs = new ArrayList<>(Collections.nCopies(198, createCost("lookup", 1)));
    costs.add(createCost("trend", 302));
    costs.add(createCost("join", 500));
    StatementCosts statementCosts = new StatementCosts(costs);
    var output = new ByteArrayOutputStream();
    statementCosts.printCostliestQueries(new PrintStream(output, true, UTF_8));
    assertThat(output.toString(UTF_8))
        .containsSubsequence(
            "5.00 ms/query",
            "took 80.2%",
            "50.0% in 1 queries of join",
            "30.2% in 1 queries of trend");
    assertThat(statementCosts.getMeanMillis(Execution::label, "lookup")).isEqualTo(1);
  }

  private static Cost createCost(String label, double cpuMillis) {
    return new Cost(
        new Execution(QueryClass.LONG, "long", label, 0, 0, 0, 0, null, null), cpuMillis);
  }
}
