package dev.skipline.cli.local;

import dev.skipline.server.node.Role;

/**
 * One process of a local cluster.
 *
 * @param id the role and a number from 1, such as {@code storage-2}
 * @param rpcPort the node-to-node port
 * @param sqlPort the PostgreSQL port of a broker; 0 for other roles
 */
public record LocalNode(
    String id, Role role, String zone, int rpcPort, int httpPort, int sqlPort) {}
