package dev.skipline.benchmark.fault;

import static dev.skipline.server.node.Role.BROKER;
import static dev.skipline.server.node.Role.CATALOG;
import static dev.skipline.server.node.Role.STORAGE;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * The combinations of faults. Each starts from a fully replicated cluster and destroys data on at
 * most two storage nodes and one catalog member, or on catalog members alone, so no acknowledged
 * load may be lost.
 */
enum Scenario {
  KILL_TWO_STORAGE_NODES(true),
  KILL_LEADER(true),
  /** The node stays down until the others have restored its replicas. */
  LOSE_STORAGE_NODE(true),
  PAUSE_STORAGE_NODES(true),
  PARTITION_STORAGE_NODES(true),
  WIPE_AND_ROLL_BACK_STORAGE(true),
  CORRUPT_STORAGE(true),
  /** Intact files are copied over other files. */
  OVERWRITE_STORAGE_FILES(true),
  EXHAUST_FILE_DESCRIPTORS(true),
  /** Two nodes of one zone restart at each other's addresses. */
  SWAP_STORAGE_ADDRESSES(true),
  /** All storage nodes run on empty mount points until their volumes return. */
  HIDE_STORAGE_VOLUMES(false),
  FILL_STORAGE_DISKS(true),
  SKEW_CLOCKS(true),
  /** A node joins and receives its share of the files; then another is drained. */
  REPLACE_STORAGE_NODE(true),
  /** As above, while the draining node and the leader die and the new node is paused. */
  INTERRUPT_DRAIN(true),
  PAUSE_LEADER(true),
  /** Some chunks have no reachable copy. */
  KILL_MOST_STORAGE_NODES(false),
  KILL_BROKER(true),
  KILL_ALL(false),
  ISOLATE_LEADER_AND_BROKER(true),
  ISOLATE_ZONE(true),
  PARTITION_ONE_WAY(false),
  WIPE_CATALOG_MEMBER(false),
  ROLL_BACK_CATALOG_MEMBER(false),
  /** One member lags, the second loses its newest entries, and the leader dies. */
  ROLL_BACK_QUORUM(false),
  /** The commit markers must supply everything since the start of the round. */
  ROLL_BACK_WHOLE_CATALOG(false),
  /** All catalog disks are lost, and an operator restores the catalog. */
  RESTORE_CATALOG(false),
  /** After a restore, a member returns with its disk from before it, and the leader dies. */
  ROLL_BACK_ACROSS_RESTORE(false),
  /** The other members must elect a leader while their disks are full. */
  ELECT_ON_FULL_DISKS(false),
  CORRUPT_METADATA(false),
  FILL_CATALOG_DISK(false),
  /** Every copy of the learned files is damaged. They can be computed again, so no query fails. */
  LOSE_LEARNED_FILES(true),
  /** The leader dies with as many other members as leave a majority. */
  KILL_CATALOG_MINORITY(true),
  /** The same members are cut off together with a broker, which must not answer from them. */
  ISOLATE_CATALOG_MINORITY(true),
  BACK_UP_AND_RESTORE(true),
  /** Three faults of different kinds on any nodes, a few seconds apart. */
  MIXED(false);

  private final boolean requiresAvailability;

  Scenario(boolean requiresAvailability) {
    this.requiresAvailability = requiresAvailability;
  }

  /** Whether every query must succeed, except on a broker that is killed or isolated. */
  boolean requiresAvailability() {
    return requiresAvailability;
  }

