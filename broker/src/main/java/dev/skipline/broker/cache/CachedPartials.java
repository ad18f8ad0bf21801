package dev.skipline.broker.cache;

import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.Filters;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.database.QueryContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the partial aggregates of one query from the broker's cache and the shared cache, and
 * computes the entries that they lack.
 */
final class CachedPartials {
  /** A read waits for the entries of another that has at most so many times its rows. */
  private static final int MAX_AWAITED_READ_RATIO = 2;

  private final PartScanner scanner;
  private final QueryContext context;
  private final ResultCache cache;
  private final ScanOutput.Groups groups;
  private final PartialReceiver receiver;
  private final Consumer<Batch> consumer;

  /** Bounds what the query holds back for the cache. */
  private long cacheableBytes;

  private long largestPartialBytes;

  /** {@code consumer} gets the partial batches, in the layout of {@code groups}. */
  CachedPartials(
      PartScanner scanner,
      ResultCache cache,
      ScanOutput.Groups groups,
      PartialReceiver receiver,
      Consumer<Batch> consumer) {
    this.scanner = scanner;
    this.context = scanner.context();
    this.cache = cache;
    this.groups = groups;
    this.receiver = receiver;
    this.consumer = consumer;
    cacheableBytes = 4 * cache.getMaxEntryBytes();
  }

  /**
   * Returns the reads still to scan: lookups, partial hours, and those that another query gave up
   * computing.
   */
  List<PartRead> readThroughCache(List<PartRead> allReads, ScanOutput output) {
    List<PartRead> uncached = new ArrayList<>();
    List<PartRead> reads = new ArrayList<>();
    allReads.forEach(read -> (read.isLookup() ? uncached : reads).add(read));
    if (reads.isEmpty()) {
      return uncached;
    }
    ResultCache.PartialSize size =
        cache.getPartialSize(
            ResultCache.Grouping.of(scanner.table(), groups, output),
            reads.stream().mapToLong(read -> read.part().segments().size()).sum());
    List<PartRead> reusable =
        size == ResultCache.PartialSize.LARGE
            ? reads
            : EdgeSplitter.splitReads(scanner.table(), reads, uncached);
    Set<ResultCache.Key> missingKeys = new LinkedHashSet<>();
    Predicate<ResultCache.Key> isLocal =
        key -> {
          boolean isCached = cache.hasEntry(key);
          if (!isCached) {
            missingKeys.add(key);
          }
          return isCached;
        };
    List<CacheUnit> units =
        CacheUnit.divideReads(cache, scanner.table(), reusable, output, size, isLocal);
    List<CacheUnit> missingUnits =
        units.stream().filter(unit -> !isLocal.test(unit.key())).toList();
    // Another broker may have divided the same parts otherwise, so all candidates are looked up.
    SharedPartials shared =
        SharedPartials.isWorthSharing(missingUnits)
            ? SharedPartials.fetchKeys(
                scanner, hashQueryShape(missingUnits.getFirst(), output), missingUnits, missingKeys)
            : null;
    if (shared != null && shared.hasAnyValue()) {
      units =
          CacheUnit.divideReads(
              cache,
              scanner.table(),
              reusable,
              output,
              size,
              key -> cache.hasEntry(key) || shared.hasValue(key));
    }
    long rowCount = PartRead.sumRows(reads);
    List<ResultCache.Entry> entries = new ArrayList<>(units.size());
    try {
      List<EntryBuilder> builders = new ArrayList<>();
      for (CacheUnit unit : units) {
        entries.add(cache.acquireEntry(unit.key(), rowCount));
        if (entries.getLast().isOwned()) {
          builders.add(new EntryBuilder(unit, entries.getLast()));
        }
      }
      if (!builders.isEmpty()) {
        fillEntries(builders, shared, uncached, output);
      }
    } finally {
      entries.forEach(entry -> entry.abandon(context));
    }
    for (int i = 0; i < units.size() && !receiver.hasStopped(); i++) {
      ResultCache.Entry entry = entries.get(i);
      // Nodes serve a much larger scan last, and under overload not at all.
      if (entry.hasLargerOwner(MAX_AWAITED_READ_RATIO * rowCount)) {
        uncached.addAll(units.get(i).reads());
        continue;
      }
      List<Batch> partials = entry.isOwned() ? List.of() : entry.awaitResult(context);
      if (partials == null) {
        uncached.addAll(units.get(i).reads());
      } else {
        partials.forEach(consumer);
      }
    }
    return uncached;
  }

