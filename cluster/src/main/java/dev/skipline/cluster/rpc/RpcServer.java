package dev.skipline.cluster.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves unary calls over mutually authenticated TLS. Register the methods, then {@link #listen}.
 */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);

  /** A handler that may block; it runs on its own thread and is never interrupted. */
  public interface BlockingHandler<Q, R> {
    R handleRequest(Q request) throws Exception;
  }

  private record Registration<Q, R>(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}

  private final Map<Integer, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
  private final EventLoops eventLoops = new EventLoops("rpc-server");
  private final SslContext tls;

  public RpcServer(ClusterSecret secret) {
    tls =
        FrameHandler.buildTlsContext(
            SslContextBuilder.forServer(secret.getKeyManager()).clientAuth(ClientAuth.REQUIRE),
            secret);
    register(RpcMethod.PING, CompletableFuture::completedFuture);
  }

  /**
   * Registers a handler that must not block. Its future is cancelled when the caller cancels, times
   * out or disconnects.
   */
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    checkArgument(
        registrations.putIfAbsent(method.getFrameType(), new Registration<>(method, handler))
            == null,
        "frame type of method %s is already registered",
        method.name());
  }

  RpcMethod<?, ?> getMethod(int frameType) {
    return getRegistration(frameType).method();
  }

  private Registration<?, ?> getRegistration(int frameType) {
    return requireNonNull(registrations.get(frameType), "this node does not serve the RPC method");
  }

  public <Q, R> void registerBlocking(RpcMethod<Q, R> method, BlockingHandler<Q, R> handler) {
    register(method, request -> runBlocking(() -> handler.handleRequest(request)));
  }

  /** Runs {@code task} on a thread of its own. */
  public static <R> CompletableFuture<R> runBlocking(Callable<R> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.call();
          } catch (Exception failure) {
            throw new CompletionException(failure);
          }
        },
        FrameHandler.WORKERS);
  }

  /**
   * Starts accepting connections and returns the bound port, which is chosen if {@code port} is 0.
   */
  public int listen(String bindHost, int port) {
    var binding =
        new ServerBootstrap()
            .group(eventLoops.getGroup(TrafficClass.QUERY))
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    new Connection().installOn(channel, tls);
                  }
                })
            .bind(bindHost, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw SqlException.of(
          SqlState.IO_ERROR, "cannot listen on %s:%d: %s", bindHost, port, binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  @Override
  public void close() {
    eventLoops.close();
  }

  /**
   * A connection first moves to the event loops of its class, so that queries do not wait for its
   * encryption. It is idle meanwhile, since the client sends nothing before the answer.
   */
  private void answerHello(Channel channel, TrafficClass trafficClass) {
    Frame hello = Frame.createHello(trafficClass);
    if (trafficClass == TrafficClass.QUERY) {
      hello.sendTo(channel);
      return;
    }
    channel
        .deregister()
        .addListener(_ ->
            eventLoops
                .getGroup(trafficClass)
                .register(channel)
                .addListener(_ -> hello.sendTo(channel)));
  }

  private final class Connection extends FrameHandler {
    /** Completing a call's entry cancels its handler. */
    private final Map<Long, CompletableFuture<Empty>> cancellations = new ConcurrentHashMap<>();

    private boolean isVersionChecked;
    private @Nullable String versionMismatch;

    @Override
    void handleFrame(Channel channel, Frame frame) {
      if (!isVersionChecked) {
        isVersionChecked = true;
        versionMismatch = ProtocolVersion.findMismatch(frame);
        if (frame.type() == Frame.HELLO) {
          answerHello(channel, TrafficClass.fromHello(frame));
          return;
        }
      }
      if (frame.type() == Frame.CANCEL) {
        CompletableFuture<Empty> cancellation = cancellations.remove(frame.callId());
        if (cancellation != null) {
          cancellation.complete(Empty.INSTANCE);
        }
        return;
      }
      CompletableFuture<Empty> cancellation = new CompletableFuture<>();
      cancellations.put(frame.callId(), cancellation);
      if (versionMismatch != null) {
        sendFailure(
            channel,
            frame.callId(),
            new SqlException(SqlState.CLUSTER_UNAVAILABLE, versionMismatch));
        return;
      }
      runDecoder(
          frame,
          () -> {
            try {
              startCall(channel, frame, getRegistration(frame.type()), cancellation);
            } catch (RuntimeException | Error failure) {
              sendFailure(channel, frame.callId(), failure);
            }
          });
    }

    private <Q, R> void startCall(
        Channel channel,
        Frame frame,
        Registration<Q, R> registration,
        CompletableFuture<Empty> cancellation) {
      long callId = frame.callId();
      RpcMethod<Q, R> method = registration.method();
      CompletableFuture<R> result =
          registration.handler().apply(RecordCodec.decode(method.requestType(), frame.payload()));
      var _ = cancellation.thenRun(() -> result.cancel(false));
      var _ =
          result
              .thenAccept(response -> {
                new Frame(
                        Frame.RESPONSE, callId, RecordCodec.encode(method.responseType(), response))
                    .sendTo(channel);
                cancellations.remove(callId);
              })
              .exceptionally(failure -> {
                sendFailure(channel, callId, failure);
                return null;
              });
    }

    private void sendFailure(Channel channel, long callId, Throwable failure) {
      if (cancellations.remove(callId) == null) {
        return;
      }
      SqlException error = SqlException.from(failure);
      if (error.getState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("RPC handler failed", failure);
      }
      new Frame(
              Frame.FAILURE,
              callId,
              RecordCodec.encode(
                  Frame.Failure.class, new Frame.Failure(error.getState(), error.getMessage())))
          .sendTo(channel);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      List<CompletableFuture<Empty>> running = List.copyOf(cancellations.values());
      cancellations.clear();
      running.forEach(cancellation -> cancellation.complete(Empty.INSTANCE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (!(failure instanceof IOException)) {
        LOGGER.warn(
            "Closing RPC connection from {}: {}",
            context.channel().remoteAddress(),
            failure.toString());
      }
      var _ = context.close();
    }
  }
}
