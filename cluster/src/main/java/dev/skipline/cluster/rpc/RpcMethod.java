package dev.skipline.cluster.rpc;

/**
 * A unary remote call whose messages {@link dev.skipline.core.codec.RecordCodec} can encode.
 *
 * @param bulk whether it uses the connection for large messages, which queries do not wait behind
 */
public record RpcMethod<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, boolean bulk) {
  /** Answered by every node's event loop. */
  public static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>("ping", Empty.class, Empty.class);

  public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
    this(name, requestType, responseType, false);
  }

  public RpcMethod<Q, R> asBulk() {
    return new RpcMethod<>(name, requestType, responseType, true);
  }

  /** Returns the non-negative frame type of this method's requests. */
  int getFrameType() {
    return name.hashCode() & Integer.MAX_VALUE;
  }
}
