package dev.skipline.broker.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Learns what scans cost, per shape: a plan without its constants. Membership filters, page
 * synopses and the page cache are on the storage nodes, so to a broker a lookup plans as many rows
 * as a full scan, and a cold scan looks like a cached one. Thread-safe.
 */
public final class ScanCostModel {
  /** Ruling out a row costs about this fraction of reading it. */
  private static final double MIN_READ_FRACTION = 1.0 / 1024;

  /** A task costs as much as this many planned rows, even if it reads none. */
  private static final long ROWS_PER_TASK = 20_000;

  /** The cost of a row for a shape that has not run yet. */
  private static final double DEFAULT_NANOS_PER_ROW = 5;

  /** The least cost of a row that is read. */
  private static final double MIN_NANOS_PER_ROW = 1;

  /** A small scan's cost is mostly fixed, so it says little about one that is larger by more. */
  private static final double MAX_EXTRAPOLATION = 4;

  /**
   * The least cost halves in this time without a scan, up to the following count. A shape that was
   * measured in cold code would otherwise be refused, and never measured again, in an overload.
   */
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_HALVING_COUNT = 3;

  private static final double SMOOTHING = 0.2;
  private static final int MAX_SHAPE_COUNT = 20_000;

  /** Bounds the time to hash a shape. */
  private static final int MAX_HASHED_OPERANDS = 16;

  private static final int MAX_HASHED_DEPTH = 4;

  /**
   * A scan's shape and size. Shapes with equal hashes only share their estimates.
   *
   * @param filterHash covers the table, the projection and the filter, which decide the rows read
   * @param hash also covers the output
   */
  public record Scan(long filterHash, long hash, long rowCount, int taskCount) {
    double getUnitCount() {
      return (double) rowCount + ROWS_PER_TASK * taskCount;
    }
  }

  /**
   * The estimated or measured cost of a scan.
   *
   * @param readFraction the rows read over the rows planned
   */
  public record Cost(double readFraction, long cpuNanos, long diskNanos) {}

  /** Moving sums, whose ratios weigh each scan by its size. */
  private record Rates(double unitCount, double cpuNanos, double diskNanos) {
    Rates addSample(Rates sample) {
      return new Rates(
          smooth(unitCount, sample.unitCount),
          smooth(cpuNanos, sample.cpuNanos),
          smooth(diskNanos, sample.diskNanos));
    }

    Rates scaleTo(double newUnitCount) {
      double scale = Math.min(MAX_EXTRAPOLATION, newUnitCount / unitCount);
      return new Rates(newUnitCount, scale * cpuNanos, scale * diskNanos);
    }
  }

  /** The moving sums of a shape, its last two scans, and when the last one ended. */
  private record History(Rates mean, Rates latest, Rates previous, long endNanos) {
    /** A shape's first scan may have met cold code and caches. */
    static History of(Rates first, long endNanos) {
      return new History(
          first,
          first,
          new Rates(first.unitCount, first.cpuNanos / 2, first.diskNanos / 2),
          endNanos);
    }

    History append(History next) {
      return new History(mean.addSample(next.latest), next.latest, latest, next.endNanos);
    }
  }

  private final Cache<Long, Double> readFractions = createCache();
  private final Cache<Long, History> histories = createCache();

  private final ResultSizeModel resultSizes = new ResultSizeModel();

  private final LongSupplier clock;

  public ScanCostModel() {
    this(System::nanoTime);
  }

  ScanCostModel(LongSupplier clock) {
    this.clock = clock;
  }

  public ResultSizeModel getResultSizes() {
    return resultSizes;
  }

  private static <V> Cache<Long, V> createCache() {
    return Caffeine.newBuilder().maximumSize(MAX_SHAPE_COUNT).executor(Runnable::run).build();
  }

  private static double smooth(double mean, double latest) {
    return mean + SMOOTHING * (latest - mean);
  }

  /** Takes the shape from the middle task. */
  public static Scan describeScan(List<ScanTask> tasks, ScanOutput output) {
    if (tasks.isEmpty()) {
      return new Scan(0, 0, 0, 0);
    }
    ScanTask task = tasks.get(tasks.size() / 2);
    long filterHash =
        combine(combine(task.tableId(), task.part().projectionId()), hashFilter(task.filter(), 0));
    long hash =
        output
            .streamExpressions()
            .mapToLong(expression -> hashExpression(expression, 0))
            .reduce(combine(filterHash, output.getClass().hashCode()), ScanCostModel::combine);
    return new Scan(filterHash, hash, ScanTask.sumRows(tasks), tasks.size());
  }

