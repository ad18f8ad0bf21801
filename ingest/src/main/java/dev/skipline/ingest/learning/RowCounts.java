package dev.skipline.ingest.learning;

import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.Arrays;

/** The base rows of a table outside stray parts, by {@linkplain AgeClasses age class}. */
final class RowCounts {
  private final long[] counts;

  RowCounts(long[] counts) {
    this.counts = counts;
  }

  static RowCounts of(Table table) {
    AgeClasses ages = new AgeClasses(table);
    PartSet base = table.getParts(Projection.BASE_ID);
    long[] counts = new long[AgeClasses.COUNT];
    for (int day : base.getPartsByDay().keySet()) {
      counts[ages.findClass(day)] += Part.isStrayDay(day) ? 0 : base.countDayRows(day);
    }
    return new RowCounts(counts);
  }

  /** Returns the rows from {@code firstClass} up to, but without, {@code endClass}. */
  long countRows(int firstClass, int endClass) {
    return Arrays.stream(counts, firstClass, endClass).sum();
  }
}
