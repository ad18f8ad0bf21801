package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import dev.skipline.storage.manifest.ColumnSynopses;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.DeletionVector;
import java.util.Map;

/**
 * A part's manifest header, the synopses of some of its columns by column ID, and its deletion
 * vector.
 */
public record PartSynopses(
    Manifest manifest, Map<Integer, ColumnSynopses> columns, DeletionVector deletionVector) {
  public PartSynopses(Manifest manifest, Map<Integer, ColumnSynopses> columns) {
    this(manifest, columns, DeletionVector.EMPTY);
  }

  public PartSynopses withDeletionVector(DeletionVector vector) {
    return new PartSynopses(manifest, columns, vector);
  }

  public ColumnSynopses getColumn(int columnId) {
    return requireNonNull(columns.get(columnId));
  }
}
