package dev.skipline.storage.disk;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory of the machine or container.
 *
 * @param cacheBytes the size that the page cache can reach
 * @param isShort whether the page cache is near that size
 */
public record MemoryStatus(long cacheBytes, boolean isShort) {
  private static final Pattern AVAILABLE = Pattern.compile("MemAvailable: +(\\d+) kB");

  static MemoryStatus readStatus() {
    OperatingSystemMXBean system =
        (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long cacheBytes =
        Math.min(
            readAvailableBytes(), system.getTotalMemorySize() - Runtime.getRuntime().totalMemory());
    return new MemoryStatus(
        cacheBytes,
        system.getFreeMemorySize() < system.getTotalMemorySize() / DiskPolicy.FREE_MEMORY_DIVISOR);
  }

  private static long readAvailableBytes() {
    try {
      Matcher line = AVAILABLE.matcher(Files.readString(Path.of("/proc/meminfo")));
      return line.find() ? Long.parseLong(line.group(1)) << 10 : Long.MAX_VALUE;
    } catch (IOException _) {
      return Long.MAX_VALUE;
    }
  }
}
