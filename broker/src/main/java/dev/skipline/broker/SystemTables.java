package dev.skipline.broker;

import com.google.common.base.Ascii;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.NodeMetrics;
import dev.skipline.catalog.NodeReport;
import dev.skipline.catalog.ReplicationStatus;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.MissingFile;
import dev.skipline.catalog.maintenance.CompactionPolicy;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadExpiry;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.OverwriteHistory;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.catalog.state.Removal;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of schema {@code system} that describe the cluster. */
record SystemTables(CatalogClient catalog, FileClient files) {
  private record NodeRow(NodeReport node, @Nullable Long storedBytes) {
    @Nullable Object readMetric(Function<NodeMetrics, Object> metric) {
      return node.metrics() == null ? null : metric.apply(node.metrics());
    }
  }

  private record LoadRow(Table table, LoadRecord load) {
    String tableName() {
      return table.schema().name();
    }

    @Nullable Object readOrigin(Function<LoadOrigin, @Nullable Object> getValue) {
      return load.origin() == null ? null : getValue.apply(load.origin());
    }
  }

  /** {@code table} is the current definition, unless the table was dropped. */
  private record RemovalRow(
      Removal removal, TableSchema table, List<Part> parts, List<LoadRecord> successors) {
    @Nullable String findColumnName() {
      Column column = table.getHistory().droppedColumnsByRemoval().get(removal.id());
      return column == null ? null : column.name();
    }
  }

  private record RetainedFileRow(long removalId, StoredFile file) {}

  private record PartRow(String tableName, @Nullable String projectionName, Part part) {}

  private record MissingRow(
      PartRow owner, MissingFile missing, List<String> loadIds, @Nullable Long removalId) {}

  private record SegmentRow(PartRow owner, int index) {
    StoredFile getFile() {
      return owner.part().segments().get(index);
    }

    @Nullable Long findBucket() {
      BucketLayout buckets = owner.part().buckets();
      return buckets == null ? null : Long.valueOf(buckets.getBucket(index));
    }
  }

  /** Declares each column together with the function that computes it from a row of type R. */
  static final class TableBuilder<R> {
    private final List<Column> columns = new ArrayList<>();
    private final List<Function<R, @Nullable Object>> accessors = new ArrayList<>();

    TableBuilder<R> addColumn(String name, DataType type, Function<R, @Nullable Object> accessor) {
      columns.add(new Column(columns.size() + 1, name, type));
      accessors.add(accessor);
      return this;
    }

    private TableBuilder<R> addPartColumns(Function<R, PartRow> owner) {
      return addColumn("table_name", DataType.TEXT, row -> owner.apply(row).tableName())
          .addColumn("projection_name", DataType.TEXT, row -> owner.apply(row).projectionName())
          .addColumn("part_id", DataType.TEXT, row -> owner.apply(row).part().getId().toString())
          .addColumn(
              "day",
              DataType.DATE,
              row ->
                  !hasCalendarDay(owner.apply(row).part())
                      ? null
                      : (long) owner.apply(row).part().day());
    }

    TableBuilder<R> addFileColumns(Function<R, StoredFile> file) {
      return addColumn("byte_count", DataType.BIGINT, row -> file.apply(row).byteCount())
          .addColumn(
              "replicas",
              DataType.ofArray(DataType.INTEGER),
              row -> file.apply(row).replicas().stream().map(Integer::longValue).toList());
    }

    /** Builds a table that needs the READ or LOAD privilege, since it describes stored rows. */
    VirtualTable buildTable(String name, Function<CatalogState, Stream<R>> rows) {
      VirtualTable table = buildPublicTable(name, rows);
      return new VirtualTable(
          table.schemaName(),
          name,
          columns,
          (snapshot, rights) -> {
            if (!rights.hasPrivilege(User.Privilege.LOAD)) {
              rights.checkPrivilege(User.Privilege.READ);
            }
            return table.source().streamRows(snapshot, rights);
          });
    }

