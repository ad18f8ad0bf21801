package dev.skipline.cluster.load;

import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.CatalogLease;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.Commit;
import dev.skipline.cluster.catalog.state.LoadRecord;
import dev.skipline.cluster.rewrite.RewritePlan;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Commits a new load, the removal of a load, or both. When a concurrent compaction or schema change
 * breaks a precondition, it redoes only the parts that depend on the catalog's state.
 *
 * @param loadParts the new load's parts, under the schema with which {@code job} began
 */
record LoadCommitter(
    CatalogClient catalog,
    WriteJob job,
    Commit.@Nullable NewLoad load,
    List<Part> loadParts,
    @Nullable String removedLoadId) {
  private static final int MAX_ATTEMPTS = 10;

  /** Returns the load version that first held the change. */
  long commit(QueryContext context) {
    for (int attempt = 1; ; attempt++) {
      try (CatalogLease lease = catalog.readState()) {
        Commit commit = prepareCommit(lease.getState(), context).withRemovedLoad(removedLoadId);
        context.checkCancellation();
        return catalog.commitWrite(
            load == null ? commit : commit.withLoad(load.loadId(), load.digest()));
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.SERIALIZATION_FAILURE || attempt == MAX_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  private Commit prepareCommit(CatalogState state, QueryContext context) {
    Table table = state.getTable(job.getSchema().id());
    Set<Integer> projectionIds = collectProjectionIds(table.schema());
    List<Part> addedParts = new ArrayList<>(loadParts);
    addedParts.removeIf(part -> !projectionIds.contains(part.projectionId()));

    projectionIds.removeAll(collectProjectionIds(job.getSchema()));
    RewritePlan newProjections = new RewritePlan();
    loadParts.stream()
        .filter(part -> part.projectionId() == Projection.BASE_ID)
        .collect(Collectors.groupingBy(Part::day))
        .values()
        .forEach(parts ->
            projectionIds.forEach(
                id -> newProjections.derivePart(id, parts, Set.of(job.getWriteId()))));
    addedParts.addAll(newProjections.buildParts(job, state, context));

    // The catalog refuses the removal of an unknown load.
    LoadRecord removedLoad =
        removedLoadId == null ? null : state.getLoads(table.schema().id()).get(removedLoadId);
    RewritePlan removal =
        removedLoad == null ? new RewritePlan() : RewritePlan.planRemoval(table, removedLoad);
    addedParts.addAll(removal.buildParts(job, state, context));
    return Commit.of(job.getWriteId(), table.schema(), removal.getRemovedParts(), addedParts);
  }

  private static Set<Integer> collectProjectionIds(TableSchema schema) {
    Set<Integer> ids = new HashSet<>(Set.of(Projection.BASE_ID));
    schema.projections().forEach(projection -> ids.add(projection.id()));
    return ids;
  }
}
