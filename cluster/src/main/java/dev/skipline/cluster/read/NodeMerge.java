package dev.skipline.cluster.read;

import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.planner.database.QueryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A storage node's part of a merge of held results. */
record NodeMerge(HeldResults results, RpcClient client, QueryContext context) {
  /** More runnable merges than cores would take CPU time from short scans and finish no sooner. */
  private static final Semaphore CORES =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  ReadProtocol.Body mergePartition(ReadProtocol.MergeRequest request) {
    try (PartialMerger merger = new PartialMerger(request.share().groups(), context.getMemory())) {
      request.brokerPartials().forEach(merger::addPartial);
      return mergeSources(
          request.sources(),
          request.share(),
          merger::addPartial,
          () -> merger.buildFinalBatches(request.selection(), context::checkCancellation));
    }
  }

  ReadProtocol.Body combinePartials(ReadProtocol.CombineRequest request) {
    if (request.layout() instanceof ScanOutput.GroupBounds layout) {
      context.getMemory().reserveBytes((long) Float.BYTES * layout.bucketCount());
      BucketBounds bounds = new BucketBounds(layout.bucketCount());
      return mergeSources(
          request.sources(), null, bounds::addSerialized, () -> List.of(bounds.serializeSums()));
    }
    try (PartialMerger merger =
        new PartialMerger((ScanOutput.Groups) request.layout(), context.getMemory())) {
      return mergeSources(
          request.sources(),
          null,
          merger::addPartial,
          () -> merger.buildMergedPartialBatches(context::checkCancellation));
    }
  }

  private ReadProtocol.Body mergeSources(
      List<ReadProtocol.Source> sources,
      ReadProtocol.@Nullable Share share,
      Consumer<Batch> merger,
      Supplier<List<Batch>> resultBuilder) {
    ReadProtocol.SourceLost loss =
        new SourceFetcher(share, results, client, context)
            .fetchSources(sources, partials -> runOnCore(() -> partials.forEach(merger)));
    if (loss != null) {
      return loss;
    }
    List<Batch> batches = new ArrayList<>();
    runOnCore(() -> batches.addAll(resultBuilder.get()));
    return results.packResult(
        new ScanResult(List.of(batches), 0, ScanStatistics.ZERO), ReadProtocol.MAX_INLINE_BYTES);
  }

  private static void runOnCore(Runnable task) {
    CORES.acquireUninterruptibly();
    try {
      task.run();
    } finally {
      CORES.release();
    }
  }
}
