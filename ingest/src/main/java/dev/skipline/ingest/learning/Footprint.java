package dev.skipline.ingest.learning;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored parts of a learned projection, in figures.
 *
 * @param coveredRowCount the base rows of the calendar days for which it has parts
 * @param expectedRowCount those of the days that it is to cover
 */
record Footprint(
    LearnedProjection learned,
    long rowCount,
    long byteCount,
    long coveredRowCount,
    long expectedRowCount) {
  static List<Footprint> listFootprints(Table table, RowCounts rowCounts) {
    PartSet base = table.getParts(Projection.BASE_ID);
    List<Footprint> footprints = new ArrayList<>();
    for (LearnedProjection learned : table.learnedProjections()) {
      PartSet parts = table.getParts(learned.id());
      footprints.add(
          new Footprint(
              learned,
              parts.getRowCount(),
              CatalogState.countBytes(parts.streamParts().toList()),
              parts.getPartsByDay().keySet().stream()
                  .filter(day -> !Part.isStrayDay(day))
                  .mapToLong(base::countDayRows)
                  .sum(),
              rowCounts.countRows(0, AgeClasses.countClasses(learned))));
    }
    return footprints;
  }

  /** Whether it has parts for the days with nine tenths of the rows that it is to cover. */
  boolean isBuilt() {
    return 10 * coveredRowCount >= 9 * expectedRowCount;
  }

  /** Returns its rows per base row, or 0 while it covers too few of them to tell. */
  double getGroupShare() {
    return 3 * coveredRowCount >= expectedRowCount
        ? (double) rowCount / Math.max(1, coveredRowCount)
        : 0;
  }
}
