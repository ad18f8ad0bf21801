package dev.skipline.catalog.state;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.ProtocolVersion;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change to the catalog. Applying one is deterministic, on members and brokers alike. */
public sealed interface CatalogCommand
    permits Commit,
        CatalogCommand.Initialize,
        CatalogCommand.ChangeSchema,
        CatalogCommand.BeginWrite,
        CatalogCommand.AbortWrite,
        CatalogCommand.ReserveLoads,
        CatalogCommand.StageParts,
        CatalogCommand.PublishCommit,
        CatalogCommand.AgeRemovals,
        CatalogCommand.RefuseRequest,
        CatalogCommand.SetRecoveryInfo,
        CatalogCommand.SetReplicaCount,
        CatalogCommand.RaiseFeatureLevel,
        CatalogCommand.RegisterNode,
        CatalogCommand.SetNodeHealth,
        CatalogCommand.SetDraining,
        CatalogCommand.AcceptDisks,
        CatalogCommand.MarkIncomplete,
        CatalogCommand.RemoveNode,
        CatalogCommand.ChangeReplicas,
        CatalogCommand.TombstoneOrphans,
        CatalogCommand.ClearTombstones,
        CatalogCommand.SetOutcomes,
        CatalogCommand.AbortProjection,
        CatalogCommand.Authorized,
        CatalogCommand.CommitTransaction,
        CatalogCommand.BeginStagedWrite,
        CatalogCommand.ReserveIds,
        CatalogCommand.WithReservedIds,
        CatalogCommand.CheckTable,
        CatalogCommand.CheckRows,
        CatalogCommand.AdvanceErasure,
        CatalogCommand.RecordBroker,
        CatalogCommand.RemoveBroker,
        CatalogCommand.HoldParts,
        CatalogCommand.BeginRestore,
        CatalogCommand.StageRestore,
        CatalogCommand.PublishRestore {
  /** Names a new cluster and creates its first user. It has no effect on an initialized one. */
  @Tag(2)
  record Initialize(String clusterId, User administrator, int replicaCount, int featureLevel)
      implements CatalogCommand {
    public Initialize(String clusterId, User administrator, int replicaCount) {
      this(clusterId, administrator, replicaCount, ProtocolVersion.SUPPORTED.latest());
    }
  }

  /** {@code names} needs {@link ResolvedNames#FEATURE_LEVEL}. */
  @Tag(3)
  record ChangeSchema(SchemaChange change, @Nullable ResolvedNames names)
      implements CatalogCommand {
    public ChangeSchema(SchemaChange change) {
      this(change, null);
    }
  }

  /** Opens a write. The result's value is its ID. */
  @Tag(4)
  record BeginWrite(long tableId) implements CatalogCommand {}

  /** Closes a write for good, unless it is closed already. */
  @Tag(5)
  record AbortWrite(long writeId) implements CatalogCommand {}

  /** Announces the loads that an open write will remove; see {@link PendingWrite}. */
  @Tag(6)
  record ReserveLoads(long writeId, List<Long> loadNumbers, boolean isReady)
      implements CatalogCommand {}

  /**
   * Sets the {@link PendingWrite#outcome} of those of {@code writeIds} that are open and have none.
   * No later commit can include their rows.
   *
   * @param errorState null if {@code loadVersion} holds their rows
   */
  @Tag(22)
  record SetOutcomes(
      List<Long> writeIds, long loadVersion, @Nullable SqlState errorState, String errorMessage)
      implements CatalogCommand {}

  /** Drops a projection unless it is ready. The result's value is 1 if it is ready, else 0. */
  @Tag(23)
  record AbortProjection(long tableId, int projectionId) implements CatalogCommand {}

  /** Stores some parts of an open write's commit. The piece with index 0 discards earlier ones. */
  @Tag(7)
  record StageParts(
      long writeId,
      int index,
      List<PartReference> removedParts,
      List<Part> addedParts,
      List<Part> retainedParts)
      implements CatalogCommand {}

  /** Applies {@code commit} with the parts of its write's staged pieces. */
  @Tag(8)
  record PublishCommit(Commit commit, int pieceCount) implements CatalogCommand {}

  /**
   * Shortens grace periods by a measured time, and purges the removals that have none left.
   *
   * @param endRemovalId the removals with lower IDs existed when the measurement began
   */
  @Tag(9)
  record AgeRemovals(long endRemovalId, long elapsedMillis) implements CatalogCommand {}

  /** Takes the place of a request that the leader has refused, and is rejected with its error. */
  @Tag(25)
  record RefuseRequest(SqlState errorState, String errorMessage) implements CatalogCommand {
    public static final int FEATURE_LEVEL = 6;
  }

  /** Is rejected if the record has changed since {@code recovery.position()}. */
  @Tag(10)
  record SetRecoveryInfo(RecoveryInfo recovery) implements CatalogCommand {}

  @Tag(11)
  record SetReplicaCount(int replicaCount) implements CatalogCommand {}

  /** Records that every node speaks this {@link ProtocolVersion}. The level never decreases. */
  @Tag(12)
  record RaiseFeatureLevel(int featureLevel) implements CatalogCommand {}

  /**
   * Announces a started storage node. The result's value is its ID.
   *
   * @param nodeId the ID on the node's disk; if null, that of the node last registered at {@code
   *     address}, or a new one
   * @param hasNewDisk whether the directory began empty and has not been accepted since
   */
  @Tag(13)
  record RegisterNode(
      @Nullable Integer nodeId,
      NodeAddress address,
      String zone,
      boolean hasNewDisk,
      @Nullable NodeDirectory directory)
      implements CatalogCommand {
    public RegisterNode(@Nullable Integer nodeId, NodeAddress address, String zone) {
      this(nodeId, address, zone, false, null);
    }
  }

  /**
   * Lets nodes with a new disk take new files, unless they registered after {@code
   * plannedPosition}.
   */
  @Tag(16)
  record AcceptDisks(List<Integer> nodeIds, long plannedPosition) implements CatalogCommand {}

  /** Records that files with rows of these loads are lost; see {@link LoadRecord#incomplete}. */
  @Tag(17)
  record MarkIncomplete(long tableId, Set<Long> loadNumbers) implements CatalogCommand {}

  @Tag(14)
  record SetNodeHealth(
      Map<Integer, NodeHealth> healthByNode, @Nullable Map<Integer, Long> capacityByNode)
      implements CatalogCommand {
    public SetNodeHealth(Map<Integer, NodeHealth> healthByNode) {
      this(healthByNode, Map.of());
    }
  }

  @Tag(15)
  record SetDraining(int nodeId, boolean draining) implements CatalogCommand {}

  /** Forgets a drained node. */
  @Tag(18)
  record RemoveNode(int nodeId) implements CatalogCommand {}

  /**
   * Records finished copies and drops replicas. Changes that no longer apply are skipped; the
   * result's value is the number applied.
   *
   * @param plannedPosition a position read before any of the copies began
   */
  @Tag(19)
  record ChangeReplicas(long plannedPosition, List<ReplicaChange> changes)
      implements CatalogCommand {}

  /**
   * Tombstones files of closed writes that were on the node, but not assigned to it, at {@code
   * plannedPosition}.
   */
  @Tag(20)
  record TombstoneOrphans(long plannedPosition, int nodeId, List<FileId> files)
      implements CatalogCommand {}

  /** Forgets each node's tombstones up to the position that it has confirmed. */
  @Tag(21)
  record ClearTombstones(Map<Integer, Long> positionsByNode) implements CatalogCommand {}

  /** Applies {@code command} only if each of its users exists and has the privilege. */
  @Tag(24)
  record Authorized(List<Authorization> authorizations, CatalogCommand command)
      implements CatalogCommand {}

  /**
   * Applies all of {@code steps} in order, or none, as at most one load version. The result's value
   * is the load version after it.
   */
  @Tag(100)
  record CommitTransaction(List<CatalogCommand> steps) implements CatalogCommand {
    /** The feature level of this command and the following ones, of NOT NULL and of TRUNCATE. */
    public static final int FEATURE_LEVEL = 5;
  }

  /** Like {@link BeginWrite}, for a table that is temporary or not yet committed. */
  @Tag(101)
  record BeginStagedWrite(long tableId) implements CatalogCommand {}

  /** Reserves consecutive IDs of tables or projections. The result's value is the first. */
  @Tag(102)
  record ReserveIds(boolean isProjection, int count) implements CatalogCommand {}

  /** Applies {@code command}, whose new objects take reserved IDs in ascending order. */
  @Tag(103)
  record WithReservedIds(long firstId, int firstProjectionId, CatalogCommand command)
      implements CatalogCommand {}

  /**
   * A precondition of the next step of a transaction: the table has {@code schemaEpoch}, no load
   * that was committed or restored after {@code loadVersion}, and {@code rowCount} rows. A null
   * component is not checked, and both are null from {@link RowConflicts#FEATURE_LEVEL} on.
   */
  @Tag(104)
  record CheckTable(
      long tableId, long schemaEpoch, @Nullable Long loadVersion, @Nullable Long rowCount)
      implements CatalogCommand {}

  /**
   * A precondition of a transaction on what others have done to a table since {@code loadVersion}:
   * they have restored no row and, unless it {@code toleratesNewLoads}, added none. It precedes all
   * steps, so that the transaction's own changes cannot hide those of others.
   *
   * @param rowRevision if not null, they have removed no row either; see {@link RowConflicts}
   */
  @Tag(105)
  record CheckRows(
      long tableId, long loadVersion, @Nullable Long rowRevision, boolean toleratesNewLoads)
      implements CatalogCommand {}

  /** Confirms nodes for an {@link Erasure} in {@code phase}, and ends that if nothing is left. */
  @Tag(135)
  record AdvanceErasure(long erasureId, Erasure.Phase phase, List<Integer> confirmedNodeIds)
      implements CatalogCommand {}

  /** Adds or replaces the record of a broker's data directory. */
  @Tag(136)
  record RecordBroker(ErasureLog.BrokerRecord broker) implements CatalogCommand {}

  /** Deletes the broker records with {@code address}. A running broker records itself again. */
  @Tag(137)
  record RemoveBroker(String address) implements CatalogCommand {}

  /**
   * Keeps the parts of the writes below {@code endWriteId} that are released from now on, until the
   * open write {@code writeId} of a backup closes. A repetition replaces {@code endWriteId}.
   */
  @Tag(250)
  record HoldParts(long writeId, long endWriteId) implements CatalogCommand {
    /** The feature level of this command and those of restores. */
    public static final int FEATURE_LEVEL = 5;
  }

  /**
   * Opens the write of a restore from a backup, unless one with this {@code key} is open. The
   * result's value is its ID, and its table ID is unused.
   *
   * @param firstId the least ID that the backup has not used
   * @param projectionIdCount how many projection IDs to reserve; see {@link PendingRestore}
   */
  @Tag(251)
  record BeginRestore(String key, boolean isWholeCatalog, long firstId, int projectionIdCount)
      implements CatalogCommand {}

  /** Stores a piece of an encoded {@link CatalogSnapshot}. Index 0 discards earlier pieces. */
  @Tag(252)
  record StageRestore(long writeId, int index, byte[] content) implements CatalogCommand {}

  /**
   * Adds the contents of the staged snapshot, whose files all belong to the write, and closes it.
   * The result's value is the new load version.
   *
   * @param confirmedPosition see {@link Commit#confirmedPosition}
   */
  @Tag(253)
  record PublishRestore(long writeId, int pieceCount, long confirmedPosition)
      implements CatalogCommand {}
}
