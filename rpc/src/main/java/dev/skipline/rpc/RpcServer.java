package dev.skipline.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.ResourceAccount;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves unary calls over mutually authenticated TLS. Register the methods, then {@link #listen}.
 */
public final class RpcServer implements AutoCloseable {

  /** A handler that may block; it runs on its own thread and is never interrupted. */
  public interface BlockingHandler<Q, R> {
    R handleRequest(Q request) throws Exception;
  }

  /** A response, and the task whose memory stays charged for it until it is sent. */
  public record ChargedResponse<R>(R response, @Nullable NodeTask task) {}

  record Registration<Q, R>(
      RpcMethod<Q, R> method,
      boolean isTask,
      BiFunction<Q, ServerConnection.Call, CompletableFuture<R>> handler) {}

  private final Map<Integer, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
  private final EventLoops eventLoops = new EventLoops("rpc-server");
  private final TaskAdmission admission;
  private final SslContext tls;
  private final Set<String> unrestrictedMethodNames = ConcurrentHashMap.newKeySet();
  private volatile Supplier<String> getIncarnationId = () -> "";
  private volatile IntSupplier getFeatureLevel = () -> 0;
  private volatile BooleanSupplier isLevelProvisional = () -> false;
  private volatile @Nullable RpcMethod<?, ?> olderCallerMethod;

  public RpcServer(ClusterSecret secret) {
    this(secret, Runtime.getRuntime().maxMemory());
  }

  /** Creates a server whose tasks get their usual share of {@code heapBytes}. */
  RpcServer(ClusterSecret secret, long heapBytes) {
    admission = new TaskAdmission(heapBytes);
    tls = FrameHandler.buildServerTlsContext(secret);
    register(RpcMethod.PING, CompletableFuture::completedFuture);
    allowAnyIncarnation(RpcMethod.PING);
  }

  /** Refuses nodes below the level that {@code source} gives without blocking. */
  public void setFeatureLevelSource(IntSupplier source) {
    getFeatureLevel = source;
  }

  /**
   * While {@code isProvisional}, a restore may still lower the feature level. Nodes below it may
   * then connect, but call only {@code method} until it is lowered. The supplier must not block.
   */
  public void allowOlderCallers(RpcMethod<?, ?> method, BooleanSupplier isProvisional) {
    olderCallerMethod = method;
    isLevelProvisional = isProvisional;
  }

  ProtocolVersion getProtocolVersion() {
    return isLevelProvisional.getAsBoolean()
        ? ProtocolVersion.SUPPORTED
        : ProtocolVersion.SUPPORTED.restrictTo(getFeatureLevel.getAsInt());
  }

  /** Checks each call, since the feature level can rise while a connection is open. */
  void checkCallerVersion(RpcMethod<?, ?> method, int protocolVersion) {
    if (protocolVersion < getFeatureLevel.getAsInt()
        && !(isLevelProvisional.getAsBoolean() && method.equals(olderCallerMethod))) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the catalog has feature level %d, above the caller's protocol version %d; run `skipline admin restore` if the catalog has lost its disks, and otherwise upgrade the caller",
          getFeatureLevel.getAsInt(),
          protocolVersion);
    }
  }

  /**
   * Refuses callers of another catalog incarnation than {@code source} gives, whose node, write and
   * file IDs mean other things. The source must not block. An empty ID, on either side, matches
   * all.
   */
  public void setIncarnationSource(Supplier<String> source) {
    getIncarnationId = source;
  }

  /** Exempts a method that checks its caller itself from {@link #setIncarnationSource}. */
  public void allowAnyIncarnation(RpcMethod<?, ?> method) {
    unrestrictedMethodNames.add(method.name());
  }

  void checkIncarnation(RpcMethod<?, ?> method, String callerId) {
    String ownId = getIncarnationId.get();
    if (!ownId.equals(callerId)
        && !ownId.isEmpty()
        && !callerId.isEmpty()
        && !unrestrictedMethodNames.contains(method.name())) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the node at this address belongs to catalog incarnation %s, not %s",
          ownId,
          callerId);
    }
  }

  /**
   * Registers a handler that must not block. Its future is cancelled when the caller cancels, times
   * out or disconnects.
   */
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    addRegistration(new Registration<>(method, false, (request, _) -> handler.apply(request)));
  }

  /**
   * Like {@link #register}. The handler also gets a stage that completes when the response has left
   * or the call has failed, for a {@link ResponseWindow}.
   */
  public <Q, R> void registerWithEnd(
      RpcMethod<Q, R> method, BiFunction<Q, CompletionStage<?>, CompletableFuture<R>> handler) {
    addRegistration(
        new Registration<>(
            method, false, (request, call) -> handler.apply(request, call.getEnd())));
  }

  /**
   * Like {@link #register}, for the calls of {@link RpcClient#callTask}. The request and the
   * response are charged to the task, which the server closes.
   */
  public <Q, R> void registerTask(
      RpcMethod<Q, R> method, BiFunction<Q, NodeTask, CompletableFuture<R>> handler) {
    addRegistration(
        new Registration<>(
            method, true, (request, call) -> handler.apply(request, call.getTask())));
  }

  /**
   * Registers a blocking handler that returns data that the node holds already. It is never refused
   * for lack of memory. The server closes the response's task.
   */
  public <Q, R> void registerPull(
      RpcMethod<Q, R> method, BlockingHandler<Q, ChargedResponse<R>> handler) {
    addRegistration(
        new Registration<>(
            method,
            false,
            (request, call) ->
                runBlocking(() -> {
                  ChargedResponse<R> charged = handler.handleRequest(request);
                  if (charged.task != null) {
                    call.attachTask(charged.task);
                  }
                  return charged.response;
                })));
  }

  /** Returns the pool that contains the memory of tasks, and that other work shares with them. */
  public MemoryBudget getNodePool() {
    return admission.getNodePool();
  }

  /** Returns the memory that requests, their work and their results hold on this node. */
  public long getTaskMemoryBytes() {
    return admission.getReservedBytes();
  }

  /** Returns, for each query with running tasks, the account of the one with most work left. */
  public List<ResourceAccount> listRunningAccounts() {
    return admission.listRunningAccounts();
  }

  private void addRegistration(Registration<?, ?> registration) {
    RpcMethod<?, ?> method = registration.method;
    checkArgument(
        registrations.putIfAbsent(method.getFrameType(), registration) == null,
        "frame type of method %s is already registered",
        method.name());
  }

  boolean isTask(int frameType) {
    Registration<?, ?> registration = registrations.get(frameType);
    return registration != null && registration.isTask;
  }

  RpcMethod<?, ?> getMethod(int frameType) {
    return getRegistration(frameType).method();
  }

  Registration<?, ?> getRegistration(int frameType) {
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
                    new ServerConnection(RpcServer.this, admission, eventLoops, channel)
                        .installOn(channel, tls);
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
}
