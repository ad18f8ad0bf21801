package dev.skipline.cluster.catalog.state;

import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.FileId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change to the catalog. Applying one is deterministic, on members and brokers alike. */
public sealed interface CatalogCommand
    permits Commit,
        CatalogCommand.Initialize,
        CatalogCommand.ChangeSchema,
        CatalogCommand.BeginWrite,
        CatalogCommand.AbortWrite,
        CatalogCommand.SetReplicaCount,
        CatalogCommand.RegisterNode,
        CatalogCommand.SetNodeHealth,
        CatalogCommand.SetDraining,
        CatalogCommand.RemoveNode,
        CatalogCommand.ChangeReplicas,
        CatalogCommand.TombstoneOrphans,
        CatalogCommand.ClearTombstones {
  /** Names a new cluster and creates its first user. It has no effect on an initialized one. */
  record Initialize(String clusterId, User administrator, int replicaCount)
      implements CatalogCommand {}

  record ChangeSchema(SchemaChange change) implements CatalogCommand {}

  /** Opens a write. The result's value is its ID. */
  record BeginWrite(long tableId) implements CatalogCommand {}

  /** Closes a write for good, unless it is closed already. */
  record AbortWrite(long writeId) implements CatalogCommand {}

  record SetReplicaCount(int replicaCount) implements CatalogCommand {}

  /**
   * Announces a started storage node. The result's value is its ID.
   *
   * @param nodeId the ID on the node's disk; if null, that of the node last registered at {@code
   *     address}, or a new one
   */
  record RegisterNode(@Nullable Integer nodeId, NodeAddress address, String zone)
      implements CatalogCommand {}

  record SetNodeHealth(Map<Integer, NodeHealth> healthByNode) implements CatalogCommand {}

  record SetDraining(int nodeId, boolean draining) implements CatalogCommand {}

  /** Forgets a drained node. */
  record RemoveNode(int nodeId) implements CatalogCommand {}

  /**
   * Records finished copies and drops replicas. Changes that no longer apply are skipped; the
   * result's value is the number applied.
   *
   * @param plannedPosition a position read before any of the copies began
   */
  record ChangeReplicas(long plannedPosition, List<ReplicaChange> changes)
      implements CatalogCommand {}

  /**
   * Tombstones files of closed writes that were on the node, but not assigned to it, at {@code
   * plannedPosition}.
   */
  record TombstoneOrphans(long plannedPosition, int nodeId, List<FileId> files)
      implements CatalogCommand {}

  /** Forgets each node's tombstones up to the position that it has confirmed. */
  record ClearTombstones(Map<Integer, Long> positionsByNode) implements CatalogCommand {}
}
