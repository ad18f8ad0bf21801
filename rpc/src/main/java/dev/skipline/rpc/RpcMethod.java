package dev.skipline.rpc;

/** A unary remote call whose messages {@link dev.skipline.core.codec.RecordCodec} can encode. */
public record RpcMethod<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, TrafficClass trafficClass) {
  /** Answered by every node's event loop. */
  public static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>("ping", Empty.class, Empty.class);

  public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
    this(name, requestType, responseType, TrafficClass.QUERY);
  }

  public RpcMethod<Q, R> asBulk() {
    return withTrafficClass(TrafficClass.BULK);
  }

  public RpcMethod<Q, R> asTransfer() {
    return withTrafficClass(TrafficClass.TRANSFER);
  }

  RpcMethod<Q, R> withTrafficClass(TrafficClass newTrafficClass) {
    return new RpcMethod<>(name, requestType, responseType, newTrafficClass);
  }

  /**
   * Returns the non-negative number of this method's requests. It depends only on {@code name},
   * which thus never changes after a release.
   */
  public int getFrameType() {
    return name.hashCode() & Integer.MAX_VALUE;
  }
}
