package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Keeps a reader's expressions that can fail away from the rows that a view hides, since an error
 * would reveal them. journal/access-control.md has the reasons.
 *
 * <p>A barrier is {@code OFFSET 0}, which no rewrite crosses. This pass moves the predicates that
 * cannot fail below it, and removes it wherever it protects nothing.
 */
public final class SecurityBarriers {
  private static final Set<String> CONDITIONAL_FUNCTIONS = Set.of("case", "and", "or");

  private SecurityBarriers() {}

  /**
   * What is above an operator.
   *
   * @param testedColumns those that predicates and aggregates read
   * @param exposedColumns those that any expression that can fail reads
   * @param canFail whether a rewrite could move something that can fail into the operator
   * @param callsTimeFunction whether it could move a call that fails for an extreme time
   */
  private record Readers(
      BitSet testedColumns, BitSet exposedColumns, boolean canFail, boolean callsTimeFunction) {
    static final Readers NONE = new Readers(new BitSet(), new BitSet(), false, false);

    Readers addPredicates(List<? extends Expression> predicates) {
      return new Readers(
          collectColumnIds(predicates, testedColumns),
          exposedColumns,
          canFail || predicates.stream().anyMatch(LeakAnalysis::canLeak),
          callsTimeFunction || predicates.stream().anyMatch(LeakAnalysis::callsTimeFunction));
    }

    Readers addFailure(boolean fails) {
      return new Readers(testedColumns, exposedColumns, canFail || fails, callsTimeFunction);
    }

    Readers exposeColumns(List<? extends Expression> expressions) {
      return new Readers(
          testedColumns, collectColumnIds(expressions, exposedColumns), canFail, callsTimeFunction);
    }

    /** Whether the reader may have chosen the values of {@code operand} to make a call fail. */
    boolean canBeExtreme(Expression operand) {
      return (callsTimeFunction && operand.type().kind().isDateTime())
          || LeakAnalysis.isLargeConstant(operand);
    }

    /**
     * Follows the outputs of {@code plan} to the expressions that compute them from {@code input}.
     */
    Readers addDefinitions(Plan plan, Plan input) {
      List<? extends Expression> definitions = LeakAnalysis.listDefinitions(plan, input);
      if (definitions.isEmpty()) {
        return this;
      }
      List<ColumnReference> outputs = plan.outputs().subList(0, definitions.size());
      List<? extends Expression> tested =
          ScanFolding.retainRequired(definitions, outputs, testedColumns);
      return addFailure(
              tested.stream()
                  .anyMatch(each -> !(each instanceof ColumnReference) && canBeExtreme(each)))
          .addPredicates(tested)
          .exposeColumns(ScanFolding.retainRequired(definitions, outputs, exposedColumns));
    }
  }

  /** Returns {@code view} behind a barrier, unless it hides no row and masks no value. */
  public static Plan addBarrier(Plan view, PlanContext context) {
    if (!hidesRows(view)) {
      return view;
    }
    context.markSecurityBarrier();
    return new Plan.Limit(view, 0, ScanOutput.NO_LIMIT);
  }

  /**
   * Returns the scans behind the barriers whose rows {@code plan} tests. Hidden rows that pass the
   * test can decide how many rows these read.
   */
  public static Stream<Plan.Scan> streamTestedScans(Plan plan) {
    boolean isTest =
        plan instanceof Plan.Selection
            || plan instanceof Plan.Join
            || (plan instanceof Plan.Aggregate aggregate && hasCondition(aggregate));
    return isTest
        ? streamHiddenScans(plan, false)
        : plan.getInputs().stream().flatMap(SecurityBarriers::streamTestedScans);
  }

  /** A condition can also be in an argument, which the input may compute. */
  private static boolean hasCondition(Plan.Aggregate aggregate) {
    return aggregate.groups().aggregates().stream()
            .anyMatch(call ->
                !call.filter().equals(Expression.TRUE)
                    || call.arguments().stream().anyMatch(Call.class::isInstance))
        || computesAboveBarrier(aggregate.input());
  }

