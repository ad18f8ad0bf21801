package dev.skipline.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class TransferRoundsTest {
  private static final StorageNodeInfo NODE =
      new StorageNodeInfo(1, new NodeAddress("node", 1), "", NodeHealth.UP, false, false, null, 0);

  @Test
  void roundEndsWhileItsTransfersHangOnAFailedLocation() {
    var rounds =
        new TransferRounds(
            Duration.ZERO, RepositoryTestBase.LISTENER, () -> new IOException("the lock hangs"));
    CountDownLatch release = new CountDownLatch(1);
    try {
      assertThatThrownBy(() ->
              rounds.runRound(
                  ImmutableMultimap.of(NODE, new FileId(1, 0)),
                  (_, _) -> Uninterruptibles.awaitUninterruptibly(release)))
          .hasMessageContaining("the lock hangs");
    } finally {
      release.countDown();
    }
  }

  @Test
  void roundWithASuccessIsFollowedByAnother() {
    var rounds = new TransferRounds(Duration.ZERO, RepositoryTestBase.LISTENER, () -> null);
    rounds.runRound(ImmutableMultimap.of(NODE, new FileId(1, 0)), (_, _) -> {});
    rounds.awaitRetry(1);
    rounds.runRound(ImmutableMultimap.of(), (_, _) -> {});
    assertThatThrownBy(() -> rounds.awaitRetry(1)).hasMessageContaining("are not transferred");
  }
}
