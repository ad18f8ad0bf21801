package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.FileId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SettledGroupsCacheTest {
  private static final ColumnReference KEY = new ColumnReference(1, DataType.BIGINT);

  /** Two of these fit the cache, and one fits an entry. */
  private static final List<Batch> PARTIALS =
      List.of(new Batch(5000, List.of(LongVector.of(new long[5000]))));

  private final MemoryBudget nodePool = MemoryBudget.createNodePool("node", 800_000);
  private final SettledGroupsCache cache = new SettledGroupsCache(nodePool);

  private SettledGroupsCache.@Nullable Entry acquireEntry(
      int chunk, @Nullable DeletedRows deletedRows) {
    SegmentScan scan =
        new SegmentScan(new FileId(1, 1), new int[] {chunk}, Filter.ALL, 0, deletedRows);
    ScanOutput.Groups groups = new ScanOutput.Groups(List.of(KEY), List.of());
    return cache.acquireEntry(
        new KeyedScan(groups, List.of(), KEY, List.of(), 0, 1, 1, List.of(scan)),
        () -> KeyRanges.divideChunks(List.of(), 1));
  }

  private SettledGroupsCache.Entry fillEntry(int chunk) {
    assertThat(acquireEntry(chunk, null)).isNull();
    SettledGroupsCache.Entry entry = requireNonNull(acquireEntry(chunk, null));
    entry.addPartials(0, PARTIALS);
    return entry;
  }

  @Test
  void entryServesOnlyTheSameChunksWithTheSameDeletedRows() {
    fillEntry(0).close();
    assertThat(requireNonNull(acquireEntry(0, null)).findPartials(0)).isSameAs(PARTIALS);
    assertThat(acquireEntry(1, null)).isNull();
    assertThat(acquireEntry(0, new DeletedRows(new byte[] {1}))).isNull();
  }

  @Test
  void newEntryDisplacesOnlyUnusedOnes() {
    SettledGroupsCache.Entry used = fillEntry(0);
    fillEntry(1).close();
    SettledGroupsCache.Entry newest = fillEntry(2);
    newest.addPartials(1, PARTIALS);
    assertThat(used.findPartials(0)).isSameAs(PARTIALS);
    assertThat(newest.findPartials(0)).isSameAs(PARTIALS);
    assertThat(newest.findPartials(1)).isNull();
    assertThat(requireNonNull(acquireEntry(1, null)).findPartials(0)).isNull();
    assertThat(nodePool.getReservedBytes()).isEqualTo(2 * PARTIALS.getFirst().estimateBytes());
  }

  @Test
  void erasureEmptiesAnEntryThatIsInUse() {
    try (SettledGroupsCache.Entry entry = fillEntry(0)) {
      ErasableCaches.clearCaches();
      entry.addPartials(0, PARTIALS);
      assertThat(entry.findPartials(0)).isNull();
    }
    assertThat(nodePool.getReservedBytes()).isZero();
  }
}
