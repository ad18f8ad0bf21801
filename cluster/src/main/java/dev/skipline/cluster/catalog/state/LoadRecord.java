package dev.skipline.cluster.catalog.state;

import java.util.List;

/**
 * A committed load.
 *
 * @param loadNumber the ID of the write that committed it, which its rows carry
 * @param digest identifies the content, so that a retry can be told from a reused load ID
 * @param loadVersion the first version that held its rows
 * @param days the event days that it has rows in
 * @param removed whether a later commit removed or replaced it
 */
public record LoadRecord(
    String loadId,
    long loadNumber,
    String digest,
    long loadVersion,
    long rowCount,
    long byteCount,
    long commitTimeMillis,
    List<Integer> days,
    boolean removed) {
  LoadRecord markRemoved() {
    return new LoadRecord(
        loadId, loadNumber, digest, loadVersion, rowCount, byteCount, commitTimeMillis, days, true);
  }
}
