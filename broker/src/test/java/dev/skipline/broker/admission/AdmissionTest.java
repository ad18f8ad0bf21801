package dev.skipline.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.broker.admission.AdmissionQueue.Ticket;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long SECOND = 1_000_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final WorkloadGroup ALICE = WorkloadGroup.ofUser("alice");
  private static final WorkloadGroup BOB = WorkloadGroup.ofUser("bob");
  private static final ClusterLoad IDLE = new ClusterLoad(12, 48, 30L << 30, 0.2, 0, 0.7);
  private static final ClusterLoad SATURATED = new ClusterLoad(12, 48, 30L << 30, 5, 0, 1);
  private static final WorkCost ALL_MEMORY = new WorkCost(0, 0, 30L << 30);

  private AdmissionQueue queue = new AdmissionQueue(AdmissionClass.MEDIUM_CPU, 0);
  private long nowNanos;

  private final Admission admission =
      new Admission(
          new Admission.LoadSource() {
            @Override
            public ClusterLoad getLoad() {
              return SATURATED;
            }

            @Override
            public void refreshLoad() {}
          },
          new CpuScheduler(1));

  private List<Ticket> addTickets(WorkloadGroup group, int count) {
    List<Ticket> tickets = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      tickets.add(new Ticket(group, 0.25, false));
      queue.addTicket(tickets.getLast(), Long.MAX_VALUE, false, nowNanos);
    }
    return tickets;
  }

  private static long countAdmitted(List<Ticket> tickets) {
    return tickets.stream().filter(ticket -> ticket.admission.isDone()).count();
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).extracting("state").isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
  }

  private static QueryContext createContext() {
    return new QueryContext(true, true, new MemoryBudget("query", 1, null));
  }

  @Test
  void classAndChargeFollowTheSizeOfTheCluster() {
    WorkCost cost = new WorkCost(SECOND, 0, 0);
    ClusterLoad large = new ClusterLoad(300, 4800, 3L << 40, 0, 0, 0);
    assertThat(AdmissionClass.classifyWork(cost, IDLE)).isEqualTo(AdmissionClass.MEDIUM_CPU);
    assertThat(AdmissionClass.classifyWork(cost, large)).isEqualTo(AdmissionClass.SHORT_CPU);
    assertThat(AdmissionClass.classifyWork(new WorkCost(SECOND, SECOND, 0), IDLE))
        .isEqualTo(AdmissionClass.LONG_DISK);
    assertThat(AdmissionClass.MEDIUM_CPU.computeCharge(cost, IDLE)).isBetween(0.06, 0.08);
  }

  @Test
  void windowGrowsOnlyWhileNodesHaveIdleCapacity() {
    List<Ticket> tickets = addTickets(ALICE, 20);
    for (int step = 0; step < 20; step++) {
      queue.adjustWindow(SATURATED, nowNanos += SECOND / 10);
    }
    assertThat(countAdmitted(tickets)).isEqualTo(4);
    for (int step = 0; step < 8; step++) {
      queue.adjustWindow(IDLE, nowNanos += SECOND / 10);
    }
    assertThat(countAdmitted(tickets)).isEqualTo(20);
    queue.adjustWindow(SATURATED, nowNanos += SECOND);
    tickets.forEach(ticket -> queue.removeTicket(ticket, nowNanos));
    assertThat(countAdmitted(addTickets(ALICE, 20))).isEqualTo(4);
  }

  @Test
  void windowGrowsWhileLoadedNodesUseLittleCpu() {
    List<Ticket> tickets = addTickets(ALICE, 20);
    queue.adjustWindow(new ClusterLoad(12, 48, 30L << 30, 5, 0, 0.35), nowNanos += SECOND);
    assertThat(countAdmitted(tickets)).isEqualTo(5);
  }

  @Test
  void sustainedOverloadRefusesOnlyTheGroupThatCausesIt() {
    List<Ticket> tickets = addTickets(ALICE, 50);
    nowNanos += 4 * SECOND;
    assertRefused(() -> addTickets(ALICE, 1));
    assertThat(countAdmitted(addTickets(BOB, 3))).isEqualTo(2);
    tickets.forEach(ticket -> queue.removeTicket(ticket, nowNanos));
    assertThat(countAdmitted(addTickets(ALICE, 1))).isEqualTo(1);
  }

  @Test
  void overloadRefusesExpensiveWorkAndLetsCheapWorkOvertake() {
    List<Ticket> tickets = addTickets(ALICE, 50);
    nowNanos += 4 * SECOND;
    assertRefused(() -> addTickets(ALICE, 1));
    Ticket cheap = new Ticket(ALICE, 0.02, false);
    queue.addTicket(cheap, Long.MAX_VALUE, false, nowNanos);
    queue.removeTicket(tickets.getFirst(), nowNanos);
    assertThat(cheap.admission).isDone();
  }

  @Test
  void overdueWorkLeavesTheWindowWhileDisksAreBusy() {
    List<Ticket> tickets = addTickets(ALICE, 20);
    queue.adjustWindow(SATURATED, nowNanos += SECOND);
    assertThat(countAdmitted(tickets)).isEqualTo(4);
    queue.adjustWindow(new ClusterLoad(12, 48, 30L << 30, 5, 3, 1), nowNanos += SECOND);
    assertThat(countAdmitted(tickets)).isEqualTo(8);
    queue.removeTicket(tickets.getFirst(), nowNanos);
    assertThat(countAdmitted(tickets)).isEqualTo(8);
  }

  @Test
  void waiterEndsSoonOnceArrivalsAreRefused() {
    Ticket waiter = addTickets(ALICE, 50).getLast();
    queue.checkWait(waiter, 4 * SECOND, nowNanos += 4 * SECOND);
    assertRefused(() -> addTickets(ALICE, 1));
    assertRefused(() -> queue.checkWait(waiter, 4 * SECOND, nowNanos));
  }

  @Test
  void waitingGroupsAreAdmittedByWeight() {
    queue = new AdmissionQueue(AdmissionClass.LARGE_STATE, 0);
    List<Ticket> light = addTickets(ALICE, 100);
    List<Ticket> heavy = addTickets(new WorkloadGroup("reports", 300, 100), 100);
    assertThat(countAdmitted(heavy)).as("a group's first ticket does not wait").isEqualTo(1);
    List<Ticket> unfinished = new ArrayList<>(light);
    unfinished.addAll(heavy);
    for (int step = 0; step < 76; step++) {
      Ticket running =
          unfinished.stream().filter(ticket -> ticket.admission.isDone()).findFirst().orElseThrow();
      unfinished.remove(running);
      queue.removeTicket(running, nowNanos);
    }
    assertThat(countAdmitted(light)).isBetween(19L, 24L);
    assertThat(countAdmitted(light) + countAdmitted(heavy)).isEqualTo(80);
  }

  @Test
  void continuationGoesFirstAndIsNotRefused() {
    List<Ticket> tickets = addTickets(ALICE, 50);
    nowNanos += 4 * SECOND;
    Ticket continuation = new Ticket(ALICE, 0.25, true);
    queue.addTicket(continuation, 0, false, nowNanos);
    queue.removeTicket(tickets.getFirst(), nowNanos);
    assertThat(continuation.admission).isDone();
    assertThat(countAdmitted(tickets)).isEqualTo(4);
  }

  @Test
  void statementThatWouldTimeOutInTheQueueIsRefusedAtOnce() {
    addTickets(ALICE, 50);
    assertRefused(() -> queue.addTicket(new Ticket(ALICE, 0.25, false), SECOND, false, nowNanos));
    queue.addTicket(new Ticket(ALICE, 0.25, false), 30 * SECOND, false, nowNanos);
  }

  @Test
  void holderOfAPermitNeverWaitsAndCanceledWaiterLeaves() {
    QueryContext holder = createContext();
    Permit first = admission.acquirePermit(holder, ALL_MEMORY);
    QueryContext canceledContext = createContext();
    var canceled = acquireAsync(canceledContext);
    var waiter = acquireAsync(createContext());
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
