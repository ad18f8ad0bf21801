package dev.skipline.planner.access;

import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import java.util.List;
import java.util.Set;

/** The manifests of parts. */
public interface SynopsisSource {
  /**
   * Returns the synopses of {@code columnIds} for each of {@code parts}, in order. Throws if no
   * replica of a manifest is readable.
   */
  List<PartSynopses> loadSynopses(List<Part> parts, Set<Integer> columnIds, QueryContext context);
}
