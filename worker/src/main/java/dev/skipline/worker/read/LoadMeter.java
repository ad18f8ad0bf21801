package dev.skipline.worker.read;

import com.sun.management.OperatingSystemMXBean;
import dev.skipline.core.task.Backlog;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.Overload;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.engine.scan.ScanExecutor;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.disk.DiskScheduler;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Moving averages of this process's load, sampled when they are read. Thread-safe. */
final class LoadMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double UTILIZATION_AVERAGE_NANOS = 2e9;
  private static final double DISK_LOAD_AVERAGE_NANOS = 200e6;

  private final CpuScheduler cpu = CpuScheduler.getShared();
  private final RpcServer server;
  private final ScanExecutor executor;
  private final ScanWarmUp warmUp;
  private long sampleNanos = System.nanoTime();
  private long readingNanos = sampleNanos;
  private long cpuNanos = readCpuNanos();
  private long diskBusyNanos = DiskScheduler.SHARED.getBusyNanos();
  private double utilization;
  private double diskUtilization;
  private double diskLoad;
  private @Nullable Overload cpuOverload;
  private @Nullable Overload diskOverload;

  LoadMeter(RpcServer server, ScanExecutor executor, ScanWarmUp warmUp) {
    this.warmUp = warmUp;
    this.server = server;
    this.executor = executor;
  }

  synchronized ReadProtocol.NodeLoad getLoad() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleUtilization(nowNanos - sampleNanos);
      sampleBacklog();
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
        server.getNodePool().getLimitBytes(),
        cpu.getLoad(),
        diskLoad,
        diskUtilization,
        warmUp.getWarmth(),
        warmUp.isReplaying(),
        cpuOverload,
        diskOverload);
  }

  /** Brokers should refuse long statements well before the executor displaces any. */
  private void sampleBacklog() {
    List<ResourceAccount> accounts = server.listRunningAccounts();
    cpuOverload = Backlog.findCpuOverload(accounts, cpu, executor.getMaxRequestCount() / 4);
    diskOverload = Backlog.findDiskOverload(accounts);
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
