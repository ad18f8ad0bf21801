package dev.skipline.server.node;

import io.prometheus.metrics.core.metrics.Counter;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects the times in which no thread of this process runs, and logs the long ones. */
final class PauseMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PauseMonitor.class);
  private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MIN_COUNTED_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MIN_LOGGED_NANOS = Duration.ofMillis(200).toNanos();

  private final Counter pausedSeconds =
      Counter.builder()
          .name("skipline_process_paused_seconds_total")
          .help("Time in pauses of the whole process of at least 50 ms")
          .register();

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();

  private PauseMonitor() {}

  static void start() {
    Thread.ofPlatform().daemon().name("pause-monitor").start(new PauseMonitor()::measurePauses);
  }

  private void measurePauses() {
    long previousNanos = System.nanoTime();
    long previousCollectionMillis = sumCollectionMillis();
    while (true) {
      LockSupport.parkNanos(INTERVAL_NANOS);
      long nowNanos = System.nanoTime();
      long collectionMillis = sumCollectionMillis();
      long pauseNanos = nowNanos - previousNanos - INTERVAL_NANOS;
      if (pauseNanos >= MIN_COUNTED_NANOS) {
        pausedSeconds.inc(pauseNanos / 1e9);
      }
      if (pauseNanos >= MIN_LOGGED_NANOS) {
        LOGGER.warn(
            "The process was paused for {} ms, of which garbage collection took {} ms",
            pauseNanos / 1_000_000,
            collectionMillis - previousCollectionMillis);
      }
      previousNanos = nowNanos;
      previousCollectionMillis = collectionMillis;
    }
  }

  private long sumCollectionMillis() {
    return collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }
}
