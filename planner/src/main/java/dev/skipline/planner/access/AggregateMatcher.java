package dev.skipline.planner.access;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the exact states of an aggregate from the columns of one rollup. A condition on the keys
 * selects whole stored rows, and the other conditions must select the rows of a {@link
 * StateMeaning}. Counts and sums of disjoint rows are added, and counts are also subtracted.
 */
final class AggregateMatcher {
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);
  private static final Constant ZERO = new Constant(0L, DataType.BIGINT);
  private static final Constant DOUBLE_ZERO = new Constant(0.0, DataType.DOUBLE);

  /** A count with more conditions beside those on keys is not sought by subtraction. */
  private static final int MAX_SUBTRACTED_CONDITIONS = 3;

  /** Expressions over the rollup's columns, valid in the stored rows that pass {@code filter}. */
  private record Selection(List<Expression> columns, Expression filter) {
    /** Returns one of the columns, with {@code fallback} in the other stored rows. */
    Expression selectColumn(int index, Expression fallback) {
      Expression column = columns.get(index);
      return filter.equals(Expression.TRUE)
          ? column
          : new Call("case", List.of(filter, column, fallback), column.type());
    }
  }

  /**
   * A conjunction, divided by whether the keys decide a conjunct.
   *
   * @param keyFilter {@code keyConjuncts} over the rollup's columns
   */
  private record Conditions(
      List<Expression> keyConjuncts, Expression keyFilter, List<Expression> otherConjuncts) {}

  private final RollupMatcher rollup;
  private final List<AggregateCall> storedCalls;

  AggregateMatcher(RollupMatcher rollup, List<AggregateCall> storedCalls) {
    this.rollup = rollup;
    this.storedCalls = storedCalls;
  }

  ScanOutput.@Nullable StoredState rewriteAggregate(AggregateCall call) {
    Selection states = findStates(call);
    return states == null ? null : new ScanOutput.StoredState(call, states.columns, states.filter);
  }

  private @Nullable Selection findStates(AggregateCall call) {
    List<Expression> columns = rollup.findStateColumns(call);
    if (columns != null) {
      return new Selection(columns, Expression.TRUE);
    }
    if (!rollup.readsColumns(PlanExpressions.listInputs(call))) {
      return null;
    }
    AggregateInput input = AggregateInput.of(call);
    Expression keyFilter = rollup.rewriteExpression(input.filter());
    columns =
        keyFilter == null ? null : rollup.findStateColumns(replaceInput(call, input.values()));
    if (columns != null) {
      return new Selection(columns, requireNonNull(keyFilter));
    }
    Selection states = deriveFromKeys(call, input.values(), List.of(input.filter()));
    if (states == null) {
      states = findEquivalentStates(call);
    }
    if (states == null && keyFilter != null) {
      columns = selectBranchStates(call, input.values());
      states = columns == null ? null : new Selection(columns, keyFilter);
    }
    return states == null && input.values().size() == 1 ? combineBranches(call) : states;
  }

  private @Nullable Selection findEquivalentStates(AggregateCall call) {
    ValueBranch branch = StateMeaning.findBranch(call);
    List<Expression> conditions = StateMeaning.listConditions(call, branch);
    StateMeaning.WholeState state = StateMeaning.describeState(call, branch);
    if (state.type().kind() == StateType.Kind.COUNT) {
      return findCount(conditions);
    }
    Selection stored = findStored(state::equals, splitConditions(conditions));
    return stored == null && branch != null
        ? deriveFromKeys(call, state.values(), conditions)
        : stored;
  }

  /** A value that depends on the keys alone occurs once per counted row. */
  private @Nullable Selection deriveFromKeys(
      AggregateCall call, List<Expression> values, List<Expression> conditions) {
    List<Expression> keyValues =
        rollup.rewriteExpressions(values, AggregateStates.requiresExactValues(call));
    Conditions split = keyValues == null ? null : splitConditions(conditions);
    if (keyValues == null || split == null) {
      return null;
    }
    boolean takesWholeRows = split.otherConjuncts.isEmpty();
    Selection count =
        takesWholeRows && AggregateStates.ignoresDuplicates(call)
            ? new Selection(List.of(new Constant(1L, DataType.BIGINT)), split.keyFilter)
            : findCount(conditions);
    List<Expression> columns =
        count == null
            ? null
            : AggregateStates.deriveStates(call, keyValues, count.columns.getFirst());
    if (count == null || columns == null) {
      return null;
    }
    return new Selection(
        columns,
        takesWholeRows || values.isEmpty()
            ? count.filter
            : Expressions.combineConjuncts(
                concatenate(
                    Expressions.splitConjuncts(count.filter),
                    List.of(FACTORY.createCall(">", count.columns.getFirst(), ZERO)))));
  }

  /** Returns null if a conjunct on the keys can fail, and another conjunct may be its guard. */
  private @Nullable Conditions splitConditions(List<Expression> conditions) {
    List<Expression> keyConjuncts = new ArrayList<>();
    List<Expression> rewritten = new ArrayList<>();
    List<Expression> otherConjuncts = new ArrayList<>();
    for (Expression conjunct :
        Expressions.splitConjuncts(Expressions.combineConjuncts(conditions)).stream()
            .distinct()
            .toList()) {
      Expression keyConjunct = rollup.rewriteExpression(conjunct);
      if (keyConjunct == null) {
        otherConjuncts.add(conjunct);
      } else if (!otherConjuncts.isEmpty() && FunctionProperties.canFail(conjunct)) {
        return null;
      } else {
        keyConjuncts.add(conjunct);
        rewritten.add(keyConjunct);
      }
    }
    return new Conditions(keyConjuncts, Expressions.combineConjuncts(rewritten), otherConjuncts);
  }

  /** Returns all state columns of a stored call that has such content for {@code conditions}. */
  private @Nullable Selection findStored(
      Predicate<StateMeaning.Content> isExpected, @Nullable Conditions conditions) {
    if (conditions == null) {
      return null;
    }
    Filter keyRows = StateMeaning.translateConditions(conditions.keyConjuncts);
    Set<Filter> expectedRows =
        intersectRows(keyRows, StateMeaning.translateConditions(conditions.otherConjuncts));
    for (AggregateCall stored : storedCalls) {
      for (StateMeaning meaning : StateMeaning.listMeanings(stored)) {
        if (isExpected.test(meaning.content())
            && intersectRows(keyRows, meaning.rows()).equals(expectedRows)) {
          return new Selection(
              requireNonNull(rollup.findStateColumns(stored)), conditions.keyFilter);
        }
      }
    }
    return null;
  }

  private static Set<Filter> intersectRows(Filter first, Filter second) {
    return new HashSet<>(
        Filters.splitConjuncts(FilterTranslator.combineFilters(List.of(first, second), true)));
  }

  /** Returns the number of rows in a stored row for which all {@code conditions} are TRUE. */
  private @Nullable Selection findCount(List<Expression> conditions) {
    return findCount(conditions, 2);
  }

  private @Nullable Selection findCount(List<Expression> conditions, int maxSubtractionDepth) {
    Conditions split = splitConditions(conditions);
    if (split == null) {
      return null;
    }
    Expression count = findStoredCount(split);
    List<Expression> others = split.otherConjuncts;
    if (count == null && maxSubtractionDepth > 0 && others.size() <= MAX_SUBTRACTED_CONDITIONS) {
      for (int index = 0; count == null && index < others.size(); index++) {
        Expression condition = others.get(index);
        List<Expression> rest =
            concatenate(split.keyConjuncts, others).stream()
                .filter(other -> !other.equals(condition))
                .toList();
        int depth = maxSubtractionDepth - 1;
        count = subtractCount(rest, List.of(), ValueBranch.createComplement(condition), depth);
        if (count == null) {
          count =
              subtractCount(
                  rest,
                  ValueBranch.listNotNullTests(condition),
                  ValueBranch.createTest("not", condition),
                  depth);
        }
      }
    }
    return count == null ? null : new Selection(List.of(count), split.keyFilter);
  }

  /**
   * Counts the rows that pass {@code conditions} and {@code included}, but not {@code excluded},
   * which implies {@code included}.
   */
  private @Nullable Expression subtractCount(
      List<Expression> conditions, List<Expression> included, Expression excluded, int depth) {
    Selection total = findCount(concatenate(conditions, included), depth);
    Selection part =
        total == null ? null : findCount(concatenate(conditions, List.of(excluded)), depth);
    return total == null || part == null
        ? null
        : FACTORY.createCall("-", total.selectColumn(0, ZERO), part.selectColumn(0, ZERO));
  }

  private @Nullable Expression findStoredCount(Conditions conditions) {
    Selection count = findStored(StateMeaning.RowCount.class::isInstance, conditions);
    if (count != null) {
      return count.columns.getFirst();
    }
    Selection sum =
        findStored(
            content ->
                content instanceof StateMeaning.ExactSum(Constant(Long addend, _)) && addend == 1,
            conditions);
    return sum == null ? null : sum.columns.get(1);
  }

  /** Returns the states of {@code call} from those of each branch of its one argument. */
  private @Nullable Selection combineBranches(AggregateCall call) {
    StateType type = StateType.of(call);
    Representation representation = type.valueType().getRepresentation();
    List<ValueBranch> branches = new ArrayList<>();
    for (ValueBranch branch : ValueBranch.splitValue(call.arguments().getFirst())) {
      branches.add(new ValueBranch(StateMeaning.listConditions(call, branch), branch.value()));
    }
    if (branches.isEmpty() || !AggregateStates.isCompact(call)) {
      return null;
    }
    List<Expression> columns =
        switch (type.kind()) {
          case COUNT -> {
            Expression count = countValues(call, branches);
            yield count == null ? null : List.of(count);
          }
          case SUM -> sumBranches(call, branches, representation == Representation.DOUBLE);
          case MIN, MAX ->
              representation == Representation.LONG ? compareBranches(call, branches) : null;
          default -> null;
        };
    return columns == null ? null : new Selection(columns, Expression.TRUE);
  }

  private @Nullable Expression countValues(AggregateCall call, List<ValueBranch> branches) {
    Selection whole = findCount(StateMeaning.listConditions(call, StateMeaning.findBranch(call)));
    if (whole != null) {
      return whole.selectColumn(0, ZERO);
    }
    List<Expression> counts = new ArrayList<>();
    for (ValueBranch branch : branches) {
      Selection count = findCount(branch.conditions());
      if (count == null) {
        return null;
      }
      counts.add(count.selectColumn(0, ZERO));
    }
    return addTerms(counts);
  }

  private static Expression addTerms(List<Expression> terms) {
    return terms.stream().reduce((sum, term) -> FACTORY.createCall("+", sum, term)).orElse(ZERO);
  }

  private @Nullable List<Expression> sumBranches(
      AggregateCall call, List<ValueBranch> branches, boolean isFloatingPoint) {
    Expression count = countValues(call, branches);
    if (count == null) {
      return null;
    }
    List<ValueBranch> terms = branches.stream().filter(branch -> !branch.isZero()).toList();
    List<Expression> narrowSums = new ArrayList<>();
    for (ValueBranch term : terms) {
      Expression sum = findNarrowSum(term);
      if (sum != null) {
        narrowSums.add(sum);
      }
    }
    if (narrowSums.size() == terms.size()) {
      Expression sum = addTerms(narrowSums);
      return isFloatingPoint
          ? List.of(count, FACTORY.createCast(sum, DataType.DOUBLE), DOUBLE_ZERO)
          : List.of(count, sum, ZERO);
    }
    // The addition of wider sums could overflow or round.
    if (terms.size() > 1) {
      return null;
    }
    ValueBranch term = terms.getFirst();
    Selection stored =
        findStored(
            isFloatingPoint
                ? new StateMeaning.WholeState(StateType.of(call), List.of(term.value()))::equals
                : new StateMeaning.ExactSum(term.getAddend())::equals,
            splitConditions(term.conditions()));
    if (stored == null) {
      return null;
    }
    Expression zero = isFloatingPoint ? DOUBLE_ZERO : ZERO;
    Expression sum = stored.selectColumn(1, zero);
    if (isFloatingPoint) {
      // A row with 0 turns a sum of -0 into 0.
      Expression hasZero = FACTORY.createCall(">", count, stored.selectColumn(0, ZERO));
      sum = FACTORY.createCall("case", hasZero, FACTORY.createCall("+", sum, zero), sum);
    }
    return List.of(count, sum, stored.selectColumn(2, zero));
  }

  /** Returns the unscaled sum of {@code term} as a BIGINT if its values are 32-bit integers. */
  private @Nullable Expression findNarrowSum(ValueBranch term) {
    Expression addend = term.getAddend();
    Expression factor;
    if (addend instanceof Constant(Number number, _)
        && number.intValue() != 0
        && number.intValue() == number.doubleValue()) {
      factor = new Constant(number.longValue(), DataType.BIGINT);
    } else if (ValueBranch.isNarrowInteger(addend.type())) {
      Expression key = rollup.rewriteExpression(addend);
      factor = key == null ? null : FACTORY.createCall("coalesce", key, ZERO);
    } else {
      return null;
    }
    Selection count = factor == null ? null : findCount(term.conditions());
    if (factor != null && count != null) {
      Expression product = FACTORY.createCall("*", count.columns.getFirst(), factor);
      return new Selection(List.of(product), count.filter).selectColumn(0, ZERO);
    }
    Selection stored =
        findStored(new StateMeaning.ExactSum(addend)::equals, splitConditions(term.conditions()));
    return stored == null ? null : stored.selectColumn(1, ZERO);
  }

  private @Nullable List<Expression> compareBranches(
      AggregateCall call, List<ValueBranch> branches) {
    StateType type = StateType.of(call);
    List<Expression> extremes = new ArrayList<>();
    for (ValueBranch branch : branches) {
      List<Expression> values = List.of(branch.value());
      Selection extreme = deriveFromKeys(call, values, branch.conditions());
      if (extreme == null) {
        extreme =
            findStored(
                new StateMeaning.WholeState(type, values)::equals,
                splitConditions(branch.conditions()));
      }
      if (extreme == null || !branch.value().type().equals(type.valueType())) {
        return null;
      }
      extremes.add(extreme.selectColumn(0, new Constant(null, type.valueType())));
    }
    String function = type.kind() == StateType.Kind.MIN ? "least" : "greatest";
    return List.of(new Call(function, extremes, type.valueType()));
  }

  /**
   * Returns the states of {@code aggregate} if its one value is a CASE with conditions on the keys,
   * which select one branch for a whole stored row; null if the rollup lacks a branch's states.
   */
  private @Nullable List<Expression> selectBranchStates(
      AggregateCall aggregate, List<Expression> values) {
    if (values.size() != 1
        || !AggregateStates.isBounded(aggregate)
        || !(values.getFirst() instanceof Call call && call.function().equals("case"))) {
      return null;
    }
    List<DataType> stateTypes = AggregateStates.getStateTypes(aggregate);
    List<List<Expression>> columnsByArgument = new ArrayList<>();
    for (int index = 0; index < call.arguments().size(); index++) {
      Expression argument = call.arguments().get(index);
      if (index % 2 == 0 && index + 1 < call.arguments().size()) {
        Expression condition = rollup.rewriteExpression(argument);
        if (condition == null) {
          return null;
        }
        columnsByArgument.add(Collections.nCopies(stateTypes.size(), condition));
        continue;
      }
      Selection branch = findStates(replaceInput(aggregate, List.of(argument)));
      if (branch == null
          || !argument.type().equals(call.type())
          || !branch.filter.equals(Expression.TRUE)
          || !branch.columns.stream().map(Expression::type).toList().equals(stateTypes)) {
        return null;
      }
      columnsByArgument.add(branch.columns);
    }
    return IntStream.range(0, stateTypes.size())
        .<Expression>mapToObj(column ->
            new Call(
                "case",
                columnsByArgument.stream().map(columns -> columns.get(column)).toList(),
                stateTypes.get(column)))
        .toList();
  }

  /** Returns {@code aggregate} over {@code values}, without its filter. */
  private static AggregateCall replaceInput(AggregateCall aggregate, List<Expression> values) {
    return new AggregateCall(
        aggregate.function(), values, aggregate.distinct(), Expression.TRUE, aggregate.type());
  }
}
