package dev.skipline.broker.cache;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.LazyCursor;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.access.PartPruner;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Caches the results of whole plans. It is for those that run through the exchange, whose scans
 * have too many rows or groups for the cache of each scan.
 */
public final class PlanResults {
  /** Larger results of earlier stages would take too long to digest. */
  private static final long MAX_STAGE_BYTES = 4 << 20;

  /** A plan names its tables, and a name can pass to another table. */
  private record Definition(long semanticsVersion, Plan plan, List<Long> tableIds) {}

  private final Function<String, Table> tables;
  private final PartStorage storage;
  private final ResultCache cache;
  private final QueryContext context;

  public PlanResults(
      Function<String, Table> tables,
      PartStorage storage,
      ResultCache cache,
      QueryContext context) {
    this.tables = tables;
    this.storage = storage;
    this.cache = cache;
    this.context = context;
  }

  /** Returns the rows of {@code source}, which runs {@code plan}, or those of an earlier run. */
  public BatchCursor readThrough(Plan plan, Supplier<BatchCursor> source) {
    List<FileId> partIds = new ArrayList<>();
    List<Long> tableIds = new ArrayList<>();
    if (!context.isCacheEnabled() || !collectParts(plan, tableIds, partIds)) {
      return source.get();
    }
    return new LazyCursor(
        () -> {
          HashCode digest =
              TaskMemory.callScoped(() ->
                  Hashing.sha256()
                      .hashBytes(
                          RecordCodec.encode(
                              Definition.class,
                              new Definition(SemanticsVersion.CURRENT, plan, tableIds))));
          AtomicBoolean isMiss = new AtomicBoolean();
          BatchCursor cursor =
              cache.readThrough(
                  new ResultCache.Key(new ResultCache.Plan(digest), partIds),
                  () -> {
                    isMiss.set(true);
                    return source.get();
                  },
                  context);
          if (!isMiss.get()) {
            recordTableSizes(plan);
          }
          return cursor;
        },
        context.getCancellation());
  }

  /** Records the totals that the scans of {@code plan} would have recorded. */
  private void recordTableSizes(Plan plan) {
    if (plan instanceof Plan.RemoteScan scan) {
      AccessPlanner.recordTableSize(tables.apply(scan.table()), context);
    }
    plan.getInputs().forEach(this::recordTableSizes);
  }

  /** Adds the parts that {@code plan} can read, and returns whether they decide its result. */
  private boolean collectParts(Plan plan, List<Long> tableIds, List<FileId> partIds) {
    if (plan instanceof Plan.RemoteScan scan) {
      Table table = tables.apply(scan.table());
      tableIds.add(table.schema().id());
      new PartPruner(table, storage, context)
          .listParts(Projection.BASE_ID, WindowedPredicate.of(table, scan.predicate()).times())
          .forEach(part -> partIds.add(part.getId()));
    }
    return !(plan instanceof Plan.Source)
        && !(plan instanceof Plan.Rows rows && rows.rows().estimateBytes() > MAX_STAGE_BYTES)
        && PlanExpressions.listExpressions(plan).stream()
            .noneMatch(BrokerExpressions::requiresBroker)
        && plan.getInputs().stream().allMatch(input -> collectParts(input, tableIds, partIds));
  }
}
