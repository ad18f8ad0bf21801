package dev.skipline.catalog.state;

import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sets the replicas of one file, provided that they are still {@code expectedReplicas}.
 *
 * @param part the part that had the file when the change was planned. A DELETE gives that part
 *     another ID, but keeps its files, projection and day.
 */
public record ReplicaChange(
    long tableId,
    PartReference part,
    FileId fileId,
    List<Integer> expectedReplicas,
    List<Integer> replicas) {
  /** From this level on, a change follows its file into another part. */
  static final int FEATURE_LEVEL = 6;

  /** Returns this change with the part that has its file in {@code state}, or null if none has. */
  public @Nullable ReplicaChange resolvePart(CatalogState state) {
    Part planned = state.findPart(tableId, part);
    if (planned == null) {
      planned = state.released().findPart(part.partId());
    }
    if (planned != null && hasFile(planned)) {
      return this;
    }
    return state
        .streamDayParts(part.projectionId(), part.day(), id -> id == tableId)
        .filter(this::hasFile)
        .findAny()
        .map(owner ->
            new ReplicaChange(tableId, PartReference.of(owner), fileId, expectedReplicas, replicas))
        .orElse(null);
  }

  private boolean hasFile(Part candidate) {
    return CatalogState.listFiles(candidate).stream().anyMatch(file -> file.id().equals(fileId));
  }
}
