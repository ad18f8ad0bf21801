package dev.skipline.broker.query;

import com.google.common.base.Predicates;
import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.join.LookupTable;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.LookupTableBuilder;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.operator.RowCollector;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.GroupingIndexes;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.SubqueryResults;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.planner.fragment.Fragmenter;
import dev.skipline.planner.optimizer.OptimizerPolicy;
import dev.skipline.planner.optimizer.RowEstimates;
import dev.skipline.planner.optimizer.StagedPlan;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a query from its syntax to a cursor. It runs the parts that the plan of the rest depends on
 * first: uncorrelated subqueries, then small join inputs.
 */
final class StageScheduler {
  private static final int MAX_RECORDED_SUBQUERIES = 20;

  /**
   * The stages of a plan may take this fraction of the statement's memory. A join table needs five
   * times its size: the rows, a copy in key order, and a buffer that grows as it is encoded.
   */
  private static final int STAGE_MEMORY_DIVISOR = 6;

  /** A stage may take this fraction, whatever the earlier ones hold. */
  private static final int SMALL_STAGE_MEMORY_DIVISOR = 64;

  /** The fraction for building a lookup table, which then frees most of it. */
  private static final int LOOKUP_MEMORY_DIVISOR = 2;

  private static final int MAX_HISTOGRAM_ROWS = 1 << 15;
  private static final long MAX_HISTOGRAM_BYTES = 2 << 20;

  private final Snapshot snapshot;
  private final QueryContext query;
  private final SpillSpace spillSpace;
  private final ExchangePolicy exchangePolicy;
  private final Mode mode;
  private final List<ExecutablePlan> subqueries = new ArrayList<>();

  /** What the statement does with its query. */
  enum Mode {
    EXECUTE,
    /** Runs nothing that planning can do without. */
    EXPLAIN,
    EXPLAIN_ANALYZE
  }

  /** An optimized plan, and the context that resolves its names. */
  record ExecutablePlan(Plan plan, PlanContext context) {}

  /** A bound query, and the pass that bound it. */
  record Binding<T>(T query, BindContext pass) {}

  StageScheduler(
      Snapshot snapshot,
      QueryContext query,
      SpillSpace spillSpace,
      ExchangePolicy exchangePolicy,
      Mode mode) {
    this.exchangePolicy = exchangePolicy;
    this.snapshot = snapshot;
    this.query = query;
    this.spillSpace = spillSpace;
    this.mode = mode;
  }

  /** Returns the first subqueries that ran, or would run, if the statement is an EXPLAIN. */
  List<ExecutablePlan> listSubqueries() {
    return subqueries;
  }

  /** Binds a query again until the results of all its uncorrelated subqueries are constants. */
  <T> Binding<T> bindQuery(
      BindContext firstPass, Function<BindContext, T> binder, boolean runsSubqueries) {
    for (BindContext pass = firstPass; ; pass = pass.restartPass()) {
      List<SubqueryResults.Request> requests;
      try {
        T bound = binder.apply(pass);
        requests = pass.getSubqueryResults().drainRequests();
        if (requests.isEmpty() || !runsSubqueries) {
          requests.forEach(request -> explainSubquery(firstPass.startQuery(false), request));
          return new Binding<>(bound, pass);
        }
      } catch (SqlException failure) {
        // A clause that needs a constant, such as LIMIT, may hold a subquery.
        requests = pass.getSubqueryResults().drainRequests();
        if (requests.isEmpty() || !BindContext.mayNeedConstant(failure)) {
          throw failure;
        }
      }
      requests.forEach(request -> request.runner().run());
    }
  }

  private void explainSubquery(BindContext pass, SubqueryResults.Request request) {
    Binding<Plan> binding = bindQuery(pass, request.binder(), false);
    PlanContext context = binding.pass.getPlanContext();
    recordSubquery(
        new ExecutablePlan(new StagedPlan(binding.query, context).buildFinalPlan(), context));
  }

  private void recordSubquery(ExecutablePlan plan) {
    if (mode != Mode.EXECUTE && subqueries.size() < MAX_RECORDED_SUBQUERIES) {
      subqueries.add(plan);
    }
  }

