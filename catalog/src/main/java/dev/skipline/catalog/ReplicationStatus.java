package dev.skipline.catalog;

import dev.skipline.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The live files by the number of their intact replicas on live nodes.
 *
 * @param underReplicatedFileCount files with fewer than the replica count, unavailable ones
 *     included
 * @param unavailableFileCount files with none
 * @param unverifiedNodeCount live nodes whose inventory the leader has yet to check
 * @param runningCopyCount the copies that are running or queued
 * @param copiedBytes the bytes that this leader has had copied for repair and rebalancing
 * @param areCountsCurrent whether the file counts reflect the state and inventory of every node. A
 *     leader of protocol version 4 never sets it.
 */
public record ReplicationStatus(
    long fileCount,
    long underReplicatedFileCount,
    long unavailableFileCount,
    int unverifiedNodeCount,
    int runningCopyCount,
    long copiedBytes,
    @Tag(Tag.FIRST_HINT) boolean areCountsCurrent) {
  /** Returns {@code count}, one of the file counts, or null if it is 0 and may be out of date. */
  public @Nullable Long filterKnownCount(long count) {
    return count > 0 || areCountsCurrent || unverifiedNodeCount == 0 ? count : null;
  }
}
