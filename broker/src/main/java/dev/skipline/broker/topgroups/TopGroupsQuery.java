package dev.skipline.broker.topgroups;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.GroupRanking;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.part.Table;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A query for the few groups with the greatest count or exact sum.
 *
 * @param call the aggregate that is the first sort key
 */
public record TopGroupsQuery(GroupQuery query, AggregateCall call) {
  static final int MAX_LIMIT = 1000;

  /** Returns null unless {@code query} has this form. */
  public static @Nullable TopGroupsQuery matchQuery(GroupQuery query) {
    List<Expression> keys = query.groups().keys();
    if (keys.isEmpty()
        || query.selection().order().isEmpty()
        || query.selection().limit() < 1
        || query.selection().limit() > MAX_LIMIT) {
      return null;
    }
    SortKey sortKey = query.selection().order().getFirst();
    if (sortKey.column() < keys.size() || !sortKey.descending()) {
      return null;
    }
    AggregateCall call = query.groups().aggregates().get(sortKey.column() - keys.size());
    boolean isExactSum =
        call.function() == AggregateFunction.SUM
            && call.arguments().getFirst().type().getRepresentation() == Representation.LONG;
    return isExactSum || call.function() == AggregateFunction.COUNT
        ? new TopGroupsQuery(query, call)
        : null;
  }

  /**
   * Whether HAVING is only a lower bound on the count that orders the groups. The groups that pass
   * it then precede all others, so it can be applied to the first groups of {@link #removeHaving}.
   */
  public boolean hasMinimumCount() {
    List<Expression> conjuncts = query.selection().conjuncts();
    return call.function() == AggregateFunction.COUNT
        && !conjuncts.isEmpty()
        && conjuncts.stream().allMatch(this::isMinimumCount);
  }

  private boolean isMinimumCount(Expression conjunct) {
    return FilterTranslator.translate(conjunct)
            instanceof Filter.InDomain(var column, LongDomain counts)
        && column.column() == query.selection().order().getFirst().column()
        && counts.getRangeCount() == 1
        && counts.contains(Long.MAX_VALUE);
  }

  public TopGroupsQuery removeHaving() {
    GroupSelection selection = query.selection();
    return new TopGroupsQuery(
        new GroupQuery(
            query.groups(), new GroupSelection(List.of(), selection.order(), selection.limit())),
        call);
  }

  /** Identifies the queries that probably suit the same plan. */
  List<Object> createPlanKey(Table table) {
    return List.of(table.schema().id(), query.groups().keys().hashCode());
  }

  /**
   * Identifies the queries that differ from this one in the literals of their {@code predicate}.
   */
  List<Object> createShapeKey(Table table, Expression predicate) {
    return List.of(table.schema().id(), query.hashCode(), Expressions.collectColumns(predicate));
  }

  GroupRanking createRanking() {
    ScanOutput.Groups groups = query.groups();
    List<AggregateCall> preceding =
        groups.aggregates().subList(0, groups.aggregates().indexOf(call));
    return new GroupRanking(
        AggregateStates.getPartialTypes(new ScanOutput.Groups(groups.keys(), preceding)).size(),
        call.function() == AggregateFunction.SUM,
        query.selection().order().getFirst().nullsFirst(),
        (int) query.selection().limit());
  }

  /** Returns a LONG expression whose positive values add up to a bound on the aggregate. */
  Expression createWeight() {
    boolean isCount = call.function() == AggregateFunction.COUNT;
    Expression value =
        isCount ? new Expression.Constant(1L, DataType.BIGINT) : call.arguments().getFirst();
    // A sum is NULL in a group whose rows all fail its filter.
    Expression otherwise = new Expression.Constant(isCount ? 0L : null, value.type());
    return call.filter().equals(Expression.TRUE)
        ? value
        : new Expression.Call("case", List.of(call.filter(), value, otherwise), value.type());
  }

  /**
   * Returns a lower bound on the unscaled aggregate of the N-th of the final {@code groups}. NULL
   * is an infinity, and too few groups give the negative one.
   */
  double findLastWeight(List<Batch> groups) {
    return findWeight(groups, query.selection().limit(), Math::nextDown);
  }

  /** Like {@link #findLastWeight}, with an upper bound for the group at {@code rank}. */
  double findWeightBound(List<Batch> groups, long rank) {
    return findWeight(groups, rank, Math::nextUp);
  }

  private double findWeight(List<Batch> groups, long rank, DoubleUnaryOperator rounding) {
    SortKey sortKey = query.selection().order().getFirst();
    int scale = createWeight().type().scale();
    double[] weights =
        groups.stream()
            .flatMap(batch -> Vectors.boxValues(batch.getColumn(sortKey.column())).stream())
            .mapToDouble(value ->
                switch (value) {
                  case null ->
                      sortKey.nullsFirst() ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
                  case BigDecimal number ->
                      rounding.applyAsDouble(number.movePointRight(scale).doubleValue());
                  default -> rounding.applyAsDouble(((Long) value).doubleValue());
                })
            .sorted()
            .toArray();
    return weights.length < rank ? Double.NEGATIVE_INFINITY : weights[weights.length - (int) rank];
  }
}
