package dev.skipline.broker.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.admission.OverloadDetector.Statement;
import dev.skipline.core.task.WorkloadGroup;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final long SIZE_NANOS = 50 * MILLISECOND;
  private static final long OVERDUE_NANOS = 3 * SECOND;
  private static final WorkloadGroup ALICE = WorkloadGroup.ofUser("alice");
  private static final WorkloadGroup BOB = WorkloadGroup.ofUser("bob");
  private static final WorkloadGroup CAROL = WorkloadGroup.ofUser("carol");

  private final OverloadDetector detector = new OverloadDetector();
  private long nowNanos;

  private boolean recordWait(WorkloadGroup group, long sizeNanos, long usedNanos, long waitNanos) {
    var statement = new Statement(group, sizeNanos, usedNanos, nowNanos - waitNanos);
    return detector.recordWait(statement, false, waitNanos, nowNanos);
  }

  /** Reports a new overdue statement of each group every 250 ms, for 3 s. */
  private void sustainOverload(boolean isSole, WorkloadGroup... groups) {
    for (int step = 0; step < 12; step++) {
      nowNanos += SECOND / 4;
      for (WorkloadGroup group : groups) {
        var statement = new Statement(group, SIZE_NANOS, 0, nowNanos - OVERDUE_NANOS);
        detector.recordWait(statement, isSole, OVERDUE_NANOS, nowNanos);
      }
    }
  }

  private double getCutoffNanos(WorkloadGroup group) {
    return detector.getCutoffNanos(group, nowNanos);
  }

  @Test
  void burstWaitsHoweverLong() {
    for (; nowNanos < 60 * SECOND; nowNanos += SECOND / 4) {
      var statement = new Statement(ALICE, SIZE_NANOS, 0, 0);
      assertThat(detector.recordWait(statement, false, nowNanos, nowNanos)).isFalse();
    }
    assertThat(getCutoffNanos(ALICE)).isInfinite();
  }

  @Test
  void waitThatSuitsTheSizeIsNoOverload() {
    for (; nowNanos < 60 * SECOND; nowNanos += SECOND) {
      recordWait(ALICE, 10 * SECOND, 0, 30 * SECOND);
    }
    assertThat(getCutoffNanos(ALICE)).isInfinite();
  }

  @Test
  void cutoffIsTheSmallestOverdueSizeOfTheGroupAndThenRecovers() {
    sustainOverload(false, ALICE);
    recordWait(ALICE, SECOND, 0, 20 * SECOND);
    assertThat(getCutoffNanos(ALICE)).isEqualTo((double) SIZE_NANOS);
    assertThat(getCutoffNanos(BOB)).isInfinite();
    nowNanos += 3 * SECOND;
    assertThat(getCutoffNanos(ALICE)).isEqualTo(4.0 * SIZE_NANOS);
    nowNanos += 3 * SECOND;
    assertThat(getCutoffNanos(ALICE)).isInfinite();
  }

  @Test
  void pauseOfOneNodeOnlyHalvesTheCutoff() {
    sustainOverload(false, ALICE);
    for (int request = 0; request < 100; request++) {
      recordWait(ALICE, MILLISECOND / 10, 0, SECOND);
    }
    assertThat(getCutoffNanos(ALICE)).isGreaterThanOrEqualTo(SIZE_NANOS / 2.0);
  }

  @Test
  void onlyLargeStatementWithoutProgressIsRefusedWhileItRuns() {
    sustainOverload(false, ALICE);
    assertThat(recordWait(ALICE, SECOND, 0, 5 * SECOND)).isTrue();
    assertThat(recordWait(ALICE, SECOND, SECOND / 20, 5 * SECOND)).isFalse();
    assertThat(recordWait(ALICE, SECOND, 0, SECOND)).isFalse();
    assertThat(recordWait(BOB, SECOND, 0, 5 * SECOND)).isFalse();
  }

  @Test
  void manyGroupsWithOneStatementEachOverloadGroupsOfTheirWeight() {
    sustainOverload(true, ALICE);
    assertThat(getCutoffNanos(CAROL)).isInfinite();
    sustainOverload(true, ALICE, BOB);
    assertThat(getCutoffNanos(CAROL)).isEqualTo((double) SIZE_NANOS);
    assertThat(getCutoffNanos(new WorkloadGroup("dashboards", 1000, 100))).isInfinite();
  }
}
