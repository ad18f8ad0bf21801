package dev.skipline.catalog.raft;

import static dev.skipline.catalog.raft.StallDetector.MAX_STALLED_CHECK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  @Test
  void reportsOnlyALeaderThatStaysBehindAMajority() {
    assertThat(detectStall(_ -> 5, 6, 6)).isTrue();
    assertThat(detectStall(_ -> 5, 5, 5)).as("idle").isFalse();
    assertThat(detectStall(_ -> 5, 6, 5)).as("no majority without the leader").isFalse();
    assertThat(detectStall(index -> index / MAX_STALLED_CHECK_COUNT, 99, 99)).as("slow").isFalse();
  }

  private static boolean detectStall(IntToLongFunction getAppliedIndex, long... matchIndexes) {
    StallDetector detector = new StallDetector();
    return IntStream.range(0, 5 * MAX_STALLED_CHECK_COUNT)
        .anyMatch(
            index -> detector.checkStall(getAppliedIndex.applyAsLong(index), matchIndexes, 3));
  }
}
