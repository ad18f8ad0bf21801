package dev.skipline.cluster.rpc;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Event loop groups sized to the process. */
final class EventLoops {
  private EventLoops() {}

  static EventLoopGroup createGroup(String name) {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    // A thread that started on first use could inherit the low priority of a load's thread.
    group.forEach(loop -> loop.execute(() -> {}));
    return group;
  }

  static void closeGroup(EventLoopGroup group) {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
