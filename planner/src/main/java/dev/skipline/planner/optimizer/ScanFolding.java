package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.RowLayout;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.plan.FixedPointForm;
import dev.skipline.planner.plan.FixedPointGrouping;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates operators, folding each into the {@link Plan.RemoteScan} below it where that is possible.
 */
final class ScanFolding {
  private ScanFolding() {}

  /** A remote scan that returns unordered rows. */
  private record RowScan(
      Plan.RemoteScan query, ScanOutput.Rows rows, List<ColumnReference> outputs) {
    static @Nullable RowScan match(Plan plan) {
      return plan instanceof Plan.RemoteScan scan
              && scan.output() instanceof ScanOutput.Rows rows
              && rows.order().isEmpty()
          ? new RowScan(scan, rows, scan.outputs())
          : null;
    }

    static @Nullable RowScan matchUnlimited(Plan plan) {
      RowScan scan = match(plan);
      return scan != null && scan.rows.limit() == ScanOutput.NO_LIMIT ? scan : null;
    }

    Substitution createSubstitution() {
      return new Substitution(outputs, rows.columns());
    }

    Plan withOutput(ScanOutput output, List<ColumnReference> columns) {
      return new Plan.RemoteScan(
          query.table(), query.predicate(), output, GroupSelection.ALL, columns);
    }
  }

  static Plan createScan(Plan.Scan scan, BitSet required) {
    List<ColumnReference> outputs = new ArrayList<>();
    List<Expression> columns = new ArrayList<>();
    for (ColumnReference column : scan.outputs()) {
      if (required.get(column.column())) {
        outputs.add(column);
        columns.add(new ColumnReference(column.column() - scan.idOffset(), column.type()));
      }
    }
    ScanOutput rows = new ScanOutput.Rows(columns, List.of(), ScanOutput.NO_LIMIT);
    return new Plan.RemoteScan(scan.table(), Expression.TRUE, rows, GroupSelection.ALL, outputs);
  }

