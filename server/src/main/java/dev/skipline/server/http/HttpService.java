package dev.skipline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.server.session.BrokerServices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A node's HTTP port: routing by exact path, security headers and JSON errors. */
public final class HttpService implements AutoCloseable {
  static final String JSON_TYPE = "application/json";

  private static final int MAX_CONNECTIONS = 2000;
  private static final int DRAIN_TIMEOUT_SECONDS = 5;

  private record Route(String method, HttpHandler handler) {}

  private final HttpServer server;
  private final Map<String, Route> routes = new ConcurrentHashMap<>();

  private HttpService(HttpServer server) {
    this.server = server;
  }

  /** Starts serving liveness. Readiness fails until {@link #setReadinessCheck} is called. */
  public static HttpService start(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      Duration requestTimeout,
      Duration responseTimeout)
      throws IOException {
    // The JDK server takes these settings only as system properties.
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxIdleConnections", Integer.toString(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxReqTime", Long.toString(requestTimeout.toSeconds()));
    System.setProperty("sun.net.httpserver.maxRspTime", Long.toString(responseTimeout.toSeconds()));
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server = tlsContext == null ? HttpServer.create() : createTlsServer(tlsContext);
    try {
      server.bind(address, MAX_CONNECTIONS);
    } catch (IOException failure) {
      throw new IOException("cannot listen on " + address + ": " + failure.getMessage(), failure);
    }
    HttpService service = new HttpService(server);
    service.addHealthCheck("/health/live", () -> {});
    service.markUnavailable("the node is starting");
    server.createContext("/", service::handleRequest);
    server.setExecutor(
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .daemon()
                .name("http")
                .stackSize(BrokerServices.SESSION_STACK_BYTES)
                .factory()));
    server.start();
    return service;
  }

  /** {@code check} throws a {@code SqlException} while the node cannot serve. */
  public void setReadinessCheck(Runnable check) {
    addHealthCheck("/health/ready", check);
  }

  public void markUnavailable(String reason) {
    setReadinessCheck(() -> {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    });
  }

  @Override
  public void close() {
    server.stop(DRAIN_TIMEOUT_SECONDS);
  }

  void addRoute(String method, String path, HttpHandler handler) {
    routes.put(path, new Route(method, handler));
  }

  static void sendResponse(HttpExchange exchange, int status, String contentType, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
    } else {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private void addHealthCheck(String path, Runnable check) {
    addRoute(
        "GET",
        path,
        exchange -> {
          check.run();
          sendResponse(exchange, 200, JSON_TYPE, "{\"status\":\"ok\"}\n".getBytes(UTF_8));
        });
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set(
        "Content-Security-Policy",
        "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    try {
      findHandler(exchange).handle(exchange);
    } catch (SqlException error) {
      sendError(exchange, error);
    }
    // Not reached after an exception, upon which the server drops the connection. A streamed
    // response then lacks its final chunk, and every HTTP client reports a failure.
    exchange.close();
  }

  private HttpHandler findHandler(HttpExchange exchange) {
    Route route = routes.get(exchange.getRequestURI().getPath());
    if (route == null) {
      throw new HttpError(404, SqlState.UNDEFINED_OBJECT, "no such path");
    }
    String method = exchange.getRequestMethod();
    if (!route.method().equals(method.equals("HEAD") ? "GET" : method)) {
      exchange.getResponseHeaders().set("Allow", route.method());
      throw new HttpError(405, SqlState.PROTOCOL_VIOLATION, "the method must be " + route.method());
    }
    return route.handler();
  }

  private static void sendError(HttpExchange exchange, SqlException error) throws IOException {
    Map<String, String> fields =
        new TreeMap<>(
            Map.of("sqlstate", error.getState().getCode(), "message", error.getMessage()));
    String body = JsonMapper.shared().writeValueAsString(Map.of("error", fields)) + "\n";
    if (exchange.getResponseCode() != -1) {
      exchange.getResponseBody().write(("\n" + body).getBytes(UTF_8));
      exchange.getResponseBody().flush();
      throw error;
    }
    int status = HttpError.getStatus(error);
    if (status == 401) {
      exchange
          .getResponseHeaders()
          .set("WWW-Authenticate", "Basic realm=\"Skipline\", charset=\"UTF-8\"");
    }
    sendResponse(exchange, status, JSON_TYPE, body.getBytes(UTF_8));
  }

  private static HttpServer createTlsServer(SSLContext context) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    return server;
  }
}
