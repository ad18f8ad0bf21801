package dev.skipline.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final ReplyQueue<String> queue = new ReplyQueue<>();

  private FutureTask<@Nullable String> startPoll(int expectedCount) {
    for (int index = 0; index < expectedCount; index++) {
      queue.expectReply();
    }
    FutureTask<@Nullable String> poll =
        new FutureTask<>(() -> queue.pollEvent(TimeUnit.HOURS.toNanos(1)));
    Thread thread = Thread.startVirtualThread(poll);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
    return poll;
  }

  @Test
  void wakesOnceHalfOfTheRepliesHaveArrived() {
    FutureTask<@Nullable String> poll = startPoll(4);
    queue.addReply("first", false);
    assertThat(poll).failsWithin(Duration.ofMillis(100));
    queue.addReply("second", false);
    assertThat(poll).succeedsWithin(TIMEOUT).isEqualTo("first");
    assertThat(queue.pollEvent(0)).isEqualTo("second");
    for (String reply : new String[] {"third", "last"}) {
      poll = startPoll(0);
      queue.addReply(reply, false);
      assertThat(poll).succeedsWithin(TIMEOUT).isEqualTo(reply);
    }
  }

  @Test
  void wakesAtOnceForAnUrgentReplyOrAnEvent() {
    FutureTask<@Nullable String> poll = startPoll(100);
    queue.addReply("failure", true);
    assertThat(poll).succeedsWithin(TIMEOUT).isEqualTo("failure");
    poll = startPoll(0);
    queue.addEvent("steal");
    assertThat(poll).succeedsWithin(TIMEOUT).isEqualTo("steal");
  }
}
