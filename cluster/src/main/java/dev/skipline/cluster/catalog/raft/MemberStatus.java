package dev.skipline.cluster.catalog.raft;

import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcMethod;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a catalog member reports to a recovering member.
 *
 * @param voterSets the membership in its log: two sets during a change, otherwise one
 */
public record MemberStatus(
    long term, long lastLogTerm, long lastLogIndex, List<List<NodeAddress>> voterSets) {

  static final RpcMethod<Empty, MemberStatus> RECOVER =
      new RpcMethod<>("raft.recover", Empty.class, MemberStatus.class);

  TermIndex getLastEntry() {
    return TermIndex.valueOf(lastLogTerm, lastLogIndex);
  }
}
