package dev.skipline.core.task;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.task.Backlog.Demand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long SECOND = 1_000_000_000;
  private static final long LIMIT_NANOS = 20 * SECOND;
  private static final WorkloadGroup ALICE = WorkloadGroup.ofUser("alice");
  private static final WorkloadGroup BOB = WorkloadGroup.ofUser("bob");

  private final List<Demand> demands = new ArrayList<>();

  private void addStatements(WorkloadGroup group, int count, long sizeNanos, long waitNanos) {
    demands.addAll(
        Collections.nCopies(count, new Demand(group, sizeNanos, sizeNanos, sizeNanos, waitNanos)));
  }

  private Overload findOverload() {
    return requireNonNull(Backlog.findOverload(demands, LIMIT_NANOS));
  }

  @Test
  void workWithinTheLimitIsNoOverloadHoweverLongItHasWaited() {
    addStatements(ALICE, 1000, SECOND / 1000, 60 * SECOND);
    addStatements(ALICE, 18, SECOND, 60 * SECOND);
    addStatements(WorkloadGroup.BACKGROUND, 100, SECOND, 60 * SECOND);
    assertThat(Backlog.findOverload(demands, LIMIT_NANOS)).isNull();
  }

  @Test
  void estimatesWithoutAWaitAreNoOverload() {
    addStatements(ALICE, 1000, SECOND, SECOND / 2);
    assertThat(Backlog.findOverload(demands, LIMIT_NANOS)).isNull();
  }

  @Test
  void backlogThatSuitsTheSizeSetsNoCutoff() {
    addStatements(ALICE, 5, 100 * SECOND, 100 * SECOND);
    assertThat(findOverload().exceedsCutoff(ALICE, 1000 * SECOND)).isFalse();
  }

  @Test
  void cutoffIsTheSmallestLateSizeOfTheGroupThatCausesTheBacklog() {
    addStatements(ALICE, 10, SECOND / 10, SECOND);
    addStatements(ALICE, 100, SECOND / 2, SECOND);
    addStatements(ALICE, 10, 10 * SECOND, SECOND);
    addStatements(BOB, 2, SECOND, SECOND);
    Overload overload = findOverload();
    assertThat(overload.exceedsCutoff(ALICE, SECOND / 2 - 1)).isFalse();
    assertThat(overload.exceedsCutoff(ALICE, SECOND / 2)).isTrue();
    assertThat(overload.exceedsCutoff(BOB, 1000 * SECOND)).isFalse();
  }

  @Test
  void arrivalIsLateBehindLargerStatementsThatHaveAged() {
    var queue = new RunQueue<String>(4);
    long rankNanos = queue.computeAgedSize(SECOND, 3 * SECOND);
    demands.addAll(Collections.nCopies(40, new Demand(ALICE, SECOND, rankNanos, SECOND, SECOND)));
    assertThat(findOverload().exceedsCutoff(ALICE, SECOND * 6 / 10)).isTrue();
    assertThat(findOverload().exceedsCutoff(ALICE, SECOND * 4 / 10)).isFalse();
    assertThat(queue.computeAgedSize(80 * SECOND, 1000 * SECOND)).isEqualTo(10 * SECOND);
    assertThat(queue.computeAgedSize(SECOND / 10, 1000 * SECOND)).isEqualTo(SECOND * 8 / 100);
    assertThat(queue.computeAgedSize(SECOND / 20, 1000 * SECOND)).isEqualTo(SECOND / 20);
  }

  @Test
  void manyGroupsWithOneStatementEachOverloadGroupsOfTheirWeight() {
    for (int user = 0; user < 40; user++) {
      addStatements(WorkloadGroup.ofUser("analyst " + user), 1, SECOND, SECOND);
    }
    Overload overload = findOverload();
    assertThat(overload.groupCutoffNanos()).isEmpty();
    assertThat(overload.exceedsCutoff(ALICE, SECOND)).isTrue();
    assertThat(overload.exceedsCutoff(ALICE, SECOND / 2)).isFalse();
    assertThat(overload.exceedsCutoff(new WorkloadGroup("dashboards", 1000, 100), 1000 * SECOND))
        .isFalse();
  }

  @Test
  void manyLongStatementsFillTheLimitAndShortOnesDoNot() {
    var scheduler = new CpuScheduler(4);
    assertThat(Backlog.findCpuOverload(createWaiters(SECOND / 100), scheduler, 100)).isNull();
    Overload overload = Backlog.findCpuOverload(createWaiters(SECOND / 20), scheduler, 100);
    assertThat(requireNonNull(overload).exceedsCutoff(ALICE, SECOND / 20)).isTrue();
  }

  private static List<ResourceAccount> createWaiters(long expectedNanos) {
    var account =
        new ResourceAccount(
            new TaskContext(0, ALICE, TaskContext.NO_DEADLINE, 0, 0, expectedNanos, false, 0));
    account.getCpuWait().beginWait();
    while (account.getCpuWait().getNanos() < Backlog.MIN_WAIT_NANOS) {
      LockSupport.parkNanos(SECOND / 10);
    }
    return Collections.nCopies(200, account);
  }
}
