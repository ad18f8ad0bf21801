package dev.skipline.cluster.write;

import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.input.Piece;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RelayRouter;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.rpc.RpcMethod;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.SegmentSummary;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages with which a coordinator has storage nodes build segments.
 *
 * <pre>
 * coordinator -> node  RENEW   opens the write's session on the node, or keeps it open
 * coordinator -> node  UPLOAD  stores the bytes of an input piece
 * coordinator -> node  SORT    decodes a piece into a sorted run per projection; returns key samples
 * coordinator -> node  GATHER  passes the runs of a load's other connections to its first
 * coordinator -> node  BUILD   merges one key range of all runs into segments, and replicates them
 * node        -> node  FETCH   returns that key range of the callee's runs
 * coordinator -> node  VERIFY  checks that the runs were not corrupted on disk
 * coordinator -> node  CLOSE   deletes the session's temporary files
 * </pre>
 */
public final class WriteProtocol {
  static final RpcMethod<Session, Capacity> RENEW =
      new RpcMethod<>("write.renew", Session.class, Capacity.class).asBulk();
  static final RpcMethod<Upload, Empty> UPLOAD =
      new RpcMethod<>("write.upload", Upload.class, Empty.class).asTransfer();
  static final RpcMethod<SortRequest, SortResult> SORT =
      new RpcMethod<>("write.sort", SortRequest.class, SortResult.class).asBulk();
  public static final RpcMethod<GatherRequest, GatherResult> GATHER =
      new RpcMethod<>("write.gather", GatherRequest.class, GatherResult.class).asBulk();
  static final RpcMethod<BuildRequest, BuildResult> BUILD =
      new RpcMethod<>("write.build", BuildRequest.class, BuildResult.class).asBulk();
  static final RpcMethod<FetchRequest, FetchResult> FETCH =
      new RpcMethod<>("write.fetch", FetchRequest.class, FetchResult.class).asTransfer();
  static final RpcMethod<VerifyRequest, Empty> VERIFY =
      new RpcMethod<>("write.verify", VerifyRequest.class, Empty.class).asBulk();
  static final RpcMethod<Session, Empty> CLOSE =
      new RpcMethod<>("write.close", Session.class, Empty.class).asBulk();

  /** Work may wait in a queue. The RPC layer detects a paused or dead peer much sooner. */
  static final Duration WORK_TIMEOUT = Duration.ofMinutes(30);

  private static final int READ_ROUTE_SEARCH_COUNT = 2;

  private WriteProtocol() {}

  /**
   * Calls a method that only reads runs. They have no other copy, so a failed call is repeated,
   * through one of {@code relays} if necessary.
   */
  static <Q, R> R readRuns(
      RpcClient client,
      NodeAddress node,
      Collection<NodeAddress> relays,
      RpcMethod<Q, R> method,
      Q request) {
    RelayRouter router = client.getRelayRouter();
    return router.retryOnRoutes(
        node,
        relays,
        READ_ROUTE_SEARCH_COUNT,
        () -> router.callBlocking(node, method, request, WORK_TIMEOUT));
  }

  /** Names a write's state on a node. */
  public record Session(long writeId) {}

  /** What a node devotes to all writes together. */
  public record Capacity(int threadCount, long memoryBytes, long usableDiskBytes) {}

  /** Bytes of a piece. */
  public record Upload(long writeId, int pieceId, long offset, ByteBuffer bytes) {}

  /** The rows of a piece. */
  public sealed interface RowSource {}

  /** Uploaded input. */
  public record InputRows(Piece piece, long byteCount) implements RowSource {}

  /**
   * A segment on the node.
   *
   * @param days the day and times of the segment's part
   * @param loadNumbers the loads whose rows to keep; null for all
   */
  public record SegmentRows(
      int projectionId,
      StoredFile file,
      long estimatedRowCount,
      DayRange days,
      @Nullable List<Long> loadNumbers)
      implements RowSource {}

