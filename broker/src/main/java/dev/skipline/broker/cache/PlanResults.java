package dev.skipline.broker.cache;

import com.google.common.hash.Hashing;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.SharedCache;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.join.SharedArrays;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.LazyCursor;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.access.PartPruner;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Caches the results of whole plans: those that run through the exchange, whose scans have too many
 * rows or groups for the cache of each scan, and those that may be costly. All brokers share the
 * latter, and one computes each while the others wait.
 */
public final class PlanResults {
  /** Larger results of earlier stages would take too long to digest. */
  private static final long MAX_STAGE_BYTES = 4 << 20;

  /** A result is shared if it is this small, or took 10 ns a byte and is below the maximum. */
  private static final long SMALL_RESULT_BYTES = 64 << 10;

  private static final long MIN_CPU_NANOS_PER_BYTE = 10;
  private static final long MAX_SHARED_BYTES = 4 << 20;

  /** The shared value that tells every broker to compute the result itself. */
  private static final byte[] NOT_SHARED = {};

  /** A plan names its tables, and a name can pass to another table. */
  private record Definition(long semanticsVersion, Plan plan, List<Long> tableIds) {}

  private final Function<String, Table> tables;
  private final PartStorage storage;
  private final ResultCache cache;
  private final PlanCosts costs;
  private final QueryContext context;
  private final List<FileId> partIds = new ArrayList<>();
  private final List<Long> tableIds = new ArrayList<>();
  private long rowCount;

  /** A hash of the tables, columns and sizes of the scans. */
  private int shape;

  private SharedCache.@Nullable Claim claim;

  private boolean isComputed;
  private long startCpuNanos;

  /** Creates the reader of one plan. */
  public PlanResults(
      Function<String, Table> tables,
      PartStorage storage,
      ResultCache cache,
      PlanCosts costs,
      QueryContext context) {
    this.costs = costs;
    this.tables = tables;
    this.storage = storage;
    this.cache = cache;
    this.context = context;
  }

  /** Returns the rows of {@code source}, which runs {@code plan}, or those of an earlier run. */
  public BatchCursor readThrough(Plan plan, boolean usesExchange, Supplier<BatchCursor> source) {
    if (!context.isCacheEnabled() || !collectParts(plan)) {
      return source.get();
    }
    boolean isShared = rowCount >= SharedPartials.MIN_ROWS && costs.mayBeCostly(shape);
    if (!isShared && !usesExchange) {
      return rowCount < SharedPartials.MIN_ROWS ? source.get() : measureCost(source);
    }
    return new LazyCursor(() -> readCached(plan, isShared, source), context.getCancellation());
  }

  private BatchCursor readCached(Plan plan, boolean isShared, Supplier<BatchCursor> source) {
    ResultCache.Key key = new ResultCache.Key(digestPlan(plan), partIds);
    try {
      BatchCursor cursor =
          cache.readThrough(
              key, () -> readShared(isShared ? key : null, source), this::shareResult, context);
      if (!isComputed) {
        recordTableSizes(plan);
      } else if (claim != null) {
        context.getValidation().awaitSuccess();
        claim.storeValue(NOT_SHARED);
      }
      return cursor;
    } finally {
      if (claim != null) {
        claim.close();
      }
    }
  }

  private BatchCursor readShared(ResultCache.@Nullable Key key, Supplier<BatchCursor> source) {
    SharedCache shared = storage.getSharedCache();
    if (key != null && shared != null && !costs.isClaimWorthAwaiting(shape)) {
      claim =
          shared.startClaim(key.computeDigest(), context, isHit -> costs.recordClaim(shape, isHit));
    } else if (key != null && shared != null) {
      claim = shared.claimValue(key.computeDigest(), context);
      byte[] value = claim.findValue();
      costs.recordClaim(shape, value != null);
      if (value != null && value.length > 0) {
        return BatchCursor.of(SharedPartials.decodeValue(value, context));
      }
    }
    isComputed = true;
    return measureCost(source);
  }

