package dev.skipline.worker.read;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.join.SharedArrays;
import dev.skipline.core.task.Overload;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.aggregate.PartialSizes;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls through which brokers read storage nodes. All are free of side effects on data. */
public final class ReadProtocol {
  public static final RpcMethod<ScanRequest, Reply> SCAN =
      new RpcMethod<>("read.scan", ScanRequest.class, Reply.class);
  public static final RpcMethod<ManifestRequest, Reply> READ_MANIFESTS =
      new RpcMethod<>("read.manifests", ManifestRequest.class, Reply.class);
  public static final RpcMethod<DeletionVectorRequest, Reply> READ_DELETION_VECTORS =
      new RpcMethod<>("read.deletionVectors", DeletionVectorRequest.class, Reply.class);
  public static final RpcMethod<Empty, NodeLoad> GET_LOAD =
      new RpcMethod<>("read.load", Empty.class, NodeLoad.class);
  public static final RpcMethod<UUID, Reply> FETCH_RESULT =
      new RpcMethod<>("read.fetch", UUID.class, Reply.class).asBulk();
  public static final RpcMethod<UUID, Empty> DISCARD_RESULT =
      new RpcMethod<>("read.discard", UUID.class, Empty.class);
  public static final RpcMethod<UUID, Renewal> RENEW_RESULT =
      new RpcMethod<>("read.renew", UUID.class, Renewal.class);
  public static final RpcMethod<CacheKeys, CachedValues> FETCH_CACHED =
      new RpcMethod<>("cache.fetch", CacheKeys.class, CachedValues.class).asBulk();
  public static final RpcMethod<CachedValues, Empty> STORE_CACHED =
      new RpcMethod<>("cache.store", CachedValues.class, Empty.class).asBulk();

  public static final Duration CLAIM_DURATION = Duration.ofSeconds(1);
  public static final Duration CLAIM_WAIT = Duration.ofMillis(100);

  /** The time after which a node drops a held result that was neither fetched nor renewed. */
  public static final Duration HELD_RESULT_TIMEOUT = Duration.ofSeconds(30);

  /**
   * The node of a held result that sends a broker nothing for this long, not even the answer to a
   * ping, is lost.
   */
  public static final Duration MAX_SOURCE_SILENCE = Duration.ofSeconds(2);

  /** No reply carries a larger result; the node holds it instead. */
  public static final long MAX_INLINE_BYTES = 1 << 20;

  /** A source answers QUERY_CANCELED once its result is discarded. */
  private static final Set<SqlState> NODE_FAILURE_STATES =
      Set.of(
          SqlState.CLUSTER_UNAVAILABLE,
          SqlState.QUERY_CANCELED,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.IO_ERROR,
          SqlState.DISK_FULL,
          SqlState.UNDEFINED_FILE,
          SqlState.DATA_CORRUPTED,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.PROTOCOL_VIOLATION,
          SqlState.INTERNAL_ERROR);

  private ReadProtocol() {}

  /** Returns whether a request that ended with {@code failure} may succeed on another node. */
  public static boolean isNodeFailure(SqlException failure) {
    return NODE_FAILURE_STATES.contains(failure.getState());
  }

  /**
   * All of one query's chunks on one node. A result above {@code maxInlineBytes} is held.
   *
   * @param fragment runs over the scan's rows, and its output is the result
   * @param allowsSpill whether groups that exceed the node's memory may be held as an output
   * @param compactsText whether packed groups may hold text in the forms of protocol 5
   * @param scanId if not 0, names the request in {@link StealProtocol}
   * @param featureLevel that of the cluster; 0 from a broker before protocol 6
   */
  public record ScanRequest(
      List<List<SegmentScan>> resultGroups,
      ScanOutput output,
      boolean pruningEnabled,
      long maxInlineBytes,
      List<ArrayReference> arrays,
      ExchangeProtocol.@Nullable ScanFragment fragment,
      boolean allowsSpill,
      @Tag(Tag.FIRST_HINT) boolean compactsText,
      long scanId,
      int featureLevel) {
    /** Returns this request with each digest in its expressions replaced by the array. */
    ScanRequest resolveArrays(Map<String, VectorList> arraysByDigest) {
      SharedArrays resolver = SharedArrays.createResolver(arraysByDigest);
      return new ScanRequest(
          resultGroups.stream()
              .map(scans ->
                  scans.stream()
                      .map(scan -> scan.withFilter(resolver.rewriteFilter(scan.filter())))
                      .toList())
              .toList(),
          output.mapExpressions(resolver::rewriteExpression),
          pruningEnabled,
          maxInlineBytes,
          List.of(),
          fragment,
          allowsSpill,
          compactsText,
          scanId,
          featureLevel);
    }
  }

  /**
   * A key set or join table column that the expressions of a request name by {@code digest}.
   *
   * @param content the encoded vector, or null if the node is expected to have it
   * @param source a storage node that has or awaits the array, which is of longs without NULLs
   */
  public record ArrayReference(
      String digest,
      long decodedBytes,
      @Nullable ByteBuffer content,
      @Tag(350) @Nullable NodeAddress source) {
    /** The feature level from which all nodes accept a {@code source}. */
    public static final int SOURCE_FEATURE_LEVEL = 5;
  }

  public record ManifestRequest(List<FileId> manifests, Set<Integer> columnIds) {}

  public record DeletionVectorRequest(List<FileId> files) {}

  public record Renewal(boolean isRetained) {}

