package dev.skipline.broker.scan;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.TaskScheduler;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.InputReader;
import dev.skipline.worker.read.ReadProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tree exchange. It shrinks partials in which every node repeats the same groups or hash
 * buckets: for each <i>bundle</i> of held partials of one result group, one of their nodes pulls
 * and merges the others. Unlike a hash exchange, this takes one pull per partial, and its results
 * can be cached.
 */
final class CombineTree implements TaskScheduler.Work {
  /** Balances the bytes that one node receives against those that the broker does. */
  private static final int BUNDLE_SOURCE_COUNT = 12;

  private static final long MIN_BUNDLE_BYTES = 2 << 20;
  private static final long MAX_BUNDLE_BYTES = 64 << 20;

  /** A larger combined partial shows that the groups are too many for a broker. */
  private static final long MAX_COMBINED_BYTES = 16 << 20;

  private static final long MAX_TOTAL_BYTES = 256 << 20;
  private static final int MIN_REDUCTION = 4;

  private static final class Bundle {
    private final int resultGroup;
    private final List<ExchangeProtocol.Source> sources = new ArrayList<>();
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
  private final QueryContext context;
  private final MemoryReservation memory;
  private final ScanOutput layout;
  private final List<RemoteResult> results;
  private final List<Bundle> bundles;
  private final long maxOutputBytes;
  private boolean hasTooManyGroups;

  CombineTree(Router router, ScanOutput layout, List<RemoteResult> results, QueryContext context) {
    this.router = router;
    this.context = context;
    memory = new MemoryReservation(context.getMemory());
    this.layout = MergeLayouts.omitLookupTables(layout);
    this.results = results;
    Map<Integer, List<Bundle>> bundlesByGroup = new TreeMap<>();
    // Bundling neighbours limits each node to few peers, whose connections it then reuses.
    results.stream()
        .sorted(Comparator.comparingInt(result -> result.node().getId()))
        .forEach(result -> addResult(result, bundlesByGroup));
    bundles = bundlesByGroup.values().stream().flatMap(List::stream).toList();
    maxOutputBytes =
        Math.clamp(
            bundles.stream().mapToLong(bundle -> bundle.inputBytes).sum() / MIN_REDUCTION,
            PartialPlacement.MAX_LOCAL_MERGE_BYTES,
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
      bundle.sources.add(result.toSource(PageRange.ofBuckets(index, index + 1)));
      bundle.nodeIds.add(result.node().getId());
      bundle.inputBytes += byteCount;
      bundle.outputBytes = Math.max(bundle.outputBytes, byteCount);
    }
  }

  /**
   * Returns partials that replace all the held ones. Returns null if they would be too large or a
   * held one is lost; the held results stay as they were.
   */
  @Nullable List<ScanStream.Partial> combinePartials() {
    if (isOutputTooLarge()) {
      return null;
    }
    List<Integer> tasks = IntStream.range(0, bundles.size()).boxed().toList();
    try (memory;
        TaskScheduler scheduler =
            new TaskScheduler(router, context, this, tasks, results, new HashSet<>())) {
      if (!scheduler.runTasks()) {
        return null;
      }
    } catch (SqlException failure) {
      // A hash exchange needs less of the broker's memory, and repeats lost scans.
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
      hasTooManyGroups = true;
      return true;
    }
    return sizes.getSum() > maxOutputBytes;
  }

  @Override
  public TaskRequest<ReadProtocol.Reply> createRequest(int task) {
    return TaskRequest.encode(
        ExchangeProtocol.COMBINE,
        new ExchangeProtocol.CombineTask(layout, bundles.get(task).sources));
  }

  @Override
  public List<Integer> listPreferredNodeIds(int task) {
    return bundles.get(task).nodeIds;
  }

  @Override
  public boolean acceptResult(int task, RoutedNode node, ReadProtocol.Body body) {
    Bundle bundle = bundles.get(task);
    if (body instanceof ReadProtocol.RetainedResult held) {
      try {
        bundle.outputBytes = held.sumBytes();
        if (isOutputTooLarge()) {
          if (2 * bundle.outputBytes > bundle.inputBytes) {
            hasTooManyGroups = true;
          }
          return false;
        }
        bundle.output =
            InputReader.fetchResultGroup(
                router.getClient(),
                new ExchangeProtocol.Source(
                    node.getAddress(), held.resultId(), PageRange.ofBuckets(0, 1)),
                context.getCancellation(),
                context.getMemory());
      } finally {
        router.discardResult(node.getAddress(), held.resultId());
      }
    } else {
      bundle.output = ((ReadProtocol.Scanned) body).result().partials().getFirst();
    }
    memory.addBytes(Batch.sumBytes(bundle.output));
    return true;
  }

  /** Whether {@link #combinePartials} gave up because the groups are too many for a broker. */
  boolean hasTooManyGroups() {
    return hasTooManyGroups;
  }
}
