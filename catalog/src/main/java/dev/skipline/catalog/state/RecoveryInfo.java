package dev.skipline.catalog.state;

import dev.skipline.rpc.NodeAddress;
import java.util.List;

/**
 * What a recovery from the commit markers needs; docs/internals/catalog-protocol.md has the rules.
 *
 * @param position the position of the last change to this record
 * @param restoreIds the incarnation that each restore began, oldest first
 * @param replacedClusterId see {@link Lineage}
 * @param epoch grows with every recovery; within one, a position has one entry
 * @param holderSets the IDs of the marker holders: one set, or during a change the earlier sets and
 *     then the new one
 * @param memberSets the catalog members: one set, or two during a change
 * @param foreignNodes the storage nodes of another cluster that have contacted this catalog while
 *     it was unused. It serves nothing while there are any.
 */
public record RecoveryInfo(
    long position,
    List<String> restoreIds,
    String replacedClusterId,
    long epoch,
    List<List<Integer>> holderSets,
    List<List<NodeAddress>> memberSets,
    List<NodeAddress> foreignNodes) {
  static final RecoveryInfo EMPTY =
      new RecoveryInfo(0, List.of(), "", 0, List.of(), List.of(), List.of());

  public RecoveryInfo withEpoch(long newEpoch) {
    return new RecoveryInfo(
        position, restoreIds, replacedClusterId, newEpoch, holderSets, memberSets, foreignNodes);
  }

  public RecoveryInfo withHolderSets(List<List<Integer>> sets) {
    return new RecoveryInfo(
        position, restoreIds, replacedClusterId, epoch, sets, memberSets, foreignNodes);
  }

  public RecoveryInfo withMemberSets(List<List<NodeAddress>> sets) {
    return new RecoveryInfo(
        position, restoreIds, replacedClusterId, epoch, holderSets, sets, foreignNodes);
  }

  public RecoveryInfo withForeignNodes(List<NodeAddress> nodes) {
    return new RecoveryInfo(
        position, restoreIds, replacedClusterId, epoch, holderSets, memberSets, nodes);
  }

  RecoveryInfo withPosition(long newPosition) {
    return new RecoveryInfo(
        newPosition, restoreIds, replacedClusterId, epoch, holderSets, memberSets, foreignNodes);
  }
}
