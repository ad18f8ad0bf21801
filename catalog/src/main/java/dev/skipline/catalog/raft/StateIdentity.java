package dev.skipline.catalog.raft;

import dev.skipline.rpc.NodeAddress;
import java.util.List;

/** A catalog state by its last request, and the only voter set of its log. */
public record StateIdentity(
    LogId logId, List<NodeAddress> voters, long position, String requestId) {}
