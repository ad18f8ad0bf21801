package dev.skipline.benchmark.fault;

import dev.skipline.benchmark.history.HistoryEntry;
import dev.skipline.benchmark.history.HistoryRecorder;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Injects the faults of one episode, lists them, and lifts them again. */
final class FaultInjector {
  private final VirtualCluster cluster;
  private final HistoryRecorder recorder;
  private final SplittableRandom random;
  private final VirtualHost leader;
  private final List<String> faults = new ArrayList<>();
  private final Set<VirtualHost> disconnectedHosts = new HashSet<>();
  private final List<Action> undoActions = new ArrayList<>();

  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  FaultInjector(VirtualCluster cluster, HistoryRecorder recorder, SplittableRandom random)
      throws SQLException {
    this.recorder = recorder;
    this.cluster = cluster;
    this.random = random;
    leader = cluster.findLeader();
  }

  VirtualCluster getCluster() {
    return cluster;
  }

  HistoryRecorder getRecorder() {
    return recorder;
  }

  /** The catalog leader at the start of the episode. */
  VirtualHost getLeader() {
    return leader;
  }

  List<String> listFaults() {
    return faults;
  }

  /** Returns the indexes of the brokers that were killed or isolated. */
  List<Integer> listDisconnectedBrokers() {
    List<VirtualHost> brokers = cluster.listHosts(Role.BROKER);
    return brokers.stream().filter(disconnectedHosts::contains).map(brokers::indexOf).toList();
  }

  void recordFault(String description) {
    faults.add(description);
  }

  <T> List<T> sampleElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  List<VirtualHost> sampleHosts(Role role, int count) {
    return sampleElements(cluster.listHosts(role), count);
  }

  VirtualHost sampleHost(Role role) {
    return sampleHosts(role, 1).getFirst();
  }

  /** Lets the traffic run for 1 to 8 seconds, which straddles the failure detectors' timeouts. */
  void runTraffic() throws InterruptedException {
    Thread.sleep(random.nextInt(1000, 8000));
  }

  void killHosts(List<VirtualHost> hosts) {
    faults.add("kill " + hosts);
    disconnectedHosts.addAll(hosts);
    VirtualHost.killProcesses(hosts);
  }

  void pauseHost(VirtualHost host) throws IOException {
    faults.add("pause " + host);
    host.sendSignal("STOP");
    undoActions.add(() -> host.sendSignal("CONT"));
  }

  /** Drops all packets between {@code hosts} and the other nodes. Clients still reach them. */
  void isolateHosts(List<VirtualHost> hosts) throws IOException {
    faults.add("isolate " + hosts);
    disconnectedHosts.addAll(hosts);
    List<VirtualHost> others =
        cluster.listHosts().stream().filter(host -> !hosts.contains(host)).toList();
    dropPackets(hosts, others);
    dropPackets(others, hosts);
  }

  /** Drops the packets in one direction between {@code host} and some or all other nodes. */
  void partitionOneWay(VirtualHost host) throws IOException {
    List<VirtualHost> others =
        cluster.listHosts().stream().filter(other -> !other.equals(host)).toList();
    List<VirtualHost> peers =
        random.nextBoolean() ? others : sampleElements(others, others.size() / 2);
    List<List<VirtualHost>> sides = sampleElements(List.of(List.of(host), peers), 2);
    faults.add("drop " + sides.getFirst() + " -> " + sides.getLast());
    dropPackets(sides.getFirst(), sides.getLast());
  }

  void wipeDisk(VirtualHost host) throws IOException {
    faults.add("wipe " + host);
    restartAfter(host, host.getDisk()::deleteContents);
  }

  void rollBackDisk(VirtualHost host) throws IOException {
    faults.add("roll back " + host);
    restartAfter(host, host.getDisk()::restoreSnapshot);
  }

  /** Damages a storage node's data files under the running process, or across a restart. */
  void corruptDataFiles(VirtualHost host) throws IOException {
    Action damage = () -> host.getDisk().damageFiles("files", 0.5, random);
    if (random.nextBoolean()) {
      faults.add("corrupt running " + host);
      runWhilePaused(host, damage);
    } else {
      faults.add("corrupt stopped " + host);
      restartAfter(host, damage);
    }
  }

