package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.admission.ClusterLoad;
import dev.skipline.broker.admission.WorkCost;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.Overload;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.QueryContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A broker's admission, given the reports of a node that short statements alone overload. */
class ColdStartAdmissionTest {
  private static final long SECOND = 1_000_000_000;
  private static final int CONNECTION_COUNT = 2200;
  private static final Overload OVERLOAD =
      new Overload(20 * SECOND, 0.2 * SECOND, Map.of(WorkloadGroup.DEFAULT.name(), SECOND));

  private final Admission admission =
      new Admission(
          new Admission.LoadSource() {
            @Override
            public ClusterLoad getLoad() {
              return new ClusterLoad(1, 4, 1L << 30, List.of(OVERLOAD), List.of());
            }

            @Override
            public void refreshLoad() {}
          },
          new CpuScheduler(1));

  private static QueryContext createContext() {
    return new QueryContext(
        true, true, new MemoryBudget("query", 1, null), 0, WorkloadGroup.DEFAULT);
  }

  private QueryContext startLookup() {
    QueryContext context = createContext();
    context.recordScannedDays(1);
    var _ = admission.acquirePermit(context, new WorkCost(SECOND / 10, 0, 0, 0));
    return context;
  }

  @Test
  @ExpectedFailure("V37")
  void starvedLookupsLeaveAConnectionForCheaperStatements() {
    List<QueryContext> lookups =
        Stream.generate(this::startLookup).limit(CONNECTION_COUNT).toList();
    WorkCost longScan = new WorkCost(10 * SECOND, 0, 0, 0);
    if (catchThrowable(() -> admission.acquirePermit(createContext(), longScan)) == null) {
      throw new IllegalStateException("the overload did not refuse a long arrival");
    }
    TaskUsage starvation = new TaskUsage(0, 0, 0, 0, 0, 0, 0, 0, 15 * SECOND, 0, 0, 0);
    long waitingCount =
        lookups.stream()
            .filter(lookup -> catchThrowable(() -> lookup.recordUsage(starvation)) == null)
            .count();
    assertThat(waitingCount).isLessThan(CONNECTION_COUNT);
  }
}