  private static boolean computesAboveBarrier(Plan plan) {
    return !isBarrier(plan)
        && (PlanExpressions.listExpressions(plan).stream().anyMatch(Call.class::isInstance)
            || plan.getInputs().stream().anyMatch(SecurityBarriers::computesAboveBarrier));
  }

  private static Stream<Plan.Scan> streamHiddenScans(Plan plan, boolean isBehindBarrier) {
    return plan instanceof Plan.Scan scan && isBehindBarrier
        ? Stream.of(scan)
        : plan.getInputs().stream()
            .flatMap(input -> streamHiddenScans(input, isBehindBarrier || isBarrier(plan)));
  }

  private static boolean hidesRows(Plan plan) {
    return plan instanceof Plan.Selection
        || plan instanceof Plan.Join
        || plan instanceof Plan.Unnest
        || PlanExpressions.listExpressions(plan).stream().anyMatch(SecurityBarriers::masksValues)
        || plan.getInputs().stream().anyMatch(SecurityBarriers::hidesRows);
  }

  /** A filter on such an expression prunes by each operand, also in rows that do not show it. */
  private static boolean masksValues(Expression expression) {
    return expression instanceof Call call
        && (CONDITIONAL_FUNCTIONS.contains(call.function())
            || call.arguments().stream().anyMatch(SecurityBarriers::masksValues));
  }

  /** {@code plan} must have its predicates pushed down, and so has the result. */
  static Plan resolveBarriers(Plan plan) {
    checkCalls(plan);
    return PredicatePushdown.pushPredicates(resolveOperator(plan, Readers.NONE), List.of());
  }

  /**
   * Raises the errors of constant arguments, such as an invalid pattern. A storage node would raise
   * them only if pruning leaves it a chunk, which a hidden row can decide.
   */
  private static void checkCalls(Plan plan) {
    PlanExpressions.listExpressions(plan).forEach(SecurityBarriers::checkCalls);
    plan.getInputs().forEach(SecurityBarriers::checkCalls);
  }

  private static void checkCalls(Expression expression) {
    if (expression instanceof Call call) {
      if (isCompilable(call)) {
        var _ = ExpressionEvaluator.compile(call);
      } else {
        call.arguments().forEach(SecurityBarriers::checkCalls);
      }
    }
  }

  private static boolean isCompilable(Expression expression) {
    return expression instanceof Call call
        ? !BrokerExpressions.isBrokerCall(call)
            && call.arguments().stream().allMatch(SecurityBarriers::isCompilable)
        : !(expression instanceof Expression.Parameter);
  }

  private static Plan resolveOperator(Plan plan, Readers outer) {
    Readers above =
        outer.exposeColumns(
            PlanExpressions.listExpressions(plan).stream().filter(LeakAnalysis::canLeak).toList());
    if (isBarrier(plan)) {
      return resolveBarrier((Plan.Limit) plan, List.of(), above);
    }
    if (plan instanceof Plan.Selection(Plan.Limit limit, var conjuncts) && isBarrier(limit)) {
      return resolveBarrier(limit, conjuncts, above);
    }
    if (plan instanceof Plan.Join join) {
      // The keys of one input filter the other, so they decide which of its rows can fail.
      Readers readers = above.addPredicates(join.conditions());
      BiFunction<Plan, Plan, Plan> resolveInput =
          (input, other) ->
              resolveOperator(
                  input,
                  readers.addFailure(
                      canFail(other)
                          || other.outputs().stream()
                              .filter(column -> readers.testedColumns.get(column.column()))
                              .anyMatch(readers::canBeExtreme)));
      return join.withInputs(
          List.of(
              resolveInput.apply(join.left(), join.right()),
              resolveInput.apply(join.right(), join.left())));
    }
    return plan.mapInputs(input -> {
      Readers readers = above.addDefinitions(plan, input);
      return resolveOperator(
          input,
          switch (plan) {
            case Plan.Selection selection -> readers.addPredicates(selection.conjuncts());
            // An aggregate can move below a join, where a lack of memory would show hidden rows.
            case Plan.Aggregate aggregate ->
                readers.addPredicates(PlanExpressions.listInputs(aggregate.groups()));
            default -> readers;
          });
    });
  }

