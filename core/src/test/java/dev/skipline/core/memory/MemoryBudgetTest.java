package dev.skipline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.WorkloadGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long MIB = 1 << 20;

  private final MemoryBudget node = MemoryBudget.createNodePool("node", 100 * MIB);
  private final List<String> revokedNames = new ArrayList<>();

  private MemoryBudget createQuery(String name) {
    return new MemoryBudget(name, 60 * MIB, node.getGroupPool(WorkloadGroup.DEFAULT));
  }

  private MemoryBudget startQuery(String name, long mebibytes, boolean isIdle) {
    MemoryBudget query = createQuery(name);
    query.reserveBytes(mebibytes * MIB);
    setHolder(query, name, isIdle, _ -> query.close());
    return query;
  }

  private void setHolder(MemoryBudget query, String name, boolean isIdle, LongConsumer releaser) {
    query.setHolder(
        new MemoryHolder() {
          @Override
          public boolean isIdle() {
            return isIdle;
          }

          @Override
          public void revokeMemory(long bytes, SqlException reason) {
            revokedNames.add(name);
            releaser.accept(bytes);
          }
        });
  }

  private static SqlState findFailure(MemoryBudget budget, long mebibytes) {
    return catchThrowableOfType(SqlException.class, () -> budget.reserveBytes(mebibytes * MIB))
        .getState();
  }

  @Test
  void operatorOverItsQuerysLimitIsNotRetryable() {
    MemoryBudget query = startQuery("query", 50, false);
    assertThat(findFailure(new MemoryBudget("operator", Long.MAX_VALUE, query), 20))
        .isEqualTo(SqlState.OUT_OF_MEMORY);
    assertThat(node.getReservedBytes()).isEqualTo(50 * MIB);
  }

  @Test
  void idleHolderIsRevokedBeforeLargerRunningOne() {
    startQuery("running", 55, false);
    startQuery("small idle", 15, true);
    startQuery("large idle", 25, true);
    createQuery("new").reserveBytes(20 * MIB);
    assertThat(revokedNames).containsExactly("large idle");
  }

  @Test
  void groupBeyondItsShareGivesMemoryToALargerQueryOfAnother() {
    for (int index = 0; index < 9; index++) {
      startQuery("crowd", 10, false);
    }
    new MemoryBudget("single", 60 * MIB, node.getGroupPool(WorkloadGroup.ofUser("ann")))
        .reserveBytes(30 * MIB);
    assertThat(revokedNames).containsExactly("crowd", "crowd");
  }

  @Test
  void groupLimitFailsItsOwnQueriesOnly() {
    startQuery("other", 50, false);
    MemoryBudget group = node.getGroupPool(new WorkloadGroup("small", 100, 20));
    new MemoryBudget("first", 60 * MIB, group).reserveBytes(8 * MIB);
    assertThat(findFailure(new MemoryBudget("second", 60 * MIB, group), 15))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(revokedNames).isEmpty();
  }

  @Test
  void largestQueryFailsEvenIfItIsTheRequester() {
    startQuery("first", 30, false);
    startQuery("second", 35, false);
    assertThat(findFailure(createQuery("largest"), 40)).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(revokedNames).isEmpty();
    startQuery("third", 33, false);
    createQuery("small").reserveBytes(5 * MIB);
    assertThat(revokedNames).containsExactly("second");
  }

  @Test
  void holderMayReleaseOnlyTheShortage() {
    MemoryBudget spilling = createQuery("spilling");
    spilling.reserveBytes(60 * MIB);
    setHolder(spilling, "spilling", false, spilling::releaseBytes);
    startQuery("other", 40, false);
    createQuery("first").reserveBytes(5 * MIB);
    createQuery("second").reserveBytes(5 * MIB);
    assertThat(spilling.getReservedBytes()).isEqualTo(50 * MIB);
  }

  @Test
  void holderThatDoesNotReleaseIsPassedOver() {
    MemoryBudget blocked = createQuery("blocked");
    blocked.reserveBytes(60 * MIB);
    setHolder(blocked, "blocked", false, _ -> {});
    startQuery("other", 40, false);
    createQuery("new").reserveBytes(5 * MIB);
    assertThat(revokedNames).containsExactly("blocked", "other");
  }

  @Test
  void releaseAfterTheQueryHasEndedLeavesOtherQueriesCharged() {
    MemoryBudget query = createQuery("query");
    MemoryBudget operator = new MemoryBudget("operator", Long.MAX_VALUE, query);
    operator.reserveBytes(10 * MIB);
    startQuery("other", 30, false);
    query.close();
    operator.close();
    assertThat(node.getReservedBytes()).isEqualTo(30 * MIB);
  }
}
