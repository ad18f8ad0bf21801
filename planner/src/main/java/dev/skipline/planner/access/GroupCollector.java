package dev.skipline.planner.access;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges the partial aggregates of one query from scans and from the cache. */
final class GroupCollector implements AutoCloseable {
  private final PartPruner pruner;
  private final QueryContext context;
  private final ResultCache cache;
  private final ScanOutput.Groups groups;
  private final PartialMerger merger;
  private final boolean requiresOneTable;

  /**
   * The one stream that may leave partials on storage nodes; it stays open until they are merged.
   */
  private @Nullable ScanStream remoteStream;

  /** Bounds what the query holds back for the cache. */
  private long cacheableBytes;

  private long largestPartialBytes;

  /**
   * With {@code requiresOneTable}, it throws TOO_MANY_GROUPS once the groups outgrow a hash table.
   */
  GroupCollector(
      PartPruner pruner, ResultCache cache, ScanOutput.Groups groups, boolean requiresOneTable) {
    this.requiresOneTable = requiresOneTable;
    cacheableBytes = 4 * cache.getMaxEntryBytes();
    this.pruner = pruner;
    this.context = pruner.context();
    this.cache = cache;
    this.groups = groups;
    merger = new PartialMerger(groups, context.getMemory());
  }

  /**
   * Adds the rows of {@code reads}; {@code output} yields partial batches of the query's layout.
   */
  void addReads(List<PartRead> reads, ScanOutput output) {
    List<PartRead> unanswered =
        SynopsisAggregates.answerReads(pruner, reads, output, this::mergePartial);
    List<PartRead> uncached =
        context.isCacheEnabled()
                && (output instanceof ScanOutput.LeadingGroups
                    || !pruner.storage().expectsRemoteMerge(groups, PartRead.sumRows(unanswered)))
            ? addThroughCache(unanswered, output)
            : unanswered;
    if (!uncached.isEmpty()) {
      drainStream(pruner.startScan(uncached, output), partial -> mergePartial(partial.batch()));
    }
  }

  private void mergePartial(Batch partial) {
    merger.addPartial(partial);
    checkGroupCount();
  }

  private void checkGroupCount() {
    if (requiresOneTable && (remoteStream != null || merger.isPartitioned())) {
      throw new SqlException(SqlState.TOO_MANY_GROUPS, "groups need a partitioned merge");
    }
  }

  /** Returns whether {@code consumer} received all partials, with none left on storage nodes. */
  private boolean drainStream(ScanStream stream, Consumer<ScanStream.Partial> consumer) {
    boolean remote = false;
    try {
      if (remoteStream == null) {
        stream.allowRemoteMerge(groups);
      }
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        consumer.accept(partial);
      }
      remote = stream.hasRemotePartials();
      return !remote;
    } finally {
      if (remote) {
        remoteStream = stream;
      } else {
        stream.close();
      }
    }
  }

  /**
   * Returns the reads still to scan: partial hours, and those that another query gave up computing.
   */
  private List<PartRead> addThroughCache(List<PartRead> reads, ScanOutput output) {
    List<PartRead> uncached = new ArrayList<>();
    ResultCache.PartialSize size =
        cache.getPartialSize(
            ResultCache.Grouping.of(groups, output),
            reads.stream().mapToLong(read -> read.part().segments().size()).sum());
    List<CacheUnit> units =
        CacheUnit.divideReads(
            cache,
            pruner.table(),
            size == ResultCache.PartialSize.LARGE
                ? reads
                : EdgeSplitter.splitReads(pruner.table(), reads, uncached),
            output,
            size);
    List<ResultCache.Entry> entries = new ArrayList<>(units.size());
    try {
      List<EntryBuilder> builders = new ArrayList<>();
      for (CacheUnit unit : units) {
        entries.add(cache.acquireEntry(unit.key()));
        if (entries.getLast().isOwned()) {
          builders.add(new EntryBuilder(unit, entries.getLast()));
        }
      }
      if (!builders.isEmpty()) {
        fillEntries(builders, uncached, output);
      }
    } finally {
      entries.forEach(ResultCache.Entry::abandon);
    }
    for (int i = 0; i < units.size(); i++) {
      List<Batch> partials =
          entries.get(i).isOwned() ? List.of() : entries.get(i).awaitResult(context);
      if (partials == null) {
        uncached.addAll(units.get(i).reads());
      } else {
        partials.forEach(this::mergePartial);
      }
    }
    return uncached;
  }

  /**
   * Takes the entries that another broker has shared, and computes and shares the others. If that
   * takes a scan, it also scans and clears {@code fringes}.
   */
  private void fillEntries(List<EntryBuilder> builders, List<PartRead> fringes, ScanOutput output) {
    SharedPartials shared =
        SharedPartials.fetchUnits(
            pruner,
            hashQueryShape(builders.getFirst().unit, output),
            builders.stream().map(builder -> builder.unit).toList(),
            context);
    List<EntryBuilder> missing = new ArrayList<>();
    for (EntryBuilder builder : builders) {
      List<Batch> partials = shared == null ? null : shared.findPartials(builder.unit);
      if (partials == null) {
        builder.shared = shared;
        missing.add(builder);
      } else {
        builder.entry.publishResult(partials);
        partials.forEach(this::mergePartial);
      }
    }
    if (!missing.isEmpty()) {
      computeEntries(missing, fringes, output);
      fringes.clear();
      cache.recordPartialBytes(ResultCache.Grouping.of(groups, output), largestPartialBytes);
    }
    if (shared != null) {
      shared.storeOffers();
    }
  }

  /** Returns a hash that is the same for all windows of a query. */
  private int hashQueryShape(CacheUnit unit, ScanOutput output) {
    Integer timeColumnId = pruner.table().schema().timeColumnId();
    Filter filter =
        output instanceof ScanOutput.MergedGroups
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
      List<EntryBuilder> builders, List<PartRead> fringes, ScanOutput output) {
    List<PartRead> reads = new ArrayList<>();
    IntArrayList resultGroups = new IntArrayList();
    for (int i = 0; i < builders.size(); i++) {
      for (PartRead read : builders.get(i).unit.reads()) {
        reads.add(read);
        resultGroups.add(i);
      }
    }
    reads.addAll(fringes);
    fringes.forEach(_ -> resultGroups.add(builders.size()));
    boolean receivedAll =
        drainStream(
            pruner
                .storage()
                .startScan(pruner.planTasks(reads, resultGroups::getInt), output, context),
            partial -> {
              if (partial.resultGroup() < builders.size()) {
                builders.get(partial.resultGroup()).addPartial(partial);
              } else {
                mergePartial(partial.batch());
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
        entry.publishResult(partials);
        if (shared != null) {
          shared.offerPartials(unit, partials, receivedBytes);
        }
      }
      partials.forEach(GroupCollector.this::mergePartial);
      cacheableBytes += byteCount;
      partials = new ArrayList<>();
      byteCount = 0;
      complete = false;
    }
  }

  /** Returns partials with unique keys, given {@code requiresOneTable}. */
  List<Batch> buildMergedPartials() {
    checkGroupCount();
    return merger.buildPartialBatches();
  }

  List<Batch> buildFinalBatches(GroupQuery query) {
    return remoteStream == null
        ? query.buildFinalBatches(merger, context)
        : remoteStream.mergeRemotely(query, merger.buildPartialBatches());
  }

  @Override
  public void close() {
    if (remoteStream != null) {
      remoteStream.close();
    }
    merger.close();
  }
}
