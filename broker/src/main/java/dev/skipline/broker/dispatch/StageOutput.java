package dev.skipline.broker.dispatch;

import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.exchange.TaskOutput;
import java.util.Arrays;
import java.util.List;

/** The sealed rows of an accepted task: on its node, or on the broker if they were few. */
public sealed interface StageOutput permits RemoteResult, StageOutput.OnBroker {
  /** Returns the size of each bucket, or an estimate. */
  long[] getBucketBytes();

  long sumBytes();

  record OnBroker(TaskOutput rows) implements StageOutput {
    @Override
    public long[] getBucketBytes() {
      return rows.getBucketBytes();
    }

    @Override
    public long sumBytes() {
      return rows.sumBytes();
    }
  }

  static List<RemoteResult> selectRemote(List<StageOutput> outputs) {
    return outputs.stream()
        .filter(RemoteResult.class::isInstance)
        .map(RemoteResult.class::cast)
        .toList();
  }

  static long sumBytes(List<StageOutput> outputs) {
    return outputs.stream().mapToLong(StageOutput::sumBytes).sum();
  }

  static long[] sumBucketBytes(List<StageOutput> outputs) {
    long[] sums = new long[Partitioning.BUCKET_COUNT];
    for (StageOutput output : outputs) {
      long[] bytes = output.getBucketBytes();
      Arrays.setAll(sums, bucket -> sums[bucket] + bytes[bucket]);
    }
    return sums;
  }
}
