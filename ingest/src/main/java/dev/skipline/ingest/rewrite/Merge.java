package dev.skipline.ingest.rewrite;

import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Uncommitted {@code outputs} with the visible rows of {@code sources}, of one projection and day.
 */
record Merge(List<Part> sources, List<Part> outputs) {
  /**
   * Returns {@code parts}, of one projection and day, with the deletion vectors and loads that they
   * have in {@code table}; null if one of them has left it.
   */
  static @Nullable List<Part> findSuccessors(Table table, List<Part> parts) {
    Part first = parts.getFirst();
    var partsByManifest =
        table.getParts(first.projectionId()).getDayParts(first.day()).stream()
            .collect(Collectors.toMap(part -> part.manifest().id(), part -> part));
    List<Part> successors =
        parts.stream()
            .map(part -> partsByManifest.get(part.manifest().id()))
            .filter(Objects::nonNull)
            .toList();
    return successors.size() == parts.size() ? successors : null;
  }
}
