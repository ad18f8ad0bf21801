package dev.skipline.benchmark.data;

import it.unimi.dsi.fastutil.HashCommon;

/** Counter-based random numbers: each is a pure function of its key, on every platform. */
public final class RandomBits {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private RandomBits() {}

  /** Returns 64 random bits. For a fixed {@code seed} this is a bijection of {@code counter}. */
  public static long mix(long seed, long counter) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(seed) + (counter + 1) * GOLDEN_RATIO);
  }

  /** Maps the high bits of {@code bits} uniformly to [0, bound). */
  static long toBounded(long bits, long bound) {
    return Math.unsignedMultiplyHigh(bits, bound);
  }

  /** Returns true with {@code probability}, using only the low 20 bits of {@code bits}. */
  static boolean toBernoulli(long bits, double probability) {
    return (int) (bits & 0xFFFFF) < probability * (1 << 20);
  }
}