  /**
   * Runs the stages of {@code bound}, whose rows stay charged to {@code memory}, and returns the
   * rest.
   */
  ExecutablePlan runStages(Plan bound, PlanContext context, MemoryBudget memory) {
    if (context.hasSecurityBarrier()) {
      HiddenRowAccounting.prepareLimit(bound, context, query.getRowReadLimit());
    }
    StagedPlan plan = new StagedPlan(bound, context);
    Map<Integer, MemoryBudget> budgetsByStage = new HashMap<>();
    for (StagedPlan.Stage stage = plan.findNextStage();
        stage != null;
        stage = plan.findNextStage()) {
      if (stage.isLookupTable()) {
        LookupTable table = readLookupTable(stage, context, memory);
        if (table == null) {
          plan.abandonStage(stage);
        } else {
          plan.completeStage(stage, table);
        }
        continue;
      }
      MemoryBudget stageMemory = new MemoryBudget("stage", Long.MAX_VALUE, memory);
      long heldBytes =
          budgetsByStage.values().stream().mapToLong(MemoryBudget::getReservedBytes).sum();
      Batch rows = readStage(stage, context, heldBytes, stageMemory);
      // Only EXPLAIN needs a stage's plan, which holds the rows of the stages before it.
      int stageId = context.addStage(mode == Mode.EXECUTE ? Plan.Values.SINGLE_ROW : stage.plan());
      budgetsByStage.put(stageId, stageMemory);
      if (rows == null) {
        plan.abandonStage(stage);
      } else {
        plan.completeStage(stage, stageId, rows);
      }
      if (mode == Mode.EXECUTE) {
        Map<Integer, MemoryBudget> unread =
            Maps.filterKeys(budgetsByStage, Predicates.not(plan.collectStageIds()::contains));
        unread.values().forEach(MemoryBudget::close);
        unread.clear();
      }
    }
    return new ExecutablePlan(seekOffsets(plan.buildFinalPlan(), context, memory), context);
  }

  /** The histograms read rows again, which would count toward {@code max_rows_read}. */
  private Plan seekOffsets(Plan plan, PlanContext context, MemoryBudget memory) {
    if (!query.isPruningEnabled() || query.getRowReadLimit().isSet()) {
      return plan;
    }
    return OffsetSeeker.rewritePlan(
        plan,
        context,
        histogram -> {
          try (MemoryBudget budget = new MemoryBudget("histogram", Long.MAX_VALUE, memory)) {
            return tryCollectRows(
                new ExecutablePlan(histogram, context),
                MAX_HISTOGRAM_ROWS,
                MAX_HISTOGRAM_BYTES,
                budget);
          }
        });
  }

  /** Returns null if the stage has too many rows beside the {@code heldBytes} of earlier ones. */
  private @Nullable Batch readStage(
      StagedPlan.Stage stage, PlanContext context, long heldBytes, MemoryBudget memory) {
    long limitBytes = query.getMemory().getLimitBytes();
    long maxBytes =
        Math.max(
            limitBytes / STAGE_MEMORY_DIVISOR - heldBytes, limitBytes / SMALL_STAGE_MEMORY_DIVISOR);
    Supplier<@Nullable Batch> reader =
        () ->
            tryCollectRows(
                new ExecutablePlan(stage.plan(), context),
                Math.min(stage.maxRowCount(), exchangePolicy.maxBroadcastRows()),
                Math.min(SpillPolicy.MAX_OPERATOR_BYTES, maxBytes),
                memory);
    return stage.plan() instanceof Plan.RemoteScan scan
        ? snapshot.readJoinInput(TableQuery.of(context.getTable(scan.table()), scan), query, reader)
        : reader.get();
  }

  /** Returns null if the rows of the stage do not suit a lookup table. */
  private @Nullable LookupTable readLookupTable(
      StagedPlan.Stage stage, PlanContext context, MemoryBudget memory) {
    if (!(stage.plan() instanceof Plan.RemoteScan scan)
        || exchangePolicy.maxBroadcastRows() < OptimizerPolicy.MAX_STAGE_ROWS) {
      return null;
    }
    return snapshot.readLookupTable(
        TableQuery.of(context.getTable(scan.table()), scan),
        stage.getKeyIndex(),
        query,
        () -> {
          try (BatchCursor cursor = openPlan(new ExecutablePlan(scan, context), memory)) {
            return LookupTableBuilder.tryBuildTable(
                cursor,
                Vectors.getTypes(scan.outputs()),
                stage.getKeyIndex(),
                Math.min(
                    SpillPolicy.MAX_OPERATOR_BYTES,
                    query.getMemory().getLimitBytes() / LOOKUP_MEMORY_DIVISOR),
                memory);
          }
        });
  }

