package dev.skipline.broker.session;

import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import java.time.Duration;
import java.util.List;

/** How a broker's sessions reach those of the other brokers. */
public interface BrokerPeers {
  /** Returns this broker's address, as {@code system.nodes} shows it. */
  String getLocalAddress();

  <Q, R> void registerHandler(RpcMethod<Q, R> method, RpcServer.BlockingHandler<Q, R> handler);

  /** Calls all other brokers at once, and returns the responses that arrive in time. */
  <Q, R> List<R> callPeers(RpcMethod<Q, R> method, Q request, Duration timeout);
}
