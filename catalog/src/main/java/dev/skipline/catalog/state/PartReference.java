package dev.skipline.catalog.state;

import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Locates a part within its table. */
public record PartReference(int projectionId, int day, FileId partId) {
  public static PartReference of(Part part) {
    return new PartReference(part.projectionId(), part.day(), part.getId());
  }

  /** Returns the part with its current replicas, or null if it is not live in {@code table}. */
  public @Nullable Part findPart(Table table) {
    return findPart(table.partsByProjection());
  }

  @Nullable Part findPart(Map<Integer, PartSet> partsByProjection) {
    PartSet parts = partsByProjection.getOrDefault(projectionId, PartSet.EMPTY);
    for (Part part : parts.getPartsByDay().getOrDefault(day, List.of())) {
      if (part.getId().equals(partId)) {
        return part;
      }
    }
    return null;
  }
}
