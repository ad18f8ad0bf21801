package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.rpc.NodeAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GraceTimerTest {
  private static final long YEAR_SECONDS = 365 * 86_400;
  private static final GraceTimer.Reading START = createReading(0, 0, 0, 0);

  @Test
  void oneWrongClockCannotLengthenAnInterval() {
    assertThat(createReading(YEAR_SECONDS, YEAR_SECONDS, 60, 60).measureElapsedMillis(START, 3))
        .isEqualTo(60_000);
    assertThat(createReading(60, 60, YEAR_SECONDS, 60).measureElapsedMillis(START, 3))
        .isEqualTo(60_000);
    assertThat(createReading(YEAR_SECONDS, YEAR_SECONDS, 60).measureElapsedMillis(START, 3))
        .isEqualTo(60_000);
  }

  @Test
  void intervalNeedsMajorityOfClocks() {
    assertThat(createReading(60, 60).measureElapsedMillis(START, 3)).isZero();
    assertThat(createReading(60, 60, -YEAR_SECONDS, 60).measureElapsedMillis(START, 3))
        .isEqualTo(60_000);
  }

  private static GraceTimer.Reading createReading(long leaderSeconds, long... memberSeconds) {
    Map<NodeAddress, Long> nanosByMember = new HashMap<>();
    for (long seconds : memberSeconds) {
      nanosByMember.put(
          new NodeAddress("member.invalid", nanosByMember.size() + 1),
          TimeUnit.SECONDS.toNanos(seconds));
    }
    return new GraceTimer.Reading(1, TimeUnit.SECONDS.toNanos(leaderSeconds), nanosByMember);
  }
}