  void injectFaults(FaultInjector injector)
      throws IOException, SQLException, InterruptedException, TimeoutException {
    VirtualCluster cluster = injector.getCluster();
    VirtualHost leader = injector.getLeader();
    List<VirtualHost> pair = injector.sampleHosts(STORAGE, 2);
    switch (this) {
      case KILL_TWO_STORAGE_NODES -> injector.killHosts(pair);
      case KILL_LEADER -> injector.killHosts(List.of(leader));
      case LOSE_STORAGE_NODE -> {
        injector.killHosts(pair.subList(0, 1));
        long startNanos = System.nanoTime();
        cluster.awaitRecovery(pair.subList(0, 1));
        System.out.printf(
            "Fully replicated %.1f s after the loss of %s%n",
            (System.nanoTime() - startNanos) / 1e9, pair.getFirst());
      }
      case PAUSE_STORAGE_NODES -> {
        injector.pauseHost(pair.getFirst());
        injector.pauseHost(pair.getLast());
      }
      case PARTITION_STORAGE_NODES -> {
        injector.isolateHosts(pair.subList(0, 1));
        injector.partitionOneWay(pair.getLast());
      }
      case WIPE_AND_ROLL_BACK_STORAGE -> {
        injector.wipeDisk(pair.getFirst());
        injector.rollBackDisk(pair.getLast());
      }
      case CORRUPT_STORAGE -> {
        injector.corruptDataFiles(pair.getFirst());
        injector.corruptDataFiles(pair.getLast());
      }
      case OVERWRITE_STORAGE_FILES -> {
        injector.overwriteDataFiles(pair.getFirst());
        injector.overwriteDataFiles(pair.getLast());
      }
      case EXHAUST_FILE_DESCRIPTORS -> {
        injector.exhaustFileDescriptors(pair.getFirst());
        injector.exhaustFileDescriptors(pair.getLast());
      }
      case SWAP_STORAGE_ADDRESSES -> {
        List<VirtualHost> zoneHosts =
            injector.sampleElements(
                cluster.listHosts(STORAGE).stream()
                    .filter(host -> host.getZone().equals(pair.getFirst().getZone()))
                    .toList(),
                2);
        injector.swapDisks(zoneHosts.getFirst(), zoneHosts.getLast());
      }
      case HIDE_STORAGE_VOLUMES -> injector.hideVolumes(cluster.listHosts(STORAGE));
      case FILL_STORAGE_DISKS -> {
        for (VirtualHost host :
            injector.sampleHosts(STORAGE, injector.sampleElements(List.of(2, 4), 1).getFirst())) {
          injector.fillDisk(host);
        }
      }
      case SKEW_CLOCKS -> {
        for (VirtualHost host : List.of(leader, injector.sampleHost(BROKER), pair.getFirst())) {
          injector.skewClock(host);
        }
      }
      case REPLACE_STORAGE_NODE, INTERRUPT_DRAIN -> {
        VirtualHost added = cluster.addStorageHost(pair.getFirst().getZone());
        injector.recordFault("add " + added);
        injector.runTraffic();
        FaultInjector.takeSnapshot(added);
        if (this == INTERRUPT_DRAIN) {
          injector.pauseHost(added);
        }
        injector.recordFault("drain " + pair.getFirst());
        cluster.startDraining(pair.getFirst());
        if (this == INTERRUPT_DRAIN) {
          injector.killHosts(List.of(pair.getFirst(), leader));
          injector.runTraffic();
          injector.removeFaults();
        }
        cluster.removeDrainedHost(pair.getFirst());
      }
      case ROLL_BACK_WHOLE_CATALOG -> {
        injector.killHosts(cluster.listHosts(CATALOG));
        for (VirtualHost member : cluster.listHosts(CATALOG)) {
          injector.rollBackDisk(member);
        }
        if (cluster.areCatalogSnapshotsFromBeforeRestore()) {
          injector.recordFault("the disks are from before a restore, so an operator restores");
          injector.runTraffic();
          cluster.restoreCatalog(false);
        }
      }
      case RESTORE_CATALOG -> restoreCatalog(injector);
      case ROLL_BACK_ACROSS_RESTORE -> {
        List<VirtualHost> members = injector.sampleHosts(CATALOG, 2);
        for (VirtualHost member : members) {
          FaultInjector.takeSnapshot(member);
        }
        restoreCatalog(injector);
        VirtualHost newLeader = cluster.findLeader();
        injector.rollBackDisk(
            members.getFirst().equals(newLeader) ? members.getLast() : members.getFirst());
        injector.runTraffic();
        injector.killHosts(List.of(newLeader));
      }
      case ELECT_ON_FULL_DISKS -> {
        for (VirtualHost member : cluster.listHosts(CATALOG)) {
          injector.fillDisk(member);
        }
        injector.killHosts(List.of(leader));
      }
      case PAUSE_LEADER -> injector.pauseHost(leader);
      case KILL_MOST_STORAGE_NODES -> injector.killHosts(injector.sampleHosts(STORAGE, 5));
      case KILL_BROKER -> injector.killHosts(injector.sampleHosts(BROKER, 1));
      case KILL_ALL -> injector.killHosts(cluster.listHosts());
      case ISOLATE_LEADER_AND_BROKER ->
          injector.isolateHosts(List.of(leader, injector.sampleHost(BROKER)));
      case ISOLATE_ZONE ->
          injector.isolateHosts(
              cluster.listHosts().stream()
                  .filter(host -> host.getZone().equals(pair.getFirst().getZone()))
                  .toList());
      case PARTITION_ONE_WAY -> {
        injector.partitionOneWay(leader);
        injector.partitionOneWay(injector.sampleHost(BROKER));
      }
      case WIPE_CATALOG_MEMBER -> {
        injector.wipeDisk(injector.sampleHost(CATALOG));
        injector.wipeDisk(pair.getFirst());
      }
      case ROLL_BACK_CATALOG_MEMBER -> {
        injector.rollBackDisk(injector.sampleHost(CATALOG));
        injector.rollBackDisk(pair.getFirst());
      }
      case ROLL_BACK_QUORUM -> rollBackQuorum(injector);
      case CORRUPT_METADATA -> {
        injector.corruptAnyFiles(injector.sampleHost(CATALOG));
        injector.corruptAnyFiles(pair.getFirst());
      }
      case FILL_CATALOG_DISK -> {
        injector.fillDisk(leader);
        injector.fillDisk(injector.sampleHost(BROKER));
      }
      case LOSE_LEARNED_FILES -> injector.damageAllCopies(cluster.awaitLearnedFiles());
      case KILL_CATALOG_MINORITY -> injector.killHosts(sampleMinority(injector).toList());
      case ISOLATE_CATALOG_MINORITY ->
          injector.isolateHosts(
              Stream.concat(sampleMinority(injector), Stream.of(injector.sampleHost(BROKER)))
                  .toList());
      case BACK_UP_AND_RESTORE -> BackupEpisode.injectFaults(injector);
      case MIXED -> injectMixedFaults(injector);
    }
  }

