package dev.skipline.benchmark.data;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/** Maps 64 random bits to a value. Tables use StrictMath, so all platforms give the same data. */
@FunctionalInterface
public interface ValueDistribution {
  long sample(long bits);

  /** Uniform over [minimum, maximum]. */
  static ValueDistribution ofUniform(long minimum, long maximum) {
    return bits -> minimum + RandomBits.toBounded(bits, maximum - minimum + 1);
  }

  /** Indexes of {@code weights} in proportion to their values, by the alias method. */
  static ValueDistribution ofWeights(double... weights) {
    int count = weights.length;
    double scale = count / Arrays.stream(weights).sum();
    double[] masses = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    IntArrayList underfull = new IntArrayList();
    IntArrayList overfull = new IntArrayList();
    int[] aliases = new int[count];
    int[] thresholds = new int[count];
    for (int index = 0; index < count; index++) {
      aliases[index] = index;
      (masses[index] < 1 ? underfull : overfull).add(index);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int receiver = underfull.popInt();
      int donor = overfull.popInt();
      aliases[receiver] = donor;
      thresholds[receiver] = (int) (masses[receiver] * (1 << 24));
      masses[donor] -= 1 - masses[receiver];
      (masses[donor] < 1 ? underfull : overfull).add(donor);
    }
    return bits -> {
      int index = (int) RandomBits.toBounded(bits, count);
      return (bits & 0xFFFFFF) < thresholds[index] ? index : aliases[index];
    };
  }

  /** Ranks in [0, count) with weight (rank + offset)^-exponent (Zipf-Mandelbrot). */
  static ValueDistribution ofZipf(int count, double exponent, double offset) {
    double[] weights = new double[count];
    Arrays.setAll(weights, rank -> StrictMath.pow(rank + offset, -exponent));
    return ofWeights(weights);
  }

  /** Bell-shaped around {@code mean}; the standard deviation is about 1.8 x {@code scale}. */
  static ValueDistribution ofLogistic(double mean, double scale) {
    return ofQuantiles(quantile -> mean + scale * StrictMath.log(quantile / (1 - quantile)));
  }

  /** Positive and heavy-tailed; a smaller {@code shape} gives a heavier tail. */
  static ValueDistribution ofLogLogistic(double median, double shape) {
    return ofQuantiles(quantile -> median * StrictMath.pow(quantile / (1 - quantile), 1 / shape));
  }

  private static ValueDistribution ofQuantiles(DoubleUnaryOperator inverseCdf) {
    double[] knots = new double[(1 << 12) + 1];
    Arrays.setAll(knots, index -> inverseCdf.applyAsDouble((index + 0.5) / knots.length));
    return bits -> {
      int index = (int) (bits >>> 52);
      double fraction = (int) (bits & 0x3FFFFFFF) * 0x1p-30;
      return (long) Math.floor(knots[index] + fraction * (knots[index + 1] - knots[index]));
    };
  }
}