  /**
   * Like {@link #runStages}, but repeats the query if a subquery that became a join fails before
   * the first row.
   */
  ExecutablePlan prepareQuery(Binding<Plan> binding, Function<BindContext, Plan> binder) {
    PlanContext context = binding.pass.getPlanContext();
    if (!binding.pass.getSubqueryResults().hasSpeculated()) {
      return runStages(binding.query, context, query.getMemory());
    }
    Plan fallback =
        context.createSource(
            "the query with its subqueries as written",
            () -> {
              Batch rows = repeatQuery(binding.pass, binder);
              query.getMemory().reserveBytes(rows.estimateBytes());
              return rows;
            },
            binding.query.outputs());
    try {
      return new ExecutablePlan(
          new Plan.Speculation(runStages(binding.query, context, query.getMemory()).plan, fallback),
          context);
    } catch (SqlException failure) {
      if (!failure.getState().isValueError()) {
        throw failure;
      }
      return new ExecutablePlan(fallback, context);
    }
  }

  /** Binds a subquery and returns all its rows. The caller charges those that it retains. */
  Batch runQuery(BindContext firstPass, Function<BindContext, Plan> binder) {
    Binding<Plan> binding = bindQuery(firstPass, binder, true);
    try {
      return runSubquery(binding.query, binding.pass.getPlanContext());
    } catch (SqlException failure) {
      if (!failure.getState().isValueError()
          || !binding.pass.getSubqueryResults().hasSpeculated()) {
        throw failure;
      }
      return repeatQuery(binding.pass, binder);
    }
  }

  private Batch repeatQuery(BindContext pass, Function<BindContext, Plan> binder) {
    pass.getSubqueryResults().forbidSpeculation();
    return runQuery(pass.restartPass(), binder);
  }

  /** Returns all rows of a subquery. The caller charges those that it retains. */
  Batch runSubquery(Plan bound, PlanContext context) {
    try (MemoryBudget memory = new MemoryBudget("subquery", Long.MAX_VALUE, query.getMemory())) {
      ExecutablePlan plan = runStages(bound, context, memory);
      recordSubquery(plan);
      Batch rows = tryCollectRows(plan, Integer.MAX_VALUE / 2, Long.MAX_VALUE, memory);
      if (rows == null) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY, "the result of a subquery exceeds 2^30 rows");
      }
      return rows;
    }
  }

  private @Nullable Batch tryCollectRows(
      ExecutablePlan plan, int maxRowCount, long maxBytes, MemoryBudget memory) {
    try (BatchCursor cursor = openPlan(plan, memory)) {
      return RowCollector.tryCollectRows(
          cursor, Vectors.getTypes(plan.plan.outputs()), maxRowCount, maxBytes, memory);
    }
  }

  /** Every plan of a statement runs through this method. Work begins at the first read. */
  BatchCursor openPlan(ExecutablePlan plan, MemoryBudget memory) {
    return openPlan(plan, false, memory);
  }

  /** If the rows are stored, the cursor may be {@code HeldRows}, and has them in any order. */
  BatchCursor openPlan(ExecutablePlan plan, boolean isStored, MemoryBudget memory) {
    var operators =
        new OperatorContext(
            memory, query.getCancellation(), spillSpace, plan.context.getBrokerFunctions());
    FragmentedPlan fragmented = fragmentPlan(plan.plan, isStored, plan.context);
    var executor =
        new FragmentedExecutor(
            fragmented, plan.context, snapshot, query, exchangePolicy, operators);
    if (isStored) {
      // A cached result would have to be in order.
      return fragmented.findGather(fragmented.plan()) != null
          ? executor.openLeaf(fragmented.plan())
          : executor.openCursor();
    }

    return snapshot.readPlanResult(
        plan.plan,
        !fragmented.gathers().isEmpty(),
        plan.context::getTable,
        query,
        executor::openCursor);
  }

  FragmentedPlan fragmentPlan(Plan plan, boolean isStored, PlanContext context) {
    return snapshot.runsFragments() && !exchangePolicy.equals(ExchangePolicy.NEVER)
        ? Fragmenter.fragmentPlan(
            plan,
            isStored,
            context::allocateColumn,
            new RowEstimates(context)::estimateRows,
            (scan, key) ->
                GroupingIndexes.findIndex(
                        TableQuery.of(context.getTable(scan.table()), scan), List.of(key))
                    != null,
            exchangePolicy)
        : new FragmentedPlan(plan, List.of());
  }
}
