package dev.skipline.planner.plan;

import static dev.skipline.planner.plan.FixedPointForm.FACTORY;
import static dev.skipline.planner.plan.FixedPointForm.createInteger;
import static dev.skipline.planner.plan.FixedPointForm.replaceNullScale;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Restates a grouping over the {@link FixedPointForm}s of its NUMERIC inputs, so that it runs on
 * longs and a rollup can store it. The scale of each result is aggregated beside its value.
 */
public final class FixedPointGrouping {
  private static final String SET_SCALE = "set_scale";

  /** A scale is at most 18, so it fits this many digits. */
  private static final int SCALE_DIGITS = 2;

  private static final long MAX_SHIFT = 1 << 16;

  private final PlanContext context;
  private final List<Expression> keys = new ArrayList<>();
  private final List<ColumnReference> keyColumns = new ArrayList<>();
  private final Map<AggregateCall, ColumnReference> aggregates = new LinkedHashMap<>();
  private final List<Expression> results = new ArrayList<>();

  /** Restates the grouping of a query. */
  public FixedPointGrouping(ScanOutput.Groups original, PlanContext context) {
    this(original, context, true);
  }

  /** Restates that of a rollup, whose sums of flags keep the row count that coarser ones need. */
  public static ScanOutput.Groups convertRollup(ScanOutput.Groups original, PlanContext context) {
    return new FixedPointGrouping(original, context, false).getGroups();
  }

  private FixedPointGrouping(ScanOutput.Groups original, PlanContext context, boolean countsFlags) {
    this.context = context;
    ScanOutput.Groups groups = PlanExpressions.mapInputs(original, FixedPointForm::narrowOperands);
    List<Expression> dependentKeys = DependentKeys.findKeys(groups.keys());
    Map<Expression, Expression> resultsByKey = new HashMap<>();
    for (Expression key : groups.keys()) {
      results.add(dependentKeys.contains(key) ? key : convertKey(key));
      if (!dependentKeys.contains(key)) {
        resultsByKey.put(key, results.getLast());
      }
    }
    for (int index = 0; index < results.size(); index++) {
      if (dependentKeys.contains(groups.keys().get(index))) {
        results.set(index, Expressions.rewrite(results.get(index), resultsByKey::get));
      }
    }
    for (AggregateCall call : groups.aggregates()) {
      FixedPointForm form =
          call.arguments().isEmpty() ? null : FixedPointForm.findForm(call.arguments().getFirst());
      Expression result = form == null ? convertShiftedSum(call) : convertAggregate(call, form);
      if (result == null && countsFlags) {
        result = convertFlagSum(call);
      }
      results.add(result == null ? addAggregate(call) : result);
    }
  }

  public ScanOutput.Groups getGroups() {
    return new ScanOutput.Groups(List.copyOf(keys), List.copyOf(aggregates.keySet()));
  }

  /** Returns the columns of the keys and aggregates of {@link #getGroups}. */
  public List<ColumnReference> getOutputs() {
    return PlanExpressions.concatenate(keyColumns, List.copyOf(aggregates.values()));
  }

  /** Returns the original keys and aggregates in terms of {@link #getOutputs}. */
  public List<Expression> getResults() {
    return results;
  }

  /** Returns the column that equals {@code result} in every row, if there is one. */
  public static @Nullable ColumnReference findEqualColumn(Expression result) {
    Expression value =
        result instanceof Call call && call.function().equals(SET_SCALE)
            ? call.arguments().getFirst()
            : result;
    return value instanceof ColumnReference column ? column : null;
  }

  /** Equal keys of several scales are one group, for which any of them may stand. */
  private Expression convertKey(Expression key) {
    FixedPointForm form = FixedPointForm.findForm(key);
    keys.add(form == null ? key : form.value());
    ColumnReference column = context.allocateColumn(keys.getLast().type());
    keyColumns.add(column);
    return form == null ? column : setScale(column, findLargestScale(form, Expression.TRUE));
  }

  private @Nullable Expression convertAggregate(AggregateCall call, FixedPointForm form) {
    boolean hasOneScale = form.varyingScale() == null;
    return switch (call.function()) {
      case COUNT -> addAggregate(call, call.function().getSqlName(), form.value());
      case SUM, AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
          hasOneScale
              ? addAggregate(call, call.function().getSqlName(), form.value())
              : convertSum(call, form);
      case MIN, MAX ->
          hasOneScale
              ? setScale(
                  addAggregate(call, call.function().getSqlName(), form.value()),
                  findLargestScale(form, call.filter()))
              : convertExtreme(call, form);
      default -> null;
    };
  }

  /**
   * Restates {@code sum(x + c)} as {@code sum(x) + c * count(x)} if the addition cannot overflow,
   * so that sums with several constants, and rollups of {@code x}, share one state.
   */
  private @Nullable Expression convertShiftedSum(AggregateCall call) {
    if (call.function() != AggregateFunction.SUM
        || call.distinct()
        || !(call.arguments().getFirst()
            instanceof Call(String operator, var operands, DataType type))
        || !(operator.equals("+") || operator.equals("-"))
        || type.kind() != TypeKind.INTEGER
        || operands.size() != 2
        || operands.getFirst().type().kind() != TypeKind.SMALLINT
        || !(operands.getLast() instanceof Constant(Long shift, _))
        || Math.abs(shift) > MAX_SHIFT) {
      return null;
    }
    return FACTORY.createCall(
        operator,
        addAggregate(call, "sum", operands.getFirst()),
        FACTORY.createCall(
            "*",
            addAggregate(call, "count", operands.getFirst()),
            new Constant(shift, DataType.BIGINT)));
  }

