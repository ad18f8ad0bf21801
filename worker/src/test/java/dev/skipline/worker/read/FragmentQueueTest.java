package dev.skipline.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.worker.read.FragmentQueue.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FragmentQueueTest {
  private static final long SECOND = 1_000_000_000;
  private static final WorkloadGroup ALICE = WorkloadGroup.ofUser("alice");
  private static final WorkloadGroup BOB = WorkloadGroup.ofUser("bob");
  private static final WorkloadGroup DASHBOARDS = new WorkloadGroup("dashboards", 10_000, 100);

  private FragmentQueue queue = new FragmentQueue(3, 1, 0);
  private long nowNanos;
  private long nextQueryId;

  private List<Ticket> addStatement(WorkloadGroup group, int taskCount) {
    long queryId = nextQueryId++;
    return Stream.generate(
            () -> queue.addTicket(queryId, group, 0, nowNanos, () -> false, nowNanos))
        .limit(taskCount)
        .toList();
  }

  private Ticket addTask(WorkloadGroup group) {
    return addStatement(group, 1).getFirst();
  }

  private void advanceClock(long nanos) {
    queue.assignSlots(nowNanos += nanos);
  }

  private static boolean isRunning(Ticket ticket) {
    return ticket.getAttempt().admission().isDone();
  }

  private static boolean isPreempted(Ticket ticket) {
    return ticket.getAttempt().preemption().isDone();
  }

  @Test
  void loneStatementUsesOnlyRegularSlots() {
    List<Ticket> tasks = addStatement(ALICE, 5);
    advanceClock(60 * SECOND);
    assertThat(tasks).filteredOn(FragmentQueueTest::isRunning).isEqualTo(tasks.subList(0, 3));
  }

  @Test
  void newStatementOvertakesALongOneOfItsOwnGroup() {
    addStatement(ALICE, 5);
    advanceClock(SECOND);
    assertThat(isRunning(addTask(ALICE))).isTrue();
  }

  @Test
  void preemptedTaskKeepsItsSlotUntilItHasStoppedAndThenBacksOff() {
    List<Ticket> regular = addStatement(ALICE, 3);
    advanceClock(60 * SECOND);
    Ticket victim = addTask(BOB);
    Ticket lookup = addTask(BOB);
    advanceClock(SECOND / 2);
    assertThat(isPreempted(victim)).isFalse();
    advanceClock(SECOND / 2);
    assertThat(isPreempted(victim)).isTrue();
    assertThat(regular).noneMatch(FragmentQueueTest::isPreempted);
    assertThat(isRunning(lookup)).isFalse();

    queue.restartTicket(victim, nowNanos);
    assertThat(isRunning(lookup)).isTrue();
    queue.removeTicket(lookup, nowNanos);
    assertThat(isRunning(victim)).isFalse();
    advanceClock(2 * SECOND);
    assertThat(isRunning(victim)).isTrue();
  }

  @Test
  void preemptionFollowsWeights() {
    addStatement(ALICE, 3);
    advanceClock(60 * SECOND);
    Ticket victim = addTask(BOB);
    Ticket dashboard = addTask(DASHBOARDS);
    advanceClock(SECOND / 10);
    assertThat(isPreempted(victim)).isTrue();
    queue.restartTicket(victim, nowNanos);
    addTask(BOB);
    advanceClock(30 * SECOND);
    assertThat(isRunning(dashboard)).isTrue();
    assertThat(isPreempted(dashboard)).isFalse();
  }

  @Test
  void taskThatGetsARegularSlotIsNoLongerPreempted() {
    List<Ticket> regular = addStatement(ALICE, 4);
    advanceClock(60 * SECOND);
    Ticket promoted = addTask(BOB);
    queue.removeTicket(regular.getFirst(), nowNanos);
    assertThat(isRunning(regular.getLast())).isFalse();
    advanceClock(5 * SECOND);
    assertThat(isRunning(addTask(DASHBOARDS))).isTrue();
    assertThat(isPreempted(promoted)).isFalse();
  }

  private Ticket addSizedTask(long sizeNanos, BooleanSupplier isInteractive) {
    return queue.addTicket(nextQueryId++, ALICE, sizeNanos, nowNanos, isInteractive, nowNanos);
  }

  @Test
  void interactiveTaskStartsAtOnceHoweverManyLongOnesRunOrWait() {
    queue = new FragmentQueue(3, 1, 4);
    addStatement(ALICE, 3);
    advanceClock(60 * SECOND);
    assertThat(addStatement(ALICE, 50)).filteredOn(FragmentQueueTest::isRunning).hasSize(1);
    AtomicBoolean looksInteractive = new AtomicBoolean(true);
    List<Ticket> unknown =
        Stream.generate(() -> addSizedTask(0, looksInteractive::get)).limit(4).toList();
    assertThat(unknown).allMatch(FragmentQueueTest::isRunning);

    looksInteractive.set(false);
    advanceClock(1);
    assertThat(unknown).filteredOn(FragmentQueueTest::isPreempted).isEqualTo(unknown.subList(2, 4));
    unknown.subList(2, 4).forEach(ticket -> queue.restartTicket(ticket, nowNanos));
    advanceClock(SECOND / 100);
    assertThat(isRunning(addSizedTask(0, () -> true))).isTrue();
  }

  @Test
  void regularSlotGoesToTheSmallerStatementUnlessTheLargerHasWaitedLong() {
    queue = new FragmentQueue(1, 0, 0);
    Ticket holder = addTask(ALICE);
    Ticket large = addSizedTask(4 * SECOND, () -> false);
    Ticket small = addSizedTask(SECOND, () -> false);
    queue.removeTicket(holder, nowNanos);
    assertThat(isRunning(small)).isTrue();
    advanceClock(10 * SECOND);
    addSizedTask(SECOND, () -> false);
    queue.removeTicket(small, nowNanos);
    assertThat(isRunning(large)).isTrue();
  }

  /** A task of the simulation, which loses its progress at each preemption. */
  private static final class SimulatedTask {
    final Ticket ticket;
    final int stepCount;
    int completedStepCount;

    SimulatedTask(Ticket ticket, int stepCount) {
      this.ticket = ticket;
      this.stepCount = stepCount;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void everyTaskEndsWithinTheSlotLimit(int seed) {
    Random random = new Random(seed);
    List<SimulatedTask> tasks = new ArrayList<>();
    int restartCount = 0;
    for (int step = 0; step < 2000 || !tasks.isEmpty(); step++) {
      assertThat(step).as("steps until all tasks have ended").isLessThan(100_000);
      if (step < 2000 && random.nextInt(20) == 0) {
        WorkloadGroup group = List.of(ALICE, BOB, DASHBOARDS).get(random.nextInt(3));
        int stepCount = 1 << random.nextInt(8);
        addStatement(group, 1 + random.nextInt(4))
            .forEach(ticket -> tasks.add(new SimulatedTask(ticket, stepCount)));
      }
      advanceClock(SECOND / 20);
      List<SimulatedTask> running = tasks.stream().filter(task -> isRunning(task.ticket)).toList();
      assertThat(running).hasSizeBetween(Math.min(3, tasks.size()), 4);
      for (SimulatedTask task : running) {
        if (++task.completedStepCount == task.stepCount) {
          tasks.remove(task);
          queue.removeTicket(task.ticket, nowNanos);
        } else if (isPreempted(task.ticket) && random.nextBoolean()) {
          restartCount++;
          task.completedStepCount = 0;
          queue.restartTicket(task.ticket, nowNanos);
        }
      }
    }
    assertThat(restartCount).isPositive();
  }
}
