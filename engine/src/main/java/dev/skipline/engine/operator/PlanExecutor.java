package dev.skipline.engine.operator;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.RowLayout;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.Sorter;
import dev.skipline.engine.sort.WindowSort;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs optimized plans on the thread that reads their cursors. */
public final class PlanExecutor {
  /** A larger limit needs a sort that can spill. */
  private static final long MAX_TOP_ROWS = 100_000;

  private final OperatorContext context;
  private final Function<Plan, BatchCursor> leafOpener;
  private final MemoryBudget memory;

  /**
   * {@code leafOpener} supplies the rows of each {@link Plan.RemoteScan} and {@link Plan.Source}.
   */
  public PlanExecutor(OperatorContext context, Function<Plan, BatchCursor> leafOpener) {
    this.context = context;
    this.leafOpener = leafOpener;
    memory = context.memory();
  }

  /** Returns the rows of {@code plan} in nonempty batches. Work begins at the first read. */
  public BatchCursor openCursor(Plan plan) {
    return new LazyCursor(() -> startOperator(plan), context.cancellation());
  }

  private BatchCursor startOperator(Plan plan) {
    return switch (plan) {
      case Plan.RemoteScan _, Plan.Source _ -> splitBatches(leafOpener.apply(plan));
      case Plan.Rows rows -> splitBatches(BatchCursor.of(List.of(rows.rows())));
      case Plan.Values values ->
          new ChargedCursor(List.of(TaskMemory.callScoped(() -> evaluateValues(values))), memory);
      case Plan.Selection(Plan input, var conjuncts) -> {
        BatchEvaluator evaluator = new BatchEvaluator(conjuncts, input.outputs(), context);
        BatchCursor source =
            input instanceof Plan.Window window
                ? new LazyCursor(() -> computeWindows(window, conjuncts), context.cancellation())
                : openCursor(input);
        // One row at a time, so that a LIMIT above stops the side effects.
        yield OperatorCursor.mapBatches(
            conjuncts.stream().anyMatch(BrokerExpressions::hasSideEffect)
                ? splitBatches(source, 1, 1)
                : source,
            batch -> {
              int[] rows = evaluator.findMatchingRows(batch);
              return rows.length == batch.rowCount() ? batch : batch.selectRows(rows, rows.length);
            });
      }
      case Plan.Project project -> projectRows(project);
      case Plan.Unnest unnest -> new UnnestCursor(openCursor(unnest.input()), unnest, context);
      case Plan.Aggregate(Plan input, var groups, _) ->
          AggregateCursor.aggregateRows(
              openCursor(input),
              AggregateInputs.of(groups, input.outputs(), context),
              false,
              context);
      case Plan.PartialAggregate(Plan input, var groups, _) ->
          AggregateCursor.aggregateRows(
              openCursor(input),
              AggregateInputs.of(groups, input.outputs(), context),
              true,
              context);
      case Plan.FinalAggregate(Plan input, var groups, _) ->
          AggregateCursor.mergeStates(openCursor(input), groups, context, 0);
      case Plan.Sort sort -> sortRows(sort);
      case Plan.Limit(Plan input, long offset, long count) ->
          new LimitCursor(openCursor(input), offset, count);
      case Plan.DistinctOn distinct -> selectFirstRows(distinct);
      case Plan.Window window -> computeWindows(window, List.of());
      case Plan.HashJoin join -> joinRows(join, join.outputs());
      case Plan.Speculation(Plan input, var fallback) ->
          new SpeculationCursor(openCursor(input), () -> openCursor(fallback));
      case Plan.Union union ->
          ChainedCursor.ofCursors(
              union.branches().size(), index -> openCursor(union.branches().get(index)));
      case Plan.Scan _, Plan.Join _ -> throw new IllegalArgumentException("plan is not optimized");
    };
  }

  /** Bounds the rows of each batch, and with them the memory of the expressions above. */
  private static BatchCursor splitBatches(BatchCursor input) {
    return splitBatches(input, 2 * Vectors.MAX_OUTPUT_ROWS, Vectors.MAX_OUTPUT_ROWS);
  }

  /** Divides each batch of over {@code maxRowCount} rows into slices of {@code sliceRowCount}. */
  private static BatchCursor splitBatches(BatchCursor input, int maxRowCount, int sliceRowCount) {
    return new OperatorCursor(input) {
      private Batch rows = new Batch(0, List.of());
      private int nextRow;

      @Override
      public @Nullable Batch readBatch() {
        if (nextRow == rows.rowCount()) {
          Batch next = input.readBatch();
          if (next == null || next.rowCount() <= maxRowCount) {
            return next;
          }
          rows = next;
          nextRow = 0;
        }
        int count = Math.min(sliceRowCount, rows.rowCount() - nextRow);
        nextRow += count;
        return rows.sliceRows(nextRow - count, count);
      }
    };
  }

