package dev.skipline.cluster.rpc;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** An event loop group, sized to the process, for each {@link TrafficClass}. */
final class EventLoops implements AutoCloseable {
  private final Map<TrafficClass, EventLoopGroup> groups = new EnumMap<>(TrafficClass.class);

  EventLoops(String name) {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      String prefix = name + "-" + trafficClass.name().toLowerCase(Locale.ROOT);
      EventLoopGroup group =
          new MultiThreadIoEventLoopGroup(
              threadCount, new DefaultThreadFactory(prefix, true), NioIoHandler.newFactory());
      // A thread that started on first use could inherit the low priority of a load's thread.
      group.forEach(loop -> loop.execute(() -> {}));
      groups.put(trafficClass, group);
    }
  }

  EventLoopGroup getGroup(TrafficClass trafficClass) {
    return Objects.requireNonNull(groups.get(trafficClass));
  }

  @Override
  public void close() {
    for (EventLoopGroup group : groups.values()) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