  /** Draws the largest minority of the catalog members, beginning with the leader. */
  private static Stream<VirtualHost> sampleMinority(FaultInjector injector) {
    int memberCount = injector.getCluster().listHosts(CATALOG).size();
    return Stream.concat(
            Stream.of(injector.getLeader()), injector.sampleHosts(CATALOG, memberCount).stream())
        .distinct()
        .limit((memberCount - 1) / 2);
  }

  private static void restoreCatalog(FaultInjector injector)
      throws IOException, InterruptedException, TimeoutException {
    VirtualCluster cluster = injector.getCluster();
    injector.killHosts(cluster.listHosts(CATALOG));
    for (VirtualHost member : cluster.listHosts(CATALOG)) {
      injector.wipeDisk(member);
    }
    injector.runTraffic();
    cluster.restoreCatalog(injector.sampleElements(List.of(true, false), 1).getFirst());
  }

  private static void rollBackQuorum(FaultInjector injector)
      throws IOException, InterruptedException {
    List<VirtualHost> followers =
        injector.sampleHosts(CATALOG, 3).stream()
            .filter(host -> !host.equals(injector.getLeader()))
            .toList();
    FaultInjector.takeSnapshot(followers.getLast());
    injector.isolateHosts(followers.subList(0, 1));
    injector.runTraffic();
    injector.killHosts(List.of(injector.getLeader()));
    injector.rollBackDisk(followers.getLast());
    injector.removeFaults();
    injector.runTraffic();
  }

  private static void injectMixedFaults(FaultInjector injector)
      throws IOException, InterruptedException {
    Iterator<VirtualHost> hosts =
        injector.sampleElements(injector.getCluster().listHosts(), 3).iterator();
    for (int kind : injector.sampleElements(List.of(0, 1, 2, 3, 4, 5, 6), 3)) {
      VirtualHost host = hosts.next();
      switch (kind) {
        case 0 -> injector.killHosts(List.of(host));
        case 1 -> injector.pauseHost(host);
        case 2 -> injector.isolateHosts(List.of(host));
        case 3 -> injector.partitionOneWay(host);
        case 4 -> injector.rollBackDisk(host);
        case 5 -> injector.fillDisk(host);
        default -> injector.skewClock(host);
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
