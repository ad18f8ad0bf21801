package dev.skipline.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.skipline.core.codec.EncodedMessage;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.TaskUsage;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls multiplexed on one socket; its state is confined to its event loop. While calls are
 * pending it pings a silent peer, which tells a busy node from a paused or unreachable one.
 */
final class ClientConnection extends FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final long MISMATCH_RETRY_SECONDS = 5;
  private static final long MIN_PING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_PING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int PING_DELAY_DIVISOR = 4;
  private static final long CLOSE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;

  private record PendingCall<R>(
      RpcMethod<?, R> method,
      CompletableFuture<R> result,
      long deadlineNanos,
      @Nullable Consumer<TaskUsage> usageListener) {
    /** Returns whether {@code frame} is a response that has reached the caller. */
    boolean completeWith(Frame frame) {
      try {
        if (frame.type() == Frame.RESPONSE) {
          return result.complete(RecordCodec.decode(method.responseType(), frame.payload()));
        }
        Frame.Failure failure = RecordCodec.decode(Frame.Failure.class, frame.payload());
        result.completeExceptionally(new SqlException(failure.state(), failure.message()));
      } catch (RuntimeException | Error failure) {
        result.completeExceptionally(SqlException.from(failure));
      }
      return false;
    }
  }

  private final NodeAddress address;
  private final TrafficClass trafficClass;
  private final EventLoop eventLoop;
  private final ChannelFuture connected;
  private final Map<Long, PendingCall<?>> pendingCalls = new HashMap<>();
  private final AtomicInteger transferCount = new AtomicInteger();

  /** The requests of large tasks that wait for the peer's PROCEED. */
  private final Map<Long, EncodedMessage> withheldRequests = new HashMap<>();

  /** By call ID, for the report that follows a CANCEL frame or crosses it. */
  private final Cache<Long, Consumer<TaskUsage>> canceledUsageListeners =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterWrite(Duration.ofNanos(CLOSE_AFTER_NANOS))
          .build();

  private boolean hasReceivedHello;

  private @Nullable String versionMismatch;
  private String sentIncarnationId = "";
  private long nextCallId;
  private boolean tickScheduled;

  private long lastCallNanos;
  private boolean pingSent;
  private long silentSinceNanos;
  private volatile long silenceNanos;

  /** Whether a caller acts on brief silences. */
  private volatile boolean isWatched;

  private volatile @Nullable String closeReason;

  ClientConnection(
      NodeAddress address, TrafficClass trafficClass, EventLoop eventLoop, SslContext tls) {
    this.trafficClass = trafficClass;
    this.address = address;
    this.eventLoop = eventLoop;
    connected =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .resolver(HostResolvers.INSTANCE)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    installOn(channel, tls);
                  }
                })
            .connect(address.host(), address.port());
    connected.addListener(future -> {
      if (!future.isSuccess()) {
        failCalls(String.valueOf(future.cause().getMessage()));
      }
    });
  }

  boolean isClosed() {
    return closeReason != null || connected.cause() != null;
  }

  /** Returns the number of pending calls that could have used another connection. */
  int getTransferCount() {
    return transferCount.get();
  }

  long getSilenceNanos() {
    return silenceNanos;
  }

  /** Like {@link #getSilenceNanos}, and from now on pings early. */
  long watchSilence() {
    if (!isWatched) {
      isWatched = true;
    }
    return silenceNanos;
  }

  <R> CompletableFuture<R> startCall(
      RpcMethod<?, R> method,
      String incarnationId,
      Frame.@Nullable TaskHeader task,
      EncodedMessage request,
      Duration timeout,
      @Nullable Consumer<TaskUsage> usageListener) {
    PendingCall<R> call =
        new PendingCall<>(
            method,
            new CompletableFuture<>(),
            System.nanoTime() + timeout.toNanos(),
            usageListener);
    if (trafficClass == TrafficClass.TRANSFER) {
      transferCount.incrementAndGet();
      var _ = call.result().whenComplete((_, _) -> transferCount.decrementAndGet());
    }
    eventLoop.execute(() -> {
      if (versionMismatch != null) {
        call.result().completeExceptionally(createFailure(versionMismatch));
        return;
      }
      lastCallNanos = System.nanoTime();
      if (pendingCalls.isEmpty() && !pingSent) {
        silentSinceNanos = lastCallNanos;
      }
      long callId = ++nextCallId;
      pendingCalls.put(callId, call);
      String reason = closeReason;
      if (reason != null) {
        failCalls(reason);
        return;
      }
      scheduleTick();
      if (!incarnationId.equals(sentIncarnationId)) {
        sentIncarnationId = incarnationId;
        writer.addLeadingFrame(new Frame(Frame.INCARNATION, 0, UTF_8.encode(incarnationId)));
      }
      if (task != null) {
        writer.addLeadingFrame(
            new Frame(Frame.TASK, callId, RecordCodec.encode(Frame.TaskHeader.class, task)));
      }
      if (task != null && task.isLarge()) {
        withheldRequests.put(callId, request);
        writer.writeFrames();
      } else {
        writer.addFrame(method.getFrameType(), callId, request, () -> {});
      }
    });
    return call.result();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    FrameWriter.writeNow(
        context.channel(), Frame.createHello(ProtocolVersion.SUPPORTED, trafficClass));
  }

  private void handleFirstFrame(Channel channel, Frame frame) {
    hasReceivedHello = true;
    versionMismatch = ProtocolVersion.SUPPORTED.findMismatch(frame);
    if (versionMismatch == null) {
      writer.start(channel);
      return;
    }
    LOGGER.warn("Refusing node {}: {}", address, versionMismatch);
    failPendingCalls(versionMismatch);
    // Until then calls fail at once, so that their retries cause no TLS handshakes.
    var _ = eventLoop.schedule(this::closeChannel, MISMATCH_RETRY_SECONDS, TimeUnit.SECONDS);
  }

  private void closeChannel() {
    var _ = connected.channel().close();
  }

  private void scheduleTick() {
    if (!tickScheduled && !pendingCalls.isEmpty()) {
      tickScheduled = true;
      CallTicker.requestTick(eventLoop, this::checkCalls);
    }
  }

  /** Applies timeouts, forwards cancellations and probes a silent peer. */
  private void checkCalls(long now, long stallNanos) {
    tickScheduled = false;
    // While this process or its event loop was stalled, an answer could not be read.
    silentSinceNanos += Math.min(stallNanos, Math.max(0, now - silentSinceNanos));
    List<Long> endedCallIds = new ArrayList<>(0);
    pendingCalls.forEach((callId, call) -> {
      if (call.result().isDone() || now - call.deadlineNanos() >= 0) {
        endedCallIds.add(callId);
      }
    });
    if (!endedCallIds.isEmpty()) {
      writer.dropFrames(Set.copyOf(endedCallIds));
      endedCallIds.forEach(this::endCall);
    }
    if (pingSent) {
      long silence = now - silentSinceNanos;
      silenceNanos = silence;
      if (silence > CLOSE_AFTER_NANOS) {
        failCalls("no response to a ping");
        closeChannel();
      }
    } else if (!pendingCalls.isEmpty() && now - silentSinceNanos >= computePingDelay(now)) {
      pingSent = true;
      silentSinceNanos = now;
      writer.addFrame(Frame.createEmpty(RpcMethod.PING.getFrameType(), ++nextCallId));
    }
    scheduleTick();
  }

  /** The longer the newest call has run, the less a late detection adds to its latency. */
  private long computePingDelay(long nowNanos) {
    return isWatched
        ? Math.clamp(
            (nowNanos - lastCallNanos) / PING_DELAY_DIVISOR,
            MIN_PING_DELAY_NANOS,
            MAX_PING_DELAY_NANOS)
        : MAX_PING_DELAY_NANOS;
  }

  /** Tells the peer that a call has timed out or was canceled. */
  private void endCall(long callId) {
    PendingCall<?> call = pendingCalls.remove(callId);
    if (call == null) {
      return;
    }
    if (!call.result().isDone()) {
      call.result().completeExceptionally(createFailure(call.method().name() + " timed out"));
    }
    withheldRequests.remove(callId);
    if (call.usageListener() != null) {
      canceledUsageListeners.put(callId, call.usageListener());
    }
    writer.addFrame(Frame.createEmpty(Frame.CANCEL, callId));
  }

  @Override
  void handleFrame(Channel channel, Frame frame) {
    if (!hasReceivedHello) {
      handleFirstFrame(channel, frame);
      return;
    }
    if (frame.type() == Frame.USAGE) {
      deliverUsage(RecordCodec.decode(Frame.UsageReport.class, frame.payload()));
      return;
    }
    EncodedMessage request = withheldRequests.remove(frame.callId());
    if (frame.type() == Frame.PROCEED) {
      PendingCall<?> admitted = pendingCalls.get(frame.callId());
      if (admitted != null && request != null) {
        writer.addFrame(admitted.method().getFrameType(), frame.callId(), request, () -> {});
      }
      return;
    }
    PendingCall<?> call = pendingCalls.remove(frame.callId());
    if (call != null) {
      if (frame.type() == Frame.FAILURE) {
        var _ = writer.dropFrames(frame.callId());
      }
      runDecoder(
          frame,
          () -> {
            if (!call.completeWith(frame)
                && frame.type() == Frame.RESPONSE
                && !eventLoop.isShuttingDown()) {
              eventLoop.execute(
                  () -> writer.addFrame(Frame.createEmpty(Frame.CANCEL, frame.callId())));
            }
          });
    }
  }

  private void deliverUsage(Frame.UsageReport report) {
    PendingCall<?> call = pendingCalls.get(report.callId());
    Consumer<TaskUsage> listener =
        call == null ? canceledUsageListeners.getIfPresent(report.callId()) : call.usageListener();
    if (listener != null) {
      listener.accept(report.usage());
    }
  }

  @Override
  boolean beginLargeFrame(int type, long callId) {
    return isExpected(callId);
  }

  @Override
  boolean isExpected(long callId) {
    PendingCall<?> call = pendingCalls.get(callId);
    return call != null && !call.result().isDone();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    recordActivity();
  }

  /** A peer that drains a long upload is alive, although the ping waits in the socket behind it. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      recordActivity();
    }
    super.channelWritabilityChanged(context);
  }

  private void recordActivity() {
    pingSent = false;
    silentSinceNanos = System.nanoTime();
    silenceNanos = 0;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failCalls("connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    FatalErrors.exitIfFatal(failure);
    failCalls(failure.toString());
    var _ = context.close();
  }

  private void failCalls(String reason) {
    closeReason = reason;
    failPendingCalls(reason);
  }

  private void failPendingCalls(String reason) {
    List<PendingCall<?>> calls = List.copyOf(pendingCalls.values());
    pendingCalls.clear();
    withheldRequests.clear();
    writer.close();
    calls.forEach(call -> call.result().completeExceptionally(createFailure(reason)));
  }

  private SqlException createFailure(String reason) {
    return SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE, "node %s is unavailable: %s", address, reason);
  }
}
