package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reads and writes the deletion vectors of parts for one thread. The caller must hold a lease on
 * the state.
 */
final class DeletionVectors {
  private final WriteJob job;
  private final CatalogState state;
  private final MemoryBudget memory;
  private final QueryContext context;
  private final Map<FileId, DeletionVector> vectorsByPart = new HashMap<>();

  /**
   * @param memory is charged for the vectors that are read
   */
  DeletionVectors(WriteJob job, CatalogState state, MemoryBudget memory, QueryContext context) {
    this.job = job;
    this.state = state;
    this.memory = memory;
    this.context = context;
  }

  DeletionVector getVector(Part part) {
    return vectorsByPart.computeIfAbsent(
        part.getId(),
        _ -> {
          DeletionVector vector = PartFiles.fetchDeletionVector(job, state, part);
          memory.reserveBytes(vector.estimateBytes());
          return vector;
        });
  }

  /** Returns the parts that keep a row. Those that lose one get a new vector. */
  List<Part> hideRows(List<Part> parts, Map<FileId, DeletedRows> rowsBySegment) {
    List<Part> remaining = new ArrayList<>();
    for (Part part : parts) {
      context.checkCancellation();
      List<DeletedRows> added =
          part.segments().stream()
              .map(segment -> rowsBySegment.getOrDefault(segment.id(), DeletedRows.NONE))
              .toList();
      long addedCount = added.stream().mapToLong(DeletedRows::countRows).sum();
      if (addedCount == 0) {
        remaining.add(part);
      } else if (addedCount < part.rowCount()) {
        var vector =
            new DeletionVector(
                IntStream.range(0, added.size())
                    .mapToObj(index -> getVector(part).getRows(part, index).union(added.get(index)))
                    .toList());
        remaining.add(part.hideRows(job.storeFile(vector.encodeFile()), addedCount));
      }
    }
    return remaining;
  }

  void clearVectors() {
    vectorsByPart.clear();
  }
}
