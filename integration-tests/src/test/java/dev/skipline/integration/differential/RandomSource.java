package dev.skipline.integration.differential;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A seeded source of random choices. */
final class RandomSource {
  private final SplittableRandom random;

  RandomSource(long seed, int stream) {
    random = new SplittableRandom(seed * 1_000_003 + stream);
  }

  /** Returns a number from {@code min} to {@code max}, inclusive. */
  int drawInt(int min, int max) {
    return (int) drawLong(min, max);
  }

  long drawLong(long min, long max) {
    return random.nextLong(min, max + 1);
  }

  double drawDouble() {
    return random.nextDouble();
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a signed number whose bit length is uniform from 1 to {@code maxBitCount}. */
  long drawBits(int maxBitCount) {
    return random.nextLong() >> (64 - drawInt(1, maxBitCount));
  }

  <T> T chooseOne(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  String chooseOne(String... options) {
    return chooseOne(Arrays.asList(options));
  }

  <T> List<T> drawList(int minSize, int maxSize, Supplier<T> generator) {
    return Stream.generate(generator).limit(drawInt(minSize, maxSize)).toList();
  }
}
