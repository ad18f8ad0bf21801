package dev.skipline.planner.optimizer;

import com.google.common.collect.MapMaker;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.KeyHashes;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Estimates the distinct values of a vector from a sample. */
final class DistinctCounts {
  private static final int SAMPLE_ROWS = 2048;

  private static final Map<Vector, Double> BY_VECTOR = new MapMaker().weakKeys().makeMap();

  private DistinctCounts() {}

  /** Each reordering of the joins asks again. Vectors are compared by identity. */
  static double estimateDistinctValues(Vector values) {
    return BY_VECTOR.computeIfAbsent(values, DistinctCounts::sampleDistinctValues);
  }

  /** Uses Haas and Stokes's estimator, which is exact for a small vector and for a key. */
  private static double sampleDistinctValues(Vector values) {
    int sampleCount = Math.min(values.size(), SAMPLE_ROWS);
    int[] rows = new int[sampleCount];
    Arrays.setAll(rows, index -> (int) ((long) index * values.size() / sampleCount));
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap(sampleCount);
    for (long hash :
        KeyHashes.hashRows(List.of(values.selectRows(rows, sampleCount)), sampleCount)) {
      counts.addTo(hash, 1);
    }
    double singletonCount =
        (double) counts.values().intStream().filter(count -> count == 1).count();
    return sampleCount == 0
        ? 1
        : (double) sampleCount
            * counts.size()
            / (sampleCount - singletonCount + singletonCount * sampleCount / values.size());
  }
}
