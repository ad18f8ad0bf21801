package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.plan.PlanExpressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What some state columns of a stored aggregate hold, however the aggregate was spelled.
 *
 * @param rows the rows of a group that contribute
 */
record StateMeaning(Content content, Filter rows) {
  /** The function of the rows that the columns hold. */
  sealed interface Content {}

  /** The first column is the number of rows. */
  record RowCount() implements Content {}

  /** The second and third columns are the low and high words of the unscaled sum. */
  record ExactSum(Expression addend) implements Content {}

  /** All columns are the states of {@code values}. */
  record WholeState(StateType type, List<Expression> values) implements Content {}

  private static final LongDomain BOOLEAN_VALUES = LongDomain.ofRange(0, 1).withNull(true);

  /** Each query asks again about the same aggregates of the catalog's rollups. */
  private static final LoadingCache<AggregateCall, List<StateMeaning>> BY_CALL =
      Caffeine.newBuilder().weakKeys().build(StateMeaning::analyzeCall);

  static List<StateMeaning> listMeanings(AggregateCall stored) {
    return requireNonNull(BY_CALL.get(stored));
  }

  /**
   * Returns the single branch of the argument, or null unless {@code call} aggregates one value.
   */
  static @Nullable ValueBranch findBranch(AggregateCall call) {
    return call.arguments().isEmpty() || call.function().getMaxValueCount() > 1
        ? null
        : ValueBranch.mergeBranches(call.arguments().getFirst());
  }

  /** Returns the conditions of the rows that change the states of {@code call}. */
  static List<Expression> listConditions(AggregateCall call, @Nullable ValueBranch branch) {
    return PlanExpressions.concatenate(
        List.of(call.filter()), branch == null ? List.of() : branch.conditions());
  }

  static WholeState describeState(AggregateCall call, @Nullable ValueBranch branch) {
    return new WholeState(
        StateType.of(call), branch == null ? call.arguments() : List.of(branch.value()));
  }

  /** Returns a filter that is equal for most spellings of the same {@code conditions}. */
  static Filter translateConditions(List<Expression> conditions) {
    return Filters.replaceLeaves(
        FilterTranslator.translate(Expressions.combineConjuncts(conditions)),
        leaf ->
            leaf instanceof Filter.InDomain(var column, LongDomain domain)
                    && column.type().equals(DataType.BOOLEAN)
                ? new Filter.InDomain(column, domain.intersect(BOOLEAN_VALUES))
                : leaf);
  }

  private static List<StateMeaning> analyzeCall(AggregateCall call) {
    StateType type = StateType.of(call);
    ValueBranch branch = findBranch(call);
    Filter rows = translateConditions(listConditions(call, branch));
    List<StateMeaning> meanings = new ArrayList<>();
    meanings.add(new StateMeaning(describeState(call, branch), rows));
    if (type.startsWithCount()) {
      meanings.add(new StateMeaning(new RowCount(), rows));
    }
    if (type.kind() == StateType.Kind.SUM
        && type.valueType().getRepresentation() == Representation.LONG) {
      List<ValueBranch> terms =
          ValueBranch.splitValue(call.arguments().getFirst()).stream()
              .filter(term -> !term.isZero())
              .toList();
      if (terms.size() == 1) {
        meanings.add(
            new StateMeaning(
                new ExactSum(terms.getFirst().getAddend()),
                translateConditions(listConditions(call, terms.getFirst()))));
      }
    }
    return meanings;
  }
}
