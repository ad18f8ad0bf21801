package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How the retained parts of a removal other than a dropped table return to their table. Rows that
 * retention, an overwrite or a DELETE removed stay retained if their load has since been removed
 * too.
 *
 * @param loadNumbers the loads whose rows return
 * @param restoredParts parts that become live as they are
 * @param mixedParts base parts that must be split, since only some of their loads return
 * @param remainingParts base parts that stay retained
 * @param discardedParts parts of dropped projections, and projection parts with other loads
 */
public record Restoration(
    Removal removal,
    Set<Long> loadNumbers,
    List<Part> restoredParts,
    List<Part> mixedParts,
    List<Part> remainingParts,
    List<Part> discardedParts) {
  public static Restoration of(CatalogState state, long removalId) {
    Removal removal = state.retained().getRemoval(removalId);
    Set<Integer> projectionIds =
        state.getTable(removal.schema().id()).schema().collectProjectionIds();
    Set<Long> loadNumbers = removal.collectRestorableLoads(state);
    List<Part> restored = new ArrayList<>();
    List<Part> mixed = new ArrayList<>();
    List<Part> remaining = new ArrayList<>();
    List<Part> discarded = new ArrayList<>();
    for (Part part : state.retained().listParts(removal)) {
      if (projectionIds.contains(part.projectionId())
          && loadNumbers.containsAll(part.loadNumbers())) {
        restored.add(part);
      } else if (part.projectionId() != Projection.BASE_ID) {
        discarded.add(part);
      } else if (part.loadNumbers().stream().anyMatch(loadNumbers::contains)) {
        mixed.add(part);
      } else {
        remaining.add(part);
      }
    }
    if (restored.isEmpty() && mixed.isEmpty() && !remaining.isEmpty()) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "all rows of removal %d belong to loads that were dropped or replaced; restore those first",
          removalId);
    }
    return new Restoration(removal, loadNumbers, restored, mixed, remaining, discarded);
  }

  /** Returns the base parts that hold the returning rows, by day. */
  public Map<Integer, List<Part>> groupSourcesByDay() {
    return listSources().stream()
        .collect(Collectors.groupingBy(Part::day, TreeMap::new, Collectors.toList()));
  }

  List<Part> listSources() {
    return Stream.concat(
            PartSets.selectParts(restoredParts, Projection.BASE_ID).stream(), mixedParts.stream())
        .toList();
  }

  /** Returns whether its rows may join live rows of the same loads and days. */
  boolean joinsLiveRows() {
    return removal.kind().dividesDays();
  }
}
