package dev.skipline.broker;

import com.google.common.base.Ascii;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.catalog.state.ErasureLog;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.storage.part.Part;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** {@code system.erasures}: the phase of each erasure, and what it waits for. */
final class ErasureTable {
  private record Row(CatalogState state, Erasure erasure, List<Part> pendingParts) {}

  private ErasureTable() {}

  static VirtualTable defineTable() {
    return new SystemTables.TableBuilder<Row>()
        .addColumn("erasure_id", DataType.BIGINT, row -> row.erasure.id())
        .addColumn("table_name", DataType.TEXT, row -> row.erasure.tableName())
        .addColumn("state", DataType.TEXT, row -> Ascii.toLowerCase(row.erasure.phase().name()))
        .addColumn("commit_time", DataType.TIMESTAMPTZ, row -> toMicros(row.erasure.timeMillis()))
        .addColumn(
            "completion_time",
            DataType.TIMESTAMPTZ,
            row -> toMicros(row.erasure.completionMillis()))
        .addColumn(
            "clean_load_version",
            DataType.BIGINT,
            row -> row.erasure.cleanLoadVersion() == 0 ? null : row.erasure.cleanLoadVersion())
        .addColumn(
            "pending_days",
            DataType.BIGINT,
            row -> row.pendingParts.stream().map(Part::day).distinct().count())
        .addColumn(
            "pending_bytes", DataType.BIGINT, row -> CatalogState.countBytes(row.pendingParts))
        .addColumn(
            "pending_removals",
            DataType.ofArray(DataType.BIGINT),
            row -> row.erasure.listPendingRemovals(row.state))
        .addColumn(
            "pending_writes",
            DataType.BIGINT,
            row -> (long) row.erasure.listPendingWrites(row.state).size())
        .addColumn(
            "pending_nodes",
            DataType.ofArray(DataType.INTEGER),
            row ->
                row.erasure.listPendingNodes(row.state).stream().map(Integer::longValue).toList())
        .addColumn(
            "pending_brokers",
            DataType.ofArray(DataType.TEXT),
            row ->
                row.erasure.listPendingBrokers(row.state).stream()
                    .map(ErasureLog.BrokerRecord::address)
                    .sorted()
                    .toList())
        .buildTable(
            "erasures",
            state ->
                state.erasures().erasures().stream()
                    .map(erasure -> new Row(state, erasure, erasure.listPendingParts(state))));
  }

  private static @Nullable Long toMicros(@Nullable Long millis) {
    return millis == null ? null : TimeUnit.MILLISECONDS.toMicros(millis);
  }
}
