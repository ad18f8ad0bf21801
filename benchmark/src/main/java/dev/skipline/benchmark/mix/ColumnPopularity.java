package dev.skipline.benchmark.mix;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.RandomBits;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** A ranking of the call table's columns, determined by {@code rankingSeed}. */
record ColumnPopularity(Dataset dataset, long rankingSeed) {
  /** Draws from the fields that satisfy {@code predicate}, with Zipf exponent 1. */
  Field sampleField(Predicate<Field> predicate, SplittableRandom random) {
    List<Field> ranking =
        dataset.getFields().stream()
            .filter(predicate)
            .sorted(
                Comparator.comparingLong(
                    field -> RandomBits.mix(rankingSeed, field.name().hashCode())))
            .toList();
    return ranking.get((int) StrictMath.pow(ranking.size() + 1, random.nextDouble()) - 1);
  }
}
