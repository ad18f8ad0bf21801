package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanStream;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks partials in which every node repeats the same groups or hash buckets. For each
 * <i>bundle</i> of held partials of one result group, one of their nodes fetches and merges the
 * others. Unlike {@link DistributedMerge}, this takes one fetch per partial, and its results can be
 * cached.
 */
final class PartialCombiner implements Dispatcher.Protocol<PartialCombiner.Bundle> {
  /** Balances the bytes that one node receives against those that the broker does. */
  private static final int BUNDLE_SOURCE_COUNT = 12;

  private static final long MIN_BUNDLE_BYTES = 2 << 20;
  private static final long MAX_BUNDLE_BYTES = 64 << 20;

  /** A larger combined partial shows that the groups are too many for a broker. */
  private static final long MAX_COMBINED_BYTES = 16 << 20;

  private static final long MAX_TOTAL_BYTES = 256 << 20;
  private static final int MIN_REDUCTION = 4;

  static final class Bundle {
    private final int resultGroup;
    private final List<ReadProtocol.Source> sources = new ArrayList<>();
    private final List<Integer> nodeIds = new ArrayList<>();
    private long inputBytes;

    /** The size of the largest input, until the size of the output is known. */
    private long outputBytes;

    private List<Batch> output = List.of();

    private Bundle(int resultGroup) {
      this.resultGroup = resultGroup;
    }

    private boolean isFull() {
      return inputBytes
          >= Math.clamp(BUNDLE_SOURCE_COUNT * outputBytes, MIN_BUNDLE_BYTES, MAX_BUNDLE_BYTES);
    }
  }

  private final Router router;
  private final ScanOutput layout;
  private final Collection<RemoteResult> results;
  private final List<Bundle> bundles;
  private final long maxOutputBytes;

  PartialCombiner(Router router, ScanOutput layout, Collection<RemoteResult> results) {
    this.router = router;
    this.layout = layout;
    this.results = results;
    Map<Integer, List<Bundle>> bundlesByGroup = new TreeMap<>();
    // Bundling neighbours limits each node to few peers, whose connections it then reuses.
    results.stream()
        .sorted(Comparator.comparingInt(result -> result.node().id))
        .forEach(result -> addResult(result, bundlesByGroup));
    bundles = bundlesByGroup.values().stream().flatMap(List::stream).toList();
    maxOutputBytes =
        Math.clamp(
            bundles.stream().mapToLong(bundle -> bundle.inputBytes).sum() / MIN_REDUCTION,
            MergePolicy.MAX_LOCAL_MERGE_BYTES,
            MAX_TOTAL_BYTES);
  }

  private static void addResult(RemoteResult result, Map<Integer, List<Bundle>> bundlesByGroup) {
    int[] resultGroups = ScanTask.listResultGroups(result.tasks());
    for (int index = 0; index < resultGroups.length; index++) {
      List<Bundle> bundles =
          bundlesByGroup.computeIfAbsent(resultGroups[index], _ -> new ArrayList<>());
      if (bundles.isEmpty() || bundles.getLast().isFull()) {
        bundles.add(new Bundle(resultGroups[index]));
      }
      Bundle bundle = bundles.getLast();
      long byteCount = result.held().partialBytes()[index];
      bundle.sources.add(result.toSource(index));
      bundle.nodeIds.add(result.node().id);
      bundle.inputBytes += byteCount;
      bundle.outputBytes = Math.max(bundle.outputBytes, byteCount);
    }
  }

  /**
   * Returns partials that replace all the held ones. Returns null if they would be too large or a
   * held one is lost; the held results stay as they were.
   */
  @Nullable List<ScanStream.Partial> combinePartials(QueryContext context) {
    if (isOutputTooLarge()) {
      return null;
    }
    try (Dispatcher<Bundle> dispatcher =
            new Dispatcher<>(router, this, Integer.MAX_VALUE, context);
        MemoryReservation memory = new MemoryReservation(context.getMemory())) {
      dispatcher.addTasks(bundles);
      for (var reply = dispatcher.awaitReply(); reply != null; reply = dispatcher.awaitReply()) {
        if (!(reply.body() instanceof ReadProtocol.Scanned combined)) {
          if (reply.body() instanceof ReadProtocol.Held held) {
            router.discardResult(reply.node().address, held.resultId());
          }
          return null;
        }
        Bundle bundle = reply.tasks().getFirst();
        bundle.output = combined.result().partials().getFirst();
        memory.addBytes(Batch.sumBytes(bundle.output));
      }
    } catch (SqlException failure) {
      // A distributed merge can use any node, and needs less of the broker's memory.
      if (failure.getState() == SqlState.CLUSTER_UNAVAILABLE
          || failure.getState() == SqlState.INSUFFICIENT_RESOURCES
          || failure.getState() == SqlState.OUT_OF_MEMORY) {
        return null;
      }
      throw failure;
    }
    Deque<ScanStream.Partial> partials = new ArrayDeque<>();
    for (Bundle bundle : bundles.reversed()) {
      context
          .getStatistics()
          .addCount(QueryStatistics.Counter.COMBINED_PARTIALS, bundle.sources.size());
      for (Batch batch : bundle.output) {
        partials.addFirst(
            new ScanStream.Partial(
                bundle.resultGroup,
                batch,
                partials.isEmpty() || partials.getFirst().resultGroup() != bundle.resultGroup));
      }
    }
    return List.copyOf(partials);
  }

  private boolean isOutputTooLarge() {
    LongSummaryStatistics sizes =
        bundles.stream().mapToLong(bundle -> bundle.outputBytes).summaryStatistics();
    if (sizes.getMax() > MAX_COMBINED_BYTES) {
      recordWideGrouping();
      return true;
    }
    return sizes.getSum() > maxOutputBytes;
  }

  @Override
  public void checkInputs() {
    for (RemoteResult result : results) {
      if (result.isLost(router)) {
        throw result.createLossError();
      }
    }
  }

  /** Accepting a reference ends the attempt. */
  @Override
  public boolean acceptsReference(List<Bundle> tasks, ReadProtocol.Held held) {
    Bundle bundle = tasks.getFirst();
    bundle.outputBytes = held.sumBytes();
    boolean isTooLarge = isOutputTooLarge();
    if (isTooLarge && 2 * bundle.outputBytes > bundle.inputBytes) {
      recordWideGrouping();
    }
    return isTooLarge;
  }

  private void recordWideGrouping() {
    if (layout instanceof ScanOutput.Groups groups) {
      router.recordWideGrouping(groups);
    }
  }

  /** The candidate nodes stand in for the replicas of a file. */
  @Override
  public StoredFile getFile(Bundle bundle, UnaryOperator<Part> locator) {
    return new StoredFile(
        new FileId(0, bundle.resultGroup),
        0,
        0,
        DistributedMerge.selectCandidates(
            bundle.nodeIds, bundle.sources.getFirst().resultId().hashCode()));
  }

  @Override
  public long getRowCount(Bundle bundle) {
    return ScanTask.ROWS_PER_PARTIAL_BYTE * bundle.inputBytes;
  }

  @Override
  public boolean combinesTasks() {
    return false;
  }

  @Override
  public CompletableFuture<ReadProtocol.Reply> sendRequest(
      NodeAddress address, List<Bundle> tasks) {
    return router
        .getClient()
        .call(
            address,
            ReadProtocol.COMBINE,
            new ReadProtocol.CombineRequest(layout, tasks.getFirst().sources),
            Dispatcher.REQUEST_TIMEOUT);
  }
}
