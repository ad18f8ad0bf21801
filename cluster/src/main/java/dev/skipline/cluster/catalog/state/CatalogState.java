package dev.skipline.cluster.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The whole catalog at one position. It is immutable, and shares all but the changed paths with its
 * predecessor.
 *
 * @param position the number of requests applied
 * @param clusterId empty until the cluster is initialized
 * @param replicaCount the replicas that every new file needs
 * @param loadVersion grows whenever the rows of any table change
 * @param nextId the next ID of a table or write
 * @param nextProjectionId the next projection ID, unique among all tables
 * @param tables by name
 * @param loads by table ID, then load ID
 * @param openWrites the table ID of each write that has neither committed nor aborted
 */
public record CatalogState(
    long position,
    String clusterId,
    int replicaCount,
    long loadVersion,
    long nextId,
    int nextProjectionId,
    int nextNodeId,
    PSortedMap<String, Table> tables,
    PSortedMap<String, User> users,
    PSortedMap<Integer, StorageNodeInfo> nodes,
    PSortedMap<Integer, NodeFiles> nodeFiles,
    PSortedMap<Long, PSortedMap<String, LoadRecord>> loads,
    PSortedMap<Long, Long> openWrites,
    RecentResults recentResults) {
  public static final int DEFAULT_REPLICA_COUNT = 3;

  public static final CatalogState EMPTY =
      new CatalogState(
          0,
          "",
          DEFAULT_REPLICA_COUNT,
          0,
          1,
          Projection.BASE_ID + 1,
          1,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          RecentResults.EMPTY);

  /**
   * Returns the state after {@code entry}. A rejected command changes only the position and the
   * recent results; a retry changes nothing.
   */
  public CatalogState applyEntry(CatalogEntry entry) {
    if (findResult(entry.requestId()) != null) {
      return this;
    }
    try {
      StateEditor editor = new StateEditor(this, entry);
      return editor.buildAccepted(editor.applyCommand());
    } catch (SqlException rejection) {
      return new StateEditor(this, entry).buildRejected(rejection);
    }
  }

  public @Nullable CommandResult findResult(String requestId) {
    return recentResults.byRequestId().get(requestId);
  }

  public @Nullable Table findTable(long tableId) {
    for (Table table : tables.values()) {
      if (table.schema().id() == tableId) {
        return table;
      }
    }
    return null;
  }

  /** Returns the table, or throws UNDEFINED_TABLE. */
  public Table getTable(long tableId) {
    Table table = findTable(tableId);
    if (table == null) {
      throw SqlException.of(SqlState.UNDEFINED_TABLE, "table with ID %d was dropped", tableId);
    }
    return table;
  }

  /** Returns the node, or throws UNDEFINED_OBJECT. Every replica of a live file has a node. */
  public StorageNodeInfo getNode(int nodeId) {
    StorageNodeInfo node = nodes.get(nodeId);
    if (node == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "storage node %d does not exist", nodeId);
    }
    return node;
  }

  public NodeFiles getNodeFiles(int nodeId) {
    return nodeFiles.getOrDefault(nodeId, NodeFiles.EMPTY);
  }

  /** Returns the loads of a table by load ID, removed ones included. */
  public PSortedMap<String, LoadRecord> getLoads(long tableId) {
    return loads.getOrDefault(tableId, TreePMap.empty());
  }

  /** Returns whether the write has committed or aborted, so that it can add no more files. */
  public boolean isWriteClosed(long writeId) {
    return writeId < nextId && !openWrites.containsKey(writeId);
  }

  /** Returns the segments and the manifest of {@code part}. */
  public static List<StoredFile> listFiles(Part part) {
    List<StoredFile> files = new ArrayList<>(part.segments().size() + 1);
    files.addAll(part.segments());
    files.add(part.manifest());
    return files;
  }
}
