package dev.skipline.catalog;

/**
 * The live files by the number of their intact replicas on live nodes.
 *
 * @param underReplicatedFileCount files with fewer than the replica count, unavailable ones
 *     included
 * @param unavailableFileCount files with none
 * @param unverifiedNodeCount live nodes whose inventory the leader has yet to check
 * @param runningCopyCount the copies that are running or queued
 * @param copiedBytes the bytes that this leader has had copied for repair and rebalancing
 */
public record ReplicationStatus(
    long fileCount,
    long underReplicatedFileCount,
    long unavailableFileCount,
    int unverifiedNodeCount,
    int runningCopyCount,
    long copiedBytes) {}
