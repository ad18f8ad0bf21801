package dev.skipline.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.Overload;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.ElapsedTime;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long SECOND = 1_000_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long MEMORY_BYTES = 30L << 30;
  private static final Overload OVERLOAD =
      new Overload(20 * SECOND, 0.2 * SECOND, Map.of(WorkloadGroup.DEFAULT.name(), SECOND));
  private static final ClusterLoad IDLE = createLoad(0, 0);
  private static final ClusterLoad OVERLOADED = createLoad(7, 0);
  private static final WorkCost ALL_MEMORY = new WorkCost(0, 0, MEMORY_BYTES, 0);
  private static final WorkCost SHORT_SCAN = new WorkCost(SECOND / 100, 0, 0, 0);
  private static final WorkCost LONG_SCAN = new WorkCost(10 * SECOND, 0, 0, 0);
  private static final WorkCost UNKNOWN_SCAN = new WorkCost(0, 0, 0, 0);
  private static final WorkCost LONG_COLD_SCAN = new WorkCost(0, 10 * SECOND, 0, 0);

  private volatile ClusterLoad load = IDLE;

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

  private static ClusterLoad createLoad(int cpuOverloadCount, int diskOverloadCount) {
    return new ClusterLoad(
        12,
        48,
        MEMORY_BYTES,
        Collections.nCopies(cpuOverloadCount, OVERLOAD),
        Collections.nCopies(diskOverloadCount, OVERLOAD));
  }

  /** Reports the further CPU time, prediction and wait of a statement that uses one node. */
  private static void reportUsage(
      QueryContext context, long usedNanos, long remainingNanos, long waitNanos) {
    context.getStatistics().addCount(Counter.STORAGE_CPU_NANOS, usedNanos);
    context.getStatistics().addRemainingCpuNanos(remainingNanos);
    context.recordUsage(
        new TaskUsage(usedNanos, 0, 0, 0, 0, 0, 0, 0, waitNanos, 0, remainingNanos, 0));
  }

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
  void arrivalIsRefusedOnlyAboveTheCutoffOfMostNodesForItsResource() {
    load = OVERLOADED;
    QueryContext refused = createContext(0);
    assertRefused(() -> admission.acquirePermit(refused, LONG_SCAN));
    assertRefused(refused::checkCancellation);
    startStatement(SHORT_SCAN);
    startStatement(LONG_COLD_SCAN);
    QueryContext narrow = createContext(0);
    narrow.recordScannedDays(1);
    admission.acquirePermit(narrow, new WorkCost(4 * SECOND, 0, 0, 0)).close();

    load = createLoad(6, 7);
    startStatement(LONG_SCAN);
    assertRefused(() -> startStatement(LONG_COLD_SCAN));
  }

  @Test
  void narrowStatementIsRefusedOnlyByItsOwnProgress() {
    load = OVERLOADED;
    QueryContext narrow = createContext(0);
    narrow.recordScannedDays(1);
    var _ = admission.acquirePermit(narrow, LONG_SCAN);
    assertThat(new CpuScheduler(4).isLongRequest(new ResourceAccount(narrow.createTaskContext())))
        .isFalse();
    reportUsage(narrow, SECOND, 9 * SECOND, 0);
    assertRefused(narrow::checkCancellation);
  }

  @Test
  void arrivalOfUnknownSizeIsRefusedByItsFirstPrediction() {
    load = OVERLOADED;
    QueryContext large = startStatement(UNKNOWN_SCAN);
    reportUsage(large, SECOND / 10, SECOND, 0);
    assertRefused(large::checkCancellation);
    QueryContext small = startStatement(UNKNOWN_SCAN);
    reportUsage(small, SECOND / 100, SECOND / 10, 60 * SECOND);
    small.checkCancellation();
  }

  @Test
  void burstWaitsHoweverLongUntilArrivalsAreRefused() {
    QueryContext waiting = startStatement(LONG_SCAN);
    load = OVERLOADED;
    reportUsage(waiting, 0, 0, 60 * SECOND);
    waiting.checkCancellation();
    assertRefused(() -> startStatement(LONG_SCAN));
    reportUsage(waiting, 0, 0, 60 * SECOND);
    assertRefused(waiting::checkCancellation);
  }

  @Test
  void starvedStatementsDoNotHoldTheConnectionsOfAGroupWhoseArrivalsAreRefused() {
    QueryContext starved = startStatement(UNKNOWN_SCAN);
    QueryContext served = startStatement(UNKNOWN_SCAN);
    QueryContext narrow = startStatement(UNKNOWN_SCAN);
    narrow.recordScannedDays(1);
    QueryContext otherGroup =
        new QueryContext(
            true, true, new MemoryBudget("query", 1, null), 0, WorkloadGroup.ofUser("bob"));
    var _ = admission.acquirePermit(otherGroup, UNKNOWN_SCAN);
    List<Permit> permits =
        Stream.generate(() -> admission.acquirePermit(createContext(0), UNKNOWN_SCAN))
            .limit(Admission.MAX_PERMITS_PER_GROUP)
            .toList();
    load = OVERLOADED;
    reportUsage(starved, 0, 0, 3 * SECOND);
    starved.checkCancellation();

    assertRefused(() -> startStatement(LONG_SCAN));
    reportUsage(starved, SECOND / 100, 0, 3 * SECOND);
    assertRefused(starved::checkCancellation);
    QueryContext successor = createContext(0);
    successor.getStatistics().getElapsedTime().addWait(ElapsedTime.Wait.SHARED_RESULT, 3 * SECOND);
    assertRefused(() -> admission.acquirePermit(successor, UNKNOWN_SCAN));
    reportUsage(served, SECOND / 2, 0, 3 * SECOND);
    reportUsage(narrow, 0, 0, 3 * SECOND);
    reportUsage(otherGroup, 0, 0, 3 * SECOND);
    permits.forEach(Permit::close);
    QueryContext oneOfFew = startStatement(UNKNOWN_SCAN);
    reportUsage(oneOfFew, 0, 0, 3 * SECOND);
    List.of(served, narrow, otherGroup, oneOfFew).forEach(QueryContext::checkCancellation);
  }

  @Test
  void starvedStatementThatHasDoneAQuarterOfItsWorkIsFinished() {
    QueryContext advanced = startStatement(UNKNOWN_SCAN);
    QueryContext begun = startStatement(UNKNOWN_SCAN);
    for (int index = 0; index < Admission.MAX_PERMITS_PER_GROUP; index++) {
      startStatement(UNKNOWN_SCAN);
    }
    load = OVERLOADED;
    assertRefused(() -> startStatement(LONG_SCAN));
    reportUsage(advanced, SECOND / 10, 3 * SECOND / 10, 9 * SECOND);
    reportUsage(begun, SECOND / 10, 4 * SECOND / 10, 9 * SECOND);
    advanced.checkCancellation();
    assertRefused(begun::checkCancellation);
  }

  @Test
  void statementWithProgressOrRowsOrTimeLeftIsFinished() {
    QueryContext advanced = startStatement(LONG_SCAN);
    QueryContext export = startStatement(LONG_SCAN);
    export.markRowsReturned();
    QueryContext recent = startStatement(LONG_SCAN);
    load = OVERLOADED;
    assertRefused(() -> startStatement(LONG_SCAN));
    reportUsage(advanced, 3 * SECOND, 7 * SECOND, 60 * SECOND);
    reportUsage(export, 0, 0, 60 * SECOND);
    reportUsage(recent, 0, 0, 9 * SECOND);
    List.of(advanced, export, recent).forEach(QueryContext::checkCancellation);
    admission.acquirePermit(advanced, new WorkCost(7 * SECOND, 0, 0, 0)).close();
  }

  @Test
  void statementThatWouldTimeOutIsRefusedAtOnceOnOverloadedNodes() {
    load = createLoad(0, 7);
    assertRefused(() -> admission.acquirePermit(createContext(500), LONG_SCAN));
    admission.acquirePermit(createContext(60_000), LONG_SCAN).close();
    load = IDLE;
    admission.acquirePermit(createContext(500), LONG_SCAN).close();
  }

  @Test
  void runningStatementThatCannotMeetItsTimeoutIsStoppedOnlyWhileOthersWait() {
    QueryContext late = createContext(600_000);
    QueryContext punctual = createContext(600_000);
    QueryContext overestimated = createContext(600_000);
    var _ = admission.acquirePermit(late, UNKNOWN_SCAN);
    var _ = admission.acquirePermit(punctual, UNKNOWN_SCAN);
    var _ = admission.acquirePermit(overestimated, new WorkCost(100_000 * SECOND, 0, 0, 0));
    reportUsage(late, 2000 * SECOND, 3000 * SECOND, 0);
    late.checkCancellation();

    load = OVERLOADED;
    reportUsage(late, 0, 0, 0);
    reportUsage(punctual, 2000 * SECOND, 1000 * SECOND, 0);
    reportUsage(overestimated, SECOND, SECOND, 0);
    assertRefused(late::checkCancellation);
    List.of(punctual, overestimated).forEach(QueryContext::checkCancellation);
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
