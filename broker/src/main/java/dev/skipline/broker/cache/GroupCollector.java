package dev.skipline.broker.cache;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.RemotePartials;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.database.QueryContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the partial aggregates of one query from scans and from the cache. */
public final class GroupCollector implements AutoCloseable {
  private final PartScanner scanner;
  private final QueryContext context;
  private final ScanOutput.Groups groups;
  private final PartialMerger merger;
  private final PartialReceiver receiver;
  private final CachedPartials cachedPartials;
  private final boolean requiresOneTable;
  private final List<CachedPartials.Read> startedReads = new ArrayList<>();

  /** With {@code requiresOneTable}, it stops once the groups outgrow a hash table. */
  public GroupCollector(
      PartScanner scanner, ResultCache cache, ScanOutput.Groups groups, boolean requiresOneTable) {
    this.requiresOneTable = requiresOneTable;
    this.scanner = scanner;
    this.context = scanner.context();
    this.groups = groups;
    merger = new PartialMerger(groups, context.getMemory());
    receiver = new PartialReceiver(groups, this::hasOutgrownTable);
    cachedPartials = new CachedPartials(scanner, cache, groups, receiver, merger::addPartial);
  }

  /**
   * Like {@link #addReads}, which must follow. If the partials are known to be small, it only
   * starts their scan, which then shares its round trip with the next one.
   */
  public void addRollupReads(List<PartRead> reads, ScanOutput output) {
    boolean isSmall = cachedPartials.hasSmallPartials(reads, output);
    startRead(reads, output, !isSmall);
    if (!isSmall) {
      finishReads();
    }
  }

  /**
   * Adds the rows of {@code reads}; {@code output} yields partial batches of the query's layout.
   */
  public void addReads(List<PartRead> reads, ScanOutput output) {
    startRead(reads, output, true);
    finishReads();
  }

  /** Only one running scan at a time may have {@code allowsRemoteMerge}. */
  private void startRead(List<PartRead> reads, ScanOutput output, boolean allowsRemoteMerge) {
    if (hasTooManyGroups()) {
      return;
    }
    List<PartRead> unanswered =
        SynopsisAggregates.answerReads(scanner, reads, output, merger::addPartial);
    CachedPartials.Read read = cachedPartials.createRead(output);
    startedReads.add(read);
    read.startScan(
        unanswered,
        context.isCacheEnabled()
            && (output.isTruncated()
                || !scanner.expectsRemoteMerge(groups, PartRead.sumRows(unanswered))),
        allowsRemoteMerge);
  }

  private void finishReads() {
    // No read waits for the entries of other queries while another still owns some.
    startedReads.forEach(CachedPartials.Read::finishScan);
    startedReads.forEach(CachedPartials.Read::readRemainder);
    startedReads.clear();
  }

  private boolean hasOutgrownTable() {
    return requiresOneTable && (receiver.hasRemoteStream() || merger.isPartitioned());
  }

  /** Whether it has stopped, which needs {@code requiresOneTable}. It then has no result. */
  public boolean hasTooManyGroups() {
    return receiver.hasStopped();
  }

  /** Returns partials with unique keys, given {@code requiresOneTable}. */
  public List<Batch> buildMergedPartials() {
    checkState(!hasTooManyGroups(), "the partials are incomplete");
    return merger.buildPartialBatches();
  }

  /**
   * Returns null if no partials stayed on storage nodes. Otherwise the caller owns all partials.
   */
  public @Nullable RemotePartials takeRemotePartials(GroupQuery query) {
    if (!receiver.hasRemoteStream()) {
      return null;
    }
    List<Batch> brokerPartials = merger.buildPartialBatches();
    merger.close();
    return new RemotePartials(
        receiver.takeRemoteStream(), query, brokerPartials, context.getMemory());
  }

  /** Requires that no partials stayed on storage nodes. */
  public List<Batch> buildFinalBatches(GroupQuery query) {
    return query.buildFinalBatches(merger, context);
  }

  /** Like {@link #buildFinalBatches}, as a stream; null if the groups fit {@code maxBytes}. */
  public @Nullable BatchCursor openLargeResult(GroupQuery query, long maxBytes) {
    return merger.openLargeResult(query.selection(), maxBytes);
  }

  @Override
  public void close() {
    startedReads.forEach(CachedPartials.Read::close);
    receiver.close();
    merger.close();
  }
}
