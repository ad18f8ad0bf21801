package dev.skipline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.skipline.server.session.Authenticator;
import dev.skipline.server.session.LoginThrottle;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code GET /metrics}: the default registry in Prometheus text format. */
public final class MetricsEndpoint {
  /** Registered at the first scrape, which keeps the JMX classes out of the node's start-up. */
  private static final Supplier<PrometheusRegistry> REGISTRY_WITH_JVM_METRICS =
      Suppliers.memoize(() -> {
        JvmMetrics.builder().register();
        return PrometheusRegistry.defaultRegistry;
      });

  /** Half of the default scrape timeout of Prometheus. */
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(5);

  /** A password that may have been revoked reveals no more than {@code /health/ready}. */
  private static final String CATALOG_DOWN_BODY =
      "# TYPE skipline_catalog_up gauge\nskipline_catalog_up 0.0\n";

  private MetricsEndpoint() {}

  /** Admits the bearer {@code token} and, on a broker, which has an authenticator, every user. */
  public static void register(
      HttpService http, String token, @Nullable Authenticator authenticator) {
    LoginThrottle tokenThrottle = new LoginThrottle();
    http.addRoute(
        "GET",
        "/metrics",
        exchange -> {
          if (!HttpCredentials.hasBearerToken(exchange, token, tokenThrottle)) {
            if (authenticator == null) {
              throw HttpCredentials.createMissingCredentialsError();
            }
            var credentials = HttpCredentials.parseBasicCredentials(exchange);
            if (!authenticator.tryAuthenticateUser(
                exchange.clientAddress,
                credentials.userName(),
                credentials.password(),
                AUTHENTICATION_TIMEOUT)) {
              exchange.sendResponse(
                  200, PrometheusTextFormatWriter.CONTENT_TYPE, CATALOG_DOWN_BODY.getBytes(UTF_8));
              return;
            }
          }
          ByteArrayOutputStream body = new ByteArrayOutputStream();
          PrometheusTextFormatWriter.create().write(body, REGISTRY_WITH_JVM_METRICS.get().scrape());
          exchange.sendResponse(200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
        });
  }
}