  /** The least and greatest event time among the rows of one day. */
  public record DayRange(int day, long minTime, long maxTime) {
    DayRange merge(DayRange other) {
      return new DayRange(day, Math.min(minTime, other.minTime), Math.max(maxTime, other.maxTime));
    }
  }

  /** Asks for a sorted run of {@code source} for each of {@code projectionIds}. */
  public record SortRequest(
      long writeId,
      int pieceId,
      TableSchema schema,
      List<Integer> projectionIds,
      RowSource source) {}

  /** The runs made of {@code rowCount} source rows. */
  public record SortResult(long rowCount, List<RunSummary> runs) {}

  /** Names a run. Within a write, {@code index} follows the order of the input. */
  public record RunId(long writeId, long index) implements Comparable<RunId> {
    @Override
    public int compareTo(RunId other) {
      return writeId != other.writeId
          ? Long.compare(writeId, other.writeId)
          : Long.compare(index, other.index);
    }
  }

  /**
   * Where a run is, and inclusive bounds of its days and keys.
   *
   * @param maxKey null if unbounded
   */
  public record RunLocation(
      RunId id,
      NodeAddress node,
      int firstDay,
      int lastDay,
      byte[] minKey,
      byte @Nullable [] maxKey) {}

  /** Some runs of one projection. */
  public record RunSummary(
      int projectionId,
      long rowCount,
      List<RunLocation> locations,
      List<DayRange> days,
      List<Sample> samples) {}

  /**
   * What one stream or shard of a load has uploaded.
   *
   * @param writeId the write that stays open until the load has committed or failed
   * @param schemaIds the column IDs and the projection IDs with which the runs were written
   */
  public record SortedInput(
      long writeId, List<List<Integer>> schemaIds, List<String> digests, List<RunSummary> runs) {
    SortedInput withoutRuns() {
      return new SortedInput(writeId, schemaIds, digests, List.of());
    }
  }

  /**
   * Waits until {@code count} requests with the same {@code key} and distinct indexes are pending.
   */
  public record GatherRequest(List<String> key, int index, int count, SortedInput input) {}

  /** The inputs by index. They have runs only in the response to index 0. */
  public record GatherResult(List<SortedInput> inputs) {}

  /** A row that stands for {@code weight} bytes of its run; see {@link Run#readKey}. */
  public record Sample(long slot, byte[] key, long weight) {}

  /**
   * Rows in any of some {@linkplain TimeSlots slots} whose key is in {@code [lowKey, highKey)}.
   *
   * @param slotBounds ascending pairs of an inclusive and an exclusive bound
   */
  public record Selection(long[] slotBounds, byte @Nullable [] lowKey, byte @Nullable [] highKey) {}

  /**
   * Asks for one segment per day of the selected rows.
   *
   * @param isNewLoad whether the rows get {@code writeId} as their load number
   * @param firstFileIndex the file index of the first day's segment; the others follow
   */
  public record BuildRequest(
      long writeId,
      TableSchema schema,
      int projectionId,
      Selection selection,
      long weight,
      int partSegmentCount,
      boolean isNewLoad,
      Map<NodeAddress, List<RunId>> runIdsByNode,
      int firstFileIndex,
      List<StorageNodeInfo> replicas) {}

  /**
   * The segments, which are durable on every replica if {@code failures} is empty.
   *
   * @param fetchedRowCount the rows taken from runs, before a rollup's groups were merged
   */
  public record BuildResult(
      long fetchedRowCount, List<BuiltSegment> segments, List<NodeFailure> failures) {}

  /** A segment; {@code days} has no times for a rollup. */
  public record BuiltSegment(StoredFile file, DayRange days, SegmentSummary summary) {}

  /** Why a node did not store a file. */
  public record NodeFailure(int nodeId, SqlState state, String message) {}

  /** Asks whether the runs match their checksums. */
  public record VerifyRequest(List<RunId> runIds) {}

  /** Asks for the selected rows of the runs. */
  public record FetchRequest(List<RunId> runIds, Selection selection) {}

  /** The rows of as many leading runs of the request as fit one message, and at least one. */
  public record FetchResult(List<PackedRows> slices) {}
}
