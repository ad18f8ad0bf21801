package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.storage.part.Part;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A base part may name a load whose rows of the day are all in other parts. A day must name no load
 * without rows, or no rewrite of it could meet its precondition.
 */
final class EmptyLoads {
  private EmptyLoads() {}

  /** Returns those of {@code candidates} that have no visible row in the base {@code parts}. */
  static Set<Long> findEmptyLoads(
      WriteJob job, CatalogState state, List<Part> parts, Set<Long> candidates) {
    Set<Long> emptyLoads = new HashSet<>(candidates);
    parts.stream()
        .filter(part -> part.loadNumbers().size() == 1)
        .forEach(part -> emptyLoads.remove(part.loadNumbers().getFirst()));
    for (Part part : parts) {
      List<Long> named = part.loadNumbers().stream().filter(emptyLoads::contains).toList();
      if (!named.isEmpty()) {
        emptyLoads.removeAll(PartFiles.findLoads(job, state, part, named));
      }
    }
    return emptyLoads;
  }
}
