package dev.skipline.storage.part;

import dev.skipline.core.schema.TableSchema;
import java.util.Map;

/** A table's definition and live parts at one catalog position. */
public record Table(TableSchema schema, Map<Integer, PartSet> partsByProjection) {
  public PartSet getParts(int projectionId) {
    return partsByProjection.getOrDefault(projectionId, PartSet.EMPTY);
  }
}
