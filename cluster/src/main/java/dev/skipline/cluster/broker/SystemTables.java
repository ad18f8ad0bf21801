package dev.skipline.cluster.broker;

import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.NodeMetrics;
import dev.skipline.cluster.catalog.NodeReport;
import dev.skipline.cluster.catalog.ReplicationStatus;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.LoadRecord;
import dev.skipline.cluster.rewrite.CompactionPolicy;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of schema {@code system} that describe the cluster. */
record SystemTables(CatalogClient catalog) {
  private record NodeRow(NodeReport node, @Nullable Long storedBytes) {
    @Nullable Object readMetric(Function<NodeMetrics, Object> metric) {
      return node.metrics() == null ? null : metric.apply(node.metrics());
    }
  }

  private record LoadRow(String tableName, LoadRecord load) {}

  private record PartRow(String tableName, @Nullable String projectionName, Part part) {}

  private record SegmentRow(PartRow owner, StoredFile file) {}

  /** Declares each column together with the function that computes it from a row of type R. */
  private static final class TableBuilder<R> {
    private final List<Column> columns = new ArrayList<>();
    private final List<Function<R, @Nullable Object>> accessors = new ArrayList<>();

    TableBuilder<R> addColumn(String name, DataType type, Function<R, @Nullable Object> accessor) {
      columns.add(new Column(columns.size() + 1, name, type));
      accessors.add(accessor);
      return this;
    }

    TableBuilder<R> addPartColumns(Function<R, PartRow> owner) {
      return addColumn("table_name", DataType.TEXT, row -> owner.apply(row).tableName())
          .addColumn("projection_name", DataType.TEXT, row -> owner.apply(row).projectionName())
          .addColumn("part_id", DataType.TEXT, row -> owner.apply(row).part().getId().toString())
          .addColumn(
              "day",
              DataType.DATE,
              row ->
                  owner.apply(row).part().day() == Part.NO_DAY
                      ? null
                      : (long) owner.apply(row).part().day());
    }

    VirtualTable buildTable(String name, Function<CatalogState, Stream<R>> rows) {
      return new VirtualTable(
          "system",
          name,
          columns,
          (snapshot, _) ->
              rows.apply(((BrokerSnapshot) snapshot).lease().getState())
                  .map(this::boxRow)
                  .toList());
    }

    private List<@Nullable Object> boxRow(R row) {
      List<@Nullable Object> values = new ArrayList<>(accessors.size());
      accessors.forEach(accessor -> values.add(accessor.apply(row)));
      return values;
    }
  }

  List<VirtualTable> listTables() {
    return List.of(
        defineNodes(),
        defineReplication(),
        defineLoads(),
        defineParts(),
        defineSegments(),
        defineCompaction());
  }

  private static VirtualTable defineCompaction() {
    return new TableBuilder<Table>()
        .addColumn("table_name", DataType.TEXT, table -> table.schema().name())
        .addColumn(
            "pending_merges", DataType.BIGINT, table -> CompactionPolicy.countPendingMerges(table))
        .buildTable("compaction", state -> state.tables().values().stream());
  }

  private VirtualTable defineNodes() {
    return new TableBuilder<NodeRow>()
        .addColumn("id", DataType.TEXT, row -> row.node().role() + "@" + row.node().address())
        .addColumn("role", DataType.TEXT, row -> row.node().role())
        .addColumn(
            "storage_node_id",
            DataType.INTEGER,
            row ->
                row.node().storageNodeId() == null ? null : row.node().storageNodeId().longValue())
        .addColumn("address", DataType.TEXT, row -> row.node().address().toString())
        .addColumn("zone", DataType.TEXT, row -> row.node().zone())
        .addColumn("state", DataType.TEXT, row -> row.node().state())
        .addColumn(
            "cpu_seconds",
            DataType.DOUBLE,
            row -> row.readMetric(metrics -> metrics.cpuNanos() / 1e9))
        .addColumn(
            "cpu_utilization",
            DataType.DOUBLE,
            row -> row.readMetric(metrics -> metrics.cpuCores() / metrics.processorCount()))
        .addColumn("stored_bytes", DataType.BIGINT, NodeRow::storedBytes)
        .addColumn("usable_bytes", DataType.BIGINT, row -> row.readMetric(NodeMetrics::usableBytes))
        .buildTable(
            "nodes",
            state ->
                catalog.fetchClusterHealth().nodes().stream()
                    .map(node ->
                        new NodeRow(
                            node,
                            node.storageNodeId() == null
                                ? null
                                : state.getNodeFiles(node.storageNodeId()).storedBytes())));
  }

