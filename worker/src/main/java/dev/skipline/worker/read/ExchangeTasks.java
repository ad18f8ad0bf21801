package dev.skipline.worker.read;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.scan.KeyedAggregation;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeTask;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Runs the tasks of {@link ExchangeProtocol} on a storage node. Each method blocks. */
final class ExchangeTasks {
  /**
   * The heap for which a node runs one more fragment at a time: its pages, operators and output.
   */
  private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

  private static final int MAX_THREAD_COUNT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
          1,
          Runtime.getRuntime().availableProcessors());

  /** A task waits for its sources' pages too, so it takes more tasks than cores to use them all. */
  private static final int MAX_TASK_COUNT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
          1,
          2 * Runtime.getRuntime().availableProcessors());

  static final int REGULAR_SLOT_COUNT = MAX_TASK_COUNT + 1;
  static final int PREEMPTIBLE_SLOT_COUNT = Math.ceilDiv(MAX_TASK_COUNT, 2);

  /** The tasks of interactive statements have little state, and mostly wait for pages. */
  static final int RESERVED_SLOT_COUNT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / (2 * HEAP_BYTES_PER_THREAD),
          0,
          4 * Runtime.getRuntime().availableProcessors());

  private static final int MIN_CHUNKS_PER_THREAD = 16;
  private static final int MIN_RANGES_PER_THREAD = 2;

  private final RpcClient client;
  private final RetainedResults results;
  private final SpillSpace spillSpace;

  private final FragmentScheduler scheduler =
      new FragmentScheduler(REGULAR_SLOT_COUNT, PREEMPTIBLE_SLOT_COUNT, RESERVED_SLOT_COUNT);

  /** A scan may take minutes, so its first thread waits for no other, and no task waits for it. */
  private final Semaphore extraScanThreads = new Semaphore(MAX_THREAD_COUNT - 1);

  ExchangeTasks(RpcClient client, RetainedResults results, SpillSpace spillSpace) {
    this.client = client;
    this.results = results;
    this.spillSpace = spillSpace;
  }

  ReadProtocol.Body runFragment(
      ExchangeProtocol.FragmentTask request,
      NodeTask task,
      BiFunction<KeyedScan, MemoryBudget, KeyedAggregation> keyedOpener) {
    return scheduler.runTask(
        task,
        (cancellation, memory) -> runAttempt(request, task, keyedOpener, cancellation, memory));
  }

  private ReadProtocol.Body runAttempt(
      ExchangeProtocol.FragmentTask request,
      NodeTask task,
      BiFunction<KeyedScan, MemoryBudget, KeyedAggregation> keyedOpener,
      Cancellation cancellation,
      MemoryBudget memory) {
    var environment = new PageFetcher.Environment(client, results, cancellation, memory);
    List<FragmentRunner.Input> inputs = new ArrayList<>();
    try {
      for (ExchangeProtocol.TaskInput input : request.inputs()) {
        inputs.add(
            new FragmentRunner.Input(
                new InputReader(environment, input, request.limits().maxPageBytes()),
                input.merge()));
      }
      return results.writeOutput(
          task,
          request.limits(),
          0,
          output -> {
            FragmentRunner runner =
                createRunner(request.fragment().decode(memory), cancellation, memory);
            KeyedScan keyed = request.keyed();
            if (keyed == null) {
              runner.runOnBuckets(inputs, request.runs(), output);
              return ScanStatistics.ZERO;
            }
            try (KeyedAggregation groups = keyedOpener.apply(keyed, memory)) {
              cancellation.addListener(groups.getCancellation()::cancel);
              int[] bounds = request.runs().bucketBounds();
              groups.addRows(
                  inputs
                      .getFirst()
                      .reader()
                      .openRows(
                          Vectors.getTypes(KeyedScan.listInputColumns(keyed.groups())),
                          bounds[0],
                          bounds[1]));
              runOnThreads(
                  groups.getRangeCount() / MIN_RANGES_PER_THREAD,
                  runner.fragment(),
                  task,
                  () ->
                      runner.runOnRows(
                          groups.openCursor(runner.fragment().aggregatesInput()), output),
                  groups::discardRemaining);
              return groups.getStatistics();
            }
          });
    } catch (SourceLostException loss) {
      return loss.getReport();
    } finally {
      inputs.forEach(input -> input.reader().close());
    }
  }

  /** Returns the fragment that partitions the partial aggregates of a scan by key. */
  static ExchangeProtocol.ScanFragment createSpillFragment(ScanOutput.Groups groups) {
    List<ColumnReference> columns = GroupMerge.listPartialColumns(groups);
    Partitioning byKeys =
        new Partitioning.Hash(
            List.copyOf(columns.subList(0, groups.keys().size())), Partitioning.NullKeys.GROUP);
    // The broker takes cells in a reply for unpartitioned partials, so the output is always held.
    return new ExchangeProtocol.ScanFragment(
        ExchangeProtocol.EncodedFragment.encode(
            Fragment.of(Fragment.createInput(0, columns), byKeys)),
        new ExchangeProtocol.TaskLimits(-1, Long.MAX_VALUE, 0));
  }

  /** Runs a fragment over a scan, on further threads for as many permits as are free. */
  ReadProtocol.Body runScanFragment(
      List<SegmentScan> scans,
      ScanOutput scanOutput,
      ExchangeProtocol.ScanFragment request,
      SlicedScan.Scanner scanner,
      NodeTask task) {
    int chunkCount = SlicedScan.countChunks(scans);
    Fragment fragment = request.fragment().decode(task.getMemory());
    int usefulCount = Math.clamp(chunkCount / MIN_CHUNKS_PER_THREAD, 1, MAX_THREAD_COUNT);
    SlicedScan scan = new SlicedScan(scans, scanOutput, scanner, task, usefulCount);
    return results.writeOutput(
        task,
        request.limits(),
        chunkCount,
        output -> {
          runOnThreads(
              usefulCount,
              fragment,
              task,
              () ->
                  createRunner(fragment, task.getCancellation(), task.getMemory())
                      .runOnRows(scan.openCursor(), output),
              scan::discardRemaining);
          return scan.getStatistics();
        });
  }

  /**
   * Runs {@code work} on up to {@code usefulCount} threads, as far as permits are free, and calls
   * {@code stopper} when one of them fails.
   */
  private void runOnThreads(
      int usefulCount, Fragment fragment, NodeTask task, Runnable work, Runnable stopper) {
    // Each thread hashes the literal rows for itself.
    long maxThreadCount =
        Math.min(
            Math.min(MAX_THREAD_COUNT, usefulCount),
            task.getMemory().getLimitBytes() / (8 * fragment.sumLiteralBytes() + 1));
    int threadCount = 1;
    while (threadCount < maxThreadCount && extraScanThreads.tryAcquire()) {
      threadCount++;
    }
    try {
      runThreads(
          threadCount,
          task,
          () -> {
            try {
              work.run();
            } catch (RuntimeException | Error failure) {
              stopper.run();
              throw failure;
            }
          });
    } finally {
      extraScanThreads.release(threadCount - 1);
    }
  }

  /** Returns once all threads have ended, and throws the failure of any. */
  private static void runThreads(int threadCount, NodeTask task, Runnable work) {
    CompletableFuture<?>[] threads = new CompletableFuture<?>[threadCount];
    Arrays.setAll(
        threads,
        _ ->
            RpcServer.runBlocking(() ->
                task.callScheduled(() -> {
                  work.run();
                  return Empty.INSTANCE;
                })));
    SqlException.joinFuture(CompletableFuture.allOf(threads));
  }

  ReadProtocol.Body combinePartials(ExchangeProtocol.CombineTask request, NodeTask task) {
    var environment =
        new PageFetcher.Environment(client, results, task.getCancellation(), task.getMemory());
    List<Batch> combined;
    try (PageFetcher fetcher =
        new PageFetcher(environment, request.sources(), null, true, Long.MAX_VALUE)) {
      if (request.layout() instanceof ScanOutput.GroupBounds layout) {
        task.getMemory().reserveBytes((long) Float.BYTES * layout.bucketCount());
        BucketBounds bounds = new BucketBounds(layout.bucketCount());
        readPartials(fetcher, request.sources().size(), bounds::addSerialized);
        combined = List.of(bounds.serializeSums());
      } else {
        try (PartialMerger merger =
            new PartialMerger((ScanOutput.Groups) request.layout(), task.getMemory())) {
          readPartials(fetcher, request.sources().size(), merger::addPartial);
          combined = merger.buildMergedPartialBatches(Cancellation::checkCurrent);
        }
      }
    } catch (SourceLostException loss) {
      return loss.getReport();
    }
    return results.packResult(
        new ScanResult(List.of(combined), 0, ScanStatistics.ZERO),
        request.layout(),
        ReadProtocol.MAX_INLINE_BYTES,
        task);
  }

  private static void readPartials(PageFetcher fetcher, int sourceCount, Consumer<Batch> merger) {
    for (int index = 0; index < sourceCount; index++) {
      Cancellation.checkCurrent();
      fetcher.fetchPage(index).forEach(merger);
      fetcher.releasePage(index);
    }
  }

  private FragmentRunner createRunner(
      Fragment fragment, Cancellation cancellation, MemoryBudget memory) {
    return new FragmentRunner(
        fragment, new OperatorContext(memory, cancellation, spillSpace, Map.of()));
  }
}
