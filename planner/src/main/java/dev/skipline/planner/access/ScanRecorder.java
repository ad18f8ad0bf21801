package dev.skipline.planner.access;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the scans of one aggregate query for the {@link WorkloadLog}. Cache hits start none. */
final class ScanRecorder {
  /** Rows of one part, which have times in {@code times} unless that is null. */
  private record ScannedRows(Part part, @Nullable LongDomain times, long rowCount) {}

  /** What a row of a plain scan costs, and what any scan costs besides. */
  private static final double ROW_NANOS = 2.5;

  private static final double FIXED_NANOS = 3e6;

  /** The rows of a costly query count up to this many times. */
  private static final double MAX_ROW_WEIGHT = 6;

  private final TableQuery query;
  private final WorkloadLog log;
  private final LearningSettings settings;
  private final List<ScannedRows> scans = new ArrayList<>();
  private long plannedRowCount;

  ScanRecorder(TableQuery query, WorkloadLog log, LearningSettings settings) {
    this.query = query;
    this.log = log;
    this.settings = settings;
  }

  ScanRecorder createForQuery(TableQuery other) {
    return new ScanRecorder(other, log, settings);
  }

  void addTasks(List<ScanTask> tasks) {
    Integer timeColumnId = query.table().schema().timeColumnId();
    for (ScanTask task : tasks) {
      long rowCount = task.rowCount();
      plannedRowCount += rowCount;
      LongDomain times =
          timeColumnId == null || task.part().projectionId() != Projection.BASE_ID
              ? null
              : (LongDomain) Filters.findDomain(task.filter(), timeColumnId);
      if (!scans.isEmpty()
          && scans.getLast().part.getId().equals(task.part().getId())
          && Objects.equals(scans.getLast().times, times)) {
        rowCount += scans.removeLast().rowCount;
      }
      scans.add(new ScannedRows(task.part(), times, rowCount));
    }
  }

  /**
   * Logs the scans, of whose rows the storage nodes read at most {@code readRowCount} in {@code
   * cpuNanos}.
   */
  void logScans(long readRowCount, long cpuNanos) {
    Table table = query.table();
    if (plannedRowCount == 0
        || (table.learnedProjections().isEmpty() && readRowCount < settings.getMinScanRows())) {
      return;
    }
    double readShare = Math.min(1, (double) readRowCount / plannedRowCount);
    WindowedPredicate window = WindowedPredicate.of(table.schema(), query.predicate());
    boolean hasHours =
        window.timeColumn() != null && window.timeColumn().type().kind() != TypeKind.DATE;
    LongDomain times = UnansweredRows.extendOverGaps(table, window);
    LongDomain wholeDays = hasHours ? times.retainWholeUnits(Timestamps.MICROS_PER_DAY) : times;
    LongDomain wholeHours = hasHours ? times.retainWholeUnits(Coarsening.HOUR_MICROS) : times;
    int[] firstDays = WorkloadLog.findFirstDays(table);
    double[] dayRows = new double[firstDays.length];
    double[] hourRows = new double[firstDays.length];
    double[] edgeRows = new double[firstDays.length];
    Map<Integer, Double> savedRows = new HashMap<>();
    double weight = computeRowWeight(readShare, cpuNanos);
    for (ScannedRows scan : scans) {
      Part part = scan.part;
      double rowCount = weight * readShare * scan.rowCount;
      LearnedProjection learned = table.findLearnedProjection(part.projectionId());
      if (learned != null && learned.projection() instanceof Projection.Rollup) {
        double cost = WorkloadLog.ROLLUP_ROW_COST * rowCount;
        rowCount *=
            (double) table.getParts(Projection.BASE_ID).countDayRows(part.day())
                / table.getParts(part.projectionId()).countDayRows(part.day());
        savedRows.merge(part.projectionId(), rowCount - cost, Double::sum);
      } else if (part.projectionId() != Projection.BASE_ID || part.isStray()) {
        continue;
      }
      int ageClass = WorkloadLog.findAgeClass(firstDays, part.day());
      if (part.day() == Part.NO_DAY || wholeDays.contains(part.minTime())) {
        dayRows[ageClass] += rowCount;
      } else {
        LongDomain scanned =
            LongDomain.ofRange(part.minTime(), part.maxTime())
                .intersect(requireNonNullElse(scan.times, times));
        double share =
            learned != null
                ? 1
                : measureLength(scanned.intersect(wholeHours))
                    / Math.max(1, measureLength(scanned));
        hourRows[ageClass] += share * rowCount;
        edgeRows[ageClass] += (1 - share) * rowCount;
      }
    }
    Map<Integer, WorkloadLog.ProjectionUsage> rollups = new HashMap<>();
    savedRows.forEach((id, rows) -> rollups.put(id, new WorkloadLog.ProjectionUsage(1, rows)));
    log.addReport(
        new WorkloadLog.Report(createUsage(window, dayRows, hourRows, edgeRows), rollups));
  }

  /** The advisor has its own prices for sets and histograms, so they are not measured. */
  private double computeRowWeight(double readShare, long cpuNanos) {
    if (!((ScanOutput.Groups) query.output())
        .aggregates().stream().allMatch(AggregateStates::isCompact)) {
      return 1;
    }
    double plainRowCount = 1;
    for (ScannedRows scan : scans) {
      plainRowCount +=
          readShare
              * scan.rowCount
              * (scan.part.projectionId() == Projection.BASE_ID ? 1 : WorkloadLog.ROLLUP_ROW_COST);
    }
    return Math.clamp((cpuNanos - FIXED_NANOS) / (ROW_NANOS * plainRowCount), 1, MAX_ROW_WEIGHT);
  }

  /** Only buckets of under an hour serve {@code edgeRows}, which are outside whole hours. */
  private List<WorkloadLog.TemplateUsage> createUsage(
      WindowedPredicate window, double[] dayRows, double[] hourRows, double[] edgeRows) {
    QueryTemplate template =
        Stream.of(dayRows, hourRows, edgeRows).flatMapToDouble(Arrays::stream).sum()
                < settings.getMinScanRows()
            ? null
            : QueryTemplate.of(query.table(), window, (ScanOutput.Groups) query.output());
    if (template == null) {
      return List.of();
    }
    if (template.bucketMicros() < Coarsening.HOUR_MICROS) {
      Arrays.setAll(hourRows, ageClass -> hourRows[ageClass] + edgeRows[ageClass]);
    }
    WorkloadLog.TemplateUsage usage = new WorkloadLog.TemplateUsage(template, 1, dayRows, hourRows);
    return usage.sumRows() < settings.getMinScanRows() ? List.of() : List.of(usage);
  }

  private static double measureLength(LongDomain times) {
    double length = 0;
    for (int index = 0; index < times.bounds().length; index += 2) {
      length += (double) (times.bounds()[index + 1] - times.bounds()[index]) + 1;
    }
    return length;
  }
}
