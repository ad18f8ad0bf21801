package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.PartReference;
import dev.skipline.catalog.state.ReplicaChange;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.catalog.state.Tombstone;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Loads, compaction, repair, deletion and queries on the real catalog state machine, and the checks
 * of what they observe. Each part is one file. Transfers and the storage node's check before a
 * deletion are models of {@code ReplicaConfirmer} and {@code TombstoneExecutor}.
 */
final class SimulatedWorkload {
  static final String TABLE_NAME = "calls";

  /** An open write: a compaction of {@code sources}, or a load if there are none. */
  private static final class Write {
    final long id;
    final CatalogState plannedState;
    final List<Part> sources;
    @Nullable StoredFile file;

    Write(long id, CatalogState plannedState, List<Part> sources) {
      this.id = id;
      this.plannedState = plannedState;
      this.sources = sources;
    }
  }

  private final CatalogSimulation simulation;
  private final List<Write> writes = new ArrayList<>();

  /** The load numbers that a client has had acknowledged or has read. */
  private final Set<Long> observedLoads = new TreeSet<>();

  private final Set<FileId> filesWithLastCopyDeleted = new HashSet<>();
  private long observedVersion;
  int acknowledgedLoadCount;
  int compactionCount;
  int deletionCount;

  SimulatedWorkload(CatalogSimulation simulation) {
    this.simulation = simulation;
  }

  private static List<Part> listParts(CatalogState state) {
    Table table = state.tables().get(TABLE_NAME);
    return table == null ? List.of() : table.getParts(Projection.BASE_ID).streamParts().toList();
  }

  private static Set<Long> collectLoads(CatalogState state) {
    Set<Long> loads = new TreeSet<>();
    listParts(state).forEach(part -> loads.addAll(part.loadNumbers()));
    return loads;
  }

  /** Checks that the log that replaces a discarded one has each of its observed loads. */
  void checkDiscardedLog(CatalogState discarded, CatalogState replacement) {
    Set<Long> lost =
        Sets.difference(
            Sets.intersection(observedLoads, collectLoads(discarded)), collectLoads(replacement));
    if (!lost.isEmpty()) {
      throw new AssertionError("a log is set aside for one without the loads " + lost);
    }
  }

  /** Reads the catalog as a new broker would, and checks P1 to P3. */
  CatalogState readState(SimulatedLeader leader) {
    CatalogState state = leader.history.getServedLog().state();
    if (simulation.oldRule == OldRule.UNMARKED_READS) {
      state = leader.getState();
    }
    Set<Long> loads = collectLoads(state);
    if (!loads.containsAll(observedLoads) || state.loadVersion() < observedVersion) {
      throw new AssertionError(
          "load version %d, read after version %d, lacks the loads %s"
              .formatted(
                  state.loadVersion(), observedVersion, Sets.difference(observedLoads, loads)));
    }
    for (Part part : listParts(state)) {
      if (filesWithLastCopyDeleted.contains(part.getId())) {
        throw new AssertionError("the last copy of the live file " + part.getId() + " was deleted");
      }
    }
    observedLoads.addAll(loads);
    observedVersion = state.loadVersion();
    return state;
  }

  void beginWrite(SimulatedLeader leader) {
    CatalogState state = readState(leader);
    Table table = state.tables().get(TABLE_NAME);
    if (table == null) {
      leader.submitCommand(
          new CatalogCommand.ChangeSchema(TestCatalog.createTable(TABLE_NAME)), _ -> {});
    } else if (writes.size() < 3) {
      List<Part> parts = listParts(state);
      List<Part> sources = parts.size() > 3 ? parts.subList(0, 2) : List.of();
      leader.submitCommand(
          new CatalogCommand.BeginWrite(table.schema().id()),
          writeId -> writes.add(new Write(writeId, state, sources)));
    }
  }

  void continueWrite(SimulatedLeader leader) {
    if (writes.isEmpty()) {
      return;
    }
    Write write = simulation.chooseElement(writes);
    writes.remove(write);
    if (write.file != null) {
      commitWrite(leader, write, write.file);
    } else if (uploadFile(write)) {
      writes.add(write);
    } else {
      leader.submitCommand(new CatalogCommand.AbortWrite(write.id), _ -> {});
    }
  }

  private boolean uploadFile(Write write) {
    List<StorageNodeInfo> nodes = new ArrayList<>(write.plannedState.nodes().values());
    Collections.shuffle(nodes, simulation.random);
    FileId id = new FileId(write.id, 0);
    List<Integer> replicas = new ArrayList<>();
    for (StorageNodeInfo node : nodes) {
      SimulatedStorageNode target = simulation.findRunningNode(node.address());
      if (replicas.size() < simulation.getReplicaCount()
          && node.isWritable()
          && target != null
          && (target.isRunningAs(node.id()) || simulation.oldRule == OldRule.UNNAMED_UPLOADS)) {
        target.disk.files.add(id);
        replicas.add(node.id());
      }
    }
    write.file = new StoredFile(id, 1, 0, List.copyOf(replicas));
    return replicas.size() == simulation.getReplicaCount();
  }

