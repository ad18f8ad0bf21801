package dev.skipline.catalog.maintenance;

import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcMethod;
import java.util.List;

/** How the catalog leader learns whether a drained node is still in use. */
public final class DrainProtocol {
  /** The writes that have a session on a storage node. */
  public record SessionList(List<Long> writeIds) {}

  public static final RpcMethod<Empty, SessionList> LIST_SESSIONS =
      new RpcMethod<>("write.list_sessions", Empty.class, SessionList.class);

  private DrainProtocol() {}
}
