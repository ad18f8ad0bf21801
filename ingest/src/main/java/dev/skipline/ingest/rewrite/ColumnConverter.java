package dev.skipline.ingest.rewrite;

import com.google.common.collect.Lists;
import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.worker.Shuffle;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.function.UnaryOperator;

/** Changes a column to a type with another representation, as the steps of one transaction. */
public final class ColumnConverter {
  /** Each step frees its temporary disk space, and a transaction has a limited number. */
  private static final int MAX_STEP_COUNT = 100;

  private final Catalog catalog;
  private final RpcClient client;
  private final QueryContext context;

  /** {@code catalog} must stage its changes, and hold the lock of the table. */
  public ColumnConverter(Catalog catalog, RpcClient client, QueryContext context) {
    this.catalog = catalog;
    this.client = client;
    this.context = context;
  }

  /**
   * Rewrites every base part, and rebuilds the indexes that store the column.
   *
   * @param value the new value, as an expression over the column
   */
  public void convertColumn(long tableId, int columnId, Expression value) {
    Table original = readTable(tableId);
    List<Projection.Index> indexes =
        original.schema().projections().stream()
            .filter(Projection.Index.class::isInstance)
            .map(Projection.Index.class::cast)
            .filter(index -> original.schema().collectStoredColumnIds(index).contains(columnId))
            .toList();
    indexes.forEach(
        index -> catalog.changeSchema(new SchemaChange.DropProjection(tableId, index.id())));
    PartSet base = original.getParts(Projection.BASE_ID);
    catalog.changeSchema(
        new SchemaChange.ReplaceColumn(tableId, columnId, value.type(), base.getRowCount()));
    TableSchema schema = readTable(tableId).schema();
    var conversion = new WriteProtocol.Conversion(schema.getColumn(schema.lastColumnId()), value);
    for (List<Integer> days :
        Lists.partition(
            List.copyOf(base.getPartsByDay().keySet()),
            Math.max(1, Math.ceilDiv(base.getPartsByDay().size(), MAX_STEP_COUNT)))) {
      rewriteDays(schema, days, conversion);
    }
    UnaryOperator<List<Integer>> mapIds =
        ids -> ids.stream().map(id -> id == columnId ? schema.lastColumnId() : id).toList();
    for (Projection.Index index : indexes) {
      catalog.changeSchema(
          new SchemaChange.CreateProjection(
              tableId,
              new Projection.Index(
                  0,
                  index.name(),
                  false,
                  mapIds.apply(index.keyColumnIds()),
                  mapIds.apply(index.includedColumnIds()))));
      Backfill.buildProjection(
          catalog,
          client,
          tableId,
          readTable(tableId).schema().projections().getLast().id(),
          true,
          context);
    }
  }

  private void rewriteDays(
      TableSchema schema, List<Integer> days, WriteProtocol.Conversion conversion) {
    try (CatalogLease lease = catalog.readState();
        WriteJob job = new WriteJob(catalog, client, schema.id(), false)) {
      CatalogState state = lease.getState();
      PartSet base = state.getTable(schema.id()).getParts(Projection.BASE_ID);
      List<Part> parts = days.stream().map(base::getDayParts).flatMap(List::stream).toList();
      Shuffle shuffle = new Shuffle(job, schema, conversion);
      parts.forEach(
          part -> shuffle.addPart(part, part.loadNumbers(), Projection.BASE_ID, state, context));
      List<Part> converted =
          shuffle.buildParts(
              (_, day) -> Part.collectLoadNumbers(base.getDayParts(day)).stream().sorted().toList(),
              false,
              context);
      job.commitWrite(
          Commit.of(job.getWriteId(), schema, parts, converted).withRowRevisions(state), context);
    }
  }

  private Table readTable(long tableId) {
    try (CatalogLease lease = catalog.readState()) {
      return lease.getState().getTable(tableId);
    }
  }
}
