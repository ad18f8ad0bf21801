package dev.skipline.planner.access.workload;

import dev.skipline.core.schema.IdentifyingConstants;
import dev.skipline.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Sums the CPU time of reads per {@link Template}, and what learned projections saved. Thread-safe.
 */
public final class WorkloadLog {
  /** A template weighs its expression nodes, each about 100 bytes of heap, but at least this. */
  private static final int MIN_TEMPLATE_WEIGHT = 32;

  private static final int MAX_TOTAL_WEIGHT = 4096 * MIN_TEMPLATE_WEIGHT;

  /** Far less than one query after the half-lives for which an unused projection is kept. */
  private static final double MIN_QUERY_COUNT = 1e-9;

  /**
   * The CPU time that the cache misses of a template took on the base layout, or would have taken
   * without a learned rollup. The arrays are by {@linkplain AgeClasses age class}.
   *
   * @param rowCount the base rows in the time ranges that this CPU time was spent on
   * @param dayNanos that for whole days of the time range, and all of it for lookups
   * @param hourNanos that for the other rows that a rollup with shorter buckets can answer
   */
  public record TemplateUsage(
      Template template,
      double queryCount,
      double rowCount,
      double[] dayNanos,
      double[] hourNanos) {
    /** Returns the sum of both usages, with this one's template. */
    public TemplateUsage addUsage(TemplateUsage other) {
      return new TemplateUsage(
          template,
          queryCount + other.queryCount,
          rowCount + other.rowCount,
          addArrays(dayNanos, other.dayNanos),
          addArrays(hourNanos, other.hourNanos));
    }

    private static double[] addArrays(double[] first, double[] second) {
      return IntStream.range(0, first.length)
          .mapToDouble(index -> first[index] + second[index])
          .toArray();
    }

    public TemplateUsage withTemplate(Template changed) {
      return new TemplateUsage(changed, queryCount, rowCount, dayNanos, hourNanos);
    }

    TemplateUsage scaleBy(double countFactor, double factor) {
      return new TemplateUsage(
          template,
          countFactor * queryCount,
          factor * rowCount,
          Arrays.stream(dayNanos).map(nanos -> factor * nanos).toArray(),
          Arrays.stream(hourNanos).map(nanos -> factor * nanos).toArray());
    }

    public double sumNanos() {
      double sum = 0;
      for (int ageClass = 0; ageClass < dayNanos.length; ageClass++) {
        sum += dayNanos[ageClass] + hourNanos[ageClass];
      }
      return sum;
    }

    /** Returns the CPU time per base row. */
    public double getRowNanos() {
      return sumNanos() / rowCount;
    }
  }

  /** The reads of a learned projection, and the CPU time that they saved. */
  public record ProjectionUsage(double queryCount, double savedNanos) {
    static final ProjectionUsage NONE = new ProjectionUsage(0, 0);

    ProjectionUsage addUsage(ProjectionUsage other) {
      return new ProjectionUsage(queryCount + other.queryCount, savedNanos + other.savedNanos);
    }
  }

  /** The content of a log. {@code projections} is by projection ID. */
  public record Report(List<TemplateUsage> templates, Map<Integer, ProjectionUsage> projections) {
    public static final Report EMPTY = new Report(List.of(), Map.of());

    public ProjectionUsage getUsage(int projectionId) {
      return projections.getOrDefault(projectionId, ProjectionUsage.NONE);
    }

    /** Returns the usages of the table's templates that fit {@code schema}. */
    public List<TemplateUsage> listUsages(TableSchema schema) {
      return templates.stream()
          .filter(
              usage -> usage.template.tableId() == schema.id() && usage.template.fitsSchema(schema))
          .toList();
    }
  }

  private final Map<Template, TemplateUsage> templates = new HashMap<>();
  private final Map<Integer, ProjectionUsage> projections = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long totalWeight;

  /** Adds {@code report}. A full log then keeps a sample of three quarters. */
  public synchronized void addReport(Report report) {
    for (TemplateUsage usage : report.templates) {
      TemplateUsage previous = templates.putIfAbsent(usage.template, usage);
      if (previous == null) {
        totalWeight += weighTemplate(usage.template);
      } else {
        templates.put(previous.template, previous.addUsage(usage));
      }
    }
    report.projections.forEach(
        (id, usage) -> projections.merge(id, usage, ProjectionUsage::addUsage));
    if (totalWeight > MAX_TOTAL_WEIGHT) {
      sampleTemplates();
    }
  }

  /**
   * Keeps the templates with the greatest random priority, and raises the cost of those that were
   * not certain to stay, so that the sum over any set of templates stays unbiased (Duffield, Lund
   * and Thorup's priority sampling). Dropping the cheapest would hide many cheap templates that one
   * rollup serves together, and never admit a new frequent one.
   */
  private void sampleTemplates() {
    record Ranked(TemplateUsage usage, double size, double priority) {}
    List<Ranked> ranked = new ArrayList<>();
    for (TemplateUsage usage : templates.values()) {
      double size = usage.sumNanos() / Math.pow(weighTemplate(usage.template), 2);
      ranked.add(new Ranked(usage, size, size / (1 - random.nextDouble())));
    }
    ranked.sort(Comparator.comparingDouble(Ranked::priority));
    double minPriority = 0;
    for (Ranked entry : ranked) {
      if (totalWeight > MAX_TOTAL_WEIGHT * 3 / 4) {
        removeTemplate(entry.usage.template);
        minPriority = entry.priority;
      } else if (entry.size < minPriority) {
        templates.put(entry.usage.template, entry.usage.scaleBy(1, minPriority / entry.size));
      }
    }
  }

  private static int weighTemplate(Template template) {
    return Math.max(
        MIN_TEMPLATE_WEIGHT, template instanceof GroupTemplate group ? group.measureSize() : 0);
  }

  private void removeTemplate(Template template) {
    templates.remove(template);
    totalWeight -= weighTemplate(template);
  }

  /** Removes the templates that have an {@linkplain IdentifyingConstants identifying constant}. */
  public synchronized void removeLiterals() {
    templates.keySet().stream()
        .filter(template ->
            template instanceof GroupTemplate group
                && IdentifyingConstants.occurIn(group.keys(), group.aggregates()))
        .toList()
        .forEach(this::removeTemplate);
  }

  public synchronized Report createReport() {
    return new Report(List.copyOf(templates.values()), Map.copyOf(projections));
  }

  /** Returns the CPU time of one table's templates. */
  public synchronized double sumNanos(long tableId) {
    double sum = 0;
    for (TemplateUsage usage : templates.values()) {
      sum += usage.template.tableId() == tableId ? usage.sumNanos() : 0;
    }
    return sum;
  }

  public synchronized ProjectionUsage getUsage(int projectionId) {
    return projections.getOrDefault(projectionId, ProjectionUsage.NONE);
  }

  /** Returns the content and empties the log. */
  public synchronized Report drainReport() {
    Report report = createReport();
    templates.clear();
    totalWeight = 0;
    projections.clear();
    return report;
  }

  /** Multiplies every figure by {@code factor}, and deletes the entries that become negligible. */
  public synchronized void decayUsage(double factor) {
    templates.replaceAll((_, usage) -> usage.scaleBy(factor, factor));
    templates.values().stream()
        .filter(usage -> usage.queryCount < MIN_QUERY_COUNT)
        .toList()
        .forEach(usage -> removeTemplate(usage.template));
    projections.replaceAll(
        (_, usage) -> new ProjectionUsage(factor * usage.queryCount, factor * usage.savedNanos));
    projections.values().removeIf(usage -> usage.queryCount < MIN_QUERY_COUNT);
  }
}
