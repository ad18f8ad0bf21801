package dev.skipline.rpc;

import dev.skipline.core.error.FatalErrors;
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

  private volatile boolean isClosed;

  EventLoops(String name) {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      String prefix = name + "-" + trafficClass.name().toLowerCase(Locale.ROOT);
      EventLoopGroup group =
          new MultiThreadIoEventLoopGroup(
              threadCount, new DefaultThreadFactory(prefix, true), NioIoHandler.newFactory());
      // A thread that started on first use could inherit the low priority of a load's thread.
      group.forEach(loop -> loop.execute(() -> prepareThread(trafficClass)));
      group.forEach(loop -> loop.terminationFuture().addListener(_ -> checkClosed(prefix)));
      groups.put(trafficClass, group);
    }
  }

  /** A query waits for the last of its nodes, so its messages must not wait for a core. */
  private static void prepareThread(TrafficClass trafficClass) {
    if (trafficClass != TrafficClass.TRANSFER) {
      TimeSlices.shortenCurrentSlice();
    }
  }

  private void checkClosed(String groupName) {
    if (!isClosed) {
      FatalErrors.exitProcess(
          new IllegalStateException("an event loop of " + groupName + " has ended"));
    }
  }

  EventLoopGroup getGroup(TrafficClass trafficClass) {
    return Objects.requireNonNull(groups.get(trafficClass));
  }

  @Override
  public void close() {
    isClosed = true;
    for (EventLoopGroup group : groups.values()) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
