package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
  private Duration now = Duration.ZERO;
  private final ElectionBackoff backoff =
      new ElectionBackoff(
          new Ticker() {
            @Override
            public long read() {
              return now.toNanos();
            }
          });

  @Test
  void ordinaryFailoverKeepsTheTimeout() {
    backoff.recordAppend(1);
    now = now.plusSeconds(60);
    backoff.recordVote(Duration.ofMillis(5));
    backoff.recordAppend(2);
    backoff.recordAppend(2);
    assertThat(backoff.getMaxTimeout()).hasMillis(320);
  }

  @Test
  void onlyALateHeartbeatRaisesTheTimeout() {
    for (int count = 0; count < 10; count++) {
      now = now.plusMillis(110);
      backoff.recordAppend(1);
    }
    assertThat(backoff.getMaxTimeout()).hasMillis(320);
    now = now.plusMillis(250);
    backoff.recordAppend(1);
    assertThat(backoff.getMaxTimeout()).hasMillis(640);
  }

  @Test
  void lateVotesOfOneResumedMemberCountOnce() {
    for (int count = 0; count < 10; count++) {
      backoff.recordVote(Duration.ofSeconds(5));
    }
    assertThat(backoff.getMaxTimeout()).hasMillis(640);
  }

  @Test
  void shortTermsRaiseTheTimeoutToALimitAndItDecays() {
    for (int term = 1; term < 10; term++) {
      now = now.plusSeconds(1);
      backoff.recordAppend(term);
    }
    assertThat(backoff.getMaxTimeout()).hasMillis(2560);
    now = now.plusSeconds(5);
    assertThat(backoff.getMaxTimeout()).hasMillis(1280);
    now = now.plusSeconds(160);
    assertThat(backoff.getMaxTimeout()).hasMillis(320);
  }
}
