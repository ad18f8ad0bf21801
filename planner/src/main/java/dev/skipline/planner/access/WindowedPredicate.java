package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeSteps;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A predicate as a range of the time column and its other conjuncts.
 *
 * @param timeColumn null if the table has none
 */
public record WindowedPredicate(
    Expression.@Nullable ColumnReference timeColumn, LongDomain times, Expression remainder) {
  public static WindowedPredicate of(Table table, Expression predicate) {
    TableSchema schema = table.schema();
    Integer timeColumnId = schema.timeColumnId();
    Expression.ColumnReference time =
        timeColumnId == null ? null : schema.getColumn(timeColumnId).toReference();
    LongDomain times = UnansweredRows.ALL_TIMES;
    List<Expression> otherConjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (time != null
          && Expressions.collectColumns(conjunct).equals(Set.of(time))
          && translatePredicate(table, conjunct) instanceof Filter.InDomain leaf) {
        times = times.intersect(leaf.domain());
      } else {
        otherConjuncts.add(conjunct);
      }
    }
    return new WindowedPredicate(time, times, Expressions.combineConjuncts(otherConjuncts));
  }

  public WindowedPredicate withTimes(LongDomain newTimes) {
    return new WindowedPredicate(timeColumn, newTimes, remainder);
  }

  /** Inverts {@link #of}, for a table with a time column. */
  public Expression createPredicate() {
    return Expressions.combineConjuncts(
        List.of(createMembershipTest(requireNonNull(timeColumn), times), remainder));
  }

  /** Returns the predicate that {@code value} is in {@code domain}. */
  public static Expression createMembershipTest(Expression value, LongDomain domain) {
    ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);
    Expression isNull = factory.createCall("is_null", value);
    List<Expression> alternatives = new ArrayList<>();
    long[] bounds = domain.bounds();
    for (int index = 0; index < bounds.length; index += 2) {
      List<Expression> conjuncts = new ArrayList<>();
      conjuncts.add(
          bounds[index] == Long.MIN_VALUE
              ? factory.createCall("not", isNull)
              : factory.createCall(
                  ">=", value, new Expression.Constant(bounds[index], value.type())));
      if (bounds[index + 1] != Long.MAX_VALUE) {
        conjuncts.add(
            factory.createCall(
                "<=", value, new Expression.Constant(bounds[index + 1], value.type())));
      }
      alternatives.add(Expressions.combineConjuncts(conjuncts));
    }
    alternatives.add(domain.includesNull() ? isNull : Expression.FALSE);
    return new Expression.Call("or", alternatives, DataType.BOOLEAN);
  }

  /** See {@link UnansweredRows#extendOverGaps}. */
  public LongDomain extendOverGaps(Table table) {
    return UnansweredRows.extendOverGaps(table, this);
  }

  /** Returns the steps of functions of time for the rows of {@code table} in this window. */
  public TimeSteps createSteps(Table table) {
    long[] bounds = findStoredTimes(table).bounds();
    return bounds.length == 0
        ? new TimeSteps(0, 0)
        : new TimeSteps(bounds[0], bounds[bounds.length - 1]);
  }

  /** Returns the times of this window within the range of those outside stray parts. */
  public LongDomain findStoredTimes(Table table) {
    return times.intersect(RollupMatcher.findCalendarBounds(table));
  }

  /** Omits the overflow checks that no time in {@code table} needs. */
  static Filter translatePredicate(Table table, Expression predicate) {
    return FilterTranslator.translate(
        predicate,
        column ->
            Objects.equals(column.column(), table.schema().timeColumnId())
                ? findTimeBounds(table.getParts(Projection.BASE_ID))
                : LongDomain.NOT_NULL);
  }

  private static LongDomain findTimeBounds(PartSet parts) {
    var days = parts.getCalendarDays();
    LongSummaryStatistics times =
        Streams.concat(
                parts.getStrayDays().values().stream(),
                Stream.ofNullable(days.firstEntry()).map(Map.Entry::getValue),
                Stream.ofNullable(days.lastEntry()).map(Map.Entry::getValue))
            .flatMap(List::stream)
            .flatMapToLong(part -> LongStream.of(part.minTime(), part.maxTime()))
            .summaryStatistics();
    return times.getCount() == 0
        ? LongDomain.EMPTY
        : LongDomain.ofRange(times.getMin(), times.getMax());
  }
}
