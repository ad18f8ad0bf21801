package dev.skipline.core.task;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Estimates how many threads of the JIT compiler are busy. Not thread-safe. */
final class CompilerMeter {
  private static final long SAMPLE_INTERVAL_NANOS = 100_000_000;

  /** A compilation counts only when it ends, and one can take a second. */
  private static final double AVERAGE_NANOS = 2e9;

  private final LongSupplier getCompilationMillis;
  private long sampleNanos = System.nanoTime();
  private long compilationMillis;
  private double busyCount;

  /** {@code getCompilationMillis} returns the elapsed time of all compilations so far. */
  CompilerMeter(LongSupplier getCompilationMillis) {
    this.getCompilationMillis = getCompilationMillis;
    compilationMillis = getCompilationMillis.getAsLong();
  }

  static CompilerMeter createForProcess() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return new CompilerMeter(
        compiler != null && compiler.isCompilationTimeMonitoringSupported()
            ? compiler::getTotalCompilationTime
            : () -> 0);
  }

  /** Returns the recent mean, rounded. */
  int countBusyThreads(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      long totalMillis = getCompilationMillis.getAsLong();
      double current = (totalMillis - compilationMillis) * 1e6 / elapsedNanos;
      busyCount = current + (busyCount - current) * Math.exp(-elapsedNanos / AVERAGE_NANOS);
      compilationMillis = totalMillis;
      sampleNanos = nowNanos;
    }
    return (int) Math.round(busyCount);
  }
}