  private void shareResult(List<Batch> batches) {
    long maxBytes =
        Math.clamp(
            getUsedCpuNanos() / MIN_CPU_NANOS_PER_BYTE, SMALL_RESULT_BYTES, MAX_SHARED_BYTES);
    if (claim != null && claim.findValue() == null && Batch.sumBytes(batches) <= maxBytes) {
      claim.storeValue(TaskMemory.callScoped(() -> SharedPartials.encodeValue(batches)));
    }
  }

  /** Opens {@code source}, and records the cost of the shape when the cursor is closed. */
  private BatchCursor measureCost(Supplier<BatchCursor> source) {
    startCpuNanos = context.getStatistics().getCount(Counter.STORAGE_CPU_NANOS);
    BatchCursor cursor = source.get();
    return new BatchCursor() {
      @Override
      public @Nullable Batch readBatch() {
        return cursor.readBatch();
      }

      @Override
      public void close() {
        cursor.close();
        // A result from the cache of each scan says nothing about the shape.
        if (getUsedCpuNanos() > 0) {
          costs.recordCost(shape, getUsedCpuNanos());
        }
      }
    };
  }

  private long getUsedCpuNanos() {
    return context.getStatistics().getCount(Counter.STORAGE_CPU_NANOS) - startCpuNanos;
  }

  private ResultCache.Plan digestPlan(Plan plan) {
    var definition =
        new Definition(
            cache.getKeyVersion(), nameArrays(plan, SharedArrays.createNamer()), tableIds);
    return new ResultCache.Plan(
        TaskMemory.callScoped(
            () -> Hashing.sha256().hashBytes(RecordCodec.encode(Definition.class, definition))));
  }

  private static Plan nameArrays(Plan plan, SharedArrays arrays) {
    return plan instanceof Plan.RemoteScan scan
        ? new Plan.RemoteScan(
            scan.table(),
            arrays.rewriteExpression(scan.predicate()),
            scan.output().mapExpressions(arrays::rewriteExpression),
            scan.groupSelection(),
            scan.outputs())
        : plan.mapInputs(input -> nameArrays(input, arrays));
  }

  /** Records the totals that the scans of {@code plan} would have recorded. */
  private void recordTableSizes(Plan plan) {
    if (plan instanceof Plan.RemoteScan scan) {
      AccessPlanner.recordTableSize(tables.apply(scan.table()), context);
    }
    plan.getInputs().forEach(this::recordTableSizes);
  }

  /** Adds the parts that {@code plan} can read, and returns whether they decide its result. */
  private boolean collectParts(Plan plan) {
    if (plan instanceof Plan.RemoteScan scan) {
      Table table = tables.apply(scan.table());
      tableIds.add(table.schema().id());
      for (Part part :
          new PartPruner(table, storage, context)
              .listParts(
                  Projection.BASE_ID, WindowedPredicate.of(table, scan.predicate()).times())) {
        partIds.add(part.getId());
        rowCount += part.rowCount();
      }
      shape =
          Objects.hash(
              shape,
              table.schema().id(),
              Long.numberOfLeadingZeros(rowCount),
              scan.output().getClass(),
              hashColumns(Stream.of(scan.predicate())),
              hashColumns(scan.output().streamExpressions()));
    }
    return !(plan instanceof Plan.Source)
        && !(plan instanceof Plan.Rows rows && rows.rows().estimateBytes() > MAX_STAGE_BYTES)
        && PlanExpressions.listExpressions(plan).stream()
            .noneMatch(BrokerExpressions::requiresBroker)
        && plan.getInputs().stream().allMatch(this::collectParts);
  }

  private static int hashColumns(Stream<Expression> expressions) {
    return expressions
        .flatMap(expression -> Expressions.collectColumns(expression).stream())
        .mapToInt(column -> HashCommon.murmurHash3(column.column()))
        .sum();
  }
}
