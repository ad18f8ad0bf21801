package dev.skipline.cluster.read;

import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcMethod;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.part.FileId;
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
  public static final RpcMethod<UUID, Reply> FETCH_RESULT =
      new RpcMethod<>("read.fetch", UUID.class, Reply.class).asBulk();
  public static final RpcMethod<UUID, Empty> DISCARD_RESULT =
      new RpcMethod<>("read.discard", UUID.class, Empty.class);
  public static final RpcMethod<UUID, Renewal> RENEW_RESULT =
      new RpcMethod<>("read.renew", UUID.class, Renewal.class);
  public static final RpcMethod<MergeRequest, Reply> MERGE =
      new RpcMethod<>("read.merge", MergeRequest.class, Reply.class);
  public static final RpcMethod<CombineRequest, Reply> COMBINE =
      new RpcMethod<>("read.combine", CombineRequest.class, Reply.class);
  static final RpcMethod<PartitionRequest, Partition> FETCH_PARTITION =
      new RpcMethod<>("read.partition", PartitionRequest.class, Partition.class).asBulk();

  public static final RpcMethod<CacheKeys, CachedValues> FETCH_CACHED =
      new RpcMethod<>("cache.fetch", CacheKeys.class, CachedValues.class).asBulk();
  public static final RpcMethod<CachedValues, Empty> STORE_CACHED =
      new RpcMethod<>("cache.store", CachedValues.class, Empty.class).asBulk();

  /** The time after which a node drops a held result that was neither fetched nor renewed. */
  public static final Duration HELD_RESULT_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A merge source that sends a broker nothing for this long, not even the answer to a ping, is
   * lost.
   */
  public static final Duration MAX_SOURCE_SILENCE = Duration.ofSeconds(2);

  /** No reply carries a larger result; the node holds it instead. */
  public static final long MAX_INLINE_BYTES = 1 << 20;

  private ReadProtocol() {}

  /** All of one query's chunks on one node. A result above {@code maxInlineBytes} is held. */
  public record ScanRequest(
      List<List<SegmentScan>> resultGroups,
      ScanOutput output,
      boolean pruningEnabled,
      long maxInlineBytes) {}

  public record ManifestRequest(List<FileId> manifests, Set<Integer> columnIds) {}

  public record Renewal(boolean isHeld) {}

  public record CacheKeys(List<String> keys) {}

  public record CachedValues(Map<String, byte[]> values) {}

  /**
   * Partial aggregates in a held result.
   *
   * @param resultIndex selects one result group of the scan, whole, or is {@link #ALL_RESULTS}
   */
  public record Source(NodeAddress address, UUID resultId, int resultIndex) {
    /** Selects one hash partition of every result group. */
    public static final int ALL_RESULTS = -1;
  }

  /** One hash partition of partial aggregates, by key or by distinct value. */
  public record Share(
      ScanOutput.Groups groups, int partitionIndex, int partitionCount, boolean splitsByValue) {}

  /** Asks for the final groups of {@code brokerPartials} and a share of each source. */
  public record MergeRequest(
      Share share, GroupSelection selection, List<Source> sources, List<Batch> brokerPartials) {}

  /** Asks for one partial in place of the sources; {@code layout} is Groups or GroupBounds. */
  public record CombineRequest(ScanOutput layout, List<Source> sources) {}

  /** Asks for a {@code share} of every result group, or if it is null for one whole group. */
  record PartitionRequest(UUID resultId, int resultIndex, @Nullable Share share, long maxBytes) {}

  /** The {@code partials} are omitted if their {@code byteCount} exceeds the request's limit. */
  record Partition(List<Batch> partials, long byteCount) {}

  /**
   * How busy a node is, as every reply reports it.
   *
   * @param utilization the recent CPU use of the process over its cores
   */
  public record NodeLoad(double utilization, int coreCount) {}

  public record Reply(NodeLoad load, Body body) {}

  /** The outcome of a request. */
  public sealed interface Body {}

  public record Scanned(ScanResult result) implements Body {}

  /** One entry per requested manifest, in request order. */
  public record Manifests(List<ManifestBlocks> manifests) implements Body {}

  /** Verified bytes of a manifest; a column that the part lacks has no entry. */
  public record ManifestBlocks(byte[] header, Map<Integer, byte[]> columns) {}

  /** The request yielded nothing, because {@code file} is missing or damaged on the node. */
  public record Unreadable(FileId file, String reason) implements Body {}

  /**
   * The result is large and stays on the node until the broker has room to fetch it.
   *
   * @param partialBytes the size of each result group's partials
   */
  public record Held(
      UUID resultId, long[] partialBytes, boolean hasLargeGroup, ScanStatistics statistics)
      implements Body {
    public long sumBytes() {
      return Arrays.stream(partialBytes).sum();
    }
  }

  /**
   * A merge could not fetch its partition of a held result.
   *
   * @param isIsolated whether the merging node tried several other nodes and reached none
   */
  public record SourceLost(UUID resultId, boolean isIsolated) implements Body {}

  /** A held result was not fetched in time; the scan must be repeated. */
  public record Expired() implements Body {}
}
