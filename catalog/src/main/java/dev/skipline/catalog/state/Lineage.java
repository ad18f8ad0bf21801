package dev.skipline.catalog.state;

import java.util.List;

/**
 * The incarnations that a catalog descends from. Each restore begins a new one.
 *
 * @param incarnationIds oldest first; the first is the cluster ID and the last is current
 * @param replacedClusterId the cluster without tables that the last restore overwrote, or empty
 */
public record Lineage(List<String> incarnationIds, String replacedClusterId) {
  public String getIncarnationId() {
    return incarnationIds.getLast();
  }

  /** Returns whether a node that last belonged to {@code incarnationId} may join this catalog. */
  public boolean descendsFrom(String incarnationId) {
    return incarnationIds.contains(incarnationId);
  }
}
