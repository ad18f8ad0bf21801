package dev.skipline.benchmark.data;

import static dev.skipline.benchmark.data.ValueType.NULL;

import dev.skipline.benchmark.data.Field.Generator;
import java.util.function.LongBinaryOperator;

/** Combinators for independent, correlated and sparse fields. */
final class Generators {
  private Generators() {}

  /** An independent value in each row. */
  static Generator sampleRows(ValueDistribution distribution) {
    return (_, codes) -> {
      for (int row = 0; row < codes.length; row++) {
        codes[row] = distribution.sample(codes[row]);
      }
    };
  }

  /** {@code function(parent's code, random bits)}, or NULL where {@code parent} is NULL. */
  static Generator deriveFrom(Field parent, LongBinaryOperator function) {
    return (block, codes) -> {
      long[] parents = block.getCodes(parent);
      for (int row = 0; row < codes.length; row++) {
        codes[row] = parents[row] == NULL ? NULL : function.applyAsLong(parents[row], codes[row]);
      }
    };
  }

  /** One fixed value for each value of {@code key}; {@code salt} decorrelates its attributes. */
  static Generator samplePerKey(Field key, int salt, ValueDistribution distribution) {
    return deriveFrom(key, (code, _) -> distribution.sample(RandomBits.mix(salt, code)));
  }

  /** NULL except in a random {@code fraction} of the rows. */
  static Generator sampleSparse(double fraction, ValueDistribution distribution) {
    return sampleRows(bits ->
        RandomBits.toBernoulli(bits, fraction)
            ? distribution.sample(RandomBits.mix(0, bits))
            : NULL);
  }

  /** NULL except where {@code parent} has the code {@code parentCode}. */
  static Generator sampleWhere(Field parent, long parentCode, ValueDistribution distribution) {
    return deriveFrom(
        parent, (code, bits) -> code == parentCode ? distribution.sample(bits) : NULL);
  }

  /** NULL exactly where {@code parent} is NULL. */
  static Generator sampleWith(Field parent, ValueDistribution distribution) {
    return deriveFrom(parent, (_, bits) -> distribution.sample(bits));
  }
}
