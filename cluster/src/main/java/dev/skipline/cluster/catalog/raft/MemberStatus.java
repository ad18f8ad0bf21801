package dev.skipline.cluster.catalog.raft;

import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcMethod;
import java.util.List;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a catalog member reports to a recovering member.
 *
 * @param voterSets the membership in its log: two sets during a change, otherwise one
 */
record MemberStatus(
    long term,
    long lastLogTerm,
    long lastLogIndex,
    List<List<NodeAddress>> voterSets,
    Set<Long> fenceTokens) {
  /** Announces a restart, with a new token if the caller has not heard from every member. */
  record RecoveryRequest(Set<Long> fenceTokens) {}

  static final RpcMethod<RecoveryRequest, MemberStatus> RECOVER =
      new RpcMethod<>("raft.recover", RecoveryRequest.class, MemberStatus.class);

  TermIndex getLastEntry() {
    return TermIndex.valueOf(lastLogTerm, lastLogIndex);
  }
}
