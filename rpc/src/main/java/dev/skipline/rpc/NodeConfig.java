package dev.skipline.rpc;

import java.nio.file.Path;
import java.util.List;

/**
 * What every role needs to start.
 *
 * @param bindHost the interface to listen on
 * @param bindPort the RPC port to listen on; differs from the advertised one behind a proxy
 * @param address the RPC address that other nodes connect to
 * @param catalogMembers the RPC addresses of the catalog members
 * @param zone the failure domain
 * @param secret shared by all nodes of the cluster; authenticates them to each other
 */
public record NodeConfig(
    Path dataDirectory,
    String bindHost,
    int bindPort,
    NodeAddress address,
    List<NodeAddress> catalogMembers,
    String zone,
    ClusterSecret secret) {}
