package dev.skipline.cluster.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** Applies changes of storage node membership. */
final class NodeEditor {
  private final StateEditor editor;

  NodeEditor(StateEditor editor) {
    this.editor = editor;
  }

  int registerNode(CatalogCommand.RegisterNode command) {
    Integer claimedId = command.nodeId();
    StorageNodeInfo known =
        claimedId != null
            ? editor.previous.getNode(claimedId)
            : editor.nodes.values().stream()
                .filter(node -> node.address().equals(command.address()))
                .findFirst()
                .orElse(null);
    int nodeId = known != null ? known.id() : editor.nextNodeId++;
    putNode(
        new StorageNodeInfo(
            nodeId,
            command.address(),
            command.zone(),
            NodeHealth.UP,
            known != null && known.draining()));
    editor.updateNodeFiles(nodeId, files -> files.recordLoss(editor.position));
    return nodeId;
  }

  void setHealth(int nodeId, NodeHealth health) {
    StorageNodeInfo node = editor.nodes.get(nodeId);
    if (node != null) {
      putNode(new StorageNodeInfo(nodeId, node.address(), node.zone(), health, node.draining()));
    }
  }

  void setDraining(CatalogCommand.SetDraining command) {
    StorageNodeInfo node = editor.previous.getNode(command.nodeId());
    putNode(
        new StorageNodeInfo(
            node.id(), node.address(), node.zone(), node.health(), command.draining()));
    if (command.draining()) {
      checkNodeCount(editor.previous.replicaCount());
    }
  }

  void checkNodeCount(int replicaCount) {
    long nodeCount = editor.nodes.values().stream().filter(node -> !node.draining()).count();
    if (nodeCount < replicaCount) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "the change would leave %d nodes for %d replicas",
          nodeCount,
          replicaCount);
    }
  }

  void removeNode(int nodeId) {
    long storedBytes = editor.previous.getNodeFiles(nodeId).storedBytes();
    if (!editor.previous.getNode(nodeId).draining() || storedBytes > 0) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "storage node %d is not drained: it stores %d bytes",
          nodeId,
          storedBytes);
    }
    editor.nodes = editor.nodes.minus(nodeId);
    editor.nodeFiles = editor.nodeFiles.minus(nodeId);
  }

  private void putNode(StorageNodeInfo node) {
    editor.nodes = editor.nodes.plus(node.id(), node);
  }
}
