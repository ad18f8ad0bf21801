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
  static final int MAX_AWAITED_READ_RATIO = 2;

  /** The partials of so few rows need no merge on storage nodes, whatever their keys. */
  private static final long MAX_SMALL_READ_ROWS = 1 << 18;

  /** The same for a grouping whose partials have been small so far. */
  private static final long MAX_SMALL_GROUPING_ROWS = 1 << 22;

  /** An entry that is complete, or that another query computes. */
  private record ForeignEntry(CacheUnit unit, ResultCache.Entry entry) {}

  /** An owned entry whose result the shared cache has. */
  private record SharedEntry(ResultCache.Entry entry, List<Batch> partials) {}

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

  /** Returns whether the partials of {@code reads} certainly or very likely suit a broker. */
  boolean hasSmallPartials(List<PartRead> reads, ScanOutput output) {
    long rowCount = PartRead.sumRows(reads);
    return rowCount <= MAX_SMALL_READ_ROWS
        || (rowCount <= MAX_SMALL_GROUPING_ROWS
            && getPartialSize(reads, output) == ResultCache.PartialSize.SMALL);
  }

  private ResultCache.PartialSize getPartialSize(List<PartRead> reads, ScanOutput output) {
    return cache.getPartialSize(
        ResultCache.Grouping.of(scanner.table(), groups, output),
        reads.stream().mapToLong(read -> read.part().segments().size()).sum());
  }

  Read createRead(ScanOutput output) {
    return new Read(output);
  }

  /** Reads parts of one projection, in three steps. It must be closed if one of them fails. */
  final class Read implements AutoCloseable {
    private final ScanOutput output;

    /** Lookups, partial hours, and the units that no other query is going to supply. */
    private final List<PartRead> uncachedReads = new ArrayList<>();

    private final List<EntryBuilder> builders = new ArrayList<>();
    private final List<ForeignEntry> foreignEntries = new ArrayList<>();
    private final List<SharedEntry> sharedEntries = new ArrayList<>();
    private @Nullable SharedPartials shared;
    private @Nullable ScanStream stream;

    private Read(ScanOutput output) {
      this.output = output;
    }

    /** Takes what the caches have, and sends the requests for the rest. Waits for no query. */
    void startScan(List<PartRead> allReads, boolean usesCache, boolean allowsRemoteMerge) {
      List<PartRead> reads = new ArrayList<>();
      allReads.forEach(read -> (usesCache && !read.isLookup() ? reads : uncachedReads).add(read));
      if (!reads.isEmpty()) {
        acquireEntries(divideReads(reads), PartRead.sumRows(reads));
      }
      // If the owner of a foreign entry gives up, one scan reads its parts and the uncached ones.
      if (!builders.isEmpty()
          || (!uncachedReads.isEmpty()
              && foreignEntries.stream().noneMatch(foreign -> foreign.entry.isPending()))) {
        sendRequests(allowsRemoteMerge);
      }
    }

    private List<CacheUnit> divideReads(List<PartRead> reads) {
      ResultCache.PartialSize size = getPartialSize(reads, output);
      List<PartRead> reusable =
          size == ResultCache.PartialSize.LARGE
              ? reads
              : EdgeSplitter.splitReads(scanner.table(), reads, uncachedReads);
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
      SharedPartials fetched =
          SharedPartials.isWorthSharing(missingUnits)
              ? SharedPartials.fetchKeys(
                  scanner,
                  hashQueryShape(missingUnits.getFirst(), output),
                  missingUnits,
                  missingKeys)
              : null;
      shared = fetched;
      return fetched == null || !fetched.hasAnyValue()
          ? units
          : CacheUnit.divideReads(
              cache,
              scanner.table(),
              reusable,
              output,
              size,
              key -> cache.hasEntry(key) || fetched.hasValue(key));
    }

    private void acquireEntries(List<CacheUnit> units, long rowCount) {
      for (CacheUnit unit : units) {
        ResultCache.Entry entry = cache.acquireEntry(unit.key(), rowCount);
        if (entry.isOwned()) {
          // It is a builder first, so that a failure to decode abandons it.
          builders.add(new EntryBuilder(unit, entry, shared));
          List<Batch> partials = shared == null ? null : shared.findPartials(unit);
          if (partials != null) {
            sharedEntries.add(new SharedEntry(builders.removeLast().entry, partials));
          }
        } else if (entry.hasLargerOwner(MAX_AWAITED_READ_RATIO * rowCount)) {
          // Nodes serve a much larger scan last, and under overload not at all.
          uncachedReads.addAll(unit.reads());
        } else {
          foreignEntries.add(new ForeignEntry(unit, entry));
        }
      }
    }

    private void sendRequests(boolean allowsRemoteMerge) {
      List<PartRead> reads = new ArrayList<>();
      IntArrayList resultGroups = new IntArrayList();
      for (int index = 0; index < builders.size(); index++) {
        for (PartRead read : builders.get(index).unit.reads()) {
          reads.add(read);
          resultGroups.add(index);
        }
      }
      reads.addAll(uncachedReads);
      uncachedReads.forEach(_ -> resultGroups.add(builders.size()));
      uncachedReads.clear();
      stream =
          scanner
              .storage()
              .startScan(scanner.pruner().planTasks(reads, resultGroups::getInt), output, context);
      if (allowsRemoteMerge) {
        receiver.allowRemoteMerge(stream);
      }
      stream.sendRequests();
    }

    /** Receives the results of the scan. It then owns no entry. */
    void finishScan() {
      for (SharedEntry fetched : sharedEntries) {
        fetched.entry.publishResult(fetched.partials, context);
        fetched.partials.forEach(consumer);
      }
      if (stream != null && !receiver.hasStopped()) {
        ScanStream started = stream;
        stream = null;
        receivePartials(started);
      }
      close();
    }

    private void receivePartials(ScanStream started) {
      boolean receivedAll =
          receiver.drainStream(
              started,
              partial -> {
                if (partial.resultGroup() < builders.size()) {
                  builders.get(partial.resultGroup()).addPartial(partial);
                } else {
                  consumer.accept(partial.batch());
                }
              });
      if (builders.isEmpty()) {
        return;
      }
      largestPartialBytes = receivedAll ? largestPartialBytes : Long.MAX_VALUE;
      for (EntryBuilder builder : builders) {
        builder.complete &= receivedAll;
        builder.flushPartials();
      }
      if (!receiver.hasStopped()) {
        cache.recordPartialBytes(
            ResultCache.Grouping.of(scanner.table(), groups, output), largestPartialBytes);
        if (shared != null) {
          shared.storeOffers();
        }
      }
    }

    /** Waits for the entries of other queries, and scans whatever is left. */
    void readRemainder() {
      for (ForeignEntry foreign : foreignEntries) {
        if (receiver.hasStopped()) {
          return;
        }
        List<Batch> partials = foreign.entry.awaitResult(context);
        if (partials == null) {
          uncachedReads.addAll(foreign.unit.reads());
        } else {
          partials.forEach(consumer);
        }
      }
      if (!uncachedReads.isEmpty() && !receiver.hasStopped()) {
        sendRequests(true);
        finishScan();
      }
    }

    @Override
    public void close() {
      if (stream != null) {
        stream.close();
        stream = null;
      }
      builders.forEach(builder -> builder.entry.abandon(context));
      builders.clear();
      sharedEntries.forEach(fetched -> fetched.entry.abandon(context));
      sharedEntries.clear();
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

  /** Holds the partials of one cache unit until all have arrived. */
  private final class EntryBuilder {
    final CacheUnit unit;
    final ResultCache.Entry entry;
    final @Nullable SharedPartials shared;
    long receivedBytes;
    List<Batch> partials = new ArrayList<>();
    long byteCount;

    /** Whether {@code partials} holds everything received for the unit. */
    boolean complete = true;

    EntryBuilder(CacheUnit unit, ResultCache.Entry entry, @Nullable SharedPartials shared) {
      this.shared = shared;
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
