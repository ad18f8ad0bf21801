package dev.skipline.catalog.marker;

import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Lineage;
import dev.skipline.core.codec.Tag;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls between catalog members and the storage nodes that keep the commit markers. */
public final class MarkerProtocol {
  /** Sends one request; see {@code RpcClient.call}. */
  public interface Transport {
    <Q, R> CompletableFuture<R> call(
        NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout);
  }

  /** The node that a request is meant for. Any other node refuses it. */
  public record Target(String incarnationId, int nodeId) {}

  /** Leads to {@code head}: a {@code CatalogSnapshot} from 0, else an {@link EntryBatch}. */
  public record Marker(String clusterId, long fromPosition, MarkerHead head, byte[] content) {}

  record EntryBatch(List<CatalogEntry> entries) {}

  /**
   * The catalog members as of a marked entry. Every storage node keeps the newest that it has seen.
   *
   * @param head the last change of the recovery information
   * @param memberSets empty if the node's copy is damaged
   */
  public record MemberList(MarkerHead head, List<List<NodeAddress>> memberSets) {}

  /**
   * What a node stores.
   *
   * @param promisedEpoch the node ignores markers of earlier epochs
   * @param head the end of the entries that follow the newest snapshot without a gap
   * @param isDamaged whether a marker that leads to {@code head} was unreadable when last verified
   * @param catalogMembers in the reply to a promise, see {@code CatalogConnection.getLastMembers}
   * @param memberList in the reply to a promise, unless the node has none
   * @param isEmpty in the reply to a promise, whether the disk has neither an identity nor markers
   */
  public record Coverage(
      long promisedEpoch,
      long snapshotPosition,
      MarkerHead head,
      boolean isDamaged,
      @Tag(Tag.FIRST_HINT) @Nullable List<NodeAddress> catalogMembers,
      @Nullable MemberList memberList,
      boolean isEmpty) {
    Coverage(long promisedEpoch, long snapshotPosition, MarkerHead head, boolean isDamaged) {
      this(promisedEpoch, snapshotPosition, head, isDamaged, null, null, false);
    }

    Coverage withCatalogMembers(List<NodeAddress> members) {
      return new Coverage(
          promisedEpoch, snapshotPosition, head, isDamaged, members, memberList, isEmpty);
    }

    Coverage withDiskState(@Nullable MemberList list, boolean hasIdentity) {
      return new Coverage(
          promisedEpoch,
          snapshotPosition,
          head,
          isDamaged,
          catalogMembers,
          list,
          !hasIdentity && !hasMarkers());
    }

    public boolean hasMarkers() {
      return head.position() > 0;
    }

    boolean hasIntactCopyOf(CatalogState state) {
      return !isDamaged && head.compareTo(MarkerHead.of(state)) >= 0;
    }

    /** Returns whether the node shows that {@code state} is outdated. */
    boolean supersedes(CatalogState state) {
      return promisedEpoch > state.recovery().epoch() || head.supersedes(state);
    }
  }

  /**
   * Raises the promised epoch to {@code epoch}, which 0 never does.
   *
   * @param memberList stored before the reply, unless the node has a newer one
   */
  public record PromiseRequest(
      Target target, long epoch, @Tag(Tag.FIRST_HINT) @Nullable MemberList memberList) {
    PromiseRequest(Target target, long epoch) {
      this(target, epoch, null);
    }
  }

  /** Stores {@code marker}; a batch only if it extends {@code base} or a head of its own epoch. */
  public record WriteRequest(Target target, MarkerHead base, Marker marker) {}

  public record Markers(List<Marker> markers) {}

  /**
   * Tells the catalog members where a storage node is, while the catalog does not serve it.
   *
   * @param incarnationId null if the node has never joined a catalog
   * @param clusterId null, like {@code nodeId}, if the node's disk has no identity
   */
  public record Announcement(
      NodeAddress address,
      @Nullable String incarnationId,
      @Nullable String clusterId,
      @Nullable Integer nodeId,
      Coverage coverage) {}

  /** Only the leader of an initialized catalog sets {@code lineage}. */
  public record AnnouncementReply(@Nullable Lineage lineage) {}

  static final RpcMethod<PromiseRequest, Coverage> PROMISE =
      new RpcMethod<>("marker.promise", PromiseRequest.class, Coverage.class);
  static final RpcMethod<WriteRequest, Coverage> WRITE =
      new RpcMethod<>("marker.write", WriteRequest.class, Coverage.class);
  static final RpcMethod<Target, Markers> READ =
      new RpcMethod<>("marker.read", Target.class, Markers.class).asBulk();
  public static final RpcMethod<Announcement, AnnouncementReply> ANNOUNCE =
      new RpcMethod<>("catalog.announce", Announcement.class, AnnouncementReply.class);

  private MarkerProtocol() {}
}
