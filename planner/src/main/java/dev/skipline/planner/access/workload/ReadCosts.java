package dev.skipline.planner.access.workload;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.AccessPlan;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.Filters;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.access.workload.WorkloadLog.ProjectionUsage;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Divides the measured CPU time of one table query among the days and projections that it scanned,
 * in proportion to their rows in the time range. See journal/learned-rollups.md.
 */
final class ReadCosts {
  /** The cost of a row of a rollup, and of a base row that an index represents, in base rows. */
  private static final double ROLLUP_ROW_WEIGHT = 3;

  private static final double INDEX_ROW_WEIGHT = 0.25;

  /** Code that is not compiled yet costs more than this, and the requests of small scans too. */
  private static final double MAX_ROW_NANOS = 400;

  /** The least that a row of an aborted aggregation would have cost. */
  private static final double ABORTED_ROW_NANOS = 3;

  /**
   * What the storage nodes have reported.
   *
   * @param nodeCount the nodes that the statement has contacted
   * @param abortedRowCount the planned rows, if the scans did not end; otherwise 0
   * @param exchangeBytes the results that stayed on the nodes
   */
  record Totals(
      double cpuNanos,
      long readRowCount,
      int nodeCount,
      long abortedRowCount,
      long exchangeBytes) {}

  /**
   * One read.
   *
   * @param times those of the part that it scanned
   * @param rowCount the base rows with those times that the part has or represents
   * @param weight its cost in base rows
   */
  record Scan(PartRead read, LongDomain times, double rowCount, double weight) {
    Part getPart() {
      return read.part();
    }
  }

  private final TableQuery query;
  private final Table table;
  private final AccessPlan plan;
  private final Totals totals;
  private final WindowedPredicate window;
  private final AgeClasses ages;
  private final List<Scan> scans = new ArrayList<>();
  private final Map<Integer, ProjectionUsage> projections = new HashMap<>();

  ReadCosts(TableQuery query, AccessPlan plan, List<PartRead> reads, Totals totals) {
    this.query = query;
    this.plan = plan;
    this.totals = totals;
    table = query.table();
    window = WindowedPredicate.of(table, query.predicate());
    ages = new AgeClasses(table);
    // A top-N plan scans its rows more than once.
    Set<List<Object>> seen = new HashSet<>();
    for (PartRead read : reads) {
      Scan scan = describeRead(read);
      if (seen.add(List.of(read.part().getId(), scan.times))) {
        scans.add(scan);
      }
    }
  }

  private Scan describeRead(PartRead read) {
    Part part = read.part();
    Projection projection = table.findProjection(part.projectionId());
    boolean isRollup = projection instanceof Projection.Rollup;
    LongDomain times = LongDomain.EMPTY;
    double rowCount = (double) part.rowCount();
    if (part.day() != Part.NO_DAY && window.timeColumn() != null) {
      Domain filtered =
          isRollup ? null : Filters.findDomain(read.filter(), window.timeColumn().column());
      LongDomain partTimes = LongDomain.ofRange(part.minTime(), part.maxTime());
      times = partTimes.intersect(requireNonNullElse(filtered, window.times()));
      rowCount *= times.measureLength() / partTimes.measureLength();
    }
    double weight = (isRollup ? ROLLUP_ROW_WEIGHT : isBase(part) ? 1 : INDEX_ROW_WEIGHT) * rowCount;
    if (isRollup || (projection instanceof Projection.Index index && !index.storesAllRows())) {
      rowCount *=
          (double) table.getParts(Projection.BASE_ID).countDayRows(part.day())
              / (double) table.getParts(part.projectionId()).countDayRows(part.day());
    }
    return new Scan(read, times, rowCount, weight);
  }

  private static boolean isBase(Part part) {
    return part.projectionId() == Projection.BASE_ID;
  }

  WorkloadLog.Report createReport(LearningSettings settings) {
    WorkloadLog.Report lookups = new LookupCosts(query, plan, scans, totals).createReport(settings);
    projections.putAll(lookups.projections());
    List<TemplateUsage> usages = new ArrayList<>(lookups.templates());
    WorkloadLog.Report keyed = KeyedCosts.createReport(query, plan, scans, totals, settings);
    projections.putAll(keyed.projections());
    usages.addAll(keyed.templates());
    TemplateUsage usage =
        query.output() instanceof ScanOutput.Groups groups
            ? findGroupUsage(groups, settings)
            : null;
    if (usage != null) {
      usages.add(usage);
    }
    return new WorkloadLog.Report(usages, projections);
  }