    /**
     * Like {@link #buildTable}, but a role with grants gets the rows of the tables that it may read
     * or change.
     */
    VirtualTable buildFilteredTable(
        String name, Function<R, TableSchema> getTable, Function<CatalogState, Stream<R>> rows) {
      return new VirtualTable(
          "system",
          name,
          columns,
          (snapshot, rights) -> {
            Set<Long> tableIds =
                getState(snapshot).tables().values().stream()
                    .map(Table::schema)
                    .filter(table ->
                        Stream.of(
                                ObjectPrivilege.SELECT,
                                ObjectPrivilege.INSERT,
                                ObjectPrivilege.DELETE)
                            .anyMatch(privilege ->
                                rights.hasPrivilege(Securable.ofTable(table), privilege)))
                    .map(TableSchema::id)
                    .collect(Collectors.toSet());
            VirtualTable table =
                tableIds.isEmpty()
                        || rights.hasPrivilege(User.Privilege.READ)
                        || rights.hasPrivilege(User.Privilege.LOAD)
                    ? buildTable(name, rows)
                    : buildPublicTable(
                        name,
                        rows.andThen(
                            all -> all.filter(row -> tableIds.contains(getTable.apply(row).id()))));
            return table.source().streamRows(snapshot, rights);
          });
    }

    /** Builds a table that every user may read. */
    VirtualTable buildPublicTable(String name, Function<CatalogState, Stream<R>> rows) {
      return new VirtualTable(
          "system",
          name,
          columns,
          (snapshot, _) ->
              Cancellation.awaitBlockingRead(() -> rows.apply(getState(snapshot)), Stream::close)
                  .map(this::boxRow));
    }

    private static CatalogState getState(Snapshot snapshot) {
      return ((BrokerSnapshot) snapshot).lease().getCommittedState();
    }

    private List<@Nullable Object> boxRow(R row) {
      Cancellation.checkCurrent();
      List<@Nullable Object> values = new ArrayList<>(accessors.size());
      accessors.forEach(accessor -> values.add(accessor.apply(row)));
      return values;
    }
  }

  List<VirtualTable> listTables() {
    return List.of(
        defineNodes(),
        defineReplication(),
        defineMissingFiles(),
        defineLoads(),
        defineLoadFiles(),
        defineRemovals(),
        defineRetainedFiles(),
        ErasureTable.defineTable(),
        defineGracePeriod(),
        defineParts(),
        defineSegments(),
        defineCompaction());
  }

  private static VirtualTable defineCompaction() {
    return new TableBuilder<Table>()
        .addColumn("table_name", DataType.TEXT, table -> table.schema().name())
        .addColumn(
            "pending_merges", DataType.BIGINT, table -> CompactionPolicy.countPendingMerges(table))
        .buildPublicTable("compaction", state -> state.tables().values().stream());
  }

  /** Learned rollups count in the disk use, so it can reveal rows that a view hides. */
  private VirtualTable defineNodes() {
    VirtualTable withDiskUse = defineNodes(true);
    VirtualTable withoutDiskUse = defineNodes(false);
    return new VirtualTable(
        withDiskUse.schemaName(),
        withDiskUse.name(),
        withDiskUse.columns(),
        (snapshot, rights) ->
            (rights.hasPrivilege(User.Privilege.READ) ? withDiskUse : withoutDiskUse)
                .source()
                .streamRows(snapshot, rights));
  }

