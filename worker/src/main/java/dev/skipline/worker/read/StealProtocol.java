package dev.skipline.worker.read;

import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.FileId;
import java.util.List;

/**
 * Work stealing: the call with which a broker takes unstarted chunks from a running scan request,
 * for other replicas. The scan's {@link ReadProtocol.Reply} lists all chunks that it has released,
 * so the answer to this call may be late or lost.
 */
public final class StealProtocol {
  public static final int FEATURE_LEVEL = 5;

  public static final RpcMethod<StealRequest, StealReply> STEAL_CHUNKS =
      new RpcMethod<>("read.steal", StealRequest.class, StealReply.class);

  private StealProtocol() {}

  /** The chunk indexes from {@code start} to before {@code end}, in every scan of a segment. */
  public record ChunkRange(FileId segment, int start, int end) {
    public boolean containsChunk(int chunk) {
      return start <= chunk && chunk < end;
    }
  }

  /**
   * Asks for {@code range} if the request needs over {@code completionNanos} for its unstarted
   * chunks, those of the range included.
   *
   * @param chunkCount the request's chunks in {@code range}
   */
  public record Offer(ChunkRange range, int chunkCount, long completionNanos) {}

  /** The {@code offers} are examined in order. */
  public record StealRequest(long scanId, List<Offer> offers) {}

  /** {@code claimedCount} is the number of chunks that the request has started. */
  public record StealReply(List<ChunkRange> releasedRanges, int claimedCount) {
    /** The reply for a request that has not started or has ended. */
    static final StealReply NONE = new StealReply(List.of(), 0);
  }
}
