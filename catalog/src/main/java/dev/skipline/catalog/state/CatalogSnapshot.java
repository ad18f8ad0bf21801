package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** A {@link CatalogState} as plain records and lists, for serialization. */
public record CatalogSnapshot(
    long position,
    String clusterId,
    int replicaCount,
    long loadVersion,
    long nextId,
    int nextProjectionId,
    int nextNodeId,
    List<TableContents> tables,
    List<User> users,
    List<StorageNodeInfo> nodes,
    Map<Integer, NodeFiles> nodeFiles,
    Map<Long, Long> openWrites,
    Map<Long, PendingWrite> pendingWrites,
    List<CommandResult> recentResults,
    @Nullable RetainedContents retained,
    Map<Long, Map<Integer, Long>> rowRevisions,
    WorkloadSettings workloads,
    RecoveryInfo recovery,
    int featureLevel,
    @Nullable List<Integer> skippedNodeIds,
    @Nullable Namespace namespace,
    @Nullable LearningSettings learning,
    @Nullable ErasureLog erasures,
    @Nullable List<ReleasedParts.ReleasedPart> releasedParts) {
  public CatalogSnapshot {
    pendingWrites = requireNonNullElse(pendingWrites, Map.of());
    rowRevisions = requireNonNullElse(rowRevisions, Map.of());
    workloads = requireNonNullElse(workloads, WorkloadSettings.EMPTY);
    recovery = requireNonNullElse(recovery, RecoveryInfo.EMPTY);
  }

  /** A {@link RetainedPartSet}. */
  public record RetainedContents(
      long gracePeriodMillis,
      List<Removal> removals,
      Map<Long, List<Part>> partsByTable,
      BackupHolds.@Nullable Contents holds) {
    static RetainedContents of(RetainedPartSet retained) {
      return new RetainedContents(
          retained.gracePeriodMillis(),
          List.copyOf(retained.removals().values()),
          Maps.toMap(retained.partsByTable().keySet(), retained::listParts),
          retained.holds().toContents());
    }

    RetainedPartSet toPartSet() {
      return new RetainedPartSet(
          gracePeriodMillis,
          indexValues(removals, Removal::id),
          TreePMap.from(Maps.transformValues(partsByTable, CatalogSnapshot::groupParts)),
          holds == null ? BackupHolds.EMPTY : holds.toHolds());
    }
  }

  /**
   * A table with the parts of all its projections.
   *
   * @param learnedProjections null if there are none, so that earlier releases can read it
   */
  public record TableContents(
      TableSchema schema,
      List<Part> parts,
      List<LoadRecord> loads,
      @Nullable List<LearnedProjection> learnedProjections) {}

  public static CatalogSnapshot of(CatalogState state) {
    List<TableContents> tables = new ArrayList<>();
    for (Table table : state.tables().values()) {
      List<Part> parts = PartSets.listParts(table.partsByProjection());
      tables.add(
          new TableContents(
              table.schema(),
              parts,
              List.copyOf(state.getLoads(table.schema().id()).values()),
              table.learnedProjections().isEmpty() ? null : table.learnedProjections()));
    }
    return new CatalogSnapshot(
        state.position(),
        state.clusterId(),
        state.replicaCount(),
        state.loadVersion(),
        state.nextId(),
        state.nextProjectionId(),
        state.nextNodeId(),
        tables,
        List.copyOf(state.users().values()),
        List.copyOf(state.nodes().values()),
        state.nodeFiles(),
        state.openWrites(),
        state.pendingWrites(),
        List.copyOf(state.recentResults().byPosition().values()),
        RetainedContents.of(state.retained()),
        new TreeMap<>(state.rowRevisions()),
        state.workloads(),
        state.recovery(),
        state.featureLevel(),
        state.skippedNodeIds().isEmpty() ? null : List.copyOf(state.skippedNodeIds()),
        state.namespace().equals(Namespace.INITIAL) ? null : state.namespace(),
        state.learning().equals(LearningSettings.DEFAULT) ? null : state.learning(),
        state.erasures().equals(ErasureLog.EMPTY) ? null : state.erasures(),
        state.released().toList());
  }

  public CatalogState toState() {
    PSortedMap<String, Table> tablesByName = TreePMap.empty();
    PSortedMap<Long, PSortedMap<String, LoadRecord>> loads = TreePMap.empty();
    for (TableContents table : tables) {

      tablesByName =
          tablesByName.plus(
              table.schema().name(),
              new Table(
                  table.schema(),
                  groupParts(table.parts()),
                  requireNonNullElse(table.learnedProjections(), List.of())));
      loads = loads.plus(table.schema().id(), indexValues(table.loads(), LoadRecord::loadId));
    }
    RecentResults results = RecentResults.EMPTY;
    for (CommandResult result : recentResults) {
      results = results.addResult(result);
    }
    return new CatalogState(
        position,
        clusterId,
        replicaCount,
        loadVersion,
        nextId,
        nextProjectionId,
        nextNodeId,
        tablesByName,
        indexValues(users, User::name),
        indexValues(nodes, StorageNodeInfo::id),
        TreePMap.from(nodeFiles),
        loads,
        TreePMap.from(openWrites),
        TreePMap.from(pendingWrites),
        retained == null ? RetainedPartSet.EMPTY : retained.toPartSet(),
        TreePMap.from(Maps.transformValues(rowRevisions, TreePMap::from)),
        requireNonNullElse(learning, LearningSettings.DEFAULT),
        workloads,
        recovery,
        results,
        featureLevel,
        skippedNodeIds == null ? TreePSet.empty() : TreePSet.from(skippedNodeIds),
        requireNonNullElse(namespace, Namespace.INITIAL),
        requireNonNullElse(erasures, ErasureLog.EMPTY),
        ReleasedParts.fromList(releasedParts));
  }

  private static Map<Integer, PartSet> groupParts(List<Part> parts) {
    return PartSets.replaceParts(Map.of(), List.of(), parts);
  }

  private static <K extends Comparable<K>, V> PSortedMap<K, V> indexValues(
      List<V> values, Function<V, K> getKey) {
    return TreePMap.from(values.stream().collect(Collectors.toMap(getKey, value -> value)));
  }
}
