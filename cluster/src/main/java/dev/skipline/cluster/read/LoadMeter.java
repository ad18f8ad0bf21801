package dev.skipline.cluster.read;

import java.util.concurrent.TimeUnit;

/** A moving average of this process's CPU use, sampled when it is read. Thread-safe. */
final class LoadMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double TIME_CONSTANT_NANOS = 2e9;

  private long sampleNanos = System.nanoTime();
  private long cpuNanos = readCpuNanos();
  private ReadProtocol.NodeLoad load =
      new ReadProtocol.NodeLoad(0, Runtime.getRuntime().availableProcessors());

  synchronized ReadProtocol.NodeLoad getLoad() {
    long elapsedNanos = System.nanoTime() - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      long usedNanos = readCpuNanos() - cpuNanos;
      sampleNanos += elapsedNanos;
      cpuNanos += usedNanos;
      double current = (double) usedNanos / elapsedNanos / load.coreCount();
      load =
          new ReadProtocol.NodeLoad(
              current
                  + (load.utilization() - current) * Math.exp(-elapsedNanos / TIME_CONSTANT_NANOS),
              load.coreCount());
    }
    return load;
  }

  private static long readCpuNanos() {
    return ((com.sun.management.OperatingSystemMXBean)
            java.lang.management.ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