  private VirtualTable defineNodes(boolean showsDiskUse) {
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
        .addColumn("stored_bytes", DataType.BIGINT, row -> showsDiskUse ? row.storedBytes() : null)
        .addColumn(
            "usable_bytes",
            DataType.BIGINT,
            row -> showsDiskUse ? row.readMetric(NodeMetrics::usableBytes) : null)
        .buildPublicTable(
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
        .addColumn(
            "file_count", DataType.BIGINT, status -> status.filterKnownCount(status.fileCount()))
        .addColumn(
            "under_replicated_file_count",
            DataType.BIGINT,
            status -> status.filterKnownCount(status.underReplicatedFileCount()))
        .addColumn(
            "unavailable_file_count",
            DataType.BIGINT,
            status -> status.filterKnownCount(status.unavailableFileCount()))
        .addColumn(
            "unverified_node_count",
            DataType.INTEGER,
            status -> (long) status.unverifiedNodeCount())
        .addColumn(
            "running_copy_count", DataType.INTEGER, status -> (long) status.runningCopyCount())
        .addColumn("copied_bytes", DataType.BIGINT, ReplicationStatus::copiedBytes)
        .buildPublicTable(
            "replication", _ -> Stream.of(catalog.fetchClusterHealth().replication()));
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
        .addColumn(
            "incomplete",
            DataType.BOOLEAN,
            row -> Retention.isIncomplete(row.table(), row.load()) ? 1L : 0L)
        .addColumn(
            "first_event_time", DataType.TIMESTAMPTZ, row -> row.readOrigin(LoadOrigin::firstTime))
        .addColumn(
            "last_event_time", DataType.TIMESTAMPTZ, row -> row.readOrigin(LoadOrigin::lastTime))
        .addColumn("user_name", DataType.TEXT, row -> row.readOrigin(LoadOrigin::userName))
        .addColumn(
            "file_count",
            DataType.BIGINT,
            row -> row.readOrigin(origin -> (long) origin.fileCount()))
        .addColumn(
            "overwritten_row_count",
            DataType.BIGINT,
            row -> row.load().getOverwrites().countOverwrittenRows(row.load().loadVersion()))
        .addColumn("deleted_row_count", DataType.BIGINT, row -> row.load().countDeletedRows())
        .addColumn(
            "replaced_row_count",
            DataType.BIGINT,
            row ->
                row.load().getOverwrites().applied().stream()
                    .map(OverwriteHistory.Overwrite::removedRowCount)
                    .reduce(Long::sum)
                    .orElse(null))
        .buildFilteredTable("loads", row -> row.table().schema(), SystemTables::streamLoads);
  }

  /** A table of its own, so that a query of the loads does not unpack every name. */
  private static VirtualTable defineLoadFiles() {
    record FileRow(LoadRow owner, String name) {}
    return new TableBuilder<FileRow>()
        .addColumn("table_name", DataType.TEXT, row -> row.owner().tableName())
        .addColumn("load_id", DataType.TEXT, row -> row.owner().load().loadId())
        .addColumn("file_name", DataType.TEXT, FileRow::name)
        .buildFilteredTable(
            "load_files",
            row -> row.owner().table().schema(),
            state ->
                streamLoads(state)
                    .filter(row -> !row.load().removed())
                    .flatMap(row ->
                        Stream.ofNullable(row.load().origin())
                            .flatMap(origin -> origin.listFileNames().stream())
                            .map(name -> new FileRow(row, name))));
  }

  private static Stream<LoadRow> streamLoads(CatalogState state) {
    return state.tables().values().stream()
        .flatMap(table ->
            state.getLoads(table.schema().id()).values().stream()
                .filter(load -> !load.loadId().equals(LoadExpiry.RANGE_LOAD_ID))
                .map(load -> new LoadRow(table, load)));
  }

  private static VirtualTable defineRemovals() {
    DataType textArray = DataType.ofArray(DataType.TEXT);
    return new TableBuilder<RemovalRow>()
        .addColumn("removal_id", DataType.BIGINT, row -> row.removal().id())
        .addColumn("table_name", DataType.TEXT, row -> row.table().name())
        .addColumn("cause", DataType.TEXT, row -> Ascii.toLowerCase(row.removal().kind().name()))
        .addColumn("load_ids", textArray, row -> listLiveLoadIds(row.removal().loads()))
        .addColumn("replaced_by", textArray, row -> listLiveLoadIds(row.successors()))
        .addColumn(
            "first_day",
            DataType.DATE,
            row -> streamDays(row.parts()).min(Long::compare).orElse(null))
        .addColumn(
            "last_day",
            DataType.DATE,
            row -> streamDays(row.parts()).max(Long::compare).orElse(null))
        .addColumn("row_count", DataType.BIGINT, row -> PartSets.countBaseRows(row.parts()))
        .addColumn("byte_count", DataType.BIGINT, row -> CatalogState.countBytes(row.parts()))
        .addColumn("load_version", DataType.BIGINT, row -> row.removal().loadVersion())
        .addColumn(
            "removed_at",
            DataType.TIMESTAMPTZ,
            row -> TimeUnit.MILLISECONDS.toMicros(row.removal().timeMillis()))
        .addColumn(
            "remaining_seconds", DataType.DOUBLE, row -> row.removal().remainingMillis() / 1e3)
        .addColumn("column_name", DataType.TEXT, RemovalRow::findColumnName)
        .buildFilteredTable(
            "removals",
            RemovalRow::table,
            state ->
                state.retained().removals().values().stream()
                    .map(removal ->
                        new RemovalRow(
                            removal,
                            findLatestSchema(state, removal),
                            state.retained().listParts(removal),
                            removal.listSuccessors(state))));
  }

  private static TableSchema findLatestSchema(CatalogState state, Removal removal) {
    Table table = state.findTable(removal.schema().id());
    return table != null
        ? table.schema()
        : state
            .retained()
            .streamDroppedTables()
            .filter(schema -> schema.id() == removal.schema().id())
            .findFirst()
            .orElse(removal.schema());
  }

  private static List<String> listLiveLoadIds(List<LoadRecord> loads) {
    return loads.stream().filter(load -> !load.removed()).map(LoadRecord::loadId).toList();
  }

  private static boolean hasCalendarDay(Part part) {
    return part.day() != Part.NO_DAY && !part.isStray();
  }

  private static Stream<Long> streamDays(List<Part> parts) {
    return parts.stream().filter(SystemTables::hasCalendarDay).map(part -> (long) part.day());
  }

  private static VirtualTable defineRetainedFiles() {
    return new TableBuilder<RetainedFileRow>()
        .addColumn("removal_id", DataType.BIGINT, RetainedFileRow::removalId)
        .addColumn("file_id", DataType.TEXT, row -> row.file().id().toString())
        .addFileColumns(RetainedFileRow::file)
        .buildTable(
            "retained_files",
            state ->
                state.retained().removals().values().stream()
                    .flatMap(removal ->
                        state.retained().listParts(removal).stream()
                            .flatMap(part -> CatalogState.listFiles(part).stream())
                            .map(file -> new RetainedFileRow(removal.id(), file))));
  }

  private static VirtualTable defineGracePeriod() {
    return new TableBuilder<CatalogState>()
        .addColumn("seconds", DataType.DOUBLE, state -> state.retained().gracePeriodMillis() / 1e3)
        .buildPublicTable("grace_period", Stream::of);
  }

  private static VirtualTable defineParts() {
    return new TableBuilder<PartRow>()
        .addPartColumns(row -> row)
        .addColumn("row_count", DataType.BIGINT, row -> row.part().rowCount())
        .addColumn("deleted_row_count", DataType.BIGINT, row -> row.part().getDeletedRowCount())
        .addColumn("chunk_count", DataType.INTEGER, row -> (long) row.part().chunkCount())
        .addColumn("segment_count", DataType.INTEGER, row -> (long) row.part().segments().size())
        .addColumn("load_count", DataType.INTEGER, row -> (long) row.part().loadNumbers().size())
        .addColumn(
            "byte_count", DataType.BIGINT, row -> CatalogState.countBytes(List.of(row.part())))
        .addColumn(
            "bucket_count",
            DataType.INTEGER,
            row -> row.part().buckets() == null ? null : Long.valueOf(row.part().getBucketCount()))
        .buildTable("parts", SystemTables::streamParts);
  }

  private static VirtualTable defineSegments() {
    return new TableBuilder<SegmentRow>()
        .addPartColumns(SegmentRow::owner)
        .addColumn("segment_id", DataType.TEXT, row -> row.getFile().id().toString())
        .addFileColumns(SegmentRow::getFile)
        .addColumn("bucket", DataType.INTEGER, SegmentRow::findBucket)
        .buildTable(
            "segments",
            state ->
                streamParts(state)
                    .flatMap(owner ->
                        IntStream.range(0, owner.part().segments().size())
                            .mapToObj(index -> new SegmentRow(owner, index))));
  }

  private VirtualTable defineMissingFiles() {
    return new TableBuilder<MissingRow>()
        .addPartColumns(MissingRow::owner)
        .addColumn("file_id", DataType.TEXT, row -> row.missing().file().id().toString())
        .addColumn("state", DataType.TEXT, row -> row.missing().isLost() ? "lost" : "unreachable")
        .addColumn("holds_rows", DataType.BOOLEAN, row -> row.missing().holdsBaseRows() ? 1L : 0L)
        .addColumn("load_ids", DataType.ofArray(DataType.TEXT), MissingRow::loadIds)
        .addColumn(
            "replicas",
            DataType.ofArray(DataType.INTEGER),
            row -> row.missing().file().replicas().stream().map(Integer::longValue).toList())
        .addColumn("removal_id", DataType.BIGINT, MissingRow::removalId)
        .buildTable(
            "missing_files",
            state ->
                Stream.concat(
                    state.tables().values().stream()
                        .flatMap(table ->
                            streamMissingFiles(
                                state,
                                table.schema(),
                                table.streamDeclaredParts().flatMap(PartSet::streamParts).toList(),
                                null)),
                    state.retained().removals().values().stream()
                        .flatMap(removal ->
                            streamMissingFiles(
                                state,
                                removal.schema(),
                                state.retained().listParts(removal),
                                removal))));
  }

  private Stream<MissingRow> streamMissingFiles(
      CatalogState state, TableSchema schema, List<Part> parts, @Nullable Removal removal) {
    List<MissingFile> missingFiles = MissingFile.findMissingFiles(files, state, parts);
    if (missingFiles.isEmpty()) {
      return Stream.empty();
    }
    Map<Long, String> loadIds = new HashMap<>();
    state
        .getLoads(schema.id())
        .values()
        .forEach(load -> loadIds.put(load.loadNumber(), load.loadId()));
    if (removal != null) {
      removal.loads().forEach(load -> loadIds.put(load.loadNumber(), load.loadId()));
    }
    Map<Integer, String> names = mapProjectionNames(schema);
    return missingFiles.stream()
        .map(missing ->
            new MissingRow(
                new PartRow(
                    schema.name(), names.get(missing.part().projectionId()), missing.part()),
                missing,
                missing.part().loadNumbers().stream()
                    .map(loadIds::get)
                    .filter(Objects::nonNull)
                    .toList(),
                removal == null ? null : removal.id()));
  }

  private static Map<Integer, String> mapProjectionNames(TableSchema schema) {
    return schema.projections().stream()
        .collect(Collectors.toMap(Projection::id, Projection::name));
  }

  private static Stream<PartRow> streamParts(CatalogState state) {
    return state.tables().values().stream()
        .flatMap(table -> {
          Map<Integer, String> names = mapProjectionNames(table.createBuildSchema(_ -> true));
          return table.partsByProjection().values().stream()
              .flatMap(PartSet::streamParts)
              .map(
                  part -> new PartRow(table.schema().name(), names.get(part.projectionId()), part));
        });
  }
}
