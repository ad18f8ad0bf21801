package dev.skipline.catalog;

import static dev.skipline.catalog.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member and two storage nodes return with their disks from when it was the only member. */
class RemovedMemberTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(3);
  private static final String SINGLE = "catalog-1";
  private static final String ADDED = "catalog-2";
  private static final String REMOVED = "catalog-3";
  private static final String KEPT = "catalog-1";
  private static final String EMPTIED = "catalog-2";
  private static final String REPLACEMENT = "catalog-4";
  private static final String[] OLD_NODES = {"storage-1", "storage-2"};

  @TempDir Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void removedMemberDoesNotLetTheOldDiskLead() throws Exception {
    cluster = new InProcessCluster(directory, 3);
    setMembers(SINGLE);
    cluster.stopNodes(ADDED, REMOVED);
    cluster.wipeDisk(ADDED);
    addMemberAndRollBack();

    setOption(SINGLE, ADDED, REMOVED);
    CompletableFuture<Void> started =
        cluster.launchNodes(SINGLE, REMOVED, "storage-1", "storage-2");
    assertThatThrownBy(() -> readTableNames(REFUSAL_TIMEOUT)).isInstanceOf(SqlException.class);
    assertRecovers();
    started.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  @Test
  void oldDiskWhoseOptionListsOnlyItselfWaitsForEveryHolder() throws Exception {
    cluster = new InProcessCluster(directory, 1, 3);
    addMemberAndRollBack();

    setOption(SINGLE);
    cluster.startNodes(SINGLE);
    setOption(SINGLE, ADDED);
    CompletableFuture<Void> started = cluster.launchNodes(OLD_NODES);
    waitUntilLogMayBeOutdated();
    assertRecovers();
    started.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  @Test
  void oldDiskWaitsAlthoughNoStorageNodeListsTheAddedMember() throws Exception {
    cluster = new InProcessCluster(directory, 1, 3);
    assertThatThrownBy(() -> setMembers(SINGLE, ADDED))
        .hasMessageContaining(
            "restart %1$s with --catalog %1$s,%2$s",
            cluster.getAddress(SINGLE), cluster.getAddress(ADDED));
    addMemberAndRollBack();

    // The member keeps the option that the change required.
    CompletableFuture<Void> memberStarted = cluster.launchNodes(SINGLE);
    setOption(SINGLE);
    CompletableFuture<Void> nodesStarted = cluster.launchNodes(OLD_NODES);
    assertThatThrownBy(() -> readTableNames(REFUSAL_TIMEOUT)).isInstanceOf(SqlException.class);

    // An emptied member answers, but does not know of the change.
    cluster.copyDisk(ADDED, ADDED + "-copy");
    cluster.wipeDisk(ADDED);
    setOption(SINGLE, ADDED);
    cluster.startNodes(ADDED);
    waitUntilLogMayBeOutdated();
    cluster.stopNodes(ADDED);
    cluster.copyDisk(ADDED + "-copy", ADDED);

    assertRecovers();
    CompletableFuture.allOf(memberStarted, nodesStarted).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

    cluster.stopNodes(ADDED);
    setOption(ADDED);
    assertThatThrownBy(() -> cluster.startNodes(ADDED))
        .hasMessageContaining("--catalog lists only this member");
  }

  /** An expected failure: see journal/bugs/K1-member-list.md. */
  @Test
  void singleMemberWhoseOptionIsRolledBackTooServesItsOldState() throws Exception {
    cluster = new InProcessCluster(directory, 1, 3);
    addMemberAndRollBack();

    setOption(SINGLE);
    var _ = cluster.launchNodes(SINGLE, "storage-1", "storage-2");
    assertKnownLoss();
  }

  /** An expected failure: see journal/bugs/K1-member-list.md. */
  @Test
  void oldDisksOfAllFormerMembersServeTheirOldState() throws Exception {
    cluster = new InProcessCluster(directory, 3);
    setMembers(SINGLE, REMOVED);
    cluster.stopNodes(ADDED);
    cluster.wipeDisk(ADDED);
    String[] rolledBack = {SINGLE, REMOVED, "storage-1", "storage-2"};
    setOption(SINGLE, REMOVED);
    cluster.stopNodes(rolledBack);
    for (String name : rolledBack) {
      cluster.copyDisk(name, name + "-copy");
    }
    cluster.startNodes(rolledBack);
    setOption(SINGLE, ADDED, REMOVED);
    cluster.startNodes(ADDED);
    setMembers(SINGLE, ADDED);
    cluster.createClient().changeSchema(TestCatalog.createTable("acknowledged"));
    cluster.stopNodes(SINGLE, ADDED, REMOVED, "storage-1", "storage-2", "storage-3");
    for (String name : rolledBack) {
      cluster.copyDisk(name + "-copy", name);
    }

    setOption(SINGLE, REMOVED);
    var _ = cluster.launchNodes(rolledBack);
    assertKnownLoss();
  }

  @Test
  void formerMembersRefuseToServeBesideTheRunningAddedMember() throws Exception {
    rollBackAcrossReplacement();
    CompletableFuture<Void> replacementStarted = cluster.launchNodes(REPLACEMENT);
    setOption(KEPT, EMPTIED, REMOVED);
    var _ = cluster.launchNodes(KEPT, EMPTIED, REMOVED, "storage-1", "storage-2");
    waitUntilRefusal(cluster.getAddress(REPLACEMENT) + " has a later log");

    cluster.stopNodes(KEPT, EMPTIED, REMOVED);
    cluster.wipeDisk(KEPT);
    cluster.wipeDisk(EMPTIED);
    setOption(KEPT, EMPTIED, REPLACEMENT);
    cluster.startNodes(KEPT, EMPTIED, "storage-3");
    replacementStarted.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(readTableNames(TIMEOUT)).containsExactly("acknowledged");
    assertThat(directory.resolve(REPLACEMENT).resolve("raft-superseded")).doesNotExist();
  }

  /** An expected failure: see journal/bugs/N311-running-added-member-is-ignored.md. */
  @Test
  void addedMemberThatStartsLateKeepsItsLogBesideTheServedOldState() throws Exception {
    rollBackAcrossReplacement();
    setOption(KEPT, EMPTIED, REMOVED);
    cluster.startNodes(KEPT, EMPTIED, REMOVED, "storage-1", "storage-2");
    assertKnownLoss();

    setOption(KEPT, EMPTIED, REPLACEMENT);
    cluster.startNodes(REPLACEMENT);
    assertThat(directory.resolve(REPLACEMENT).resolve("raft-superseded")).doesNotExist();
    assertKnownLoss();
  }

  /** The old disks are from a time when their storage nodes were the only holders. */
  @Test
  void formerMembersRefuseToServeAmongMoreThanThreeStorageNodes() throws Exception {
    cluster = new InProcessCluster(directory, 5);
    String[] otherNodes = {"storage-3", "storage-4", "storage-5"};
    cluster.stopNodes(otherNodes);
    waitUntil(
        "two holders remain",
        () -> readState(TIMEOUT).recovery().holderSets().equals(List.of(List.of(1, 2))));
    String[] rolledBack = {KEPT, EMPTIED, REMOVED, "storage-1", "storage-2"};
    cluster.stopNodes(rolledBack);
    for (String name : rolledBack) {
      cluster.copyDisk(name, name + "-copy");
    }
    CompletableFuture.allOf(cluster.launchNodes(rolledBack), cluster.launchNodes(otherNodes))
        .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

    // The members change while the zone of REMOVED is down.
    cluster.stopNodes(REMOVED, "storage-3");
    setOption(KEPT, EMPTIED, REPLACEMENT);
    cluster.startNodes(REPLACEMENT);
    setMembers(KEPT, EMPTIED, REPLACEMENT);
    cluster.createClient().changeSchema(TestCatalog.createTable("acknowledged"));
    long position = readState(TIMEOUT).position();
    waitUntil("storage-5 has the table", () -> hasMarker("storage-5", position));
    cluster.stopNodes(
        KEPT, EMPTIED, REPLACEMENT, "storage-1", "storage-2", "storage-4", "storage-5");
    for (String name : rolledBack) {
      cluster.copyDisk(name + "-copy", name);
    }

    setOption(KEPT, EMPTIED, REMOVED);
    var _ = cluster.launchNodes(rolledBack);
    waitUntilRefusal("needs answers from 3 storage nodes");
    // A node without markers, like one that is no holder, still knows the members.
    cluster.wipeDisk("storage-4/markers");
    var _ = cluster.launchNodes("storage-4");
    waitUntilRefusal(cluster.getAddress(REPLACEMENT).toString());

    var _ = cluster.launchNodes("storage-3", "storage-5");
    waitUntil("the catalog serves", () -> catchThrowable(() -> readState(REFUSAL_TIMEOUT)) == null);
    assertThat(readTableNames(TIMEOUT)).containsExactly("acknowledged");
  }

  /** Returns whether a marker of the node leads to {@code position} or beyond. */
  private boolean hasMarker(String node, long position) throws IOException {
    return MoreFiles.listFiles(directory.resolve(node).resolve("markers")).stream()
        .map(path -> Splitter.on('_').splitToList(path.getFileName().toString()))
        .anyMatch(fields ->
            fields.size() == 5
                && !fields.getLast().endsWith(".tmp")
                && Long.parseLong(fields.get(2)) >= position);
  }

  /** Leaves all nodes stopped. Only the replacement and storage-3 then have the table. */
  private void rollBackAcrossReplacement() throws Exception {
    cluster = new InProcessCluster(directory, 3);
    String[] rolledBack = {KEPT, REMOVED, "storage-1", "storage-2"};
    cluster.stopNodes(rolledBack);
    for (String name : rolledBack) {
      cluster.copyDisk(name, name + "-copy");
    }
    cluster.startNodes(rolledBack);
    setOption(KEPT, EMPTIED, REPLACEMENT);
    cluster.startNodes(REPLACEMENT);
    setMembers(KEPT, EMPTIED, REPLACEMENT);
    cluster.createClient().changeSchema(TestCatalog.createTable("acknowledged"));
    cluster.stopNodes(KEPT, EMPTIED, REMOVED, REPLACEMENT, "storage-1", "storage-2", "storage-3");
    for (String name : rolledBack) {
      cluster.copyDisk(name + "-copy", name);
    }
    cluster.wipeDisk(EMPTIED);
  }

  /** The correct outcome is a refusal, or a state that has the table. */
  private void assertKnownLoss() {
    assertThat(readTableNames(TIMEOUT))
        .as("K1 no longer fails: assert the refusal, and remove its row in docs/known-issues.md")
        .doesNotContain("acknowledged");
  }

  private void waitUntilLogMayBeOutdated() throws Exception {
    waitUntilRefusal("may be outdated");
  }

  private void waitUntilRefusal(String reason) throws Exception {
    waitUntil(
        "the member refuses to serve",
        () -> {
          Throwable refusal = catchThrowable(() -> readTableNames(REFUSAL_TIMEOUT));
          return assertThat(refusal).isNotNull().actual().getMessage().contains(reason);
        });
  }

  /** Leaves all nodes stopped. Only the added member and storage-3 then have the table. */
  private void addMemberAndRollBack() throws Exception {
    List<String> rolledBack = Stream.concat(Stream.of(SINGLE), Stream.of(OLD_NODES)).toList();
    setOption(SINGLE);
    cluster.stopNodes(rolledBack.toArray(String[]::new));
    for (String name : rolledBack) {
      cluster.copyDisk(name, name + "-copy");
    }
    cluster.startNodes(rolledBack.toArray(String[]::new));
    setOption(SINGLE, ADDED);
    cluster.startNodes(ADDED);
    cluster.stopNodes(SINGLE);
    cluster.startNodes(SINGLE);
    setMembers(SINGLE, ADDED);
    cluster.createClient().changeSchema(TestCatalog.createTable("acknowledged"));
    cluster.stopNodes(SINGLE, ADDED, "storage-1", "storage-2", "storage-3");
    for (String name : rolledBack) {
      cluster.copyDisk(name + "-copy", name);
    }
  }

  private void assertRecovers() throws Exception {
    cluster.startNodes(ADDED, "storage-3");
    assertThat(readTableNames(TIMEOUT)).containsExactly("acknowledged");
    assertThat(cluster.createConnection().findLeader(TIMEOUT).update().voterSets().getFirst())
        .containsExactlyInAnyOrderElementsOf(listAddresses(SINGLE, ADDED));
    assertThat(directory.resolve(ADDED).resolve("raft-superseded")).doesNotExist();
  }

  private Set<String> readTableNames(Duration timeout) {
    return readState(timeout).tables().keySet();
  }

  private CatalogState readState(Duration timeout) {
    return cluster
        .createConnection()
        .callLeader(CatalogProtocol.GET_SNAPSHOT, Empty.INSTANCE, timeout)
        .toState();
  }

  /** Sets the {@code --catalog} option of the nodes that start next. */
  private void setOption(String... names) {
    cluster.getMembers().clear();
    cluster.getMembers().addAll(listAddresses(names));
  }

  private void setMembers(String... names) {
    cluster
        .createConnection()
        .callLeader(
            CatalogProtocol.SET_MEMBERS,
            new CatalogProtocol.Membership(listAddresses(names)),
            TIMEOUT);
  }

  private List<NodeAddress> listAddresses(String... names) {
    return Stream.of(names).map(cluster::getAddress).toList();
  }
}
