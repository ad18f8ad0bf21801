package dev.skipline.broker.cache;

import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.SharedCache;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.vector.Batch;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges one scan's partial aggregates with the other brokers, so that a cluster scans a part
 * once per plan instead of once per plan and broker.
 */
final class SharedPartials {
  /** Fewer rows cost little more to scan than to look up. */
  static final long MIN_ROWS = 1 << 20;

  /** A result is stored if computing it cost this many times as much as sending it. */
  private static final int MIN_COST_RATIO = 4;

  private static final Duration MIN_TIMEOUT = Duration.ofMillis(150);
  private static final long MAX_EXTRA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Value(List<Batch> partials) {}

  private final SharedCache cache;
  private final int partition;

  private final Map<String, byte[]> fetchedValues;
  private final Map<String, byte[]> computedValues = new HashMap<>();
  private final QueryContext context;

  private SharedPartials(
      SharedCache cache,
      int partition,
      Set<ResultCache.Key> keys,
      long rowCount,
      QueryContext context) {
    this.cache = cache;
    this.context = context;
    this.partition = partition;

    // A miss costs a scan, so the wait grows by a nanosecond per row.
    fetchedValues =
        cache.fetchValues(
            partition,
            keys.stream().map(ResultCache.Key::computeDigest).toList(),
            MIN_TIMEOUT.plusNanos(Math.min(rowCount, MAX_EXTRA_TIMEOUT_NANOS)),
            context);
  }

  static boolean isWorthSharing(List<CacheUnit> units) {
    // An index serves lookups, which read few of its rows.
    return sumRows(units) >= MIN_ROWS
        && units.stream().noneMatch(unit -> unit.reads().getFirst().part().buckets() != null);
  }

  private static long sumRows(List<CacheUnit> units) {
    return units.stream().mapToLong(unit -> PartRead.sumRows(unit.reads())).sum();
  }

  /**
   * Looks up {@code keys}, whose values would save the scan of {@code units}. Returns null if there
   * is no shared cache.
   */
  static @Nullable SharedPartials fetchKeys(
      PartScanner scanner, int partition, List<CacheUnit> units, Set<ResultCache.Key> keys) {
    SharedCache cache = scanner.storage().getSharedCache();
    return cache == null
        ? null
        : new SharedPartials(cache, partition, keys, sumRows(units), scanner.context());
  }

  boolean hasAnyValue() {
    return !fetchedValues.isEmpty();
  }

  boolean hasValue(ResultCache.Key key) {
    return fetchedValues.containsKey(key.computeDigest());
  }

  static byte[] encodeValue(List<Batch> batches) {
    ByteBuffer encoded = RecordCodec.encode(Value.class, new Value(batches));
    byte[] value = new byte[encoded.remaining()];
    encoded.get(value);
    return value;
  }

  static List<Batch> decodeValue(byte[] value, QueryContext context) {
    context.getStatistics().addCount(QueryStatistics.Counter.SHARED_CACHE_HITS, 1);
    return RecordCodec.decode(Value.class, ByteBuffer.wrap(value)).partials();
  }

  @Nullable List<Batch> findPartials(CacheUnit unit) {
    byte[] value = hasAnyValue() ? fetchedValues.get(unit.key().computeDigest()) : null;
    return value == null ? null : decodeValue(value, context);
  }

  /** Offers the complete result of {@code unit}, which was merged from {@code receivedBytes}. */
  void offerPartials(CacheUnit unit, List<Batch> partials, long receivedBytes) {
    if (PartRead.sumRows(unit.reads()) / ScanTask.ROWS_PER_PARTIAL_BYTE + receivedBytes
        >= MIN_COST_RATIO * Batch.sumBytes(partials)) {
      computedValues.put(unit.key().computeDigest(), encodeValue(partials));
    }
  }

  void storeOffers() {
    if (!computedValues.isEmpty()) {
      cache.storeValues(partition, Map.copyOf(computedValues));
      computedValues.clear();
    }
  }
}
