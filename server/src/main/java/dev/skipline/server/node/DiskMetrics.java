package dev.skipline.server.node;

import com.google.common.base.Ascii;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.disk.DiskUsage;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.util.function.ToDoubleFunction;

/** A storage node's disk reads, in the default registry. */
final class DiskMetrics {
  private DiskMetrics() {}

  static void registerMetrics(DiskScheduler disk) {
    registerCounter(disk, "read_bytes", "Bytes read from the disk", DiskUsage::byteCount);
    registerCounter(disk, "reads", "Reads sent to the disk", DiskUsage::readCount);
    registerCounter(
        disk,
        "wait_seconds",
        "Time for which requests waited for the disk",
        usage -> usage.waitNanos() / 1e9);
    CounterWithCallback.builder()
        .name("skipline_disk_busy_seconds_total")
        .help("Time for which a query's read was queued or running")
        .callback(counter -> counter.call(disk.getBusyNanos() / 1e9))
        .register();
    GaugeWithCallback.builder()
        .name("skipline_disk_queued_reads")
        .help("Batches of reads that wait for their turn")
        .callback(gauge -> gauge.call(disk.getWaitingCount()))
        .register();
  }

  private static void registerCounter(
      DiskScheduler disk, String name, String help, ToDoubleFunction<DiskUsage> getValue) {
    CounterWithCallback.builder()
        .name("skipline_disk_" + name + "_total")
        .help(help)
        .labelNames("purpose")
        .callback(counter -> {
          for (DiskScheduler.Purpose purpose : DiskScheduler.Purpose.values()) {
            counter.call(
                getValue.applyAsDouble(disk.getUsage(purpose)), Ascii.toLowerCase(purpose.name()));
          }
        })
        .register();
  }
}
