package dev.skipline.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.storage.part.FileId;
import dev.skipline.worker.read.StealProtocol.ChunkRange;
import dev.skipline.worker.read.StealProtocol.Offer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The request has claimed 4 of its 16 chunks in 400 ns. */
class ChunkLedgerTest {
  private static final FileId SEGMENT = new FileId(1, 0);

  private final ChunkLedger ledger = new ChunkLedger(16, 0);

  private static Offer createOffer(int start, int end, long completionNanos) {
    return new Offer(new ChunkRange(SEGMENT, start, end), end - start, completionNanos);
  }

  private List<Integer> releaseChunks(Offer... offers) {
    IntStream.range(0, 4).forEach(chunk -> ledger.tryClaimChunk(SEGMENT, chunk));
    return ledger.releaseChunks(List.of(offers), 400).releasedRanges().stream()
        .map(ChunkRange::start)
        .toList();
  }

  @Test
  void releasesRangesUntilTheThiefWouldEndLater() {
    assertThat(
            releaseChunks(
                createOffer(12, 16, 300), createOffer(8, 12, 600), createOffer(4, 8, 900)))
        .containsExactly(12, 8);
    assertThat(IntStream.range(0, 16).filter(chunk -> ledger.tryClaimChunk(SEGMENT, chunk)).count())
        .isEqualTo(8);
    assertThat(ledger.listReleasedRanges()).hasSize(2);
  }

  @Test
  void releasesNoChunkThatIsClaimedOrReleased() {
    assertThat(releaseChunks(createOffer(3, 6, 0), createOffer(8, 12, 0), createOffer(11, 14, 0)))
        .containsExactly(8);
  }
}
