package dev.skipline.cluster.catalog;

import dev.skipline.cluster.catalog.state.CatalogCommand;
import dev.skipline.cluster.catalog.state.CatalogEntry;
import dev.skipline.cluster.catalog.state.CatalogSnapshot;
import dev.skipline.cluster.catalog.state.CommandResult;
import dev.skipline.cluster.catalog.state.Tombstone;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcMethod;
import dev.skipline.storage.part.FileId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls that catalog members serve to brokers, storage nodes and operators. */
public final class CatalogProtocol {
  /**
   * Asks a member for its term, and the leader also for the entries after {@code knownPosition}.
   *
   * @param knownRequestId the request that produced {@code knownPosition}
   * @param lease null if the caller keeps no catalog state
   */
  public record ReadRequest(
      long knownPosition, String knownRequestId, @Nullable ClientLease lease) {
    static final ReadRequest LEADER_ONLY = new ReadRequest(0, "", null);
  }

  /**
   * Protects the files that were live at or after {@code position}, and keeps writes open.
   *
   * @param report a broker's periodic report, if one is due
   */
  public record ClientLease(
      long clientId, long position, List<Long> openWriteIds, @Nullable NodeReport report) {}

  /**
   * A member's term, with {@code update} set if it is the leader of that term.
   *
   * @param peers the voters that a follower knows, among which may be a leader new to the caller
   */
  public record ReadResponse(
      NodeAddress member, long term, List<NodeAddress> peers, @Nullable LeaderUpdate update) {}

  /**
   * The leader's answer, valid once a majority of each voter set has reported no later term.
   *
   * @param voterSets two sets during a membership change, otherwise one
   * @param entries null if the caller is so far behind that it needs a snapshot
   */
  public record LeaderUpdate(
      List<List<NodeAddress>> voterSets,
      String clusterId,
      long position,
      @Nullable List<CatalogEntry> entries) {}

  /** A request to commit {@code command}; retries repeat {@code requestId}. */
  public record SubmitRequest(String requestId, CatalogCommand command) {}

  /**
   * A storage node's periodic report.
   *
   * @param deletedPosition the node has executed its tombstones up to this position
   * @param scanShares the busiest segments' shares of the node's scan work
   */
  public record Heartbeat(
      String clusterId,
      int nodeId,
      NodeAddress address,
      long deletedPosition,
      NodeMetrics metrics,
      Map<FileId, Double> scanShares) {}

  /** The tombstones that no lease delays, by ascending position. */
  public record HeartbeatResponse(long position, List<Tombstone> tombstones) {}

  /** The catalog members, brokers and storage nodes, and the leader's view of replication. */
  public record ClusterHealth(List<NodeReport> nodes, ReplicationStatus replication) {}

  /**
   * Restores the catalog.
   *
   * @param backup an encoded snapshot, or null to use the commit markers alone
   * @param acceptDataLoss whether to proceed although commit markers are unreachable
   */
  public record RestoreRequest(byte @Nullable [] backup, boolean acceptDataLoss) {}

  /** The new membership of the Raft group. */
  public record Membership(List<NodeAddress> members) {}

  public static final RpcMethod<ReadRequest, ReadResponse> READ =
      new RpcMethod<>("catalog.read", ReadRequest.class, ReadResponse.class);
  public static final RpcMethod<Empty, CatalogSnapshot> GET_SNAPSHOT =
      new RpcMethod<>("catalog.getSnapshot", Empty.class, CatalogSnapshot.class).asBulk();
  public static final RpcMethod<SubmitRequest, CommandResult> SUBMIT =
      new RpcMethod<>("catalog.submit", SubmitRequest.class, CommandResult.class);
  public static final RpcMethod<Heartbeat, HeartbeatResponse> HEARTBEAT =
      new RpcMethod<>("catalog.heartbeat", Heartbeat.class, HeartbeatResponse.class);
  public static final RpcMethod<Empty, ClusterHealth> GET_HEALTH =
      new RpcMethod<>("catalog.getHealth", Empty.class, ClusterHealth.class);
  public static final RpcMethod<Empty, NodeReport> GET_MEMBER_REPORT =
      new RpcMethod<>("catalog.getMemberReport", Empty.class, NodeReport.class);

  /** Returns the load version that the catalog then serves. */
  public static final RpcMethod<RestoreRequest, Long> RESTORE =
      new RpcMethod<>("catalog.restore", RestoreRequest.class, Long.class).asBulk();

  public static final RpcMethod<Membership, Empty> SET_MEMBERS =
      new RpcMethod<>("catalog.setMembers", Membership.class, Empty.class);

  private CatalogProtocol() {}
}
