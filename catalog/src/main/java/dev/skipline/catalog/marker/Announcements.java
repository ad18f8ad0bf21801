package dev.skipline.catalog.marker;

import com.google.common.base.Ticker;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.skipline.catalog.marker.MarkerProtocol.Announcement;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.rpc.NodeAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The storage nodes that have recently announced themselves to one member. Thread-safe. */
public final class Announcements {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  private record Received(Announcement announcement, long timeNanos) {}

  private final Ticker ticker;
  private final Map<String, Received> receivedByAddress = new ConcurrentSkipListMap<>();

  public Announcements(Ticker ticker) {
    this.ticker = ticker;
  }

  public void recordAnnouncement(Announcement announcement) {
    receivedByAddress.put(
        announcement.address().toString(), new Received(announcement, ticker.read()));
  }

  /** Returns whether a node has announced that it stores commit markers. */
  public boolean hasMarkers() {
    return listAnnouncements().stream().anyMatch(node -> node.coverage().hasMarkers());
  }

  /** Returns the cluster, other than that of {@code state}, to which the most nodes belong. */
  @Nullable String findOtherClusterId(CatalogState state) {
    return findMostCommon(
        listAnnouncements().stream()
            .filter(node -> isForeign(node, state))
            .map(Announcement::clusterId));
  }

  /**
   * Returns the addresses at which a node of another cluster was the last to contact this catalog,
   * or none if {@code state} has been used.
   */
  List<NodeAddress> listForeignNodes(CatalogState state) {
    if (!state.isUnused()) {
      return List.of();
    }
    Set<NodeAddress> addresses = new LinkedHashSet<>(state.recovery().foreignNodes());
    for (Announcement node : listAnnouncements()) {
      if (isForeign(node, state)) {
        addresses.add(node.address());
      } else {
        addresses.remove(node.address());
      }
    }
    return List.copyOf(addresses);
  }

  private static boolean isForeign(Announcement node, CatalogState state) {
    String clusterId = node.clusterId();
    return clusterId != null
        && !clusterId.equals(state.clusterId())
        && !clusterId.equals(state.recovery().replacedClusterId());
  }

  /** Returns the incarnation of a cluster to which the most nodes belong. */
  @Nullable String findIncarnationId(String clusterId) {
    return findMostCommon(
        listAnnouncements().stream()
            .filter(node -> clusterId.equals(node.clusterId()))
            .map(Announcement::incarnationId));
  }

  private static @Nullable String findMostCommon(Stream<@Nullable String> ids) {
    Multiset<String> counts = TreeMultiset.create();
    ids.filter(Objects::nonNull).forEach(counts::add);
    return counts.elementSet().stream().max(Comparator.comparingInt(counts::count)).orElse(null);
  }

  List<Announcement> listAnnouncements() {
    long nowNanos = ticker.read();
    receivedByAddress.values().removeIf(entry -> nowNanos - entry.timeNanos() > MAX_AGE.toNanos());
    return receivedByAddress.values().stream().map(Received::announcement).toList();
  }
}
