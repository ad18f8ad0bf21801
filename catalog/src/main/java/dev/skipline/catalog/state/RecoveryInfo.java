package dev.skipline.catalog.state;

import dev.skipline.rpc.NodeAddress;
import java.util.List;

/**
 * What a recovery from the commit markers needs; docs/catalog-protocol.md has the rules.
 *
 * @param position the position of the last change to this record
 * @param restoreIds the incarnation that each restore began, oldest first
 * @param replacedClusterId see {@link Lineage}
 * @param epoch grows with every recovery; within one, a position has one entry
 * @param holderSets the IDs of the marker holders: one set, or during a change the earlier sets and
 *     then the new one
 * @param memberSets the catalog members: one set, or two during a change
 */
public record RecoveryInfo(
    long position,
    List<String> restoreIds,
    String replacedClusterId,
    long epoch,
    List<List<Integer>> holderSets,
    List<List<NodeAddress>> memberSets) {
  static final RecoveryInfo EMPTY = new RecoveryInfo(0, List.of(), "", 0, List.of(), List.of());

  public RecoveryInfo withEpoch(long newEpoch) {
    return new RecoveryInfo(
        position, restoreIds, replacedClusterId, newEpoch, holderSets, memberSets);
  }

  public RecoveryInfo withHolderSets(List<List<Integer>> sets) {
    return new RecoveryInfo(position, restoreIds, replacedClusterId, epoch, sets, memberSets);
  }

  public RecoveryInfo withMemberSets(List<List<NodeAddress>> sets) {
    return new RecoveryInfo(position, restoreIds, replacedClusterId, epoch, holderSets, sets);
  }

  RecoveryInfo withPosition(long newPosition) {
    return new RecoveryInfo(
        newPosition, restoreIds, replacedClusterId, epoch, holderSets, memberSets);
  }
}
