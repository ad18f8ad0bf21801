package dev.skipline.broker.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.graph.Traverser;
import dev.skipline.core.filter.Filter;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Learns how many bytes scans return, per shape. In doubt it underestimates: a statement that
 * proves large is demoted, but a lookup that is taken for large waits behind large joins.
 * Thread-safe.
 */
public final class ResultSizeModel {
  private static final int MAX_SHAPE_COUNT = 20_000;

  /** A shape whose statements are all refused would otherwise keep its estimate. */
  private static final Duration EXPIRY = Duration.ofMinutes(10);

  /**
   * A scan's shape and size.
   *
   * @param hash covers the scan's {@link ScanCostModel.Scan#hash} and its fragment's operators
   * @param certainBytes the size of the rows that are known to pass every filter
   */
  public record Shape(long hash, long rowCount, long certainBytes) {}

  /** The result bytes per planned row of a shape's last two scans. */
  private record Samples(double latest, double previous) {}

  private final Cache<Long, Samples> samples =
      Caffeine.newBuilder()
          .maximumSize(MAX_SHAPE_COUNT)
          .expireAfterWrite(EXPIRY)
          .executor(Runnable::run)
          .build();

  /** {@code fragment} runs over the scan's rows on the storage nodes. */
  public static Shape describeScan(
      List<ScanTask> tasks, ScanOutput output, @Nullable Fragment fragment) {
    ScanCostModel.Scan scan = ScanCostModel.describeScan(tasks, output);
    long hash = scan.hash();
    if (fragment != null) {
      List<Plan> roots = List.of(fragment.bucketPlan(), fragment.taskPlan());
      for (Plan operator : Traverser.forTree(Plan::getInputs).breadthFirst(roots)) {
        hash = ScanCostModel.combine(hash, operator.getClass().hashCode());
      }
      if (fragment.partitioning() instanceof Partitioning.Hash keys && keys.filter() != null) {
        return new Shape(ScanCostModel.combine(hash, 0), scan.rowCount(), 0);
      }
    }
    long certainRowCount =
        tasks.stream()
            .filter(task -> task.filter().equals(Filter.ALL))
            .mapToLong(ScanTask::rowCount)
            .sum();
    long rowBytes = Long.BYTES * output.streamExpressions().count();
    return new Shape(
        hash, scan.rowCount(), Math.min(certainRowCount, output.getRowLimit()) * rowBytes);
  }

  public long estimateBytes(Shape shape) {
    Samples learned = samples.getIfPresent(shape.hash);
    return learned == null
        ? shape.certainBytes
        : (long) (Math.min(learned.latest, learned.previous) * shape.rowCount);
  }

  public void recordBytes(Shape shape, long byteCount) {
    double bytesPerRow = (double) byteCount / Math.max(1, shape.rowCount);
    samples
        .asMap()
        .merge(
            shape.hash,
            new Samples(bytesPerRow, bytesPerRow),
            (old, _) -> new Samples(bytesPerRow, old.latest));
  }
}
