package dev.skipline.broker.read;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.access.AccessPlan;
import dev.skipline.planner.access.HashedKeys;
import dev.skipline.planner.access.IndexPlan;
import dev.skipline.planner.access.IndexPlan.Probe;
import dev.skipline.planner.access.LoadCoverage;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.storage.part.Table;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the base reads of one query by reads through indexes. An index that stores every column
 * of the query replaces the base layout for its keys, and any other narrows the scan to its hits.
 * The loads that a learned index lacks go to the next index, and finally to the base layout.
 */
public final class IndexReader {
  private final PartScanner scanner;
  private final Table table;
  private final ScanOutput output;

  /** {@link AccessPlan#indexFilter}. */
  private final Filter filter;

  private final List<LoadCoverage> earlierCoverages = new ArrayList<>();

  private IndexReader(PartScanner scanner, Filter filter, ScanOutput output) {
    this.scanner = scanner;
    table = scanner.table();
    this.output = output;
    this.filter = filter;
  }

  /** Returns the reads of every matching row that the rollups of {@code plan} leave. */
  public static List<PartRead> selectReads(
      PartScanner scanner, AccessPlan plan, ScanOutput output) {
    if (plan.indexPlan() == null) {
      return plan.addStrayReads(plan.remainingReads());
    }
    IndexReader reader = new IndexReader(scanner, plan.indexFilter(), output);
    List<PartRead> reads = new ArrayList<>();
    List<PartRead> baseReads = plan.remainingReads();
    for (IndexPlan indexPlan : plan.listIndexPlans()) {
      LoadCoverage coverage = indexPlan.getCoverage(scanner.table());
      List<PartRead> uncoveredReads = coverage.selectUncoveredReads(baseReads);
      List<Filter> exclusions = new ArrayList<>();
      reads.addAll(
          reader.selectCoveringReads(
              indexPlan, coverage, !uncoveredReads.isEmpty() || !reads.isEmpty(), exclusions));
      if (!indexPlan.isCovering()) {
        reads.addAll(
            reader.selectBaseReads(indexPlan, coverage.selectCoveredReads(baseReads), exclusions));
      }
      reader.earlierCoverages.add(coverage);
      baseReads = uncoveredReads;
    }
    reads.addAll(baseReads);
    return plan.addStrayReads(reads);
  }

  /** Returns the reads of {@code index}, without the loads that an earlier plan has answered. */
  private List<PartRead> selectIndexReads(Projection.Index index, Filter indexFilter) {
    List<PartRead> reads = scanner.pruner().selectParts(index.id(), indexFilter);
    for (LoadCoverage coverage : earlierCoverages) {
      reads = coverage.selectUncoveredReads(reads);
    }
    return reads;
  }

  /**
   * Each covering index returns the matching rows that have one of its keys and none of an earlier
   * index. Adds to {@code exclusions} the filters that pass only the other rows.
   */
  private List<PartRead> selectCoveringReads(
      IndexPlan plan, LoadCoverage coverage, boolean hasOtherReads, List<Filter> exclusions) {
    List<PartRead> reads = new ArrayList<>();
    boolean isOnlyProbe = plan.probes().size() == 1 && plan.isCovering();
    for (Probe probe : plan.probes()) {
      if (!probe.isCovering()) {
        continue;
      }
      Expression.ColumnReference key =
          table.schema().getColumn(probe.getKeyColumnId()).toReference();
      Domain keys = probe.getKeys();
      Filter restricted =
          isOnlyProbe
              ? filter
              : Filter.allOf(
                  List.of(new Filter.InDomain(key, keys), filter, Filter.allOf(exclusions)));
      exclusions.add(new Filter.InDomain(key, keys.complement()));
      List<PartRead> indexReads =
          coverage.selectCoveredReads(selectIndexReads(probe.index(), restricted));
      reads.addAll(
          HashedKeys.countKeys(keys) < 0 && isOnlyProbe && !hasOtherReads
              ? indexReads
              : markLookups(indexReads, keys));
      recordProbe(probe);
    }
    return reads;
  }

  /** Returns the reads of the matching rows that the covering indexes of {@code plan} leave. */
  private List<PartRead> selectBaseReads(
      IndexPlan plan, List<PartRead> baseReads, List<Filter> exclusions) {
    List<Probe> locators = plan.probes().stream().filter(probe -> !probe.isCovering()).toList();
    if (exclusions.isEmpty()) {
      return locateHits(locators, plan.clusterFilter(), baseReads);
    }
    // It comes first, so that no membership filter is probed for the keys of the indexes.
    Filter remainder =
        locators.isEmpty()
            ? Filter.anyOf(List.of(plan.clusterFilter(), plan.unindexedFilter()))
            : Filter.ALL;
    List<PartRead> reads = new ArrayList<>(baseReads.size());
    for (PartRead read : baseReads) {
      Filter restricted = Filter.allOf(List.of(remainder, read.filter(), Filter.allOf(exclusions)));
      reads.add(new PartRead(read.part(), restricted, read.expectedRowCount(), true));
    }
    return locators.isEmpty() ? reads : locateHits(locators, plan.clusterFilter(), reads);
  }

