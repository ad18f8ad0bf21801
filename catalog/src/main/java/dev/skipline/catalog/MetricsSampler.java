package dev.skipline.catalog;

import com.sun.management.OperatingSystemMXBean;
import dev.skipline.rpc.ProtocolVersion;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Measures this process's CPU use between successive samples. */
public final class MetricsSampler {
  private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private long windowCpuNanos = system.getProcessCpuTime();
  private long windowStartNanos = System.nanoTime();
  private double cpuCores;

  public synchronized NodeMetrics sampleMetrics(long usableBytes, int damagedFileCount) {
    long now = System.nanoTime();
    long cpuNanos = system.getProcessCpuTime();
    if (now - windowStartNanos >= MIN_WINDOW_NANOS) {
      cpuCores = (double) (cpuNanos - windowCpuNanos) / (now - windowStartNanos);
      windowCpuNanos = cpuNanos;
      windowStartNanos = now;
    }
    return new NodeMetrics(
        cpuNanos,
        cpuCores,
        system.getAvailableProcessors(),
        usableBytes,
        damagedFileCount,
        now,
        ProtocolVersion.SUPPORTED.latest());
  }
}
