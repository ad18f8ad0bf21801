package dev.skipline.ingest.learning;

import com.google.common.base.Suppliers;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.learning.BuildStep.Task;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Ranks what learned projections lack by the CPU time that it saves per CPU time of its build. An
 * index's saving comes from the workload log, which queries refill within seconds of an election.
 * See journal/build-scheduling.md.
 */
final class BuildOrder {
  /** The priority of new loads, without which a lookup contacts every node that stores them. */
  static final double NEW_LOAD_PRIORITY = Double.POSITIVE_INFINITY;

  /** A projection lacks only new loads if they are at most this share of the newest days. */
  private static final double MAX_NEW_LOAD_SHARE = 1.0 / 8;

  record Backlog(List<Task> tasks, double priority) {}

  private final Table table;
  private final AgeClasses ages;
  private final RowCounts rowCounts;
  private final ToDoubleFunction<LearnedProjection> getRollupSavedNanos;
  private final Supplier<List<TemplateUsage>> usages;

  BuildOrder(
      Table table,
      ToDoubleFunction<LearnedProjection> getRollupSavedNanos,
      Supplier<List<TemplateUsage>> listUsages) {
    this.table = table;
    this.getRollupSavedNanos = getRollupSavedNanos;
    ages = new AgeClasses(table);
    rowCounts = RowCounts.of(table);
    usages = Suppliers.memoize(listUsages::get);
  }

  /** Divides all that {@code learned} lacks by age class. No class precedes a newer one. */
  List<Backlog> divideTasks(LearnedProjection learned, List<Task> tasks) {
    List<Backlog> backlogs = new ArrayList<>();
    tasks.stream()
        .collect(
            Collectors.groupingBy(
                task -> ages.findClass(task.target().day()), TreeMap::new, Collectors.toList()))
        .forEach((ageClass, classTasks) -> {
          double rowCount = classTasks.stream().mapToDouble(Task::rowCount).sum();
          double rowNanos = classTasks.stream().mapToDouble(Task::cpuNanos).sum() / (1 + rowCount);
          double priority =
              ageClass == 0 && rowCount <= MAX_NEW_LOAD_SHARE * rowCounts.countRows(0, 1)
                  ? NEW_LOAD_PRIORITY
                  : estimateRowSaving(learned, ageClass) / (1 + rowNanos);
          backlogs.add(
              new Backlog(
                  classTasks,
                  backlogs.isEmpty() ? priority : Math.min(priority, backlogs.getLast().priority)));
        });
    return backlogs;
  }

  /** Returns the CPU time that {@code learned} saves per base row of {@code ageClass}. */
  private double estimateRowSaving(LearnedProjection learned, int ageClass) {
    if (!(learned.projection() instanceof Projection.Index index)) {
      return getRollupSavedNanos.applyAsDouble(learned)
          / (1.0 + rowCounts.countRows(0, AgeClasses.countClasses(learned)));
    }
    LookupTemplate template = LookupTemplate.of(table.schema(), index);
    List<LookupTemplate> builtIndexes =
        Footprint.listFootprints(table, rowCounts).stream()
            .filter(other ->
                other.learned().projection() instanceof Projection.Index
                    && other.isBuilt()
                    && AgeClasses.countClasses(other.learned()) > ageClass)
            .map(other -> LookupTemplate.of(table.schema(), table.getIndex(other.learned().id())))
            .filter(other -> !other.coversTemplate(template))
            .toList();
    double savedNanos =
        usages.get().stream()
            .filter(usage ->
                usage.template() instanceof LookupTemplate lookup
                    && template.coversTemplate(lookup)
                    && builtIndexes.stream().noneMatch(built -> built.coversTemplate(lookup)))
            .mapToDouble(usage -> usage.dayNanos()[ageClass])
            .sum();
    return savedNanos / (1.0 + rowCounts.countRows(ageClass, ageClass + 1));
  }
}