  /**
   * Takes the entries that another broker has shared, and computes and shares the others. If that
   * takes a scan, it also scans and clears {@code partialHourReads}.
   */
  private void fillEntries(
      List<EntryBuilder> builders,
      @Nullable SharedPartials shared,
      List<PartRead> partialHourReads,
      ScanOutput output) {
    List<EntryBuilder> missing = new ArrayList<>();
    for (EntryBuilder builder : builders) {
      List<Batch> partials = shared == null ? null : shared.findPartials(builder.unit);
      if (partials == null) {
        builder.shared = shared;
        missing.add(builder);
      } else {
        builder.entry.publishResult(partials, context);
        partials.forEach(consumer);
      }
    }
    if (!missing.isEmpty()) {
      computeEntries(missing, partialHourReads, output);
      partialHourReads.clear();
      if (receiver.hasStopped()) {
        return;
      }
      cache.recordPartialBytes(
          ResultCache.Grouping.of(scanner.table(), groups, output), largestPartialBytes);
    }
    if (shared != null) {
      shared.storeOffers();
    }
  }

  /** Returns a hash that is the same for all windows of a query. */
  private int hashQueryShape(CacheUnit unit, ScanOutput output) {
    Integer timeColumnId = scanner.table().schema().timeColumnId();
    Filter filter =
        output.readsStoredStates()
            ? Filter.ALL
            : Filters.replaceLeaves(
                unit.reads().getFirst().filter(),
                leaf ->
                    leaf instanceof Filter.InDomain domain
                            && Objects.equals(domain.column().column(), timeColumnId)
                        ? Filter.ALL
                        : leaf);
    return cache.createPartialPlan(filter, output).digest().asInt();
  }

  private void computeEntries(
      List<EntryBuilder> builders, List<PartRead> partialHourReads, ScanOutput output) {
    List<PartRead> reads = new ArrayList<>();
    IntArrayList resultGroups = new IntArrayList();
    for (int i = 0; i < builders.size(); i++) {
      for (PartRead read : builders.get(i).unit.reads()) {
        reads.add(read);
        resultGroups.add(i);
      }
    }
    reads.addAll(partialHourReads);
    partialHourReads.forEach(_ -> resultGroups.add(builders.size()));
    boolean receivedAll =
        receiver.drainStream(
            scanner
                .storage()
                .startScan(
                    scanner.pruner().planTasks(reads, resultGroups::getInt), output, context),
            partial -> {
              if (partial.resultGroup() < builders.size()) {
                builders.get(partial.resultGroup()).addPartial(partial);
              } else {
                consumer.accept(partial.batch());
              }
            });
    largestPartialBytes = receivedAll ? largestPartialBytes : Long.MAX_VALUE;
    for (EntryBuilder builder : builders) {
      builder.complete &= receivedAll;
      builder.flushPartials();
    }
  }

  /** Holds the partials of one cache unit until all have arrived. */
  private final class EntryBuilder {
    final CacheUnit unit;
    final ResultCache.Entry entry;
    @Nullable SharedPartials shared;
    long receivedBytes;
    List<Batch> partials = new ArrayList<>();
    long byteCount;

    /** Whether {@code partials} holds everything received for the unit. */
    boolean complete = true;

    EntryBuilder(CacheUnit unit, ResultCache.Entry entry) {
      this.unit = unit;
      this.entry = entry;
    }

    void addPartial(ScanStream.Partial partial) {
      partials.add(partial.batch());
      long partialBytes = partial.batch().estimateBytes();
      byteCount += partialBytes;
      receivedBytes += partialBytes;
      cacheableBytes -= partialBytes;
      largestPartialBytes = Math.max(largestPartialBytes, partialBytes);
      if (complete && (cacheableBytes < 0 || byteCount > cache.getMaxEntryBytes())) {
        // Partials of different nodes mostly repeat the same groups; if not, the result is too
        // large.
        long unmergedBytes = byteCount;
        mergePartials();
        complete = 2 * byteCount <= unmergedBytes;
      }
      if (partial.last() || !complete) {
        flushPartials();
      }
    }

    private void mergePartials() {
      if (partials.size() > 1) {
        try (PartialMerger unitMerger = new PartialMerger(groups, context.getMemory())) {
          partials.forEach(unitMerger::addPartial);
          partials = new ArrayList<>(unitMerger.buildPartialBatches());
        }
        long mergedBytes = Batch.sumBytes(partials);
        cacheableBytes += byteCount - mergedBytes;
        byteCount = mergedBytes;
      }
    }

    /** Passes the partials to the query, and to the cache if they are complete. */
    void flushPartials() {
      if (complete) {
        mergePartials();
        entry.publishResult(partials, context);
        if (shared != null) {
          shared.offerPartials(unit, partials, receivedBytes);
        }
      }
      partials.forEach(consumer);
      cacheableBytes += byteCount;
      partials = new ArrayList<>();
      byteCount = 0;
      complete = false;
    }
  }
}
