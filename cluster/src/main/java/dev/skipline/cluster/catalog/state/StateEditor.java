package dev.skipline.cluster.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.pcollections.PSortedMap;

/** The working copy of a state while one entry is applied. It is discarded on rejection. */
final class StateEditor {

  final CatalogState previous;
  final CatalogEntry entry;
  final long position;
  long loadVersion;
  long nextId;
  int nextProjectionId;
  int nextNodeId;
  PSortedMap<String, Table> tables;
  PSortedMap<String, User> users;
  PSortedMap<Integer, StorageNodeInfo> nodes;
  PSortedMap<Integer, NodeFiles> nodeFiles;
  PSortedMap<Long, PSortedMap<String, LoadRecord>> loads;
  PSortedMap<Long, Long> openWrites;
  private String clusterId;
  private int replicaCount;
  private final Map<Integer, List<FileId>> tombstonedFiles = new HashMap<>();
  private final Map<Integer, Long> byteChanges = new HashMap<>();

  StateEditor(CatalogState previous, CatalogEntry entry) {
    this.previous = previous;
    this.entry = entry;
    position = previous.position() + 1;
    clusterId = previous.clusterId();
    replicaCount = previous.replicaCount();
    loadVersion = previous.loadVersion();
    nextId = previous.nextId();
    nextProjectionId = previous.nextProjectionId();
    nextNodeId = previous.nextNodeId();
    tables = previous.tables();
    users = previous.users();
    nodes = previous.nodes();
    nodeFiles = previous.nodeFiles();
    loads = previous.loads();
    openWrites = previous.openWrites();
  }

  /** Returns the value of the command's result, or throws its rejection. */
  long applyCommand() {
    long value = 0;
    switch (entry.command()) {
      case CatalogCommand.Initialize command -> initializeCluster(command);
      case CatalogCommand.ChangeSchema(var change) -> new SchemaEditor(this).applyChange(change);
      case CatalogCommand.BeginWrite(long tableId) -> {
        value = nextId++;
        openWrites = openWrites.plus(value, previous.getTable(tableId).schema().id());
      }
      case CatalogCommand.AbortWrite(long writeId) -> openWrites = openWrites.minus(writeId);
      case Commit commit -> value = new CommitEditor(this, commit).applyCommit();
      case CatalogCommand.SetReplicaCount(int count) -> {
        setReplicaCount(count);
        new NodeEditor(this).checkNodeCount(count);
      }
      case CatalogCommand.RegisterNode command ->
          value = new NodeEditor(this).registerNode(command);
      case CatalogCommand.SetNodeHealth(var healthByNode) ->
          healthByNode.forEach(new NodeEditor(this)::setHealth);
      case CatalogCommand.SetDraining command -> new NodeEditor(this).setDraining(command);
      case CatalogCommand.RemoveNode(int nodeId) -> new NodeEditor(this).removeNode(nodeId);
      case CatalogCommand.ChangeReplicas command ->
          value = new ReplicaEditor(this).changeReplicas(command);
      case CatalogCommand.TombstoneOrphans command ->
          new ReplicaEditor(this).tombstoneOrphans(command);
      case CatalogCommand.ClearTombstones(var positionsByNode) ->
          positionsByNode.forEach((nodeId, through) ->
              updateNodeFiles(nodeId, files -> files.clearTombstones(through)));
    }
    return value;
  }

  private void initializeCluster(CatalogCommand.Initialize command) {
    if (clusterId.isEmpty()) {
      clusterId = command.clusterId();
      users = users.plus(command.administrator().name(), command.administrator());
      setReplicaCount(command.replicaCount());
    }
  }

  private void setReplicaCount(int count) {
    CatalogState.checkReplicaCount(count);
    replicaCount = count;
  }

  void putTable(Table table) {
    tables = tables.minus(table.schema().name()).plus(table.schema().name(), table);
  }

  void updateNodeFiles(int nodeId, UnaryOperator<NodeFiles> update) {
    if (nodes.containsKey(nodeId)) {
      nodeFiles =
          nodeFiles.plus(nodeId, update.apply(nodeFiles.getOrDefault(nodeId, NodeFiles.EMPTY)));
    }
  }

  void assignReplica(StoredFile file, int nodeId) {
    byteChanges.merge(nodeId, file.byteCount(), Long::sum);
  }

  void releaseReplica(StoredFile file, int nodeId) {
    byteChanges.merge(nodeId, -file.byteCount(), Long::sum);
    tombstoneFile(file.id(), nodeId);
  }

  void releasePart(Part part) {
    for (StoredFile file : CatalogState.listFiles(part)) {
      file.replicas().forEach(nodeId -> releaseReplica(file, nodeId));
    }
  }

  void tombstoneFile(FileId fileId, int nodeId) {
    tombstonedFiles.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(fileId);
  }

  CatalogState buildAccepted(long value) {
    byteChanges.forEach((nodeId, bytes) -> updateNodeFiles(nodeId, files -> files.addBytes(bytes)));
    tombstonedFiles.forEach((nodeId, fileIds) ->
        updateNodeFiles(
            nodeId, files -> files.addTombstone(new Tombstone(position, List.copyOf(fileIds)))));
    return buildState(new CommandResult(entry.requestId(), position, value, null, ""));
  }

  CatalogState buildRejected(SqlException rejection) {
    return buildState(
        new CommandResult(
            entry.requestId(), position, 0, rejection.getState(), rejection.getMessage()));
  }

  private CatalogState buildState(CommandResult result) {
    return new CatalogState(
        position,
        clusterId,
        replicaCount,
        loadVersion,
        nextId,
        nextProjectionId,
        nextNodeId,
        tables,
        users,
        nodes,
        nodeFiles,
        loads,
        openWrites,
        previous.recentResults().addResult(result));
  }
}
