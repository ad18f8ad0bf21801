package dev.skipline.benchmark.fault;

import static dev.skipline.benchmark.fault.Subprocesses.runProgram;

import java.io.IOException;
import java.util.List;

/**
 * A bridge that joins this process to one network namespace for each host. The process must be in
 * private network and mount namespaces, so that nothing outside them is reachable or changed.
 */
final class VirtualNetwork {
  /** A range reserved for documentation. */
  private static final String SUBNET = "198.51.100.";

  private int hostCount;

  VirtualNetwork() throws IOException {
    // "ip netns" keeps its mount points under /run.
    runProgram("mount", "-t", "tmpfs", "tmpfs", "/run");
    runProgram("ip", "link", "set", "lo", "up");
    runProgram(
        "ip", "link", "add", "switch", "address", "02:00:00:00:00:01", "up", "type", "bridge");
    runProgram("ip", "address", "add", SUBNET + "254/24", "dev", "switch");
  }

  /** Creates the namespace {@code name} and returns its IP address. */
  String addHost(String name) throws IOException {
    String address = SUBNET + ++hostCount;
    runProgram("ip", "netns", "add", name);
    runProgram(
        "ip", "link", "add", name, "master", "switch", "up", "type", "veth", "peer", "name", "eth0",
        "netns", name);
    runProgram("ip", "-n", name, "address", "add", address + "/24", "dev", "eth0");
    runProgram("ip", "-n", name, "link", "set", "eth0", "up");
    runProgram("ip", "-n", name, "link", "set", "lo", "up");
    runNft(
        name,
        "add table ip faults; add chain ip faults input { type filter hook input priority 0; }");
    return address;
  }

  /** Makes host {@code name} silently drop the packets that it receives from {@code addresses}. */
  void dropPackets(String name, List<String> addresses) throws IOException {
    runNft(name, "add rule ip faults input ip saddr { " + String.join(", ", addresses) + " } drop");
  }

  void acceptAllPackets(String name) throws IOException {
    runNft(name, "flush chain ip faults input");
  }

  private static void runNft(String name, String script) throws IOException {
    runProgram("ip", "netns", "exec", name, "nft", script);
  }
}
