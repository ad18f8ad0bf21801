package dev.skipline.planner.access;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges the partial aggregates of one query from scans and from the per-part cache. */
final class GroupCollector implements AutoCloseable {
  private final PartPruner pruner;
  private final QueryContext context;
  private final ResultCache cache;
  private final ScanOutput.Groups groups;
  private final PartialMerger merger;

  /**
   * The one stream that may leave partials on storage nodes; it stays open until they are merged.
   */
  private @Nullable ScanStream remoteStream;

  /** Bounds what the query holds back for the cache. */
  private long cacheableBytes;

  GroupCollector(PartPruner pruner, ResultCache cache, ScanOutput.Groups groups) {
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
        SynopsisAggregates.answerReads(pruner, reads, output, merger::addPartial);
    List<PartRead> uncached =
        context.isCacheEnabled() ? addThroughCache(unanswered, output) : unanswered;
    if (!uncached.isEmpty()) {
      drainStream(
          pruner.startScan(uncached, output), partial -> merger.addPartial(partial.batch()));
    }
  }

  /** Returns whether {@code consumer} received all partials, with none left on storage nodes. */
  private boolean drainStream(ScanStream stream, Consumer<ScanStream.Partial> consumer) {
    boolean remote = false;
    try {
      if (remoteStream == null) {
        stream.allowRemoteMerge();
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

  /** Returns the reads that another query was computing and gave up. */
  private List<PartRead> addThroughCache(List<PartRead> reads, ScanOutput output) {
    List<ResultCache.Entry> entries = new ArrayList<>(reads.size());
    try {
      Map<Filter, ResultCache.Plan> plans = new HashMap<>();
      List<PartRead> ownedReads = new ArrayList<>();
      for (PartRead read : reads) {
        ResultCache.Plan plan =
            plans.computeIfAbsent(read.filter(), filter -> cache.createPartialPlan(filter, output));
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
    boolean receivedAll =
        drainStream(
            pruner.storage().startScan(pruner.planTasks(reads, true), output, context),
            partial -> builders.get(partial.resultGroup()).addPartial(partial));
    for (EntryBuilder builder : builders) {
      builder.complete &= receivedAll;
      builder.flushPartials();
    }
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

    void addPartial(ScanStream.Partial partial) {
      partials.add(partial.batch());
      byteCount += partial.batch().estimateBytes();
      cacheableBytes -= partial.batch().estimateBytes();
      complete &= cacheableBytes >= 0 && byteCount <= cache.getMaxEntryBytes();
      if (partial.last() || !complete) {
        flushPartials();
      }
    }

    /** Passes the partials to the query, and to the cache if they are complete. */
    void flushPartials() {
      if (complete && partials.size() > 1) {
        try (PartialMerger partMerger = new PartialMerger(groups, context.getMemory())) {
          partials.forEach(partMerger::addPartial);
          partials = partMerger.buildPartialBatches();
        }
      }
      if (complete) {
        entry.publishResult(partials);
      }
      partials.forEach(merger::addPartial);
      cacheableBytes += byteCount;
      partials = new ArrayList<>();
      byteCount = 0;
      complete = false;
    }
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
