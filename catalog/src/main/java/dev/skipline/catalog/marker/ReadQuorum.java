package dev.skipline.catalog.marker;

import dev.skipline.catalog.marker.MarkerProtocol.MemberList;
import dev.skipline.catalog.marker.MarkerReader.Reply;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.IncarnationStart;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether the storage nodes that have answered know every marked entry after a state. */
final class ReadQuorum {
  private final CatalogState state;
  private final List<Reply> replies;
  private final Set<Integer> answeredIds;

  /** The nodes that have markers. */
  private final Set<Integer> intactIds;

  ReadQuorum(CatalogState state, List<Reply> replies) {
    this.state = state;
    this.replies = replies;
    answeredIds = MarkerReader.collectNodeIds(replies, false);
    intactIds = MarkerReader.collectNodeIds(replies, true);
  }

  /** Describes a set that has too few answers, or returns null. */
  @Nullable String findMissingHolders(boolean isStoredOnAllMembers) {
    for (List<Integer> holders : MarkerHolders.getHolderSets(state)) {
      // A set shrinks to the last nodes that stop, and any two of those may stay down.
      boolean hasNearlyAllNodes =
          MarkerHolders.areNearlyAllPresent(
              state, id -> (holders.contains(id) ? intactIds : answeredIds).contains(id));
      boolean acceptsEmptyHolders =
          answeredIds.containsAll(holders)
              && answeredIds.size() > state.nodes().size() / 2
              && !MarkerHolders.canHideEntry(state, holders, answeredIds, intactIds);
      if (!hasMajority(holders)
          && !acceptsEmptyHolders
          && !(hasNearlyAllNodes && isStoredOnAllMembers)) {
        return "the catalog needs the commit markers of a majority of the storage nodes "
            + CatalogRestore.describeNodes(state, holders);
      }
    }
    return null;
  }

  /** Describes a node whose member list is from an entry that the state lacks, or returns null. */
  @Nullable String findNewerMemberList() {
    for (Reply reply : replies) {
      MemberList list = reply.coverage().memberList();
      if (list != null && list.head().supersedes(state)) {
        return "the catalog is outdated at position %d: the storage node %s has the catalog members %s of position %d; start those members and all storage nodes"
            .formatted(
                state.position(),
                reply.source().address(),
                list.memberSets(),
                list.head().position());
      }
    }
    return null;
  }

  /**
   * Describes absent nodes if all that have answered could lack a newer member list, or returns
   * null. After a restore, only the nodes that have registered since count toward the cluster's
   * size, because the others may be lost.
   */
  @Nullable String findMissingMemberLists() {
    long startPosition = IncarnationStart.parseId(state.getIncarnationId()).position();
    List<StorageNodeInfo> nodes =
        state.nodes().values().stream()
            .filter(node -> state.getNodeFiles(node.id()).registrationPosition() >= startPosition)
            .toList();
    List<Integer> absentIds =
        nodes.stream().map(StorageNodeInfo::id).filter(id -> !answeredIds.contains(id)).toList();
    Set<Integer> usedIds =
        MarkerReader.collectNodeIds(
            replies.stream().filter(reply -> !reply.coverage().isEmpty()).toList(), false);
    usedIds.retainAll(state.nodes().keySet());
    int quorum = MarkerHolders.getMemberListQuorum(nodes);
    int usedQuorum = Math.min(quorum, MarkerHolders.COPY_COUNT);
    return absentIds.isEmpty()
            || (nodes.size() - absentIds.size() >= quorum && usedIds.size() >= usedQuorum)
        ? null
        : "the catalog needs answers from %d storage nodes, %d of them with disks that are not empty, to rule out a later change of its members; start more of the storage nodes %s, or nodes with empty directories at the addresses of all that are lost"
            .formatted(quorum, usedQuorum, CatalogRestore.describeNodes(state, absentIds));
  }

  /** Returns the holders of any set that have not answered. */
  List<Integer> listAbsentHolders() {
    return MarkerHolders.getHolderSets(state).stream()
        .flatMap(List::stream)
        .filter(id -> state.nodes().containsKey(id) && !answeredIds.contains(id))
        .distinct()
        .toList();
  }

  private boolean hasMajority(List<Integer> holders) {
    return holders.stream().filter(intactIds::contains).count()
        >= MarkerHolders.getReadQuorum(holders);
  }
}
