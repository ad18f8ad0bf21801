package dev.skipline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.WorkloadGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DiskSchedulerTest {
  /** One such read fills the largest window, so the permits are granted one at a time. */
  private static final long LARGE_BYTES = DiskPolicy.MAX_WINDOW_BYTES;

  private record Grant(String name, DiskScheduler.Permit permit) {}

  private final DiskScheduler scheduler = new DiskScheduler();
  private final BlockingQueue<Grant> grants = new LinkedBlockingQueue<>();

  @Test
  void lookupStartsWhileScansAndBackgroundWorkWait() {
    try (var _ = openAccount("a", 100).acquirePermit(4 * DiskPolicy.MIN_WINDOW_BYTES, 1)) {
      enqueueRead("scan", openAccount("a", 100), LARGE_BYTES);
      enqueueRead("compaction", scheduler.getMaintenanceAccount(), 4096);
      enqueueRead("scrub", scheduler.getScrubAccount(), 4096);
      DiskAccount lookup = openAccount("a", 100);
      try (var _ = lookup.acquirePermit(4096, 1)) {
        assertThat(scheduler.getWaitingCount()).isEqualTo(3);
        assertThat(scheduler.getLoad()).isGreaterThan(1);
      }
      assertThat(lookup.getUsage()).isEqualTo(new DiskUsage(4096, 1, 0));
      assertThat(lookup.resources.getDiskNanos()).isPositive();
    }
  }

  @Test
  void requestThatHasReadLeastGoesFirst() throws InterruptedException {
    DiskAccount longScan = openAccount("a", 100);
    DiskAccount older = openAccount("a", 100);
    Thread.sleep(1);
    DiskAccount newer = openAccount("a", 100);
    longScan.acquirePermit(100 * LARGE_BYTES, 1).close();
    try (var _ = openAccount("b", 100).acquirePermit(LARGE_BYTES, 1)) {
      enqueueRead("long", longScan, LARGE_BYTES);
      enqueueRead("newer", newer, LARGE_BYTES);
      enqueueRead("older", older, LARGE_BYTES);
    }
    assertThat(finishReads(3)).containsExactly("older", "newer", "long");
  }

  @Test
  void groupsShareByWeight() throws InterruptedException {
    try (var _ = openAccount("other", 100).acquirePermit(LARGE_BYTES, 1)) {
      for (int index = 0; index < 40; index++) {
        enqueueRead("heavy", openAccount("heavy", 300), LARGE_BYTES);
        enqueueRead("light", openAccount("light", 100), LARGE_BYTES);
        enqueueRead("repair", scheduler.getMaintenanceAccount(), LARGE_BYTES);
      }
    }
    List<String> order = finishReads(120).subList(0, 42);
    assertThat(Collections.frequency(order, "heavy")).isBetween(29, 31);
    assertThat(Collections.frequency(order, "light")).isBetween(9, 11);
    assertThat(Collections.frequency(order, "repair")).isBetween(1, 3);
  }

  @Test
  void canceledWaiterLeavesTheQueue() {
    Cancellation cancellation = new Cancellation();
    cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
    DiskAccount account = openAccount("a", 100);
    try (var _ = account.acquirePermit(LARGE_BYTES, 1)) {
      assertThatThrownBy(() -> cancellation.callBound(() -> account.acquirePermit(LARGE_BYTES, 1)))
          .hasMessage("canceled");
      assertThat(scheduler.getWaitingCount()).isZero();
    }
    assertThat(scheduler.getLoad()).isZero();
    assertThat(account.getUsage().readCount()).isOne();
  }

  @Test
  void readsStayBelowEitherLimit() {
    for (DiskLimits limits : List.of(new DiskLimits(1000, 0), new DiskLimits(0, 4096 * 1000))) {
      scheduler.setLimits(limits);
      long startNanos = System.nanoTime();
      DiskAccount account = openAccount("a", 100);
      for (int index = 0; index < 250; index++) {
        account.acquirePermit(4096, 1).close();
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(175));
    }
  }

  @Test
  void smallAndLargeReadsUseBothLimitsAtOnce() {
    scheduler.setLimits(new DiskLimits(100, 100 << 20));
    DiskAccount account = openAccount("a", 100);
    long startNanos = System.nanoTime();
    // Each pair takes 40 ms of either limit, and 70 ms if their times were added.
    for (int index = 0; index < 75; index++) {
      account.acquirePermit(3 * 4096, 3).close();
      account.acquirePermit(4 << 20, 1).close();
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isBetween(Duration.ofMillis(2700), Duration.ofMillis(5000));
  }

  private DiskAccount openAccount(String group, int weight) {
    return scheduler.openAccount(new ResourceAccount(new WorkloadGroup(group, weight, 100)));
  }

  private void enqueueRead(String name, DiskAccount account, long byteCount) {
    int waitingCount = scheduler.getWaitingCount();
    Thread.startVirtualThread(
        () -> grants.add(new Grant(name, account.acquirePermit(byteCount, 1))));
    while (scheduler.getWaitingCount() == waitingCount) {
      LockSupport.parkNanos(100_000);
    }
  }

  private List<String> finishReads(int count) throws InterruptedException {
    List<String> names = new ArrayList<>();
    while (names.size() < count) {
      Grant grant = grants.take();
      names.add(grant.name);
      grant.permit.close();
    }
    return names;
  }
}
