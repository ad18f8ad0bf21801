package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.engine.aggregate.PartialSizes;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.ReadProtocol;
import java.util.Arrays;
import java.util.List;

/** A result held on the node that computed it; {@code tasks} is empty unless it is a scan's. */
public record RemoteResult(RoutedNode node, ReadProtocol.RetainedResult held, List<ScanTask> tasks)
    implements StageOutput {
  /** The broker checks this too, because the consuming nodes may be as silent as the source. */
  boolean isLost() {
    return node.getSilenceNanos() > ReadProtocol.MAX_SOURCE_SILENCE.toNanos();
  }

  /** The keys of a result that reports no sizes are taken to be spread evenly. */
  @Override
  public long[] getBucketBytes() {
    if (held.bucketBytes() != null) {
      return held.bucketBytes();
    }
    if (held.partialSizes() != null) {
      // These are estimates, so every bucket must get a task.
      return Arrays.stream(held.partialSizes().bucketBytes()).map(bytes -> bytes + 1).toArray();
    }
    long[] bucketBytes = new long[Partitioning.BUCKET_COUNT];
    Arrays.fill(bucketBytes, Math.ceilDiv(sumBytes(), Partitioning.BUCKET_COUNT));
    return bucketBytes;
  }

  @Override
  public long sumBytes() {
    return held.sumBytes();
  }

  /** Returns the sizes of all {@code results}, which hold groups with distinct counts. */
  public static PartialSizes sumPartialSizes(List<RemoteResult> results) {
    return results.stream()
        .map(result ->
            result.held.partialSizes() == null
                ? PartialSizes.ofBuckets(result.getBucketBytes())
                : result.held.partialSizes())
        .reduce(PartialSizes.ofBuckets(new long[Partitioning.BUCKET_COUNT]), PartialSizes::plus);
  }

  public boolean mayHaveRows(PageRange range) {
    long[] bucketBytes = held.bucketBytes();
    return bucketBytes == null
        || Arrays.stream(bucketBytes, range.bucket(), range.endBucket())
            .anyMatch(bytes -> bytes > 0);
  }

  public void recordOutput(QueryStatistics statistics) {
    statistics.addCount(QueryStatistics.Counter.EXCHANGE_BYTES, sumBytes());
    statistics.addCount(QueryStatistics.Counter.EXCHANGE_SPILLED_BYTES, held.spilledBytes());
  }

  public ExchangeProtocol.Source toSource(PageRange range) {
    return new ExchangeProtocol.Source(node.getAddress(), held.resultId(), range);
  }
}
