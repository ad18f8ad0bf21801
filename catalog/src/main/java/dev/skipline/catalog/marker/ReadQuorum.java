package dev.skipline.catalog.marker;

import dev.skipline.catalog.marker.MarkerReader.Reply;
import dev.skipline.catalog.state.CatalogState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether the storage nodes that have answered know every marked entry after a state. */
final class ReadQuorum {
  private final CatalogState state;
  private final Set<Integer> answeredIds;

  /** The nodes that have markers. */
  private final Set<Integer> intactIds;

  ReadQuorum(CatalogState state, List<Reply> replies) {
    this.state = state;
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
