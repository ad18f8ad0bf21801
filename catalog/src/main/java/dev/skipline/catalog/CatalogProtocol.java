package dev.skipline.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.skipline.catalog.raft.LogId;
import dev.skipline.catalog.raft.StateIdentity;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.catalog.state.Lineage;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.catalog.state.Tombstone;
import dev.skipline.core.codec.Tag;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls that catalog members serve to brokers, storage nodes and operators. */
public final class CatalogProtocol {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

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
      NodeAddress member,
      LogId logId,
      long term,
      List<NodeAddress> peers,
      @Nullable LeaderUpdate update) {}

  /**
   * The leader's answer, valid once a majority of each voter set has reported the same log and no
   * later term.
   *
   * @param voterSets two sets during a membership change, otherwise one
   * @param entries null if the caller is so far behind that it needs a snapshot
   */
  public record LeaderUpdate(
      List<List<NodeAddress>> voterSets,
      Lineage lineage,
      long position,
      @Nullable List<CatalogEntry> entries) {}

  /** Whether the log of {@code member} is verified, and ends with a {@link StateIdentity}. */
  public record StateConfirmation(NodeAddress member, boolean isCurrent) {}

  /**
   * A request to commit {@code command}; retries repeat {@code requestId}.
   *
   * @param protocolVersion the sender's latest; 0 if it is below 6
   */
  public record SubmitRequest(
      String requestId, CatalogCommand command, @Tag(Tag.FIRST_HINT) int protocolVersion) {}

  /**
   * A storage node's periodic report.
   *
   * @param deletedPosition the node has executed its tombstones up to this position
   * @param keptFileCount the tombstoned files that it has kept since it started, because their
   *     replicas were not confirmed
   * @param scanShares the busiest segments' shares of the node's scan work
   */
  public record Heartbeat(
      String incarnationId,
      int nodeId,
      NodeAddress address,
      long deletedPosition,
      long keptFileCount,
      NodeMetrics metrics,
      Map<FileId, Double> scanShares) {}

  /** The tombstones that no lease delays, by ascending position, and the catalog's members. */
  public record HeartbeatResponse(
      long position, List<Tombstone> tombstones, boolean hasNewDisk, List<NodeAddress> members) {}

  /** A broker or storage node, and the time since it last called a member. */
  public record NodeContact(
      NodeAddress address, boolean isBroker, String zone, long silenceMillis) {}

  public record ContactList(List<NodeContact> contacts) {}

  public record AddressList(List<NodeAddress> addresses) {}

  /**
   * A storage node's registration, and the time since the leader last heard from it.
   *
   * @param node null for one of the {@code CatalogState.skippedNodeIds}
   */
  public record NodeRegistration(@Nullable StorageNodeInfo node, long silenceMillis) {}

  public record LocateRequest(List<FileId> files) {}

  /** The requested files that are live at {@code position}, and their replicas by node ID. */
  public record FileLocations(
      long position,
      int replicaCount,
      List<StoredFile> files,
      Map<Integer, StorageNodeInfo> nodes) {
    /** Returns the files on each node other than {@code excludedNodeId}. */
    public Multimap<StorageNodeInfo, StoredFile> groupByNode(int excludedNodeId) {
      Multimap<StorageNodeInfo, StoredFile> filesByNode = ArrayListMultimap.create();
      for (StoredFile file : files) {
        file.replicas().stream()
            .filter(nodeId -> nodeId != excludedNodeId)
            .forEach(nodeId -> filesByNode.put(getNode(nodeId), file));
      }
      return filesByNode;
    }

    public StorageNodeInfo getNode(int nodeId) {
      return requireNonNull(nodes.get(nodeId));
    }
  }

  /** The brokers that have reported to this leader recently. */
  public record BrokerList(List<NodeAddress> addresses) {}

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
  public static final RpcMethod<StateIdentity, StateConfirmation> CONFIRM_STATE =
      new RpcMethod<>("catalog.confirmState", StateIdentity.class, StateConfirmation.class);
  public static final RpcMethod<Empty, CatalogSnapshot> GET_SNAPSHOT =
      new RpcMethod<>("catalog.getSnapshot", Empty.class, CatalogSnapshot.class).asBulk();
  public static final RpcMethod<SubmitRequest, CommandResult> SUBMIT =
      new RpcMethod<>("catalog.submit", SubmitRequest.class, CommandResult.class);
  public static final RpcMethod<Heartbeat, HeartbeatResponse> HEARTBEAT =
      new RpcMethod<>("catalog.heartbeat", Heartbeat.class, HeartbeatResponse.class);
  public static final RpcMethod<Integer, NodeRegistration> GET_REGISTRATION =
      new RpcMethod<>("catalog.getRegistration", Integer.class, NodeRegistration.class);
  public static final RpcMethod<LocateRequest, FileLocations> LOCATE_FILES =
      new RpcMethod<>("catalog.locateFiles", LocateRequest.class, FileLocations.class).asBulk();
  public static final RpcMethod<Empty, ClusterHealth> GET_HEALTH =
      new RpcMethod<>("catalog.getHealth", Empty.class, ClusterHealth.class);
  public static final RpcMethod<Empty, BrokerList> LIST_BROKERS =
      new RpcMethod<>("catalog.listBrokers", Empty.class, BrokerList.class);
  public static final RpcMethod<Empty, NodeReport> GET_MEMBER_REPORT =
      new RpcMethod<>("catalog.getMemberReport", Empty.class, NodeReport.class);
  public static final RpcMethod<Empty, ContactList> LIST_CONTACTS =
      new RpcMethod<>("catalog.listContacts", Empty.class, ContactList.class);

  /** Returns the addresses that answer the member's ping. It fails unless the member is ready. */
  public static final RpcMethod<AddressList, AddressList> PING_NODES =
      new RpcMethod<>("catalog.pingNodes", AddressList.class, AddressList.class);

  /** Goes to any member, which replaces the logs of members that have moved. */
  public static final RpcMethod<Empty, Empty> PREPARE_RESTORE =
      new RpcMethod<>("catalog.prepareRestore", Empty.class, Empty.class);

  /** Returns the load version that the catalog then serves. */
  public static final RpcMethod<RestoreRequest, Long> RESTORE =
      new RpcMethod<>("catalog.restore", RestoreRequest.class, Long.class).asBulk();

  public static final RpcMethod<Long, Long> RECORD_IMPORTED_ID =
      new RpcMethod<>("catalog.recordImportedId", Long.class, Long.class).asBulk();

  public static final RpcMethod<Membership, Empty> SET_MEMBERS =
      new RpcMethod<>("catalog.setMembers", Membership.class, Empty.class);

  private CatalogProtocol() {}
}
