package dev.skipline.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports that are neither in use nor assigned to a node of the cluster. */
final class PortAllocator {
  /** RPC, HTTP and, for a broker, SQL. */
  static final int PORTS_PER_NODE = 3;

  private final Set<Integer> assignedPorts = new HashSet<>();
  private final int firstPort;

  /**
   * With a {@code firstPort} of 0, starts at the lowest port of {@code nodes}, or at random below
   * the kernel's ephemeral range.
   */
  PortAllocator(int firstPort, List<LocalNode> nodes) {
    this.firstPort =
        firstPort != 0
            ? firstPort
            : nodes.stream()
                .mapToInt(LocalNode::rpcPort)
                .min()
                .orElseGet(() -> ThreadLocalRandom.current().nextInt(21_000, 31_000));
    for (LocalNode node : nodes) {
      IntStream.range(0, PORTS_PER_NODE).forEach(offset -> reservePort(node.rpcPort() + offset));
      reservePort(node.sqlPort());
    }
  }

  void reservePort(int port) {
    assignedPorts.add(port);
  }

  /** Returns the first of {@link #PORTS_PER_NODE} consecutive ports. */
  int allocateNodePorts() {
    return allocatePorts(firstPort, PORTS_PER_NODE);
  }

  int allocatePorts(int lowestPort, int count) {
    int first = lowestPort;
    while (!IntStream.range(first, first + count)
        .allMatch(port -> !assignedPorts.contains(port) && isPortFree(port))) {
      first++;
    }
    IntStream.range(first, first + count).forEach(this::reservePort);
    return first;
  }

  static boolean isPortFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
