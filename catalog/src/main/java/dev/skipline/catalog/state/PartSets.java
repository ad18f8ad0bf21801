package dev.skipline.catalog.state;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Operations on the part sets of one table, by projection ID. */
public final class PartSets {
  private PartSets() {}

  public static Map<Integer, PartSet> replaceParts(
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

  /** Returns the learned parts that share a day and load with a base part among {@code parts}. */
  public static List<Part> listDependentLearnedParts(Table table, List<Part> parts) {
    Map<Integer, Set<Long>> loadsByDay = new TreeMap<>();
    for (Part part : selectParts(parts, Projection.BASE_ID)) {
      loadsByDay.computeIfAbsent(part.day(), _ -> new HashSet<>()).addAll(part.loadNumbers());
    }
    List<Part> dependentParts = new ArrayList<>();
    for (LearnedProjection learned : table.learnedProjections()) {
      loadsByDay.forEach((day, loadNumbers) ->
          table.getParts(learned.id()).getDayParts(day).stream()
              .filter(part -> !Collections.disjoint(loadNumbers, part.loadNumbers()))
              .forEach(dependentParts::add));
    }
    return dependentParts;
  }

  static List<Part> selectParts(List<Part> parts, int projectionId) {
    return parts.stream().filter(part -> part.projectionId() == projectionId).toList();
  }

  public static long countBaseRows(List<Part> parts) {
    return selectParts(parts, Projection.BASE_ID).stream().mapToLong(Part::rowCount).sum();
  }
}
