package dev.skipline.server.http;

import com.google.common.base.Suppliers;
import dev.skipline.server.session.Authenticator;
import dev.skipline.server.session.LoginThrottle;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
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
            HttpCredentials.authenticatePassword(exchange, authenticator);
          }
          ByteArrayOutputStream body = new ByteArrayOutputStream();
          PrometheusTextFormatWriter.create().write(body, REGISTRY_WITH_JVM_METRICS.get().scrape());
          exchange.sendResponse(200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
        });
  }
}