  /** The expected rows make the first round of a LIMIT read about as many parts as it needs. */
  private List<PartRead> markLookups(List<PartRead> reads, Domain keys) {
    long limit = output.getRowLimit();
    long rowCount =
        RowCursor.FIRST_ROUND_ROWS
            / Math.clamp(
                LongMath.saturatedMultiply(2, limit),
                LookupPolicy.MIN_FIRST_ROUND_PARTS,
                LookupPolicy.MAX_FIRST_ROUND_PARTS);
    int keyCount = HashedKeys.countKeys(keys);
    List<PartRead> marked = new ArrayList<>(reads.size());
    for (PartRead read : reads) {
      marked.add(
          new PartRead(
              read.part(),
              read.filter(),
              keyCount < 0
                  ? read.expectedRowCount()
                  : Math.min(read.expectedRowCount(), keyCount * rowCount),
              true));
    }
    return marked;
  }

  /**
   * Narrows {@code baseReads} to {@code clusterFilter} and the hits of {@code probes}, unless these
   * are too many.
   */
  private List<PartRead> locateHits(
      List<Probe> probes, Filter clusterFilter, List<PartRead> baseReads) {
    IntOpenHashSet days = new IntOpenHashSet();
    baseReads.forEach(read -> days.add(read.part().day()));
    List<PartRead> indexReads = new ArrayList<>();
    for (Probe probe : probes) {
      indexReads.addAll(
          markLookups(selectIndexReads(probe.index(), probe.filter()), probe.getKeys()));
    }
    indexReads.removeIf(read -> !days.contains(read.part().day()));
    int hitLimit = LookupPolicy.computeHitLimit(PartRead.sumRows(baseReads));
    Batch hits = collectLeadingHits(probes, indexReads, hitLimit);
    hits = hits != null ? hits : collectAllHits(indexReads, hitLimit);
    if (hits == null) {
      return baseReads;
    }
    probes.forEach(this::recordProbe);
    try (MemoryReservation memory = new MemoryReservation(scanner.context().getMemory())) {
      // The filters hold each value twice, as the bounds of a range. A scan charges them once it
      // starts.
      memory.setBytes(3 * hits.estimateBytes());
      scanner.context().checkCancellation();
      return new HitLocator(table.schema(), hits).narrowReads(baseReads, clusterFilter);
    }
  }

  private void recordProbe(Probe probe) {
    scanner.context().getStatistics().addProjection(probe.index().name());
  }

  /**
   * Returns the hits that a LIMIT in time order can return, or null if the index does not tell.
   * Every hit must be a matching row for that, so the index must store the whole filter.
   */
  private @Nullable Batch collectLeadingHits(
      List<Probe> probes, List<PartRead> indexReads, int hitLimit) {
    if (!(output instanceof ScanOutput.Rows rows)
        || rows.limit() == 0
        || rows.limit() > hitLimit
        || !RowCursor.isOrderedByTime(rows, table.schema())
        || probes.size() > 1
        || !probes.getFirst().filter().equals(filter)) {
      return null;
    }
    SortKey key = rows.order().getFirst();
    int fetchedCount = (int) rows.limit() + LookupPolicy.SPARE_HIT_COUNT;
    Batch hits =
        concatenateHits(
            RowCursor.open(
                scanner,
                indexReads,
                new ScanOutput.Rows(
                    HitLocator.listColumns(table.schema()),
                    List.of(new SortKey(0, key.descending(), key.nullsFirst())),
                    fetchedCount)),
            fetchedCount);
    Vector times = requireNonNull(hits).getColumn(0);
    int count = (int) Math.min(rows.limit(), hits.rowCount());
    while (count < hits.rowCount()
        && Objects.equals(times.getValue(count), times.getValue(count - 1))) {
      count++;
    }
    return count < fetchedCount ? hits.sliceRows(0, count) : null;
  }

  /** Returns null if there are more than {@code hitLimit}. */
  private @Nullable Batch collectAllHits(List<PartRead> indexReads, int hitLimit) {
    List<ScanTask> tasks = scanner.pruner().planTasks(indexReads, _ -> 0);
    if (ScanTask.sumRows(tasks.stream().filter(task -> task.filter().equals(Filter.ALL)).toList())
        > hitLimit) {
      return null;
    }
    try (ScanStream stream =
        scanner
            .storage()
            .startScan(
                tasks,
                new ScanOutput.Rows(
                    HitLocator.listColumns(table.schema()), List.of(), hitLimit + 1L),
                scanner.context())) {
      return concatenateHits(
          () -> {
            ScanStream.Partial partial = stream.readPartial();
            return partial == null ? null : partial.batch();
          },
          hitLimit);
    }
  }

  /** Closes {@code cursor}, and returns null if it has more than {@code hitLimit} rows. */
  private @Nullable Batch concatenateHits(BatchCursor cursor, int hitLimit) {
    List<VectorBuilder> builders =
        HitLocator.listColumns(table.schema()).stream()
            .map(column -> new VectorBuilder(column.type(), 16))
            .toList();
    int hitCount = 0;
    try (cursor) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        hitCount += batch.rowCount();
        if (hitCount > hitLimit) {
          return null;
        }
        for (int i = 0; i < builders.size(); i++) {
          builders.get(i).appendVector(batch.getColumn(i));
        }
      }
    }
    return new Batch(hitCount, builders.stream().map(VectorBuilder::build).toList());
  }
}
