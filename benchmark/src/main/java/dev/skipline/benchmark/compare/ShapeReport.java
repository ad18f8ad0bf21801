package dev.skipline.benchmark.compare;

import com.google.common.base.Ascii;
import dev.skipline.benchmark.shape.Shape;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Prints each shape's CPU times and ratio, and a summary of each suite. The ratio is the CPU time
 * of the cheapest other engine with an equal answer, over that of the first engine.
 */
final class ShapeReport {
  private static final int WORST_SHAPE_COUNT = 20;
  private static final int MAX_NOTE_LENGTH = 300;

  private final List<String> engineNames;
  private final PrintStream output;
  private final List<Outcome> outcomes = new ArrayList<>();

  /**
   * @param ratio NaN unless another engine gave an equal answer
   * @param hasFailed whether the first engine failed, or every other answer differed from its own
   */
  private record Outcome(Shape shape, double ratio, boolean hasFailed, String line) {}

  ShapeReport(List<String> engineNames, PrintStream output) {
    this.engineNames = engineNames;
    this.output = output;
  }

  void printHeader() {
    output.printf("%nCPU ms per query: median of the runs (best-worst)%n%-44s", "");
    engineNames.forEach(name -> output.printf(" %-26s", name));
    output.println(" ratio");
  }

  /** {@code measurements} are in the order of the engine names. */
  void printShape(Shape shape, List<ShapeMeasurement> measurements) {
    ShapeMeasurement first = measurements.getFirst();
    StringBuilder line = new StringBuilder("%-44s".formatted(shape.label()));
    List<String> notes = new ArrayList<>();
    List<Double> peerMillis = new ArrayList<>();
    boolean hasDifference = false;
    for (int index = 0; index < measurements.size(); index++) {
      ShapeMeasurement measurement = measurements.get(index);
      line.append(" %-26s".formatted(formatTimes(measurement)));
      if (measurement.error() != null) {
        notes.add(engineNames.get(index) + " failed: " + measurement.error());
      } else if (index > 0 && first.error() == null) {
        Optional<String> difference = measurement.findDifference(shape, first);
        if (difference.isPresent()) {
          hasDifference = true;
          notes.add("differs from " + engineNames.get(index) + ": " + difference.get());
        } else {
          peerMillis.add(measurement.computeMedianMillis());
        }
      }
    }
    double ratio =
        peerMillis.isEmpty()
            ? Double.NaN
            : Collections.min(peerMillis) / first.computeMedianMillis();
    if (!Double.isNaN(ratio)) {
      line.append(" %.3fx".formatted(ratio));
    }
    boolean hasFailed = first.error() != null || (hasDifference && peerMillis.isEmpty());
    outcomes.add(new Outcome(shape, ratio, hasFailed, line.toString().stripTrailing()));
    output.println(outcomes.getLast().line());
    notes.forEach(note -> output.println("    " + Ascii.truncate(note, MAX_NOTE_LENGTH, "...")));
  }

  /** Returns whether the first engine answered every shape, and no answer was contradicted. */
  boolean printSummary() {
    List<Outcome> ranking = rankOutcomes(outcomes);
    if (!ranking.isEmpty()) {
      output.printf("%nThe worst ratios%n");
      ranking.stream().limit(WORST_SHAPE_COUNT).forEach(outcome -> output.println(outcome.line()));
    }
    output.printf(
        "%n%-12s %7s %7s %9s %15s %11s  %s%n",
        "suite", "shapes", "failed", "compared", "geometric mean", "under 0.7x", "worst");
    Map<String, List<Outcome>> suites =
        outcomes.stream()
            .collect(
                Collectors.groupingBy(
                    outcome -> outcome.shape().getSuiteName(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    suites.forEach(this::printSuite);
    printSuite("all", outcomes);
    List<String> failedLabels =
        outcomes.stream()
            .filter(Outcome::hasFailed)
            .map(outcome -> outcome.shape().label())
            .toList();
    if (!failedLabels.isEmpty()) {
      output.println("Failed or wrong, and not in the means: " + String.join(", ", failedLabels));
    }
    return failedLabels.isEmpty();
  }

  private void printSuite(String name, List<Outcome> suite) {
    List<Outcome> ranking = rankOutcomes(suite);
    output.printf(
        "%-12s %7d %7d %9d",
        name, suite.size(), suite.stream().filter(Outcome::hasFailed).count(), ranking.size());
    if (!ranking.isEmpty()) {
      output.printf(
          " %14.2fx %11d  %.3fx %s",
          Math.exp(
              ranking.stream()
                  .mapToDouble(outcome -> Math.log(outcome.ratio()))
                  .average()
                  .orElseThrow()),
          ranking.stream().filter(outcome -> outcome.ratio() < 0.7).count(),
          ranking.getFirst().ratio(),
          ranking.getFirst().shape().label());
    }
    output.println();
  }

  private static List<Outcome> rankOutcomes(List<Outcome> outcomes) {
    return outcomes.stream()
        .filter(outcome -> !Double.isNaN(outcome.ratio()))
        .sorted(Comparator.comparingDouble(Outcome::ratio))
        .toList();
  }

  private static String formatTimes(ShapeMeasurement measurement) {
    if (measurement.cpuMillis().isEmpty()) {
      return measurement.error() == null ? "answered" : "failed";
    }
    return "%.1f (%.0f-%.0f)"
        .formatted(
            measurement.computeMedianMillis(),
            Collections.min(measurement.cpuMillis()),
            Collections.max(measurement.cpuMillis()));
  }
}
