package dev.skipline.worker.read;

import com.sun.management.OperatingSystemMXBean;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.storage.disk.DiskScheduler;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Moving averages of this process's load, sampled when they are read. Thread-safe. */
final class LoadMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double UTILIZATION_AVERAGE_NANOS = 2e9;
  private static final double DISK_LOAD_AVERAGE_NANOS = 200e6;

  private final CpuScheduler cpu = CpuScheduler.getShared();
  private final long memoryBytes;
  private final ScanWarmUp warmUp;
  private long sampleNanos = System.nanoTime();
  private long readingNanos = sampleNanos;
  private long cpuNanos = readCpuNanos();
  private long diskBusyNanos = DiskScheduler.SHARED.getBusyNanos();
  private double utilization;
  private double diskUtilization;
  private double diskLoad;

  LoadMeter(long memoryBytes, ScanWarmUp warmUp) {
    this.warmUp = warmUp;
    this.memoryBytes = memoryBytes;
  }

  synchronized ReadProtocol.NodeLoad getLoad() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleUtilization(nowNanos - sampleNanos);
      sampleNanos = nowNanos;
    }
    diskLoad =
        average(
            diskLoad,
            DiskScheduler.SHARED.getLoad(),
            (nowNanos - readingNanos) / DISK_LOAD_AVERAGE_NANOS);
    readingNanos = nowNanos;
    return new ReadProtocol.NodeLoad(
        utilization,
        cpu.getCoreCount(),
        memoryBytes,
        cpu.getLoad(),
        diskLoad,
        diskUtilization,
        warmUp.getWarmth(),
        warmUp.isReplaying());
  }

  private void sampleUtilization(long elapsedNanos) {
    long usedNanos = readCpuNanos() - cpuNanos;
    long busyNanos = DiskScheduler.SHARED.getBusyNanos() - diskBusyNanos;
    cpuNanos += usedNanos;
    diskBusyNanos += busyNanos;
    double age = elapsedNanos / UTILIZATION_AVERAGE_NANOS;
    utilization = average(utilization, (double) usedNanos / elapsedNanos / cpu.getCoreCount(), age);
    diskUtilization = average(diskUtilization, Math.min(1, (double) busyNanos / elapsedNanos), age);
  }

  /** Returns the moving average after {@code current} has held for {@code age} time constants. */
  private static double average(double mean, double current, double age) {
    return current + (mean - current) * Math.exp(-age);
  }

  private static long readCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