  private BatchCursor joinRows(Plan.HashJoin join, List<ColumnReference> columns) {
    return new HashJoinCursor(
        join, columns, openCursor(join.left()), openCursor(join.right()), context, 0);
  }

  private BatchCursor projectRows(Plan.Project project) {
    if (project.input() instanceof Plan.HashJoin join
        && project.expressions().stream().allMatch(ColumnReference.class::isInstance)) {
      return joinRows(
          join, project.expressions().stream().map(ColumnReference.class::cast).toList());
    }
    BatchCursor input = openCursor(project.input());
    if (!project.expressions().stream().allMatch(ColumnReference.class::isInstance)) {
      return new ProjectCursor(
          input, new BatchEvaluator(project.expressions(), project.input().outputs(), context));
    }
    RowLayout layout = new RowLayout(project.input().outputs());
    int[] indexes =
        project.expressions().stream()
            .mapToInt(column -> layout.getIndex(((ColumnReference) column).column()))
            .toArray();
    return OperatorCursor.mapBatches(
        input,
        batch ->
            new Batch(batch.rowCount(), IntStream.of(indexes).mapToObj(batch::getColumn).toList()));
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
        TaskMemory.chargeBytes(ObjectVector.estimateValueBytes(row.getLast()));
      }
      rows.add(row);
    }
    return RowCollector.buildBatch(Vectors.getTypes(values.outputs()), rows);
  }

  private BatchCursor sortRows(Plan.Sort sort) {
    List<SortKey> order = new RowLayout(sort.outputs()).resolveOrder(sort.order());
    List<DataType> types = Vectors.getTypes(sort.outputs());
    if (sort.limit() > MAX_TOP_ROWS) {
      var limit =
          sort.limit() == ScanOutput.NO_LIMIT ? null : new SortCursor.GroupLimit(0, sort.limit());
      return new LimitCursor(
          new SortCursor(openCursor(sort.input()), types, order, limit, context), 0, sort.limit());
    }
    List<Batch> batches;
    try (Sorter sorter = new Sorter(types, order, sort.limit(), memory)) {
      RowCollector.consumeBatches(openCursor(sort.input()), sorter::addBatch);
      batches = sorter.buildBatches();
    }
    return new ChargedCursor(batches, memory);
  }

  /** The {@code conjuncts} filter the result, so the rows that they reject may be left out. */
  private BatchCursor computeWindows(Plan.Window top, List<Expression> conjuncts) {
    WindowSort sort = WindowSort.of(top);
    long rowLimit = sort.windows().size() == 1 ? top.findRowLimit(conjuncts) : ScanOutput.NO_LIMIT;
    return splitBatches(WindowCursor.open(openCursor(sort.getInput()), sort, rowLimit, context));
  }

  private BatchCursor selectFirstRows(Plan.DistinctOn distinct) {
    List<SortKey> order =
        distinct.input() instanceof Plan.Sort sort && sort.limit() == ScanOutput.NO_LIMIT
            ? new ArrayList<>(sort.order())
            : null;
    BitSet unsortedIds = collectColumnIds(distinct.keys());
    int keyCount = 0;
    while (order != null
        && keyCount < order.size()
        && distinct.keys().stream().anyMatch(isSortedBy(order.get(keyCount)))) {
      unsortedIds.clear(order.get(keyCount++).column());
    }
    if (order == null || (keyCount < order.size() && !unsortedIds.isEmpty())) {
      return new DistinctOnCursor(openCursor(distinct.input()), distinct, context, 0);
    }
    unsortedIds.stream().forEach(id -> order.add(new SortKey(id, false, false)));
    keyCount += unsortedIds.cardinality();
    List<SortKey> resolved = new RowLayout(distinct.outputs()).resolveOrder(order);
    return DistinctOnCursor.selectRunStarts(
        new SortCursor(
            openCursor(((Plan.Sort) distinct.input()).input()),
            Vectors.getTypes(distinct.outputs()),
            resolved,
            new SortCursor.GroupLimit(keyCount, 1),
            context),
        resolved.subList(0, keyCount));
  }

  private static Predicate<ColumnReference> isSortedBy(SortKey key) {
    return column -> column.column() == key.column();
  }
}