  /** Filters {@code input}; a scan stops returning the columns that only its predicate reads. */
  static Plan createSelection(Plan input, List<Expression> conjuncts, BitSet required) {
    RowScan scan = RowScan.matchUnlimited(input);
    if (scan == null) {
      return selectGroups(input, conjuncts);
    }
    Substitution substitution = scan.createSubstitution();
    List<Expression> pushed = new ArrayList<>(Expressions.splitConjuncts(scan.query.predicate()));
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (canFold(List.of(conjunct), substitution)) {
        pushed.add(FixedPointForm.narrowOperands(substitution.rewriteExpression(conjunct)));
      } else {
        remaining.add(conjunct);
      }
    }
    BitSet retained = PlanExpressions.collectColumnIds(remaining, required);
    ScanOutput rows =
        new ScanOutput.Rows(
            retainRequired(scan.rows.columns(), scan.outputs, retained),
            List.of(),
            ScanOutput.NO_LIMIT);
    Plan filtered =
        new Plan.RemoteScan(
            scan.query.table(),
            Expressions.combineConjuncts(pushed),
            rows,
            GroupSelection.ALL,
            retainRequired(scan.outputs, scan.outputs, retained));
    return remaining.isEmpty() ? filtered : new Plan.Selection(filtered, remaining);
  }

  /** Lets a grouping scan discard groups where it merges them, which may be on storage nodes. */
  private static Plan selectGroups(Plan input, List<Expression> conjuncts) {
    if (input instanceof Plan.Project(Plan.RemoteScan scan, var expressions, var outputs)
        && scan.output() instanceof ScanOutput.Groups) {
      Substitution substitution = new Substitution(outputs, expressions);
      if (canFold(conjuncts, substitution)) {
        return new Plan.Project(
            selectGroups(
                scan, PlanExpressions.mapExpressions(conjuncts, substitution::rewriteExpression)),
            expressions,
            outputs);
      }
    }
    if (input instanceof Plan.RemoteScan query
        && query.output() instanceof ScanOutput.Groups groups
        && !groups.keys().isEmpty()
        && query.groupSelection().equals(GroupSelection.ALL)) {
      List<ColumnReference> outputs = query.outputs();
      Substitution byIndex =
          new Substitution(
              outputs,
              IntStream.range(0, outputs.size())
                  .mapToObj(index -> new ColumnReference(index, outputs.get(index).type()))
                  .toList());
      if (canFold(conjuncts, byIndex)) {
        return query.withGroupSelection(
            new GroupSelection(
                PlanExpressions.mapExpressions(conjuncts, byIndex::rewriteExpression),
                List.of(),
                ScanOutput.NO_LIMIT));
      }
    }
    return new Plan.Selection(input, conjuncts);
  }

  static Plan createProject(
      Plan input, List<Expression> expressions, List<ColumnReference> outputs) {
    RowScan scan = RowScan.match(input);
    if (scan != null) {
      Substitution substitution = scan.createSubstitution();
      if (canFold(expressions, substitution)) {
        List<Expression> columns =
            PlanExpressions.mapExpressions(
                expressions,
                expression ->
                    FixedPointForm.narrowOperands(substitution.rewriteExpression(expression)));
        return scan.withOutput(new ScanOutput.Rows(columns, List.of(), scan.rows.limit()), outputs);
      }
    }
    return new Plan.Project(input, expressions, outputs);
  }

  static Plan createAggregate(
      Plan input, ScanOutput.Groups groups, List<ColumnReference> outputs, PlanContext context) {
    RowScan scan = RowScan.matchUnlimited(input);
    if (scan != null) {
      Substitution substitution = scan.createSubstitution();
      if (canFold(PlanExpressions.listInputs(groups), substitution)) {
        FixedPointGrouping grouping =
            new FixedPointGrouping(
                PlanExpressions.mapInputs(groups, substitution::rewriteExpression), context);
        return grouping.getResults().equals(grouping.getOutputs())
            ? scan.withOutput(grouping.getGroups(), outputs)
            : new Plan.Project(
                scan.withOutput(grouping.getGroups(), grouping.getOutputs()),
                grouping.getResults(),
                outputs);
      }
    }
    return new Plan.Aggregate(input, groups, outputs);
  }

  static Plan createSort(Plan input, List<SortKey> order, long limit, PlanContext context) {
    if (limit == ScanOutput.NO_LIMIT) {
      return new Plan.Sort(input, order, limit);
    }
    RowScan scan = RowScan.matchUnlimited(input);
    if (scan == null) {
      return new Plan.Sort(hintTopGroups(input, order, limit), order, limit);
    }
    List<Expression> columns = new ArrayList<>(scan.rows.columns());
    List<ColumnReference> outputs = new ArrayList<>(scan.outputs);
    List<SortKey> scanOrder = new ArrayList<>();
    for (SortKey key : new RowLayout(scan.outputs).resolveOrder(order)) {
      // Rows are ranked by the fixed-point form, and only the top rows compute the NUMERIC.
      FixedPointForm form = FixedPointForm.findForm(columns.get(key.column()));
      if (form != null) {
        columns.add(form.value());
        outputs.add(context.allocateColumn(form.value().type()));
      }
      scanOrder.add(
          form == null ? key : new SortKey(columns.size() - 1, key.descending(), key.nullsFirst()));
    }
    return scan.withOutput(new ScanOutput.Rows(columns, scanOrder, limit), outputs);
  }

  /** Tells a grouping scan which groups are needed, if the sort keys are its output columns. */
  private static Plan hintTopGroups(Plan plan, List<SortKey> order, long limit) {
    List<SortKey> byIndex = new RowLayout(plan.outputs()).resolveOrder(order);
    if (plan instanceof Plan.RemoteScan query && query.output() instanceof ScanOutput.Groups) {
      return query.withGroupSelection(
          new GroupSelection(query.groupSelection().conjuncts(), byIndex, limit));
    }
    if (!(plan instanceof Plan.Project project)) {
      return plan;
    }
    List<SortKey> inputOrder = new ArrayList<>();
    for (SortKey key : byIndex) {
      Expression expression = project.expressions().get(key.column());
      if (expression instanceof Expression.Constant) {
        continue;
      }
      ColumnReference column = FixedPointGrouping.findEqualColumn(expression);
      if (column == null) {
        return plan;
      }
      inputOrder.add(new SortKey(column.column(), key.descending(), key.nullsFirst()));
    }
    return inputOrder.isEmpty()
        ? plan
        : new Plan.Project(
            hintTopGroups(project.input(), inputOrder, limit),
            project.expressions(),
            project.outputs());
  }

  /** Lets a scan stop after {@code limit} rows; other plans are returned as they are. */
  static Plan limitScan(Plan plan, long limit) {
    RowScan scan = limit == ScanOutput.NO_LIMIT ? null : RowScan.matchUnlimited(plan);
    return scan == null
        ? plan
        : scan.withOutput(new ScanOutput.Rows(scan.rows.columns(), List.of(), limit), scan.outputs);
  }

  /** Returns the elements at the indexes of the required {@code outputs}. */
  static <T> List<T> retainRequired(
      List<T> elements, List<ColumnReference> outputs, BitSet required) {
    List<T> retained = new ArrayList<>(elements.size());
    for (int index = 0; index < outputs.size(); index++) {
      if (required.get(outputs.get(index).column())) {
        retained.add(elements.get(index));
      }
    }
    return retained;
  }

  private static boolean canFold(List<Expression> expressions, Substitution substitution) {
    for (Expression expression : expressions) {
      if (BrokerExpressions.requiresBroker(expression)) {
        return false;
      }
    }
    return substitution.canRewrite(expressions);
  }
}
