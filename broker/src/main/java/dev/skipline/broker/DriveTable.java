package dev.skipline.broker;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.skipline.catalog.files.DriveReport;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** {@code system.drives}: the drives of the storage nodes that answer. */
record DriveTable(RpcClient client) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private record Row(StorageNodeInfo node, DriveReport drive) {}

  List<VirtualTable> listTables() {
    return List.of(
        new SystemTables.TableBuilder<Row>()
            .addColumn("storage_node_id", DataType.INTEGER, row -> (long) row.node.id())
            .addColumn("address", DataType.TEXT, row -> row.node.address().toString())
            .addColumn("path", DataType.TEXT, row -> row.drive.path())
            .addColumn("state", DataType.TEXT, row -> Ascii.toLowerCase(row.drive.state().name()))
            .addColumn("problem", DataType.TEXT, row -> Strings.emptyToNull(row.drive.problem()))
            .addColumn("stored_bytes", DataType.BIGINT, row -> row.drive.storedBytes())
            .addColumn("usable_bytes", DataType.BIGINT, row -> row.drive.usableBytes())
            .addColumn("total_bytes", DataType.BIGINT, row -> row.drive.totalBytes())
            .buildTable("drives", this::fetchRows));
  }

  private Stream<Row> fetchRows(CatalogState state) {
    List<CompletableFuture<Stream<Row>>> calls =
        state.nodes().values().stream()
            .filter(StorageNodeInfo::isLive)
            .map(node ->
                client
                    .call(node.address(), FileProtocol.LIST_DRIVES, Empty.INSTANCE, CALL_TIMEOUT)
                    .thenApply(list -> list.drives().stream().map(drive -> new Row(node, drive)))
                    .exceptionally(_ -> Stream.empty()))
            .toList();
    return calls.stream()
        .flatMap(call -> {
          Cancellation.awaitCurrent(call);
          return call.join();
        });
  }
}
