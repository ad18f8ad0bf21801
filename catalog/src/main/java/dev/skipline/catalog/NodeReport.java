package dev.skipline.catalog;

import dev.skipline.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * One process of the cluster, as the catalog leader sees it.
 *
 * @param role "catalog", "broker" or "storage"
 * @param storageNodeId null for the other roles
 * @param state "leader", "follower", "candidate" or "recovering" for a catalog member; "draining",
 *     "new_disk", "drive_failed" or "disk_full" for a storage node; otherwise "up" or "down"
 * @param metrics about a second old at most, unless the node is down; null if it has not reported
 */
public record NodeReport(
    String role,
    @Nullable Integer storageNodeId,
    NodeAddress address,
    String zone,
    String state,
    @Nullable NodeMetrics metrics) {}
