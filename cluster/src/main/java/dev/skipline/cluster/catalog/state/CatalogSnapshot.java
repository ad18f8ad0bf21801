package dev.skipline.cluster.catalog.state;

import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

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
    List<CommandResult> recentResults) {
  /** A table with the parts of all its projections. */
  public record TableContents(TableSchema schema, List<Part> parts, List<LoadRecord> loads) {}

  public static CatalogSnapshot of(CatalogState state) {
    List<TableContents> tables = new ArrayList<>();
    for (Table table : state.tables().values()) {
      List<Part> parts =
          new TreeMap<>(table.partsByProjection())
              .values().stream().flatMap(PartSet::streamParts).toList();
      tables.add(
          new TableContents(
              table.schema(), parts, List.copyOf(state.getLoads(table.schema().id()).values())));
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
        List.copyOf(state.recentResults().byPosition().values()));
  }

  public CatalogState toState() {
    PSortedMap<String, Table> tablesByName = TreePMap.empty();
    PSortedMap<Long, PSortedMap<String, LoadRecord>> loads = TreePMap.empty();
    for (TableContents table : tables) {
      Map<Integer, PartSet> partSets = new HashMap<>();
      table.parts().stream()
          .collect(Collectors.groupingBy(Part::projectionId))
          .forEach((id, parts) -> partSets.put(id, PartSet.EMPTY.replaceParts(List.of(), parts)));
      tablesByName =
          tablesByName.plus(table.schema().name(), new Table(table.schema(), Map.copyOf(partSets)));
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
        results);
  }

  private static <K extends Comparable<K>, V> PSortedMap<K, V> indexValues(
      List<V> values, Function<V, K> getKey) {
    return TreePMap.from(values.stream().collect(Collectors.toMap(getKey, value -> value)));
  }
}
