package dev.skipline.catalog.marker;

import dev.skipline.catalog.marker.MarkerProtocol.Announcement;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerProtocol.Transport;
import dev.skipline.catalog.marker.MarkerReader.Reply;
import dev.skipline.catalog.marker.MarkerReader.RollForward;
import dev.skipline.catalog.marker.MarkerReader.Source;
import dev.skipline.catalog.state.CatalogState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the newest history on the storage nodes, without changing them. Thread-safe. */
public final class MarkerSearch {
  record Result(RollForward found, List<Reply> replies) {}

  private final MarkerReader reader;
  private final Announcements announcements;

  public MarkerSearch(Transport transport, Announcements announcements) {
    reader = new MarkerReader(transport);
    this.announcements = announcements;
  }

  /**
   * Returns why the markers cannot replace the log of an absent member, or null.
   *
   * @param logged the state after the last entry of the log that the founding would continue
   * @param discardedGeneration the newest generation of an entry that a founder would discard
   */
  public @Nullable String findFoundingProblem(CatalogState logged, long discardedGeneration) {
    // A verification in a later log was committed, so a majority has what the discarded logs had.
    if (discardedGeneration >= logged.recovery().logGeneration()) {
      return "the running members have different logs, and the absent ones may have neither";
    }
    String clusterId =
        logged.clusterId().isEmpty()
            ? announcements.findOtherClusterId(logged)
            : logged.clusterId();
    String incarnationId = clusterId == null ? null : announcements.findIncarnationId(clusterId);
    if (incarnationId == null) {
      return "no storage node of this catalog has contacted this member";
    }
    boolean isOfIncarnation = logged.getLineage().getIncarnationId().equals(incarnationId);
    CatalogState base = isOfIncarnation ? logged : CatalogState.EMPTY;
    Result result = findNewestState(base, incarnationId);
    CatalogState state = result.found().state();
    if (result.found().problem() != null) {
      return result.found().problem();
    }
    if (MarkerHolders.getHolderSets(state).isEmpty()) {
      return "no storage node has commit markers";
    }
    String risk = new ReadQuorum(state, result.replies()).findRollbackRisk();
    return risk != null ? risk : findVerificationRisk(base, state);
  }

  /**
   * Describes entries after {@code base} that a verification could miss if two storage disks were
   * rolled back before it, or returns null. It may rely on answers from all nodes of {@code base},
   * so those must have three copies.
   */
  private static @Nullable String findVerificationRisk(CatalogState base, CatalogState newest) {
    if (MarkerHead.of(newest).equals(MarkerHead.of(base))) {
      return null;
    }
    for (List<Integer> holders : MarkerHolders.getHolderSets(newest)) {
      if (holders.size() < MarkerHolders.COPY_COUNT
          || !base.nodes().keySet().containsAll(holders)) {
        return "the log lacks the entries after position %d, and their holders %s are fewer than %d or not all in the log"
            .formatted(
                base.position(),
                CatalogRestore.describeNodes(newest, holders),
                MarkerHolders.COPY_COUNT);
      }
    }
    return null;
  }

  /** Repeats with each newer state, since that may name other nodes. */
  Result findNewestState(CatalogState base, String incarnationId) {
    Set<Source> sources = listSources(base, incarnationId);
    RollForward found = new RollForward(base, null);
    List<Reply> replies;
    do {
      replies = reader.collectPromises(sources, 0);
      found = reader.rollForward(found.state(), replies);
    } while (sources.addAll(listSources(found.state(), incarnationId)));
    return new Result(found, replies);
  }

  /** Lists each node at its recorded address, and at the one that it has announced. */
  private Set<Source> listSources(CatalogState state, String incarnationId) {
    Set<Source> sources = new LinkedHashSet<>();
    state
        .nodes()
        .forEach((nodeId, node) ->
            sources.add(new Source(node.address(), new Target(incarnationId, nodeId))));
    for (Announcement node : announcements.listAnnouncements()) {
      if (node.nodeId() != null && incarnationId.equals(node.incarnationId())) {
        sources.add(new Source(node.address(), new Target(incarnationId, node.nodeId())));
      }
    }
    return sources;
  }
}
