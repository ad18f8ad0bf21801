package dev.skipline.planner.access.workload;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.List;

/**
 * Divides the days of a table by their age. A learned projection covers the first classes. Rows
 * without a time are in the last one.
 */
public final class AgeClasses {
  /** Class {@code i} has the newest {@code DAY_COUNTS.get(i)} days that no earlier class has. */
  public static final List<Integer> DAY_COUNTS =
      List.of(4, 8, 16, 32, 100, LearnedProjection.ALL_DAYS);

  public static final int COUNT = DAY_COUNTS.size();

  private final int[] firstDays;

  public AgeClasses(Table table) {
    firstDays = DAY_COUNTS.stream().mapToInt(table::findFirstRecentDay).toArray();
  }

  /** Stray rows are few and have any times, so they are in the first class. */
  public int findClass(int day) {
    int ageClass = 0;
    while (day < firstDays[ageClass] && !Part.isStrayDay(day)) {
      ageClass++;
    }
    return ageClass;
  }

  /** Returns the number of classes that {@code learned} is to cover. */
  public static int countClasses(LearnedProjection learned) {
    return (int) DAY_COUNTS.stream().filter(dayCount -> dayCount <= learned.dayCount()).count();
  }
}