  static long combine(long hash, long value) {
    return HashCommon.murmurHash3(hash * 31 + value + 1);
  }

  private static long hashFilter(Filter filter, int depth) {
    return switch (filter) {
      case Filter.InDomain leaf ->
          combine(leaf.column().column(), leaf.domain().isSingleValue() ? 1 : 0);
      case Filter.Residual residual -> hashExpression(residual.predicate(), depth);
      case Filter.And and -> hashOperands(1, and.operands(), depth);
      case Filter.Or or -> hashOperands(2, or.operands(), depth);
    };
  }

  private static long hashOperands(long hash, List<Filter> operands, int depth) {
    for (int index = 0; index < countHashedOperands(operands, depth); index++) {
      hash = combine(hash, hashFilter(operands.get(index), depth + 1));
    }
    return hash;
  }

  private static long hashExpression(Expression expression, int depth) {
    if (!(expression instanceof Expression.Call call)) {
      return expression instanceof Expression.ColumnReference column ? column.column() : -1;
    }
    long hash = call.function().hashCode();
    for (int index = 0; index < countHashedOperands(call.arguments(), depth); index++) {
      hash = combine(hash, hashExpression(call.arguments().get(index), depth + 1));
    }
    return hash;
  }

  private static int countHashedOperands(List<?> operands, int depth) {
    return depth < MAX_HASHED_DEPTH ? Math.min(operands.size(), MAX_HASHED_OPERANDS) : 0;
  }

  public Cost estimateCost(Scan scan) {
    Double learnedFraction = readFractions.getIfPresent(scan.filterHash);
    double readFraction =
        learnedFraction == null ? 1 : Math.clamp(learnedFraction, MIN_READ_FRACTION, 1);
    History history = histories.getIfPresent(scan.hash);
    if (history == null) {
      double rowCount = scan.rowCount * readFraction + ROWS_PER_TASK * scan.taskCount;
      return new Cost(readFraction, (long) (DEFAULT_NANOS_PER_ROW * rowCount), 0);
    }
    Rates learned = history.mean;
    double scale = scan.getUnitCount() / learned.unitCount;
    return new Cost(
        readFraction, (long) (scale * learned.cpuNanos), (long) (scale * learned.diskNanos));
  }

  /**
   * Returns a cost that the scan is unlikely to stay below. An estimate that is too high would make
   * a short statement wait for long ones, while one that is too low is corrected as it runs.
   *
   * @param certainRowCount the rows that it is expected to read
   */
  public Cost estimateLeastCost(Scan scan, long certainRowCount) {
    double readFraction = (double) certainRowCount / Math.max(1, scan.rowCount);
    History history = histories.getIfPresent(scan.hash);
    if (history == null) {
      return new Cost(readFraction, (long) (MIN_NANOS_PER_ROW * certainRowCount), 0);
    }
    Rates latest = history.latest.scaleTo(scan.getUnitCount());
    Rates previous = history.previous.scaleTo(scan.getUnitCount());
    long halvingCount =
        Math.min(MAX_HALVING_COUNT, (clock.getAsLong() - history.endNanos) / HALF_LIFE_NANOS);
    return new Cost(
        readFraction,
        (long) Math.min(latest.cpuNanos, previous.cpuNanos) >> halvingCount,
        (long) Math.min(latest.diskNanos, previous.diskNanos));
  }

  /**
   * Records a lower bound of the cost of a canceled scan. A shape that is always canceled or
   * refused would otherwise stay unknown, and thus small.
   */
  public void recordLeastCost(Scan scan, long cpuNanos, long diskNanos) {
    if (cpuNanos > estimateLeastCost(scan, 0).cpuNanos) {
      recordCost(scan, new Cost(estimateCost(scan).readFraction, cpuNanos, diskNanos));
    }
  }

  public void recordCost(Scan scan, Cost cost) {
    if (scan.rowCount > 0) {
      readFractions.asMap().merge(scan.filterHash, cost.readFraction, ScanCostModel::smooth);
      Rates sample =
          new Rates(scan.getUnitCount(), (double) cost.cpuNanos, (double) cost.diskNanos);
      histories.asMap().merge(scan.hash, History.of(sample, clock.getAsLong()), History::append);
    }
  }
}