  private void commitWrite(SimulatedLeader leader, Write write, StoredFile file) {
    List<Long> loadNumbers =
        write.sources.isEmpty()
            ? List.of(write.id)
            : write.sources.stream().flatMap(part -> part.loadNumbers().stream()).sorted().toList();
    Part part =
        TestCatalog.createPart(
            Projection.BASE_ID, TestCatalog.TODAY, loadNumbers.size(), loadNumbers, List.of(file));
    Table table = requireNonNull(write.plannedState.tables().get(TABLE_NAME));
    Commit commit = Commit.of(write.id, table.schema(), write.sources, List.of(part));
    if (write.sources.isEmpty()) {
      commit = commit.withLoad("load-" + write.id, "digest");
    }
    if (simulation.oldRule != OldRule.UNCONFIRMED_REPLICAS
        && simulation.oldRule != OldRule.UNNAMED_UPLOADS) {
      CatalogState state = readState(leader);
      boolean isConfirmed = countCopies(state, file) == simulation.getReplicaCount();
      commit =
          commit.withConfirmedReplicas(
              same -> same, (isConfirmed ? state : write.plannedState).position());
    }
    var result =
        leader.submitCommand(
            commit,
            _ -> {
              observedLoads.addAll(loadNumbers);
              acknowledgedLoadCount += write.sources.isEmpty() ? 1 : 0;
              compactionCount += write.sources.isEmpty() ? 0 : 1;
            });
    if (result.errorState() != null) {
      leader.submitCommand(new CatalogCommand.AbortWrite(write.id), _ -> {});
      return;
    }
    for (SimulatedStorageNode node : simulation.nodes) {
      if (node.isRegistered
          && write.plannedState.clusterId().equals(node.disk.clusterId)
          && file.replicas().contains(node.disk.nodeId)
          && !node.disk.files.contains(file.id())) {
        throw new AssertionError(
            "the committed file " + file.id() + " is not on its replica " + node.disk.nodeId);
      }
    }
  }

  private boolean hasCopy(CatalogState state, int nodeId, FileId id) {
    SimulatedStorageNode node = simulation.findRunningNode(state.getNode(nodeId).address());
    return node != null && node.isRunningAs(nodeId) && node.disk.files.contains(id);
  }

  private long countCopies(CatalogState state, StoredFile file) {
    return file.replicas().stream().filter(nodeId -> hasCopy(state, nodeId, file.id())).count();
  }

  /** Copies a file to {@code node} in place of one replica, and tombstones its orphans. */
  void maintainReplicas(SimulatedLeader leader, SimulatedStorageNode node, int nodeId) {
    leader.history.checkVerified();
    CatalogState state = leader.getState();
    Set<FileId> orphans = new LinkedHashSet<>(node.disk.files);
    orphans.removeAll(state.getNodeFiles(nodeId).collectTombstonedFiles());
    orphans.removeIf(id -> !state.isWriteClosed(id.writeId()));
    List<Part> parts = listParts(state);
    for (Part part : parts) {
      if (part.manifest().replicas().contains(nodeId)) {
        orphans.remove(part.getId());
      }
    }
    if (!orphans.isEmpty()) {
      leader.commitCommand(
          new CatalogCommand.TombstoneOrphans(state.position(), nodeId, List.copyOf(orphans)));
    } else if (!parts.isEmpty()) {
      Part part = simulation.chooseElement(parts);
      StoredFile file = part.manifest();
      if (countCopies(state, file) > 0) {
        node.disk.files.add(file.id());
        List<Integer> replicas = new ArrayList<>(file.replicas());
        replicas.set(simulation.random.nextInt(replicas.size()), nodeId);
        long tableId = requireNonNull(state.tables().get(TABLE_NAME)).schema().id();
        var change =
            new ReplicaChange(
                tableId, PartReference.of(part), file.id(), file.replicas(), List.copyOf(replicas));
        leader.commitCommand(new CatalogCommand.ChangeReplicas(state.position(), List.of(change)));
      }
    }
  }

  void executeTombstones(SimulatedLeader leader, SimulatedStorageNode node, int nodeId) {
    CatalogState state = leader.history.getServedLog().state();
    long position = leader.getMarkedPosition();
    List<Tombstone> tombstones =
        state.getNodeFiles(nodeId).tombstones().stream()
            .filter(tombstone -> tombstone.position() <= position)
            .toList();
    for (Tombstone tombstone : tombstones) {
      for (FileId id : tombstone.files()) {
        boolean isUnconfirmed =
            simulation.oldRule != OldRule.UNCONDITIONAL_DELETION
                && listParts(state).stream()
                    .map(Part::manifest)
                    .filter(file -> file.id().equals(id))
                    .anyMatch(file ->
                        file.replicas().contains(nodeId)
                            || countCopies(state, file) < simulation.getReplicaCount());
        if (!isUnconfirmed && node.disk.files.remove(id)) {
          deletionCount++;
          if (simulation.nodes.stream().noneMatch(other -> other.disk.files.contains(id))) {
            filesWithLastCopyDeleted.add(id);
          }
        }
      }
    }
    if (!tombstones.isEmpty()) {
      leader.commitCommand(
          new CatalogCommand.ClearTombstones(Map.of(nodeId, tombstones.getLast().position())));
    }
  }
}
