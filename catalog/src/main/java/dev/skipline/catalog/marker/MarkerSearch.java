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

/** Finds the newest history on the storage nodes, without changing them. Thread-safe. */
final class MarkerSearch {
  record Result(RollForward found, List<Reply> replies) {}

  private final MarkerReader reader;
  private final Announcements announcements;

  MarkerSearch(Transport transport, Announcements announcements) {
    reader = new MarkerReader(transport);
    this.announcements = announcements;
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