  /**
   * A lookup in the shared cache.
   *
   * @param claimId if not 0, there is one key. The caller claims a missing value for {@link
   *     #CLAIM_DURATION}, or renews its claim. If another ID has the claim, the reply waits for it
   *     to end, for at most {@link #CLAIM_WAIT}.
   * @param releasesClaim whether the caller ends its claim without a value
   */
  public record CacheKeys(
      List<String> keys, @Tag(Tag.FIRST_HINT) long claimId, boolean releasesClaim) {
    public CacheKeys(List<String> keys) {
      this(keys, 0, false);
    }
  }

  /** {@code isClaimed} tells a claiming caller that another one had the claim. */
  public record CachedValues(Map<String, byte[]> values, @Tag(Tag.FIRST_HINT) boolean isClaimed) {
    public CachedValues(Map<String, byte[]> values) {
      this(values, false);
    }
  }

  /**
   * How busy a node is, as every reply reports it.
   *
   * @param utilization the recent CPU use of the process over its cores
   * @param memoryBytes the size of its query memory
   * @param cpuLoad its running and waiting tasks per core; at 1, no core is idle
   * @param diskLoad the same for its disk
   * @param diskUtilization the recent share of time in which its disk was read
   * @param warmth grows from 0 at its start to 1 when it runs at full speed
   * @param isReplaying whether it is warming itself up, and is not ready yet
   * @param cpuOverload null unless too much work waits for its cores
   * @param diskOverload the same for its disk
   */
  public record NodeLoad(
      double utilization,
      int coreCount,
      long memoryBytes,
      double cpuLoad,
      double diskLoad,
      double diskUtilization,
      double warmth,
      @Tag(Tag.FIRST_HINT) boolean isReplaying,
      @Nullable Overload cpuOverload,
      @Nullable Overload diskOverload) {
    /** What a broker assumes until a node's first report. */
    public static final NodeLoad UNKNOWN = new NodeLoad(0, 1, 1 << 30, 0, 0, 0, 0);

    public NodeLoad(
        double utilization,
        int coreCount,
        long memoryBytes,
        double cpuLoad,
        double diskLoad,
        double diskUtilization,
        double warmth) {
      this(
          utilization,
          coreCount,
          memoryBytes,
          cpuLoad,
          diskLoad,
          diskUtilization,
          warmth,
          false,
          null,
          null);
    }
  }

  /** What a request has cost a node; see {@link ResourceAccount}. */
  public record Usage(
      long cpuNanos, long diskNanos, long cpuWaitNanos, long diskWaitNanos, long elapsedNanos) {
    public static final Usage NONE = new Usage(0, 0, 0, 0, 0);

    static Usage of(ResourceAccount account) {
      return new Usage(
          account.getCpuNanos(),
          account.getDiskNanos(),
          account.getCpuWait().getNanos(),
          account.getDiskWait().getNanos(),
          account.getElapsedNanos());
    }

    public Usage plus(Usage other) {
      return new Usage(
          cpuNanos + other.cpuNanos,
          diskNanos + other.diskNanos,
          cpuWaitNanos + other.cpuWaitNanos,
          diskWaitNanos + other.diskWaitNanos,
          elapsedNanos + other.elapsedNanos);
    }
  }

  /** {@code body} leaves out the chunks of {@code releasedRanges}, which were stolen. */
  public record Reply(
      NodeLoad load,
      Usage usage,
      Body body,
      @Nullable List<StealProtocol.ChunkRange> releasedRanges) {
    public Reply(NodeLoad load, Usage usage, Body body) {
      this(load, usage, body, null);
    }
  }

  /** The outcome of a request. */
  public sealed interface Body {}

  @Tag(1)
  public record Scanned(ScanResult result) implements Body {}

  /** One entry per requested manifest, in request order. */
  @Tag(2)
  public record Manifests(List<ManifestBlocks> manifests) implements Body {}

  /** One entry per requested file, in request order. */
  @Tag(100)
  public record DeletionVectors(List<DeletionVector> vectors) implements Body {}

  /** Verified bytes of a manifest; a column that the part lacks has no entry. */
  public record ManifestBlocks(byte[] header, Map<Integer, byte[]> columns) {}

  /** The request yielded nothing, because {@code file} is missing or damaged on the node. */
  @Tag(3)
  public record Unreadable(FileId file, String reason) implements Body {}

  /**
   * The result is large and stays on the node until the broker has room to fetch it.
   *
   * @param partialBytes the size of each result group's partials
   * @param bucketBytes set if it is the output of a task, which only other tasks can pull
   * @param hasDenseSets whether its distinct values are best split by range
   * @param partialSizes set for groups with distinct counts, unless {@code bucketBytes} is
   */
  @Tag(4)
  public record RetainedResult(
      UUID resultId,
      long[] partialBytes,
      boolean hasLargeGroup,
      ScanStatistics statistics,
      long @Nullable [] bucketBytes,
      long spilledBytes,
      @Tag(Tag.FIRST_HINT) boolean hasDenseSets,
      @Nullable PartialSizes partialSizes)
      implements Body {
    public RetainedResult(
        UUID resultId, long[] partialBytes, boolean hasLargeGroup, ScanStatistics statistics) {
      this(resultId, partialBytes, hasLargeGroup, statistics, null, 0, false, null);
    }

    public long sumBytes() {
      return Arrays.stream(partialBytes).sum();
    }
  }

  /**
   * A task could not pull a held result.
   *
   * @param isIsolated whether its node tried several other nodes and reached none
   */
  @Tag(5)
  public record SourceLost(UUID resultId, boolean isIsolated) implements Body {}

  /** The node scanned nothing, because it lacks these arrays and the request did not carry them. */
  @Tag(6)
  public record MissingArrays(List<String> digests) implements Body {}

  /** A held result was not fetched in time; the scan must be repeated. */
  @Tag(7)
  public record Expired() implements Body {}
}
