package dev.skipline.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Divides one machine's memory and cores among the JVMs of a local cluster. */
public final class JvmOptions {
  private static final int MAX_INITIAL_HEAP_MEBIBYTES = 3072;

  private JvmOptions() {}

  /** Returns the flags of {@code node}. The user's come last and so override the others. */
  static List<String> chooseOptions(ClusterLayout layout, LocalNode node) throws IOException {
    int storageNodeCount = layout.listNodes(Role.STORAGE).size();
    int brokerCount = layout.listNodes(Role.BROKER).size();
    int coreCount = Runtime.getRuntime().availableProcessors();
    long memoryMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;

    // Heaps get half of the memory; segments are memory-mapped and need the rest as page cache.
    long heapShare = memoryMebibytes / 2 / (storageNodeCount + 2L * brokerCount + 1);
    int heapMebibytes =
        switch (node.role()) {
          case CATALOG -> Math.clamp(heapShare / 3, 256, 2048);
          case BROKER -> Math.clamp(2 * heapShare, 512, 8192);
          case STORAGE -> Math.clamp(heapShare, 256, 8192);
        };
    // Twice the even share, so that a query that reaches half of the nodes can use every core.
    int processorCount =
        switch (node.role()) {
          case CATALOG -> 2;
          case BROKER -> Math.ceilDiv(2 * coreCount, brokerCount);
          case STORAGE -> Math.ceilDiv(2 * coreCount, storageNodeCount);
        };

    List<String> options = new ArrayList<>(readCommonOptions());
    options.add("-Xmx" + heapMebibytes + "m");
    // A heap that starts small collects more often. Unlike -Xms, this yields to a smaller -Xmx.
    double initialPercentage =
        100.0 * Math.min(heapMebibytes, MAX_INITIAL_HEAP_MEBIBYTES) / memoryMebibytes;
    options.add(
        String.format(
            Locale.ROOT, "-XX:InitialRAMPercentage=%.4f", Math.min(initialPercentage, 100)));
    // G1 would shrink the heap at its first marking cycle, and then mark almost continuously.
    options.add("-XX:MaxHeapFreeRatio=100");
    options.add("-XX:ActiveProcessorCount=" + Math.min(Math.max(processorCount, 2), coreCount));
    options.addAll(ClusterLayout.selectOptions(layout.jvmOptions(), node));
    return options;
  }

  /** Returns the flags that every node needs. */
  public static List<String> readCommonOptions() throws IOException {
    try (InputStream input = requireNonNull(JvmOptions.class.getResourceAsStream("/jvm.options"))) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
