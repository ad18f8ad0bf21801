package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.exchange.RowFilter;
import dev.skipline.engine.operator.BatchEvaluator;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.fragment.StagePlan;
import dev.skipline.worker.read.InputReader;
import dev.skipline.worker.read.SourceLostException;
import java.util.function.Consumer;

/** Builds the filter with which the scan of a join's probe input drops rows before the exchange. */
final class JoinKeyFilters {
  private static final long MAX_BUILD_BYTES = 128 << 20;
  private static final long MAX_BUILD_ROWS = 8 << 20;

  /** The broker hashes a build row in about the time that the exchange takes for a probe row. */
  private static final int MIN_PROBE_ROWS_PER_BUILD_ROW = 4;

  /** The build rows are counted in this share of the buckets first. */
  private static final int SAMPLE_DIVISOR = 32;

  private static final int MEMORY_DIVISOR = 4;

  private JoinKeyFilters() {}

  /**
   * Returns {@code fragment} with a filter of the keys in {@code build}, if that is small. A scan
   * that is repeated has the same keys, so the filter outlasts any loss.
   */
  static Fragment addFilter(
      StageContext context, Fragment fragment, StagePlan.JoinBuild join, Stage build) {
    build.completeOutputs();
    if (StageOutput.sumBytes(build.listOutputs()) > MAX_BUILD_BYTES) {
      return fragment;
    }
    try {
      long[] sampleRowCount = {0};
      readRows(
          context,
          join,
          build,
          Partitioning.BUCKET_COUNT / SAMPLE_DIVISOR,
          batch -> sampleRowCount[0] += batch.rowCount());
      long rowCount = sampleRowCount[0] * SAMPLE_DIVISOR;
      int wordCount = RowFilter.JoinKeys.countWords(Math.min(rowCount, MAX_BUILD_ROWS));
      long sentBytes = (long) Long.BYTES * wordCount * context.router().getNodeCount();
      if (rowCount > Math.min(MAX_BUILD_ROWS, join.probeRowCount() / MIN_PROBE_ROWS_PER_BUILD_ROW)
          || sentBytes
              > Math.min(
                  join.probeRowCount(),
                  (double) context.query().getMemory().getUnreservedBytes() / MEMORY_DIVISOR)) {
        return fragment;
      }
      RowFilter.JoinKeys filter = new RowFilter.JoinKeys(new long[wordCount]);
      BatchEvaluator keys = new BatchEvaluator(join.keys(), join.columns(), context.operators());
      readRows(
          context,
          join,
          build,
          Partitioning.BUCKET_COUNT,
          batch -> filter.addKeys(TaskMemory.callScoped(() -> keys.evaluateBatch(batch))));
      context.query().getStatistics().addCount(QueryStatistics.Counter.EXCHANGE_KEY_FILTERS, 1);
      return fragment.withPartitioning(
          ((Partitioning.Hash) fragment.partitioning()).withFilter(filter));
    } catch (SourceLostException _) {
      // The join finds the loss too, and has the rows scanned again.
      return fragment;
    }
  }

  private static void readRows(
      StageContext context,
      StagePlan.JoinBuild join,
      Stage build,
      int endBucket,
      Consumer<Batch> consumer) {
    try (InputReader reader =
        context.openReader(
            StageContext.createInput(
                build.listOutputs(), PageRange.ofBuckets(0, endBucket), null, 0))) {
      BatchCursor rows = reader.openRows(Vectors.getTypes(join.columns()), 0, endBucket);
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        consumer.accept(batch);
      }
    }
  }
}