  private VirtualTable defineReplication() {
    return new TableBuilder<ReplicationStatus>()
        .addColumn("file_count", DataType.BIGINT, ReplicationStatus::fileCount)
        .addColumn(
            "under_replicated_file_count",
            DataType.BIGINT,
            ReplicationStatus::underReplicatedFileCount)
        .addColumn(
            "unavailable_file_count", DataType.BIGINT, ReplicationStatus::unavailableFileCount)
        .addColumn(
            "unverified_node_count",
            DataType.INTEGER,
            status -> (long) status.unverifiedNodeCount())
        .addColumn(
            "running_copy_count", DataType.INTEGER, status -> (long) status.runningCopyCount())
        .addColumn("copied_bytes", DataType.BIGINT, ReplicationStatus::copiedBytes)
        .buildTable("replication", _ -> Stream.of(catalog.fetchClusterHealth().replication()));
  }

  private static VirtualTable defineLoads() {
    return new TableBuilder<LoadRow>()
        .addColumn("table_name", DataType.TEXT, LoadRow::tableName)
        .addColumn("load_id", DataType.TEXT, row -> row.load().loadId())
        .addColumn("load_version", DataType.BIGINT, row -> row.load().loadVersion())
        .addColumn(
            "committed_at",
            DataType.TIMESTAMPTZ,
            row -> TimeUnit.MILLISECONDS.toMicros(row.load().commitTimeMillis()))
        .addColumn("row_count", DataType.BIGINT, row -> row.load().rowCount())
        .addColumn("byte_count", DataType.BIGINT, row -> row.load().byteCount())
        .addColumn("removed", DataType.BOOLEAN, row -> row.load().removed() ? 1L : 0L)
        .buildTable(
            "loads",
            state ->
                state.tables().values().stream()
                    .map(Table::schema)
                    .flatMap(table ->
                        state.getLoads(table.id()).values().stream()
                            .map(load -> new LoadRow(table.name(), load))));
  }

  private static VirtualTable defineParts() {
    return new TableBuilder<PartRow>()
        .addPartColumns(row -> row)
        .addColumn("row_count", DataType.BIGINT, row -> row.part().rowCount())
        .addColumn("chunk_count", DataType.INTEGER, row -> (long) row.part().chunkCount())
        .addColumn("segment_count", DataType.INTEGER, row -> (long) row.part().segments().size())
        .addColumn("load_count", DataType.INTEGER, row -> (long) row.part().loadNumbers().size())
        .addColumn(
            "byte_count",
            DataType.BIGINT,
            row ->
                CatalogState.listFiles(row.part()).stream().mapToLong(StoredFile::byteCount).sum())
        .buildTable("parts", SystemTables::streamParts);
  }

  private static VirtualTable defineSegments() {
    return new TableBuilder<SegmentRow>()
        .addPartColumns(SegmentRow::owner)
        .addColumn("segment_id", DataType.TEXT, row -> row.file().id().toString())
        .addColumn("byte_count", DataType.BIGINT, row -> row.file().byteCount())
        .addColumn(
            "replicas",
            DataType.ofArray(DataType.INTEGER),
            row -> row.file().replicas().stream().map(Integer::longValue).toList())
        .buildTable(
            "segments",
            state ->
                streamParts(state)
                    .flatMap(owner ->
                        owner.part().segments().stream().map(file -> new SegmentRow(owner, file))));
  }

  private static Stream<PartRow> streamParts(CatalogState state) {
    return state.tables().values().stream()
        .flatMap(table -> {
          Map<Integer, String> names =
              table.schema().projections().stream()
                  .collect(Collectors.toMap(Projection::id, Projection::name));
          return table.partsByProjection().values().stream()
              .flatMap(PartSet::streamParts)
              .map(
                  part -> new PartRow(table.schema().name(), names.get(part.projectionId()), part));
        });
  }
}
