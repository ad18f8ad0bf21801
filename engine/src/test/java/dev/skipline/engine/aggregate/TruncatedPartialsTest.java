package dev.skipline.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.plan.GroupRanking;
import dev.skipline.engine.plan.ScanOutput;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TruncatedPartialsTest {
  private static final int KEY_COUNT = 4000;
  private static final ScanOutput.Groups COUNT_BY_KEY =
      new ScanOutput.Groups(
          List.of(new Expression.ColumnReference(0, DataType.BIGINT)),
          List.of(AggregateCall.COUNT_ROWS));

  @Test
  void candidatesIncludeFirstGroupsAndBoundAllOthers() {
    int[] countsByCompleteness = new int[2];
    for (int seed = 0; seed < Integer.getInteger("seeds", 300); seed++) {
      Random random = new Random(seed);
      GroupRanking ranking = new GroupRanking(1, false, false, random.nextInt(1, 100));
      long[] totals = new long[KEY_COUNT];
      try (PartialMerger merger =
          new PartialMerger(
              TruncatedPartials.addBoundColumns(COUNT_BY_KEY), TestRows.createBudget())) {
        for (int source = random.nextInt(12); source >= 0; source--) {
          long[] counts = generateCounts(random, seed % 2 == 0 ? 0 : 0.1);
          Arrays.setAll(totals, key -> totals[key] + counts[key]);
          Batch partial =
              new Batch(
                  KEY_COUNT,
                  List.of(
                      LongVector.of(LongStream.range(0, KEY_COUNT).toArray()),
                      LongVector.of(counts)));
          TruncatedPartials.truncatePartials(List.of(partial), ranking, 0)
              .forEach(merger::addPartial);
        }
        var candidates =
            TruncatedPartials.findCandidates(merger.buildPartialBatches(), ranking).orElse(null);
        if (candidates != null) {
          assertCandidates(candidates, totals, ranking.limit(), seed);
          countsByCompleteness[candidates.isComplete() ? 1 : 0] += candidates.isTruncated() ? 1 : 0;
        }
      }
    }
    assertThat(countsByCompleteness).doesNotContain(0);
  }

  /** Zipf-distributed, with ties. The {@code lightShare} of the keys is light in this source. */
  private static long[] generateCounts(Random random, double lightShare) {
    long[] counts = new long[KEY_COUNT];
    Arrays.setAll(
        counts,
        key ->
            random.nextInt(1, 4) + (random.nextDouble() < lightShare ? 0 : 5000 / (key / 3 + 1)));
    return counts;
  }

  private static void assertCandidates(
      TruncatedPartials.Candidates candidates, long[] totals, int limit, int seed) {
    long lastTotal = Arrays.stream(totals).sorted().toArray()[KEY_COUNT - limit];
    BitSet excludedKeys = new BitSet();
    excludedKeys.set(0, KEY_COUNT);
    for (List<Object> row : TestRows.listRows(candidates.partials())) {
      int key = ((Long) row.getFirst()).intValue();
      excludedKeys.clear(key);
      if (candidates.isComplete()) {
        assertThat(row.getLast()).as("seed %d", seed).isEqualTo(totals[key]);
      }
    }
    assertThat(excludedKeys.stream().mapToLong(key -> totals[key]).max().orElse(0))
        .as("seed %d", seed)
        .isLessThan(lastTotal)
        .isLessThanOrEqualTo(candidates.maxExcludedWeight());
  }
}
