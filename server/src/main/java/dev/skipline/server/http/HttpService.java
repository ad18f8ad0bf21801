package dev.skipline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.server.session.BrokerServices;
import dev.skipline.sql.ErrorPositions;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A node's HTTP port: routing by exact path, security headers and JSON errors. */
public final class HttpService implements AutoCloseable {
  static final String JSON_TYPE = "application/json";

  private static final int MAX_CONNECTIONS = 2000;
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  /** Completes the response, or throws a {@code SqlException} that becomes the response. */
  interface Handler {
    void handleRequest(HttpExchange exchange) throws IOException;
  }

  private record Route(String method, Handler handler) {}

  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8),
          new DefaultThreadFactory("http-io", true),
          NioIoHandler.newFactory());
  private final ChannelGroup connections = new DefaultChannelGroup(eventLoops.next());
  private final ExecutorService handlerThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform()
              .daemon()
              .name("http")
              .stackSize(BrokerServices.SESSION_STACK_BYTES)
              .factory());

  /** Until then, a path without a route may still get one. */
  private volatile boolean hasStarted;

  private long drainDeadlineNanos;

  private HttpService() {}

  /** Starts serving liveness. Other paths answer 503 until {@link #setReadinessCheck} is called. */
  public static HttpService start(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      Duration requestTimeout,
      Duration responseTimeout)
      throws IOException {
    HttpService service = new HttpService();
    service.addHealthCheck("/health/live", () -> {});
    ChannelFuture binding =
        new ServerBootstrap()
            .group(service.eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, MAX_CONNECTIONS)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    service.acceptConnection(
                        channel,
                        tlsContext,
                        new HttpConnection(
                            requestTimeout, responseTimeout, service::dispatchRequest));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    return service;
  }

  /** {@code check} throws a {@code SqlException} while the node cannot serve. */
  public void setReadinessCheck(Runnable check) {
    addHealthCheck("/health/ready", check);
    hasStarted = true;
  }

  public void markUnavailable(String reason) {
    setReadinessCheck(() -> {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    });
  }

  /** Refuses new requests. {@link #close} waits for running ones until {@code timeout} from now. */
  public void beginDrain(Duration timeout) {
    if (!handlerThreads.isShutdown()) {
      drainDeadlineNanos = System.nanoTime() + timeout.toNanos();
      handlerThreads.shutdown();
    }
  }

  @Override
  public void close() {
    beginDrain(CLOSE_TIMEOUT);
    var _ =
        Uninterruptibles.awaitTerminationUninterruptibly(
            handlerThreads, Duration.ofNanos(drainDeadlineNanos - System.nanoTime()));
    // The event loops would drop pending responses. An empty write completes after earlier ones.
    var _ =
        connections
            .writeAndFlush(Unpooled.EMPTY_BUFFER)
            .awaitUninterruptibly(drainDeadlineNanos - System.nanoTime(), NANOSECONDS);
    eventLoops.shutdownGracefully(0, CLOSE_TIMEOUT.toSeconds(), SECONDS).awaitUninterruptibly();
  }

  void addRoute(String method, String path, Handler handler) {
    routes.put(path, new Route(method, handler));
  }

  private void addHealthCheck(String path, Runnable check) {
    addRoute(
        "GET",
        path,
        exchange -> {
          check.run();
          exchange.sendResponse(200, JSON_TYPE, "{\"status\":\"ok\"}\n".getBytes(UTF_8));
        });
  }

  private void acceptConnection(
      Channel channel, @Nullable SSLContext tlsContext, HttpConnection connection) {
    if (connections.size() >= MAX_CONNECTIONS) {
      var _ = channel.close();
      return;
    }
    connections.add(channel);
    if (tlsContext != null) {
      SSLEngine engine = tlsContext.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
            connection);
  }

  private void dispatchRequest(HttpExchange exchange) {
    exchange
        .responseHeaders
        .set(
            "Content-Security-Policy",
            "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
        .set("X-Content-Type-Options", "nosniff")
        .set("Cache-Control", "no-store");
    if (handlerThreads.isShutdown()) {
      exchange.sendResponse(
          503,
          JSON_TYPE,
          formatError("", new SqlException(SqlState.ADMIN_SHUTDOWN, "the node is shutting down")));
    } else {
      handlerThreads.execute(() -> serveRequest(exchange));
    }
  }

  private void serveRequest(HttpExchange exchange) {
    try {
      try {
        findHandler(exchange).handleRequest(exchange);
      } catch (RuntimeException failure) {
        sendError(exchange, SqlException.from(failure));
      }
    } catch (IOException disconnect) {
      exchange.closeConnection();
    }
  }

  private Handler findHandler(HttpExchange exchange) {
    if (exchange.request.decoderResult().isFailure()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "the request is not valid HTTP");
    }
    Route route = routes.get(new QueryStringDecoder(exchange.request.uri()).rawPath());
    if (route == null) {
      throw hasStarted
          ? new HttpError(404, SqlState.UNDEFINED_OBJECT, "no such path")
          : new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the node is starting");
    }
    String method = exchange.request.method().name();
    if (!route.method().equals(method.equals("HEAD") ? "GET" : method)) {
      exchange.responseHeaders.set("Allow", route.method());
      throw new HttpError(405, SqlState.PROTOCOL_VIOLATION, "the method must be " + route.method());
    }
    return route.handler();
  }

  private static void sendError(HttpExchange exchange, SqlException error) throws IOException {
    byte[] body = formatError(exchange.sql, error);
    if (exchange.getFraming() == HttpExchange.Framing.CHUNKS) {
      if (exchange.hasErrorTrailer) {
        exchange.writeLastContent(Bytes.concat(new byte[] {0}, body));
        return;
      }
      exchange.writeContent(Bytes.concat(new byte[] {'\n'}, body));
    }
    if (exchange.getFraming() != HttpExchange.Framing.UNDECIDED) {
      // The body lacks its final chunk or is shorter than announced, so the client fails.
      exchange.closeConnection();
      return;
    }
    int status = HttpError.getStatus(error);
    if (status == 401) {
      exchange.responseHeaders.set(
          "WWW-Authenticate", "Basic realm=\"Skipline\", charset=\"UTF-8\"");
    }
    exchange.sendResponse(status, JSON_TYPE, body);
  }

  private static byte[] formatError(String sql, SqlException error) {
    Map<String, Object> fields =
        new TreeMap<>(
            Map.of("sqlstate", error.getState().getCode(), "message", error.getMessage()));
    ErrorPositions.findPosition(sql, error).ifPresent(position -> fields.put("position", position));
    return (JsonMapper.shared().writeValueAsString(Map.of("error", fields)) + "\n").getBytes(UTF_8);
  }
}