  /** Returns the CPU time per unit of {@link Scan#weight}. */
  private static double computeWeightNanos(List<Scan> selected, double cpuNanos) {
    return Math.min(
        MAX_ROW_NANOS, cpuNanos / (1 + selected.stream().mapToDouble(Scan::weight).sum()));
  }

  /** Credits the learned rollups with what the base layout would have cost. */
  private void addSavings(double weightNanos) {
    Map<Integer, Double> savings = new HashMap<>();
    for (Scan scan : scans) {
      if (findLearnedRollup(scan) != null) {
        savings.merge(
            scan.getPart().projectionId(),
            scan.rowCount * findBaseRowNanos(scan, weightNanos) - scan.weight * weightNanos,
            Double::sum);
      }
    }
    savings.forEach((id, nanos) -> projections.put(id, new ProjectionUsage(1, Math.max(0, nanos))));
  }

  private @Nullable LearnedProjection findLearnedRollup(Scan scan) {
    LearnedProjection learned = table.findLearnedProjection(scan.getPart().projectionId());
    return learned != null && learned.projection() instanceof Projection.Rollup ? learned : null;
  }

  private @Nullable TemplateUsage findGroupUsage(
      ScanOutput.Groups groups, LearningSettings settings) {
    double cpuNanos = Math.max(totals.cpuNanos, ABORTED_ROW_NANOS * totals.abortedRowCount);
    double weightNanos = computeWeightNanos(scans, cpuNanos);
    addSavings(weightNanos);
    // A read that a rollup has made cheap shows what that rollup is worth.
    double baseNanos =
        scans.stream()
            .mapToDouble(scan -> scan.rowCount * findBaseRowNanos(scan, weightNanos))
            .sum();
    GroupTemplate template =
        baseNanos < settings.getMinReadNanos()
            ? null
            : GroupTemplate.matchQuery(table, window, groups);
    TemplateUsage usage = template == null ? null : divideNanos(template, weightNanos);
    return usage == null || usage.sumNanos() < settings.getMinReadNanos() ? null : usage;
  }

  /** Leaves out the rows in partial buckets, which any rollup would leave to the base layout. */
  private TemplateUsage divideNanos(GroupTemplate template, double weightNanos) {
    LongDomain times = window.extendOverGaps(table);
    boolean hasHours =
        window.timeColumn() != null && window.timeColumn().type().kind() != TypeKind.DATE;
    LongDomain wholeDays = hasHours ? times.retainWholeUnits(Timestamps.MICROS_PER_DAY) : times;
    LongDomain wholeBuckets =
        hasHours
            ? times.retainWholeUnits(Math.min(template.bucketMicros(), Coarsening.HOUR_MICROS))
            : times;
    double[] dayNanos = new double[AgeClasses.COUNT];
    double[] hourNanos = new double[AgeClasses.COUNT];
    double rowCount = 0;
    for (Scan scan : scans) {
      Part part = scan.getPart();
      double rowNanos = findBaseRowNanos(scan, weightNanos);
      if (rowNanos > 0 && scan.rowCount > 0) {
        boolean isWholeDay = part.day() == Part.NO_DAY || wholeDays.contains(part.minTime());
        double share =
            isWholeDay
                ? 1
                : scan.times.intersect(wholeBuckets).measureLength() / scan.times.measureLength();
        (isWholeDay ? dayNanos : hourNanos)[ages.findClass(part.day())] +=
            share * scan.rowCount * rowNanos;
        rowCount += share * scan.rowCount;
      }
    }
    return new TemplateUsage(template, 1, rowCount, dayNanos, hourNanos);
  }

  /**
   * Returns 0 if no new rollup could replace the scan. A learned rollup counts as the rows that it
   * represents, or a frequent query would never get a narrower one.
   */
  private double findBaseRowNanos(Scan scan, double weightNanos) {
    Part part = scan.getPart();
    if (isBase(part)) {
      return part.isStray() || scan.read.isLookup() ? 0 : weightNanos;
    }
    LearnedProjection learned = findLearnedRollup(scan);
    // A query that prunes most stored rows would prune the base layout too.
    return learned != null ? Math.min(learned.baseRowNanos(), ROLLUP_ROW_WEIGHT * weightNanos) : 0;
  }
}
