package dev.skipline.core.task;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private static final int CORE_COUNT = 4;
  private static final long MILLISECOND = 1_000_000;

  private final RunQueue<String> queue = new RunQueue<>(CORE_COUNT);

  /** The age of the statements that are added next. */
  private long ageNanos;

  private void addStatement(String name, long usedMillis, long expectedMillis) {
    addStatement(name, usedMillis, expectedMillis, false);
  }

  private void addStatement(String name, long usedMillis, long expectedMillis, boolean isNarrow) {
    var context =
        new TaskContext(
            0,
            WorkloadGroup.DEFAULT,
            TaskContext.NO_DEADLINE,
            0,
            usedMillis * MILLISECOND,
            expectedMillis * MILLISECOND,
            isNarrow,
            ageNanos);
    queue.add(new ResourceAccount(context), name);
  }

  /** Runs a slice of the next entry, and queues it again unless it has reached {@code endNanos}. */
  private RunQueue.Entry<String> runSlice(long endNanos) {
    RunQueue.Entry<String> entry = requireNonNull(queue.poll(0, ReservedCores.NONE));
    queue.chargeService(entry.account().getGroup(), entry.level(), CpuPolicy.SLICE_NANOS);
    if (endNanos != Long.MAX_VALUE) {
      entry.account().addCpuNanos(CpuPolicy.SLICE_NANOS);
    }
    if (entry.account().getCpuNanos() < endNanos) {
      queue.add(entry.account(), entry.work());
    }
    return entry;
  }

  @Test
  void longStatementGetsItsShareBesideEndlessShorterOnes() {
    addStatement("short", 0, 0);
    addStatement("demoted by its earlier requests", 10, 0);
    addStatement("known to be long", 0, 1000);
    Multiset<String> turns = HashMultiset.create();
    for (int turn = 0; turn < 1090; turn++) {
      turns.add(runSlice(Long.MAX_VALUE).work());
    }
    assertThat(turns.count("demoted by its earlier requests")).isBetween(265, 275);
    assertThat(turns.count("known to be long")).isBetween(9, 11);
  }

  @Test
  void statementsOfALevelRunToCompletionByRemainingTimeAndAge() {
    addStatement("large", 0, 300);
    addStatement("later stage", 200, 0);
    var unknown = new ResourceAccount(WorkloadGroup.DEFAULT);
    unknown.addCpuNanos(81 * MILLISECOND);
    queue.add(unknown, "unknown");
    addStatement("narrow", 0, 1000, true);
    addStatement("small and old", 0, 100);
    addStatement("small and new", 0, 100);
    List<String> turns = new ArrayList<>();
    while (queue.size() > 0) {
      String name = runSlice(90 * MILLISECOND).work();
      if (turns.isEmpty() || !turns.getLast().equals(name)) {
        turns.add(name);
      }
    }
    assertThat(turns)
        .containsExactly(
            "later stage", "unknown", "small and old", "small and new", "narrow", "large");
  }

  /** Returns an account that has run {@code doneCount} of 100 steps of 1 ms after its startup. */
  private static ResourceAccount runSteps(long startupMillis, int doneCount) {
    var account = new ResourceAccount(WorkloadGroup.DEFAULT);
    account.getProgress().expectSteps(100);
    account.addCpuNanos(startupMillis * MILLISECOND);
    for (int step = 0; step < doneCount; step++) {
      account.getProgress().addSteps(1);
      account.addCpuNanos(MILLISECOND);
    }
    return account;
  }

  @Test
  void progressPredictsTheSizeWithoutItsFixedCosts() {
    assertThat(runSteps(0, 4).getSizeNanos()).isEqualTo(4 * MILLISECOND);
    assertThat(runSteps(0, 8).getSizeNanos()).isEqualTo(100 * MILLISECOND);
    assertThat(runSteps(50, 4).getSizeNanos()).isEqualTo(150 * MILLISECOND);
  }

  @Test
  void statementThatIsMostlyDonePrecedesASmallerNewOne() {
    addStatement("new", 0, 90);
    queue.add(runSteps(100, 90), "mostly done");
    assertThat(runSlice(0).work()).isEqualTo("mostly done");
  }

  @Test
  void overestimatedStatementsDoNotStarveAndDelayNoInteractiveOne() throws InterruptedException {
    addStatement("old and medium", 0, 70);
    addStatement("old and large", 0, 120);
    Thread.sleep(Duration.ofNanos(CpuPolicy.MAX_INTERACTIVE_WAIT_NANOS).plusMillis(100));
    queue.moveOverdueEntries();
    addStatement("interactive", 0, 75);
    addStatement("new", 0, 100);
    assertThat(Stream.generate(() -> runSlice(0).work()).limit(4))
        .containsExactly("interactive", "old and medium", "old and large", "new");
  }

  @Test
  void laterStageKeepsTheAgeOfItsStatementUpToABound() {
    addStatement("new", 0, 400);
    ageNanos = Duration.ofMinutes(10).toNanos();
    addStatement("old", 0, 1600);
    addStatement("old and huge", 0, 60_000);
    assertThat(Stream.generate(() -> runSlice(0).work()).limit(3))
        .containsExactly("old", "new", "old and huge");
  }

  @Test
  void onlyLongStatementsLeaveCoresToBackgroundThreads() {
    var reserved = new ReservedCores(0, 1, 0);
    addStatement("long", 0, 1000);
    assertThat(queue.poll(CORE_COUNT - 1, reserved)).isNull();
    addStatement("medium", 0, 10);
    assertThat(requireNonNull(queue.poll(CORE_COUNT - 1, reserved)).work()).isEqualTo("medium");
    assertThat(requireNonNull(queue.poll(CORE_COUNT - 2, reserved)).work()).isEqualTo("long");
  }

  /** Returns the most busy cores beside which a statement of {@code expectedMillis} starts. */
  private int findMaxBusyCount(long expectedMillis, ReservedCores reserved) {
    addStatement("only", 0, expectedMillis);
    int busyCount = 4 * CORE_COUNT;
    while (queue.poll(busyCount, reserved) == null) {
      busyCount--;
    }
    return busyCount;
  }

  @Test
  void largerStatementsLeaveMoreCoresToTheCompilerAndToLearningButKeepOne() {
    List<Long> sizes = List.of(1L, 10L, 50L, 1000L);
    assertThat(sizes.stream().map(size -> findMaxBusyCount(size, ReservedCores.NONE)))
        .containsExactly(9, 3, 3, 3);
    assertThat(sizes.stream().map(size -> findMaxBusyCount(size, new ReservedCores(0, 1, 2))))
        .containsExactly(4, 3, 2, 1);
    assertThat(
            Stream.of(0, 1, 2, 4)
                .map(level -> new ReservedCores(2, 1, 2).computeLimit(level, CORE_COUNT) - 1))
        .containsExactly(4, 1, 0, 0);
  }

  @Test
  void compilerTakesCoresOnlyDuringABacklogOfShortStatements() {
    var reserved = new ReservedCores(2, 1, 0);
    assertThat(Stream.of(1L, 10L, 50L, 1000L).map(size -> findMaxBusyCount(size, reserved)))
        .containsExactly(9, 3, 2, 2);
    for (int index = 1; index < CpuPolicy.SHORT_BACKLOG_PER_CORE * CORE_COUNT; index++) {
      addStatement("waiting", 0, 10);
    }
    assertThat(findMaxBusyCount(10, reserved)).isEqualTo(1);
    assertThat(queue.poll(CORE_COUNT - 1, reserved)).isNotNull();
  }

  @Test
  void onlyTheWaitOfAnAgingLevelLowersTheShareOfLearning() {
    addStatement("medium", 0, 50);
    assertThat(queue.hasAgingEntryWaited(0)).isFalse();
    addStatement("long", 0, 1000);
    assertThat(queue.hasAgingEntryWaited(0)).isTrue();
    assertThat(queue.hasAgingEntryWaited(Duration.ofHours(1).toNanos())).isFalse();
  }

  @Test
  void compilerCountsAsBusyOnlyWhileItsTimeGrows() {
    AtomicLong compilationMillis = new AtomicLong();
    CompilerMeter meter = new CompilerMeter(compilationMillis::get);
    long startNanos = System.nanoTime();
    compilationMillis.set(2 * 3_600_000);
    assertThat(meter.countBusyThreads(startNanos + Duration.ofHours(1).toNanos())).isEqualTo(2);
    assertThat(meter.countBusyThreads(startNanos + Duration.ofHours(2).toNanos())).isZero();
  }
}
