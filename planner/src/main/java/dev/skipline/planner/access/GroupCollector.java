package dev.skipline.planner.access;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Merges the partial aggregates of one query from scans and from the per-part cache. */
final class GroupCollector implements AutoCloseable {
  private final PartPruner pruner;
  private final QueryContext context;
  private final ResultCache cache;
  private final ScanOutput.Groups groups;
  private final PartialMerger merger;

  GroupCollector(PartPruner pruner, ResultCache cache, ScanOutput.Groups groups) {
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
    List<PartRead> uncached = context.isCacheEnabled() ? addThroughCache(reads, output) : reads;
    if (uncached.isEmpty()) {
      return;
    }
    try (ScanStream stream = pruner.startScan(uncached, output)) {
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        merger.addPartial(partial.batch());
      }
    }
  }

  /** Returns the reads that another query was computing and gave up. */
  private List<PartRead> addThroughCache(List<PartRead> reads, ScanOutput output) {
    List<ResultCache.Entry> entries = new ArrayList<>(reads.size());
    try {
      Map<Filter, ResultCache.Plan> plans = new HashMap<>();
      List<PartRead> ownedReads = new ArrayList<>();
      for (PartRead read : reads) {
        ResultCache.Plan plan =
            plans.computeIfAbsent(read.filter(), filter -> cache.createPlan(filter, output, true));
        entries.add(cache.acquireEntry(new ResultCache.Key(plan, List.of(read.part().getId()))));
        if (entries.getLast().isOwned()) {
          ownedReads.add(read);
        }
      }
      if (!ownedReads.isEmpty()) {
        computeEntries(
            ownedReads,
            entries.stream().filter(ResultCache.Entry::isOwned).map(EntryBuilder::new).toList(),
            output);
      }
    } finally {
      entries.forEach(ResultCache.Entry::abandon);
    }
    List<PartRead> uncached = new ArrayList<>();
    for (int i = 0; i < reads.size(); i++) {
      List<Batch> partials =
          entries.get(i).isOwned() ? List.of() : entries.get(i).awaitResult(context);
      if (partials == null) {
        uncached.add(reads.get(i));
      } else {
        partials.forEach(merger::addPartial);
      }
    }
    return uncached;
  }

  private void computeEntries(
      List<PartRead> reads, List<EntryBuilder> builders, ScanOutput output) {
    // Bounds what one query holds back for the cache.
    long availableBytes = 4 * cache.getMaxEntryBytes();
    try (ScanStream stream =
        pruner.storage().startScan(pruner.planTasks(reads, true), output, context)) {
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        EntryBuilder builder = builders.get(partial.resultGroup());
        builder.partials.add(partial.batch());
        builder.byteCount += partial.batch().estimateBytes();
        availableBytes -= partial.batch().estimateBytes();
        builder.complete &= availableBytes >= 0 && builder.byteCount <= cache.getMaxEntryBytes();
        if (partial.last() || !builder.complete) {
          availableBytes += builder.flushPartials();
        }
      }
    }
    builders.forEach(EntryBuilder::flushPartials);
  }

  /** Holds the partials of one part until all have arrived. */
  private final class EntryBuilder {
    final ResultCache.Entry entry;
    List<Batch> partials = new ArrayList<>();
    long byteCount;

    /** Whether {@code partials} holds everything received for the part. */
    boolean complete = true;

    EntryBuilder(ResultCache.Entry entry) {
      this.entry = entry;
    }

    /** Passes the partials to the query, and to the cache if complete. Returns the bytes freed. */
    long flushPartials() {
      if (complete && partials.size() > 1) {
        try (Aggregator aggregator = new Aggregator(groups, context.getMemory())) {
          partials.forEach(aggregator::mergePartial);
          partials = aggregator.buildPartialBatches();
        }
      }
      if (complete) {
        entry.publishResult(partials);
      }
      partials.forEach(merger::addPartial);
      long freedBytes = byteCount;
      partials = new ArrayList<>();
      byteCount = 0;
      complete = false;
      return freedBytes;
    }
  }

  List<Batch> buildFinalBatches() {
    return merger.buildFinalBatches(context::checkCancellation);
  }

  @Override
  public void close() {
    merger.close();
  }
}
