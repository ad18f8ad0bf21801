package dev.skipline.cluster.rpc;

/**
 * A unary remote call whose messages {@link dev.skipline.core.codec.RecordCodec} can encode.
 *
 * @param bulkConnectionCount how many of a peer's connections for large messages its concurrent
 *     calls may use; 0 for the connection of queries, which do not wait behind those
 */
public record RpcMethod<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, int bulkConnectionCount) {
  private static final int TRANSFER_CONNECTION_COUNT = 8;

  /** Answered by every node's event loop. */
  public static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>("ping", Empty.class, Empty.class);

  public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
    this(name, requestType, responseType, 0);
  }

  public RpcMethod<Q, R> asBulk() {
    return new RpcMethod<>(name, requestType, responseType, 1);
  }

  /** For file data: packet loss and one core's encryption limit a single TCP connection. */
  public RpcMethod<Q, R> asTransfer() {
    return new RpcMethod<>(name, requestType, responseType, TRANSFER_CONNECTION_COUNT);
  }

  /** Returns the non-negative frame type of this method's requests. */
  int getFrameType() {
    return name.hashCode() & Integer.MAX_VALUE;
  }
}
