package dev.skipline.ingest.rewrite;

import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.worker.RowMatcher;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hides in the outputs of a merge the rows that DELETEs have since hidden in its sources. A sort
 * keeps no positions, so the rows are found by their values.
 *
 * @param sourceTable the table from which the merge was built; its state must still be leased
 * @param state a later state
 * @param memoryPool bounds the values of the rows
 */
record DeletionTransfer(
    WriteJob job, Table sourceTable, CatalogState state, MemoryBudget memoryPool) {
  /** Beyond this, the values would not fit the results of a {@link RowMatcher}. */
  private static final long MAX_ROW_COUNT = 1 << 19;

  /** Returns {@code merge} as of the state; null if too much of its sources has changed. */
  @Nullable Merge updateMerge(Merge merge) {
    List<Part> successors =
        Merge.findSuccessors(state.getTable(sourceTable.schema().id()), merge.sources());
    if (successors == null) {
      return null;
    }
    long deletedCount = countRows(merge.sources()) - countRows(successors);
    if (deletedCount > (state.featureLevel() >= RowMatcher.SELECTION_LEVEL ? MAX_ROW_COUNT : 0)) {
      return null;
    }
    List<Part> outputs = deletedCount == 0 ? merge.outputs() : hideDeletedRows(merge, successors);
    if (outputs == null || countRows(merge.outputs()) - countRows(outputs) != deletedCount) {
      return null;
    }
    Set<Long> emptyLoads =
        Sets.difference(
            Part.collectLoadNumbers(merge.sources()), Part.collectLoadNumbers(successors));
    return new Merge(
        successors, outputs.stream().map(part -> part.withoutLoads(emptyLoads)).toList());
  }

  private @Nullable List<Part> hideDeletedRows(Merge merge, List<Part> successors) {
    try (MemoryBudget memory = new MemoryBudget("merge", memoryPool.getLimitBytes(), memoryPool)) {
      QueryContext context = new QueryContext(false, false, memory);
      RowMatcher matcher = new RowMatcher(job, state, context);
      DeletionVectors vectors = new DeletionVectors(job, state, memory, context);
      EqualRowFinder finder = createFinder(merge.outputs());
      Map<StoredFile, RowMatcher.MatchRequest> requests = new HashMap<>();
      for (int index = 0; index < successors.size(); index++) {
        Part source = merge.sources().get(index);
        Part successor = successors.get(index);
        if (source.getId().equals(successor.getId())) {
          continue;
        }
        for (int segment = 0; segment < source.segments().size(); segment++) {
          StoredFile file = successor.segments().get(segment);
          DeletedRows rows =
              vectors
                  .getVector(successor)
                  .getRows(successor, segment)
                  .subtractRows(vectors.getVector(source).getRows(source, segment));
          if (!rows.isEmpty()) {
            requests.put(
                file, RowMatcher.MatchRequest.ofRows(file.id(), rows, finder.getColumns()));
          }
        }
      }
      for (RowMatcher.Matches matches : matcher.findMatches(requests, memory).values()) {
        if (matches.values() == null) {
          return null;
        }
        for (var rows : matches.values()) {
          memory.reserveBytes(EqualRowFinder.estimateBytes(rows));
          finder.addRows(rows, finder.getColumns());
        }
      }
      Map<FileId, DeletedRows> rowsBySegment =
          finder.findEntries(matcher, vectors::getVector, memory);
      return rowsBySegment == null ? null : vectors.hideRows(merge.outputs(), rowsBySegment);
    }
  }

  private EqualRowFinder createFinder(List<Part> outputs) {
    TableSchema schema = sourceTable.schema().withRestorableColumns();
    int projectionId = outputs.getFirst().projectionId();
    return sourceTable.findProjection(projectionId) instanceof Projection.Index index
        ? EqualRowFinder.createForIndex(schema, index, outputs)
        : EqualRowFinder.createForBase(schema, outputs);
  }

  private static long countRows(List<Part> parts) {
    return parts.stream().mapToLong(Part::rowCount).sum();
  }
}
