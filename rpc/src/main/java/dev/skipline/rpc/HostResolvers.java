package dev.skipline.rpc;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.DefaultNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/**
 * Resolves host names on worker threads. Netty's default blocks the event loop, so one slow lookup
 * would stall the calls to all other nodes on that loop.
 */
final class HostResolvers extends AddressResolverGroup<InetSocketAddress> {
  static final HostResolvers INSTANCE = new HostResolvers();

  private HostResolvers() {}

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    return new DefaultNameResolver(eventLoop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> address) {
        FrameHandler.WORKERS.execute(() -> {
          try {
            address.trySuccess(InetAddress.getAllByName(host)[0]);
          } catch (UnknownHostException failure) {
            address.tryFailure(failure);
          }
        });
      }
    }.asAddressResolver();
  }
}
