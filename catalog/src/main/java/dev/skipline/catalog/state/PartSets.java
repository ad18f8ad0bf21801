package dev.skipline.catalog.state;

import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Operations on the part sets of one table, by projection ID. */
public final class PartSets {
  private PartSets() {}

  static Map<Integer, PartSet> replaceParts(
      Map<Integer, PartSet> partSets, List<Part> removed, List<Part> added) {
    Map<Integer, PartSet> changed = new HashMap<>(partSets);
    Stream.concat(removed.stream(), added.stream())
        .map(Part::projectionId)
        .distinct()
        .forEach(id ->
            changed.put(
                id,
                partSets
                    .getOrDefault(id, PartSet.EMPTY)
                    .replaceParts(selectParts(removed, id), selectParts(added, id))));
    return Map.copyOf(changed);
  }

  /** Returns all parts, in the same order on every member. */
  static List<Part> listParts(Map<Integer, PartSet> partSets) {
    return new TreeMap<>(partSets).values().stream().flatMap(PartSet::streamParts).toList();
  }

  static List<Part> selectParts(List<Part> parts, int projectionId) {
    return parts.stream().filter(part -> part.projectionId() == projectionId).toList();
  }

  public static long countBaseRows(List<Part> parts) {
    return selectParts(parts, Projection.BASE_ID).stream().mapToLong(Part::rowCount).sum();
  }
}
