package dev.skipline.planner.access;

import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Literals;
import dev.skipline.storage.part.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sums the rows that scans read per {@link Template}, and that learned projections saved.
 * Thread-safe.
 */
public final class WorkloadLog {
  /** A row of a rollup has several state columns, so it costs as much as this many base rows. */
  public static final int ROLLUP_ROW_COST = 3;

  /** Age class {@code i} has the newest {@code DAY_COUNTS.get(i)} days that no earlier one has. */
  public static final List<Integer> DAY_COUNTS = List.of(3, 8, 32, LearnedProjection.ALL_DAYS);

  static final int MAX_TEMPLATE_COUNT = 8192;
  private static final double MIN_QUERY_COUNT = 1e-9;

  /**
   * The base rows that the cache misses of a template read, or that learned projections read for
   * them. Rows that cost more than those of a plain scan count several times. The arrays are by
   * {@linkplain #findAgeClass age class}.
   *
   * @param dayRows those in whole days of the time range
   * @param hourRows those in its other whole hours
   */
  public record TemplateUsage(
      Template template, double queryCount, double[] dayRows, double[] hourRows) {
    /** Returns the sum of both usages, with this one's template. */
    public TemplateUsage addUsage(TemplateUsage other) {
      return new TemplateUsage(
          template,
          queryCount + other.queryCount,
          addScaled(dayRows, other.dayRows, 1),
          addScaled(hourRows, other.hourRows, 1));
    }

    TemplateUsage scaleBy(double queryFactor, double rowFactor) {
      double[] zeros = new double[dayRows.length];
      return new TemplateUsage(
          template,
          queryFactor * queryCount,
          addScaled(zeros, dayRows, rowFactor),
          addScaled(zeros, hourRows, rowFactor));
    }

    private static double[] addScaled(double[] first, double[] second, double factor) {
      double[] sums = new double[first.length];
      Arrays.setAll(sums, index -> first[index] + factor * second[index]);
      return sums;
    }

    public double sumRows() {
      double sum = 0;
      for (int ageClass = 0; ageClass < dayRows.length; ageClass++) {
        sum += dayRows[ageClass] + hourRows[ageClass];
      }
      return sum;
    }
  }

  /**
   * The queries that read a learned projection, and the base rows that this saved, net of its cost.
   */
  public record ProjectionUsage(double queryCount, double savedRows) {
    public static final ProjectionUsage NONE = new ProjectionUsage(0, 0);

    ProjectionUsage addUsage(ProjectionUsage other) {
      return new ProjectionUsage(queryCount + other.queryCount, savedRows + other.savedRows);
    }

    ProjectionUsage scaleBy(double factor) {
      return new ProjectionUsage(factor * queryCount, factor * savedRows);
    }
  }

  /** The content of a log. {@code projections} is by projection ID. */
  public record Report(List<TemplateUsage> templates, Map<Integer, ProjectionUsage> projections) {
    public boolean isEmpty() {
      return templates.isEmpty() && projections.isEmpty();
    }

    public ProjectionUsage getUsage(LearnedProjection learned) {
      return projections.getOrDefault(learned.projection().id(), ProjectionUsage.NONE);
    }
  }

  private final Map<Template, TemplateUsage> templates = new HashMap<>();
  private final Map<Integer, ProjectionUsage> projections = new HashMap<>();

  public WorkloadLog() {
    ErasableCaches.registerCache(this, WorkloadLog::removeLiterals);
  }

  /** Removes the templates that may hold a value of an erased row. */
  public synchronized void removeLiterals() {
    templates
        .keySet()
        .removeIf(template ->
            template instanceof QueryTemplate query
                && Literals.hasLiteral(query.keys(), query.aggregates()));
  }

  /** Returns the first day of each age class of {@code table}. */
  public static int[] findFirstDays(Table table) {
    return DAY_COUNTS.stream().mapToInt(table::findFirstRecentDay).toArray();
  }

  /** Returns the index of the first of {@link #DAY_COUNTS} that includes {@code day}. */
  public static int findAgeClass(int[] firstDays, int day) {
    int ageClass = 0;
    while (day < firstDays[ageClass]) {
      ageClass++;
    }
    return ageClass;
  }

  public synchronized void addReport(Report report) {
    report.templates.forEach(
        usage -> templates.merge(usage.template, usage, TemplateUsage::addUsage));
    report.projections.forEach(
        (id, usage) -> projections.merge(id, usage, ProjectionUsage::addUsage));
    if (templates.size() > MAX_TEMPLATE_COUNT) {
      sampleTemplates(MAX_TEMPLATE_COUNT * 3 / 4);
    }
  }

  /**
   * Keeps {@code count} templates by priority sampling. The rows of any set of templates then keep
   * their expected sum, so many cheap templates still add up to the rollup that serves them all.
   */
  private void sampleTemplates(int count) {
    List<Map.Entry<TemplateUsage, Double>> ranked =
        templates.values().stream()
            .map(usage ->
                Map.entry(usage, usage.sumRows() / (1 - ThreadLocalRandom.current().nextDouble())))
            .sorted(Map.Entry.<TemplateUsage, Double>comparingByValue().reversed())
            .toList();
    double minRows = ranked.get(count).getValue();
    templates.clear();
    for (var entry : ranked.subList(0, count)) {
      TemplateUsage usage = entry.getKey();
      double rows = usage.sumRows();
      templates.put(usage.template, rows >= minRows ? usage : usage.scaleBy(1, minRows / rows));
    }
  }

  public synchronized Report createReport() {
    return new Report(List.copyOf(templates.values()), Map.copyOf(projections));
  }

  /** Returns the content and empties the log. */
  public synchronized Report drainReport() {
    Report report = createReport();
    templates.clear();
    projections.clear();
    return report;
  }

  /** Multiplies every figure by {@code factor}, and deletes the entries that become negligible. */
  public synchronized void decayUsage(double factor) {
    templates.replaceAll((_, usage) -> usage.scaleBy(factor, factor));
    templates.values().removeIf(usage -> usage.queryCount < MIN_QUERY_COUNT);
    projections.replaceAll((_, usage) -> usage.scaleBy(factor));
    projections.values().removeIf(usage -> usage.queryCount < MIN_QUERY_COUNT);
  }
}
