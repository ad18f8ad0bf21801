package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Applies changes of storage node membership. */
final class NodeEditor {
  private final StateEditor editor;

  NodeEditor(StateEditor editor) {
    this.editor = editor;
  }

  int registerNode(CatalogCommand.RegisterNode command) {
    Integer claimedId = command.nodeId();
    StorageNodeInfo known = null;
    int nodeId;
    if (claimedId != null && editor.skippedNodeIds.contains(claimedId)) {
      // The node joined after the restored backup, and may have the last copies of its files.
      nodeId = claimedId;
      editor.skippedNodeIds = editor.skippedNodeIds.minus(claimedId);
    } else {
      known =
          claimedId != null
              ? editor.previous.getNode(claimedId)
              : editor.nodes.values().stream()
                  .filter(node -> node.address().equals(command.address()))
                  // Of the nodes that have had this address, the latest; the lowest ID on a tie.
                  .max(Comparator.comparingLong(this::getRegistrationRank))
                  .orElse(null);
      nodeId = known != null ? known.id() : editor.nextNodeId++;
    }
    boolean hasNewDisk = command.hasNewDisk() && (known != null || isAllDataOffline());
    NodeDirectory directory = command.directory();
    NodeDirectory earlier = known == null ? null : known.directory();
    if (hasNewDisk && known != null && directory != null && earlier != null) {
      if (directory.processId() == earlier.processId()) {
        // The process repeats a registration whose outcome it did not learn.
        hasNewDisk = known.hasNewDisk();
        directory = earlier;
      } else {
        directory = directory.succeedDirectory(earlier);
      }
    }
    putNode(
        new StorageNodeInfo(
            nodeId,
            command.address(),
            command.zone(),
            NodeHealth.UP,
            known != null && known.draining(),
            hasNewDisk,
            directory,
            known == null ? 0 : known.capacityBytes()));
    editor.updateNodeFiles(nodeId, files -> files.recordRegistration(editor.position));
    return nodeId;
  }

  private long getRegistrationRank(StorageNodeInfo node) {
    return editor.entry.hasRulesVersion(1)
        ? editor.previous.getNodeFiles(node.id()).registrationPosition()
        : 0;
  }

  /**
   * If so, an unknown node may be one of those with data, at a new address and without its volume.
   */
  private boolean isAllDataOffline() {
    List<StorageNodeInfo> holders =
        editor.nodes.values().stream()
            .filter(node -> editor.previous.getNodeFiles(node.id()).storedBytes() > 0)
            .toList();
    return !holders.isEmpty()
        && holders.stream().noneMatch(node -> node.isLive() && !node.hasNewDisk());
  }

  void acceptDisks(CatalogCommand.AcceptDisks command) {
    for (int nodeId : command.nodeIds()) {
      StorageNodeInfo node = editor.previous.getNode(nodeId);
      if (editor.previous.getNodeFiles(nodeId).registrationPosition()
          <= command.plannedPosition()) {
        putNode(node.acceptDisk());
      }
    }
  }

  void setHealth(CatalogCommand.SetNodeHealth command) {
    command.healthByNode().forEach(this::setHealth);
    Objects.requireNonNullElse(command.capacityByNode(), Map.<Integer, Long>of())
        .forEach((nodeId, byteCount) -> {
          StorageNodeInfo node = editor.nodes.get(nodeId);
          if (node != null) {
            putNode(node.withCapacity(byteCount));
          }
        });
  }

  private void setHealth(int nodeId, NodeHealth health) {
    StorageNodeInfo node = editor.nodes.get(nodeId);
    if (node != null) {
      putNode(node.copyWith(health, node.draining()));
    }
  }

  void setDraining(CatalogCommand.SetDraining command) {
    StorageNodeInfo node = editor.previous.getNode(command.nodeId());
    putNode(node.copyWith(node.health(), command.draining()));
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
    editor.released = editor.released.removeNode(nodeId);
  }

  private void putNode(StorageNodeInfo node) {
    editor.nodes = editor.nodes.plus(node.id(), node);
  }
}
