package dev.skipline.engine.plan;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/** Operations on the expression lists of plans. */
public final class PlanExpressions {
  private PlanExpressions() {}

  public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    List<T> elements = new ArrayList<>(first.size() + second.size());
    elements.addAll(first);
    elements.addAll(second);
    return elements;
  }

  /** Returns the IDs of the columns that {@code expressions} read. */
  public static BitSet collectColumnIds(List<? extends Expression> expressions) {
    BitSet columnIds = new BitSet();
    addColumnIds(expressions, columnIds);
    return columnIds;
  }

  /** Returns a new set of {@code columnIds} and the columns that {@code expressions} read. */
  public static BitSet collectColumnIds(List<? extends Expression> expressions, BitSet columnIds) {
    BitSet union = collectColumnIds(expressions);
    union.or(columnIds);
    return union;
  }

  private static void addColumnIds(List<? extends Expression> expressions, BitSet columnIds) {
    for (Expression expression : expressions) {
      if (expression instanceof ColumnReference column) {
        columnIds.set(column.column());
      } else if (expression instanceof Call call) {
        addColumnIds(call.arguments(), columnIds);
      }
    }
  }

  public static boolean readsOnly(Expression expression, BitSet columnIds) {
    BitSet others = collectColumnIds(List.of(expression));
    others.andNot(columnIds);
    return others.isEmpty();
  }

  /** Returns the arguments and the filter of {@code aggregate}. */
  public static List<Expression> listInputs(AggregateCall aggregate) {
    return concatenate(aggregate.arguments(), List.of(aggregate.filter()));
  }

  public static List<Expression> listInputs(ScanOutput.Groups groups) {
    List<Expression> inputs = new ArrayList<>(groups.keys());
    for (AggregateCall aggregate : groups.aggregates()) {
      inputs.addAll(listInputs(aggregate));
    }
    return inputs;
  }

  public static List<Expression> mapExpressions(
      List<? extends Expression> expressions, UnaryOperator<Expression> mapper) {
    List<Expression> mapped = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      mapped.add(mapper.apply(expression));
    }
    return mapped;
  }

  public static AggregateCall mapInputs(AggregateCall aggregate, UnaryOperator<Expression> mapper) {
    return new AggregateCall(
        aggregate.function(),
        mapExpressions(aggregate.arguments(), mapper),
        aggregate.distinct(),
        mapper.apply(aggregate.filter()),
        aggregate.type());
  }

  public static ScanOutput.Groups mapInputs(
      ScanOutput.Groups groups, UnaryOperator<Expression> mapper) {
    List<AggregateCall> aggregates = new ArrayList<>(groups.aggregates());
    aggregates.replaceAll(aggregate -> mapInputs(aggregate, mapper));
    return new ScanOutput.Groups(mapExpressions(groups.keys(), mapper), aggregates);
  }

  public static WindowCall mapInputs(WindowCall call, UnaryOperator<Expression> mapper) {
    UnaryOperator<WindowCall.Bound> boundMapper =
        bound ->
            new WindowCall.Bound(
                bound.kind(), bound.offset(), mapExpressions(bound.rangeOperands(), mapper));
    return new WindowCall(
        call.kind(),
        mapExpressions(call.arguments(), mapper),
        call.aggregate() == null ? null : mapInputs(call.aggregate(), mapper),
        mapExpressions(call.partitionKeys(), mapper),
        mapExpressions(call.orderKeys(), mapper),
        call.order(),
        call.unit(),
        boundMapper.apply(call.start()),
        boundMapper.apply(call.end()));
  }

  /** Returns the expressions that {@code plan} itself evaluates on the columns of its inputs. */
  public static List<? extends Expression> listExpressions(Plan plan) {
    return switch (plan) {
      case Plan.Values values -> values.rows().stream().flatMap(List::stream).toList();
      case Plan.Selection selection -> selection.conjuncts();
      case Plan.Project project -> project.expressions();
      case Plan.Unnest unnest -> unnest.arrays();
      case Plan.Aggregate aggregate -> listInputs(aggregate.groups());
      case Plan.PartialAggregate aggregate -> listInputs(aggregate.groups());
      case Plan.DistinctOn distinct -> distinct.keys();
      case Plan.Window window -> window.call().listExpressions();
      case Plan.Join join -> join.conditions();
      case Plan.HashJoin join ->
          concatenate(concatenate(join.leftKeys(), join.rightKeys()), join.conditions());
      case Plan.Scan _,
          Plan.RemoteScan _,
          Plan.Source _,
          Plan.Rows _,
          Plan.FinalAggregate _,
          Plan.Sort _,
          Plan.Limit _,
          Plan.Speculation _,
          Plan.Union _ ->
          List.of();
    };
  }
}
