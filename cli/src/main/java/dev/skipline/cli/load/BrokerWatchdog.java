package dev.skipline.cli.load;

import com.google.common.base.Throwables;
import dev.skipline.cli.client.ConnectionUrl;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Breaks a load's connection if its broker falls silent. A COMMIT may rightly take an hour, so no
 * socket timeout can tell; a second login can.
 */
final class BrokerWatchdog {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);

  private BrokerWatchdog() {}

  /**
   * Watches until {@code connection} is closed, and calls {@code reportSilence} before it aborts.
   */
  static void startWatching(ConnectionUrl broker, Connection connection, Runnable reportSilence) {
    Thread.ofVirtual()
        .name("broker-watchdog")
        .start(() -> {
          try {
            Thread.sleep(PROBE_INTERVAL);
            while (!connection.isClosed() && !isSilent(broker)) {
              Thread.sleep(PROBE_INTERVAL);
            }
            if (!connection.isClosed()) {
              reportSilence.run();
              connection.abort(Runnable::run);
            }
          } catch (SQLException | InterruptedException _) {
            // The load goes on without a watchdog.
          }
        });
  }

  /** A refusal, as by a broker that is stopping or has no free connection, is an answer. */
  private static boolean isSilent(ConnectionUrl broker) {
    try (Connection _ = broker.connect()) {
      return false;
    } catch (SQLException failure) {
      return Throwables.getRootCause(failure) instanceof SocketTimeoutException;
    }
  }
}
