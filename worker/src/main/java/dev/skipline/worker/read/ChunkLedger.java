package dev.skipline.worker.read;

import dev.skipline.engine.plan.ChunkClaims;
import dev.skipline.storage.part.FileId;
import dev.skipline.worker.read.StealProtocol.ChunkRange;
import dev.skipline.worker.read.StealProtocol.Offer;
import dev.skipline.worker.read.StealProtocol.StealReply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The chunks that one scan request has claimed for itself, and those that it has released to other
 * replicas. No chunk is both. Thread-safe.
 */
final class ChunkLedger implements ChunkClaims {
  private record SegmentChunks(BitSet claimed, BitSet released) {}

  private final long startNanos;
  private final Map<FileId, SegmentChunks> chunksBySegment = new HashMap<>();
  private final List<ChunkRange> releasedRanges = new ArrayList<>();
  private int unreleasedCount;
  private int claimedCount;

  ChunkLedger(int chunkCount, long startNanos) {
    unreleasedCount = chunkCount;
    this.startNanos = startNanos;
  }

  private SegmentChunks getChunks(FileId segment) {
    return chunksBySegment.computeIfAbsent(
        segment, _ -> new SegmentChunks(new BitSet(), new BitSet()));
  }

  @Override
  public synchronized boolean tryClaimChunk(FileId segment, int chunk) {
    SegmentChunks chunks = getChunks(segment);
    if (chunks.released.get(chunk)) {
      return false;
    }
    chunks.claimed.set(chunk);
    claimedCount++;
    return true;
  }

  /** Accepts each offer that ends the request sooner than its speed so far would. */
  synchronized StealReply releaseChunks(List<Offer> offers, long nowNanos) {
    double nanosPerChunk = (double) (nowNanos - startNanos) / Math.max(1, claimedCount);
    List<ChunkRange> ranges = new ArrayList<>();
    for (Offer offer : offers) {
      ChunkRange range = offer.range();
      SegmentChunks chunks = getChunks(range.segment());
      if (nanosPerChunk * (unreleasedCount - claimedCount) > offer.completionNanos()
          && chunks.claimed.get(range.start(), range.end()).isEmpty()
          && chunks.released.get(range.start(), range.end()).isEmpty()) {
        chunks.released.set(range.start(), range.end());
        unreleasedCount -= offer.chunkCount();
        ranges.add(range);
      }
    }
    releasedRanges.addAll(ranges);
    return new StealReply(ranges, claimedCount);
  }

  synchronized List<ChunkRange> listReleasedRanges() {
    return List.copyOf(releasedRanges);
  }
}