  /**
   * Restates {@code sum(CASE WHEN p THEN 1 ELSE 0 END)} as {@code count(*) FILTER (WHERE p)}, which
   * tests encoded values and shares the cached partials of that spelling.
   */
  private @Nullable Expression convertFlagSum(AggregateCall call) {
    if (call.function() != AggregateFunction.SUM
        || call.distinct()
        || !(call.arguments().getFirst() instanceof Call(String function, var operands, _))
        || !function.equals("case")
        || !operands.subList(1, operands.size()).equals(List.of(createInteger(1), createInteger(0)))
        || FunctionProperties.canFail(operands.getFirst())
        || FunctionProperties.canFail(call.filter())) {
      return null;
    }
    List<Expression> conditions =
        PlanExpressions.concatenate(
            Expressions.splitConjuncts(call.filter()),
            Expressions.splitConjuncts(operands.getFirst()));
    Expression count = addRowCount(Expressions.combineConjuncts(conditions));
    if (!keys.isEmpty() && call.filter().equals(Expression.TRUE)) {
      return count;
    }
    // The sum of no rows is NULL.
    Expression hasRows =
        FACTORY.createCall(">", addRowCount(call.filter()), new Constant(0L, DataType.BIGINT));
    return FACTORY.createCall("case", hasRows, count, new Constant(null, DataType.BIGINT));
  }

  private Expression addRowCount(Expression filter) {
    return addAggregate(FACTORY.createAggregate("count", List.of(), false, filter));
  }

  /** A sum has the largest scale of its terms. */
  private @Nullable Expression convertSum(AggregateCall call, FixedPointForm form) {
    boolean isAverage = call.function() == AggregateFunction.AVG;
    if (call.distinct() || !(isAverage || call.function() == AggregateFunction.SUM)) {
      return null;
    }
    Expression sum =
        setScale(addAggregate(call, "sum", form.value()), findLargestScale(form, call.filter()));
    return isAverage
        ? FACTORY.createCall("/", sum, addAggregate(call, "count", form.value()))
        : sum;
  }

  /** Appends the digits of its scale to each value, so that the extreme carries its own. */
  private @Nullable Expression convertExtreme(AggregateCall call, FixedPointForm form) {
    if (call.arguments().getFirst() instanceof Call coalesce
        && coalesce.function().equals("coalesce")
        && coalesce.arguments().size() == 2
        && coalesce.arguments().getLast() instanceof Constant fallback) {
      Expression result =
          convertExtremeWithFallback(call, coalesce.arguments().getFirst(), fallback);
      if (result != null) {
        return result;
      }
    }
    int packedScale = form.value().type().scale() + SCALE_DIGITS;
    Expression packed =
        FACTORY.createCall(
            "+",
            form.value(),
            FACTORY.createCall(
                "*",
                FACTORY.createCast(
                    replaceNullScale(form.getScale()), DataType.ofDecimal(SCALE_DIGITS, 0)),
                new Constant(BigDecimal.valueOf(1, packedScale), DataType.NUMERIC)));
    if (packed.type().kind() != TypeKind.DECIMAL) {
      return null;
    }
    Expression extreme = addAggregate(call, call.function().getSqlName(), packed);
    Expression value = setScale(extreme, createInteger(form.value().type().scale()));
    Expression scale =
        FACTORY.createCall(
            "*",
            FACTORY.createCall("-", extreme, value),
            new Constant(BigDecimal.TEN.pow(packedScale), DataType.NUMERIC));
    return setScale(value, FACTORY.createCast(scale, DataType.INTEGER));
  }

  /**
   * Compares {@code fallback} with the extreme of {@code value} once per group, so that synopses
   * and rollups of {@code value} still apply.
   */
  private @Nullable Expression convertExtremeWithFallback(
      AggregateCall call, Expression value, Constant fallback) {
    FixedPointForm form = FixedPointForm.findForm(value);
    if (form == null || form.varyingScale() != null) {
      return null;
    }
    Expression hasNull =
        FACTORY.createCall(
            ">",
            addRowCount(call.filter()),
            addAggregate(
                FACTORY.createAggregate("count", List.of(form.value()), false, call.filter())));
    Expression extreme =
        setScale(
            addAggregate(call, call.function().getSqlName(), form.value()),
            findLargestScale(form, call.filter()));
    return FACTORY.createCall(
        call.function() == AggregateFunction.MIN ? "least" : "greatest",
        extreme,
        FACTORY.createCall("case", hasNull, fallback, new Constant(null, fallback.type())));
  }

  private Expression findLargestScale(FixedPointForm form, Expression filter) {
    return form.varyingScale() == null
        ? createInteger(form.value().type().scale())
        : replaceNullScale(
            addAggregate(FACTORY.createAggregate("max", List.of(form.getScale()), false, filter)));
  }

  private Expression addAggregate(AggregateCall original, String name, Expression argument) {
    return addAggregate(
        FACTORY.createAggregate(name, List.of(argument), original.distinct(), original.filter()));
  }

  private Expression addAggregate(AggregateCall call) {
    return aggregates.computeIfAbsent(call, _ -> context.allocateColumn(call.type()));
  }

  private static Expression setScale(Expression value, Expression scale) {
    return new Call(SET_SCALE, List.of(value, scale), DataType.NUMERIC);
  }
}
