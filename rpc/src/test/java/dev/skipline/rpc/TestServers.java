package dev.skipline.rpc;

/** Creates servers for the tests of other modules. */
public final class TestServers {
  private TestServers() {}

  /** Returns a server whose query memory does not depend on the heap of the test's JVM. */
  public static RpcServer createServer(ClusterSecret secret, long heapBytes) {
    return new RpcServer(secret, heapBytes);
  }
}
