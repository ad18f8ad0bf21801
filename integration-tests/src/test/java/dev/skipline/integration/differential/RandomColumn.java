package dev.skipline.integration.differential;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * A column whose values follow a random distribution, chosen to reach every encoding and synopsis.
 */
final class RandomColumn {
  private enum Distribution {
    FEW_VALUES,
    RUNS,
    ASCENDING,
    UNIFORM
  }

  final String name;
  final ValueType type;
  private final RandomSource random;
  private final Instant center;
  private final int precision;
  private final int scale;
  private final Distribution distribution;
  private final double edgeFraction;
  private final List<String> commonValues;
  private final List<String> loadedValues = new ArrayList<>();
  private double nullFraction;

  RandomColumn(String name, ValueType type, RandomSource random, Instant center) {
    this.name = name;
    this.type = type;
    this.random = random;
    this.center = center;
    precision = random.chooseOne(List.of(7, 10, 18));
    scale = random.chooseOne(List.of(0, 2, 2, 4));
    distribution = random.chooseOne(List.of(Distribution.values()));
    edgeFraction = random.chooseOne(List.of(0.0, 0.0005, 0.05));
    commonValues = random.drawList(1, random.chooseOne(List.of(3, 12, 400)), () -> drawValue(0.1));
  }

  String getDefinition() {
    return name
        + " "
        + type.getSqlName()
        + (type == ValueType.NUMERIC ? "(" + precision + "," + scale + ")" : "");
  }

  boolean hasFewValues() {
    return type == ValueType.BOOLEAN
        || (commonValues.size() <= 12
            && (distribution == Distribution.FEW_VALUES || distribution == Distribution.RUNS));
  }

  /** Picks the share of NULLs for the next load. */
  void startLoad() {
    nullFraction = random.chooseOne(List.of(0.0, 0.0, 0.0, 0.0, 0.001, 0.1, 0.1, 0.5, 0.97, 1.0));
  }

  /** Returns the value for the row at {@code rank}, from 0 to 1, of the table. */
  String generateValue(double rank) {
    if (random.drawBoolean(nullFraction)) {
      return null;
    }
    String value =
        random.drawBoolean(edgeFraction)
            ? drawValue(1)
            : switch (distribution) {
              case FEW_VALUES ->
                  commonValues.get((int) (Math.pow(random.drawDouble(), 3) * commonValues.size()));
              case RUNS -> commonValues.get((int) (rank * commonValues.size()));
              case ASCENDING -> fitPrecision(type.formatRankedValue(rank, center));
              case UNIFORM -> drawValue(0);
            };
    loadedValues.add(value);
    return value;
  }

  /**
   * Returns a value that fits the column, with probability {@code edgeProbability} an edge case.
   */
  String drawValue(double edgeProbability) {
    return fitPrecision(
        random.drawBoolean(edgeProbability)
            ? type.drawEdgeValue(random)
            : type.drawValue(random, center));
  }

  /** Returns a value to compare the column with; usually one that it holds. */
  String drawSearchValue() {
    return loadedValues.isEmpty() || random.drawBoolean(0.25)
        ? drawValue(0.5)
        : random.chooseOne(loadedValues);
  }

  private String fitPrecision(String value) {
    return type != ValueType.NUMERIC
        ? value
        : new BigDecimal(value)
            .remainder(BigDecimal.TEN.pow(precision - scale).subtract(BigDecimal.ONE))
            .toPlainString();
  }
}
