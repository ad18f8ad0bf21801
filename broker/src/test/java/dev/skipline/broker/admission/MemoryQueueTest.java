package dev.skipline.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.broker.admission.MemoryQueue.Ticket;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.WorkloadGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryQueueTest {
  private static final Duration BURST = Duration.ofSeconds(1);
  private static final WorkloadGroup ALICE = WorkloadGroup.ofUser("alice");

  private final MemoryQueue queue = new MemoryQueue("statements", BURST);
  private long nowNanos;

  private List<Ticket> addTickets(WorkloadGroup group, int count, double charge) {
    return addTickets(group, count, charge, false);
  }

  private List<Ticket> addTickets(WorkloadGroup group, int count, double charge, boolean isNarrow) {
    List<Ticket> tickets = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      tickets.add(new Ticket(group, charge, nowNanos++, isNarrow));
      queue.addTicket(tickets.getLast(), false);
    }
    return tickets;
  }

  private static long countAdmitted(List<Ticket> tickets) {
    return tickets.stream().filter(ticket -> ticket.admission.isDone()).count();
  }

  @Test
  void overloadRefusesOnlyTheLargeArrivalsOfItsGroup() {
    List<Ticket> tickets = addTickets(ALICE, 50, 0.24);
    assertThat(countAdmitted(tickets)).isEqualTo(4);
    nowNanos += 2 * BURST.toNanos();
    assertThatThrownBy(() -> addTickets(ALICE, 1, 0.24))
        .extracting("state")
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(countAdmitted(addTickets(ALICE, 1, 0.02))).isEqualTo(1);
    assertThat(countAdmitted(addTickets(WorkloadGroup.ofUser("bob"), 3, 0.24))).isEqualTo(1);
    tickets.forEach(queue::removeTicket);
    assertThat(countAdmitted(addTickets(ALICE, 1, 0.24))).isEqualTo(1);
  }

  @Test
  void narrowStatementsHaveABoundedShareThatLongOnesCannotHold() {
    addTickets(ALICE, 50, 0.25);
    List<Ticket> narrow = addTickets(ALICE, 3, 0.2, true);
    assertThat(countAdmitted(narrow)).isEqualTo(2);
    queue.removeTicket(narrow.getFirst());
    assertThat(narrow.getLast().admission).isDone();
    queue.removeTicket(narrow.getLast());
    assertThat(countAdmitted(addTickets(ALICE, 2, 0.2, true))).isEqualTo(1);
  }

  @Test
  void narrowArrivalIsNotRefusedForLongWaiters() {
    addTickets(ALICE, 50, 0.25);
    addTickets(WorkloadGroup.ofUser("bob"), 1, 0.5);
    nowNanos += 2 * BURST.toNanos();
    assertThat(countAdmitted(addTickets(ALICE, 3, 0.25, true))).isEqualTo(2);
  }

  @Test
  void waitingGroupsAreAdmittedByWeight() {
    List<Ticket> light = addTickets(ALICE, 100, 0.25);
    List<Ticket> heavy = addTickets(new WorkloadGroup("reports", 300, 100), 100, 0.25);
    assertThat(countAdmitted(heavy)).as("a group's first ticket does not wait").isEqualTo(1);
    List<Ticket> unfinished = new ArrayList<>(light);
    unfinished.addAll(heavy);
    for (int step = 0; step < 76; step++) {
      Ticket running =
          unfinished.stream().filter(ticket -> ticket.admission.isDone()).findFirst().orElseThrow();
      unfinished.remove(running);
      queue.removeTicket(running);
    }
    assertThat(countAdmitted(light)).isBetween(19L, 24L);
    assertThat(countAdmitted(light) + countAdmitted(heavy)).isEqualTo(80);
  }
}
