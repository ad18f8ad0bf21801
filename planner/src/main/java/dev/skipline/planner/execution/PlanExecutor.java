package dev.skipline.planner.execution;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.Sorter;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs optimized plans on the broker. */
public final class PlanExecutor {
  private final PlanContext context;
  private final Snapshot snapshot;
  private final QueryContext query;
  private final MemoryBudget memory;

  /** Rows that operators collect stay charged to {@code memory} until the caller closes it. */
  public PlanExecutor(
      PlanContext context, Snapshot snapshot, QueryContext query, MemoryBudget memory) {
    this.context = context;
    this.snapshot = snapshot;
    this.query = query;
    this.memory = memory;
  }

  /** Returns the rows of {@code plan} in nonempty batches. Work begins at the first read. */
  public BatchCursor openCursor(Plan plan) {
    return new LazyCursor(() -> startOperator(plan), query);
  }

  /** Returns the rows of {@code plan}, or null if there are more than {@code maxRowCount}. */
  public @Nullable Batch tryCollectRows(Plan plan, int maxRowCount) {
    try (BatchCursor cursor = openCursor(plan)) {
      return RowCollector.tryCollectRows(
          cursor, Vectors.getTypes(plan.outputs()), maxRowCount, memory);
    }
  }

  public Batch collectRows(Plan plan) {
    Batch rows = tryCollectRows(plan, Integer.MAX_VALUE / 2);
    if (rows == null) {
      throw new SqlException(SqlState.OUT_OF_MEMORY, "intermediate result does not fit in memory");
    }
    return rows;
  }

  private BatchCursor startOperator(Plan plan) {
    return switch (plan) {
      case Plan.RemoteScan scan -> snapshot.executeQuery(scan.query(), query);
      case Plan.Source source -> BatchCursor.of(List.of(source.rows().get()));
      case Plan.Values values -> BatchCursor.of(List.of(evaluateValues(values)));
      case Plan.Selection(Plan input, var conjuncts) -> {
        BatchEvaluator evaluator = new BatchEvaluator(conjuncts, input.outputs(), context);
        yield OperatorCursor.mapBatches(
            openCursor(input),
            batch -> {
              int[] rows = evaluator.findMatchingRows(batch);
              return batch.selectRows(rows, rows.length);
            });
      }
      case Plan.Project project ->
          OperatorCursor.mapBatches(
              openCursor(project.input()),
              new BatchEvaluator(project.expressions(), project.input().outputs(), context)
                  ::evaluateBatch);
      case Plan.Unnest unnest -> new UnnestCursor(openCursor(unnest.input()), unnest, context);
      case Plan.Aggregate aggregate -> BatchCursor.of(aggregateRows(aggregate));
      case Plan.Sort sort -> sortRows(sort);
      case Plan.Limit(Plan input, long offset, long count) ->
          new LimitCursor(openCursor(input), offset, count);
      case Plan.DistinctOn distinct -> selectFirstRows(distinct);
      case Plan.Window window -> BatchCursor.of(List.of(computeWindow(window)));
      case Plan.HashJoin join ->
          new HashJoinCursor(openCursor(join.input()), join, context, memory);
      case Plan.Union union ->
          new UnionCursor(union.branches().stream().map(this::openCursor).toList());
      case Plan.Scan _, Plan.Join _ -> throw new IllegalArgumentException("plan is not optimized");
    };
  }

  private Batch evaluateValues(Plan.Values values) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (List<Expression> expressions : values.rows()) {
      List<@Nullable Object> row = new ArrayList<>();
      for (Vector value :
          new BatchEvaluator(expressions, List.of(), context)
              .evaluateBatch(new Batch(1, List.of()))
              .columns()) {
        row.add(value.getValue(0));
      }
      rows.add(row);
    }
    return RowCollector.buildBatch(Vectors.getTypes(values.outputs()), rows);
  }

  private List<Batch> aggregateRows(Plan.Aggregate aggregate) {
    AggregateInputs inputs =
        AggregateInputs.of(aggregate.groups(), aggregate.input().outputs(), context);
    try (Aggregator aggregator = new Aggregator(inputs.groups(), memory)) {
      consumeRows(
          aggregate.input(),
          batch ->
              aggregator.addInput(
                  inputs.evaluator().evaluateBatch(batch)::getColumn, batch.rowCount()));
      return aggregator.buildFinalBatches();
    }
  }

  /** The sorter stays open, so that the sorted rows are charged while the client reads them. */
  private BatchCursor sortRows(Plan.Sort sort) {
    List<SortKey> order = new RowLayout(sort.outputs()).resolveOrder(sort.order());
    Sorter sorter = new Sorter(Vectors.getTypes(sort.outputs()), order, sort.limit(), memory);
    consumeRows(sort.input(), sorter::addBatch);
    return BatchCursor.of(sorter.buildBatches());
  }

  private Batch computeWindow(Plan.Window window) {
    Batch input =
        window.input() instanceof Plan.Window inner
            ? computeWindow(inner)
            : collectRows(window.input());
    query.checkCancellation();
    Batch rows;
    try (MemoryBudget working = new MemoryBudget("window", Long.MAX_VALUE, memory)) {
      rows = new WindowOperator(window, input, context, query, working).computeRows();
    }
    memory.reserveBytes(rows.columns().getLast().estimateBytes());
    return rows;
  }

  private BatchCursor selectFirstRows(Plan.DistinctOn distinct) {
    BatchEvaluator keys = new BatchEvaluator(distinct.keys(), distinct.outputs(), context);
    GroupTable table = new GroupTable(Vectors.getTypes(distinct.keys()), memory);
    return OperatorCursor.mapBatches(
        openCursor(distinct.input()),
        batch -> {
          int firstNewGroup = table.getGroupCount();
          int[] groups = new int[batch.rowCount()];
          table.addKeys(keys.evaluateBatch(batch), groups);
          int[] rows = new int[table.getGroupCount() - firstNewGroup];
          for (int row = groups.length - 1; row >= 0; row--) {
            if (groups[row] >= firstNewGroup) {
              rows[groups[row] - firstNewGroup] = row;
            }
          }
          return batch.selectRows(rows, rows.length);
        });
  }

  private void consumeRows(Plan plan, Consumer<Batch> consumer) {
    try (BatchCursor cursor = openCursor(plan)) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        consumer.accept(batch);
      }
    }
  }
}
