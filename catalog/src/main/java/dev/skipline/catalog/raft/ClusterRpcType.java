package dev.skipline.catalog.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Plugs {@link RaftTransport} into Ratis, which instantiates this class by name. */
public final class ClusterRpcType implements RpcType {
  static final String TRANSPORT_PARAMETER = "skipline.transport";

  @Override
  public String name() {
    return ClusterRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(TRANSPORT_PARAMETER, RaftTransport.class);
  }
}