  private static boolean canFail(Plan plan) {
    return PlanExpressions.listExpressions(plan).stream().anyMatch(LeakAnalysis::canLeak)
        || plan.getInputs().stream().anyMatch(SecurityBarriers::canFail);
  }

  private static boolean isBarrier(Plan plan) {
    return plan instanceof Plan.Limit(_, long offset, long count)
        && offset == 0
        && count == ScanOutput.NO_LIMIT;
  }

  private static Plan resolveBarrier(
      Plan.Limit barrier, List<Expression> conjuncts, Readers above) {
    // A predicate that moves into the view takes the definitions of its columns along.
    BitSet fallibleColumns = LeakAnalysis.collectFallibleColumns(barrier.input());
    Readers readers = above.addPredicates(conjuncts);
    boolean canFail = readers.canFail || readers.testedColumns.intersects(fallibleColumns);
    // A call with a constant argument can fail, and name it, without any row.
    boolean exposesConstant =
        readers.exposedColumns.intersects(LeakAnalysis.collectConstantColumns(barrier.input()));
    if (!exposesConstant && (!canFail || filtersOnlyInScans(barrier.input()))) {
      // The barriers of views within this one now face the reader's predicates.
      return resolveOperator(PredicatePushdown.pushPredicates(barrier.input(), conjuncts), above);
    }
    List<Expression> below = new ArrayList<>();
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (collectColumnIds(List.of(conjunct)).intersects(fallibleColumns)) {
        remaining.add(conjunct);
      } else if (!LeakAnalysis.canLeak(conjunct)) {
        below.add(conjunct);
      } else {
        remaining.add(conjunct);
        if (isCompilable(conjunct)) {
          addImpliedBounds(FilterTranslator.translate(conjunct), below);
        }
      }
    }
    Plan resolved =
        barrier.withInputs(
            List.of(
                resolveOperator(
                    PredicatePushdown.pushPredicates(barrier.input(), below), Readers.NONE)));
    return remaining.isEmpty() ? resolved : new Plan.Selection(resolved, remaining);
  }

  /**
   * Whether only scans remove rows. A scan evaluates the conjuncts that can fail in their order, in
   * which the view's come first.
   */
  private static boolean filtersOnlyInScans(Plan plan) {
    return switch (plan) {
      case Plan.Selection _ -> foldsIntoScan(plan);
      case Plan.Scan _ -> true;
      case Plan.Limit _ when !isBarrier(plan) -> true;
      case Plan.Project _,
          Plan.Aggregate _,
          Plan.Sort _,
          Plan.Union _,
          Plan.Window _,
          Plan.Limit _ ->
          plan.getInputs().stream().allMatch(SecurityBarriers::filtersOnlyInScans);
      default -> false;
    };
  }

  private static boolean foldsIntoScan(Plan plan) {
    return plan instanceof Plan.Scan
        || ((plan instanceof Plan.Selection || plan instanceof Plan.Project || isBarrier(plan))
            && PlanExpressions.listExpressions(plan).stream()
                .noneMatch(BrokerExpressions::requiresBroker)
            && foldsIntoScan(plan.getInputs().getFirst()));
  }

  /** Lets a predicate such as {@code start_time::date = '2027-01-05'} prune from above. */
  private static void addImpliedBounds(Filter filter, List<Expression> bounds) {
    if (filter instanceof Filter.And and) {
      and.operands().forEach(operand -> addImpliedBounds(operand, bounds));
    } else if (filter instanceof Filter.InDomain(ColumnReference column, LongDomain domain)
        && (column.type().kind().isDateTime() || column.type().kind().isInteger())
        && !domain.includesNull()
        && !domain.isEmpty()) {
      long[] keys = domain.bounds();
      addBound(">=", column, keys[0], bounds);
      addBound("<=", column, keys[keys.length - 1], bounds);
    }
  }

  private static void addBound(
      String operator, ColumnReference column, long key, List<Expression> bounds) {
    if (key != Long.MIN_VALUE && key != Long.MAX_VALUE) {
      bounds.add(
          new Call(operator, List.of(column, new Constant(key, column.type())), DataType.BOOLEAN));
    }
  }
}
