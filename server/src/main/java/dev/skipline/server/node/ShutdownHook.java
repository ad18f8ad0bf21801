package dev.skipline.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.ExitTimer;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a node's services when its process ends, and bounds the time of that exit. Nothing that
 * was acknowledged depends on a close, so abandoning one is as safe as a crash.
 */
final class ShutdownHook {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShutdownHook.class);

  /** Covers the 15 s for which brokers and storage nodes drain. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(22);

  /** Below the 30 s after which {@code cluster stop} and Kubernetes kill a process. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(25);

  private final Deque<AutoCloseable> services = new ConcurrentLinkedDeque<>();

  private ShutdownHook() {}

  static ShutdownHook install() {
    ShutdownHook hook = new ShutdownHook();
    Runtime.getRuntime().addShutdownHook(new Thread(hook::stopNode, "shutdown"));
    return hook;
  }

  /** Services are closed in the reverse order of these calls. */
  void addService(AutoCloseable service) {
    services.push(service);
  }

  private void stopNode() {
    ExitTimer.startTimer(EXIT_TIMEOUT);
    Thread closer = new Thread(this::closeServices, "service-closer");
    closer.start();
    Uninterruptibles.joinUninterruptibly(closer, CLOSE_TIMEOUT);
    if (closer.isAlive()) {
      TimeoutException location = new TimeoutException("the thread that closes them is here");
      location.setStackTrace(closer.getStackTrace());
      LOGGER.error(
          "Exiting although the services have not closed in {} s",
          CLOSE_TIMEOUT.toSeconds(),
          location);
    }
  }

  private void closeServices() {
    for (AutoCloseable service : services) {
      try {
        service.close();
      } catch (Exception failure) {
        LOGGER.warn("Cannot close {}", service.getClass().getSimpleName(), failure);
      }
    }
  }
}
