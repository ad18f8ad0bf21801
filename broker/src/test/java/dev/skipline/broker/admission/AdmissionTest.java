package dev.skipline.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long SECOND = 1_000_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long MEMORY_BYTES = 30L << 30;
  private static final ClusterLoad IDLE = new ClusterLoad(12, 48, MEMORY_BYTES, 0.5, 0);
  private static final ClusterLoad SATURATED = new ClusterLoad(12, 48, MEMORY_BYTES, 1, 0);
  private static final WorkCost ALL_MEMORY = new WorkCost(0, 0, MEMORY_BYTES, 0);
  private static final WorkCost SHORT_SCAN = new WorkCost(SECOND / 100, 0, 0, 0);
  private static final WorkCost LONG_SCAN = new WorkCost(10 * SECOND, 0, 0, 0);
  private static final TaskUsage LONG_CPU_WAIT =
      new TaskUsage(0, 0, 0, 0, 0, 0, 0, 0, 60 * SECOND, 0);

  private volatile ClusterLoad load = SATURATED;

  private final Admission admission =
      new Admission(
          new Admission.LoadSource() {
            @Override
            public ClusterLoad getLoad() {
              return load;
            }

            @Override
            public void refreshLoad() {}
          },
          new CpuScheduler(1));

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).extracting("state").isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
  }

  private static QueryContext createContext(long timeoutMillis) {
    return new QueryContext(
        true, true, new MemoryBudget("query", 1, null), timeoutMillis, WorkloadGroup.DEFAULT);
  }

  private QueryContext startStatement(WorkCost cost) {
    QueryContext context = createContext(0);
    var _ = admission.acquirePermit(context, cost);
    return context;
  }

  @Test
  void noScanWaitsForCoresOrDisks() {
    for (int index = 0; index < 1000; index++) {
      QueryContext context = startStatement(new WorkCost(10 * SECOND, 10 * SECOND, 0, 0));
      assertThat(context.createTaskContext().expectedNanos()).isEqualTo(10 * SECOND);
    }
    assertThat(admission.countWaiters()).isZero();
  }

  @Test
  void overloadRefusesLongStatementsOnlyWhileTheirResourceIsSaturated()
      throws InterruptedException {
    QueryContext first = startStatement(LONG_SCAN);
    QueryContext export = startStatement(LONG_SCAN);
    export.markRowsReturned();
    Thread.sleep(2100);
    QueryContext last = startStatement(LONG_SCAN);
    first.recordUsage(LONG_CPU_WAIT);
    first.checkCancellation();
    last.recordUsage(LONG_CPU_WAIT);
    assertRefused(last::checkCancellation);
    export.recordUsage(LONG_CPU_WAIT);
    export.checkCancellation();

    assertRefused(() -> startStatement(new WorkCost(1000 * SECOND, 0, 0, 0)));
    startStatement(SHORT_SCAN);
    startStatement(new WorkCost(0, 1000 * SECOND, 0, 0));
    load = IDLE;
    startStatement(new WorkCost(1000 * SECOND, 0, 0, 0));
    first.recordUsage(LONG_CPU_WAIT);
    first.checkCancellation();
  }

  @Test
  void statementThatWouldTimeOutIsRefusedAtOnceOnBusyNodes() {
    assertRefused(() -> admission.acquirePermit(createContext(500), LONG_SCAN));
    admission.acquirePermit(createContext(60_000), LONG_SCAN).close();
    load = IDLE;
    admission.acquirePermit(createContext(500), LONG_SCAN).close();
  }

  @Test
  void holderOfAPermitNeverWaitsAndCanceledWaiterLeaves() {
    QueryContext holder = createContext(0);
    Permit first = admission.acquirePermit(holder, ALL_MEMORY);
    QueryContext canceledContext = createContext(0);
    var canceled = acquireAsync(canceledContext);
    var waiter = acquireAsync(createContext(0));
    admission.acquirePermit(holder, ALL_MEMORY).close();
    canceledContext.cancel(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
    assertThat(canceled).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("canceled");
    assertThat(waiter).isNotDone();
    first.close();
    assertThat(waiter).succeedsWithin(TIMEOUT);
  }

  private CompletableFuture<Permit> acquireAsync(QueryContext context) {
    return CompletableFuture.supplyAsync(
        () -> admission.acquirePermit(context, ALL_MEMORY), Thread.ofPlatform().daemon()::start);
  }
}
