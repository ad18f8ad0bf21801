package dev.skipline.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.join.KeyIndex;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.worker.read.ReadProtocol.ArrayReference;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrayCacheTest {
  private static final long POOL_BYTES = 20 << 20;

  /** Two such arrays fit the cache, and three do not. */
  private static final int KEY_COUNT = 1 << 18;

  private final MemoryBudget pool = MemoryBudget.createNodePool("node", POOL_BYTES);
  private final MemoryBudget task = new MemoryBudget("query", Long.MAX_VALUE, pool);
  private final ArrayCache cache = new ArrayCache(pool);

  private ArrayCache.Lease sendArray(String digest) {
    Vector keys = LongVector.of(LongStream.range(0, KEY_COUNT).map(key -> 3 * key).toArray());
    return cache.acquireArrays(
        List.of(
            new ArrayReference(
                digest, keys.estimateBytes(), RecordCodec.encode(Vector.class, keys), null)),
        Map.of(),
        task);
  }

  private boolean isCached(String digest) {
    try (ArrayCache.Lease lease =
        cache.acquireArrays(List.of(new ArrayReference(digest, 0, null, null)), Map.of(), task)) {
      return lease.getMissingDigests().isEmpty();
    }
  }

  @Test
  void chargesAnArrayAndItsIndexToThePool() {
    assertThat(isCached("first")).isFalse();
    VectorList array;
    try (ArrayCache.Lease lease = sendArray("first")) {
      array = lease.getArrays().get("first");
      assertThat(KeyIndex.of(array).estimateBytes()).isPositive();
    }
    assertThat(isCached("first")).isTrue();
    assertThat(task.getReservedBytes()).isZero();
    assertThat(pool.getReservedBytes()).isEqualTo(array.estimateBytes());
  }

  @Test
  void evictsTheLeastRecentArrayThatIsNotInUse() {
    try (var _ = sendArray("in use")) {
      sendArray("unused").close();
      sendArray("newest").close();
    }
    assertThat(List.of("in use", "unused", "newest"))
        .filteredOn(this::isCached)
        .containsExactly("in use", "newest");
  }

  @Test
  void chargesTheRequestForAnArrayThatDoesNotFit() {
    try (var _ = sendArray("first");
        var _ = sendArray("second");
        ArrayCache.Lease lease = sendArray("third")) {
      assertThat(lease.getArrays().get("third")).hasSize(KEY_COUNT);
      assertThat(task.getReservedBytes()).isGreaterThan(8L * KEY_COUNT);
    }
    assertThat(isCached("third")).isFalse();
  }

  @Test
  void givesMemoryBackToAQuery() {
    sendArray("first").close();
    task.reserveBytes(POOL_BYTES - 1024);
    assertThat(isCached("first")).isFalse();
  }
}