  void damageAllCopies(Set<String> fileIds) throws IOException {
    faults.add("damage all copies of " + fileIds.size() + " files");
    for (VirtualHost host : cluster.listHosts(Role.STORAGE)) {
      runWhilePaused(host, () -> host.getDisk().damageDataFiles(fileIds, random));
    }
  }

  void overwriteDataFiles(VirtualHost host) throws IOException {
    faults.add("overwrite files of " + host);
    runWhilePaused(host, () -> host.getDisk().overwriteDataFiles(0.5, random));
  }

  void exhaustFileDescriptors(VirtualHost host) throws IOException {
    faults.add("exhaust file descriptors of " + host);
    String limit = host.limitOpenFiles("3");
    undoActions.add(() -> host.limitOpenFiles(limit));
  }

  void swapDisks(VirtualHost first, VirtualHost second) throws IOException {
    faults.add("swap disks of " + first + " and " + second);
    VirtualHost.killProcesses(List.of(first, second));
    first.getDisk().swapContents(second.getDisk());
    cluster.startHost(first);
    cluster.startHost(second);
  }

  /**
   * Restarts {@code hosts} on empty directories, whose content is lost when the fault is lifted.
   */
  void hideVolumes(List<VirtualHost> hosts) throws IOException, InterruptedException {
    faults.add("hide volumes of " + hosts);
    VirtualHost.killProcesses(hosts);
    for (VirtualHost host : hosts) {
      host.getDisk().mountEmptyVolume();
      cluster.startHost(host);
    }
    undoActions.add(() -> {
      VirtualHost.killProcesses(hosts);
      for (VirtualHost host : hosts) {
        host.getDisk().unmountVolume();
      }
    });
    // The nodes need some seconds to register before loads can reach them.
    Thread.sleep(10_000);
  }

  void corruptAnyFiles(VirtualHost host) throws IOException {
    faults.add("corrupt any files of " + host);
    restartAfter(host, () -> host.getDisk().damageFiles(".", 0.4, random));
  }

  void fillDisk(VirtualHost host) throws IOException {
    faults.add(HistoryEntry.Episode.FULL_DISK_PREFIX + host);
    runWhilePaused(
        host,
        () -> host.getDisk().limitFreeSpace(random.nextBoolean() ? 0 : random.nextInt(64 << 10)));
    undoActions.add(host.getDisk()::restoreCapacity);
  }

  /** Shifts the wall clock by up to 30 days in either direction. */
  void skewClock(VirtualHost host) throws IOException {
    long seconds =
        sampleElements(List.of(5L, 600L, 86_400L, 30 * 86_400L), 1).getFirst()
            * (random.nextBoolean() ? 1 : -1);
    faults.add("skew " + host + " by " + seconds + " s");
    host.setClockOffset(seconds);
    undoActions.add(() -> host.setClockOffset(0));
  }

  /** Ends pauses, partitions, full disks and clock skew. Killed hosts stay down. */
  void removeFaults() throws IOException {
    while (!undoActions.isEmpty()) {
      undoActions.removeLast().run();
    }
  }

  static void takeSnapshot(VirtualHost host) throws IOException {
    runWhilePaused(host, host.getDisk()::takeSnapshot);
  }

  private void dropPackets(List<VirtualHost> senders, List<VirtualHost> receivers)
      throws IOException {
    for (VirtualHost receiver : receivers) {
      cluster
          .getNetwork()
          .dropPackets(receiver.getName(), senders.stream().map(VirtualHost::getAddress).toList());
      undoActions.add(() -> cluster.getNetwork().acceptAllPackets(receiver.getName()));
    }
  }

  private void restartAfter(VirtualHost host, Action action) throws IOException {
    VirtualHost.killProcesses(List.of(host));
    action.run();
    cluster.startHost(host);
  }

  private static void runWhilePaused(VirtualHost host, Action action) throws IOException {
    host.sendSignal("STOP");
    action.run();
    host.sendSignal("CONT");
  }
}
