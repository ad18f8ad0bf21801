package dev.skipline.catalog.marker;

import dev.skipline.catalog.marker.MarkerReader.Reply;
import dev.skipline.catalog.state.CatalogState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether the storage nodes that have answered know every marked entry after a state. */
final class ReadQuorum {
  /** How many storage disks may be older copies. */
  private static final int MAX_ROLLBACK_COUNT = MarkerHolders.COPY_COUNT - 1;

  private final CatalogState state;
  private final Set<Integer> answeredIds;

  /** The nodes that have markers. */
  private final Set<Integer> intactIds;

  /** The nodes whose disks cannot be older copies. */
  private final Set<Integer> caughtUpIds;

  ReadQuorum(CatalogState state, List<Reply> replies) {
    this.state = state;
    answeredIds = MarkerReader.collectNodeIds(replies, false);
    intactIds = MarkerReader.collectNodeIds(replies, true);
    caughtUpIds =
        replies.stream()
            .filter(reply -> reply.coverage().isCaughtUp())
            .map(reply -> reply.source().target().nodeId())
            .collect(Collectors.toSet());
  }

  boolean hasAllNodes() {
    return answeredIds.containsAll(state.nodes().keySet());
  }

  /** Describes a set that has too few answers even if no disk is an older copy, or returns null. */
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

  /** Describes a set in which older disks could hide a marked entry, or returns null. */
  @Nullable String findRollbackRisk() {
    for (List<Integer> holders : MarkerHolders.getHolderSets(state)) {
      List<Integer> uncertain = holders.stream().filter(id -> !caughtUpIds.contains(id)).toList();
      long restartedCount = uncertain.stream().filter(intactIds::contains).count();
      long unreadCount = uncertain.size() - restartedCount;
      if (!hasMajority(holders)
          || unreadCount + Math.min(restartedCount, MAX_ROLLBACK_COUNT)
              >= MarkerHolders.getChangeQuorum(holders)) {
        return "the storage nodes %s are down or have restarted, so the commit markers may be incomplete"
            .formatted(CatalogRestore.describeNodes(state, uncertain));
      }
    }
    return null;
  }

  private boolean hasMajority(List<Integer> holders) {
    return holders.stream().filter(intactIds::contains).count()
        >= MarkerHolders.getReadQuorum(holders);
  }
}
