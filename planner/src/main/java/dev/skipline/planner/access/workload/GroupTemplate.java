package dev.skipline.planner.access.workload;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeSteps;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.RollupMatcher;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.plan.PlanFormatter;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rollup must store to answer an aggregate query, whatever its time range and the values
 * that it looks for.
 *
 * @param keys what its predicate and groups need of the columns other than time: a column, or a
 *     <i>derived key</i>, an expression that may have far fewer values than its columns
 * @param aggregates begin with {@code count(*)}
 * @param bucketMicros the widest of {@link #BUCKET_WIDTHS} that it does not look into other than by
 *     its time range
 */
@Tag(201)
public record GroupTemplate(
    long tableId, List<Expression> keys, List<AggregateCall> aggregates, long bucketMicros)
    implements Template {
  public static final int MAX_KEYS = 8;
  public static final int MAX_AGGREGATES = 24;

  /** The least share of a query's time range in which its keys are constant within the buckets. */
  private static final double MIN_VALID_SHARE = 0.8;

  /** The time buckets of learned rollups. Each is a multiple of the later ones. */
  private static final List<Long> BUCKET_WIDTHS =
      LongStream.of(24 * 60, 60, 30, 15, 5, 1).map(TimeUnit.MINUTES::toMicros).boxed().toList();

  public static final long MIN_BUCKET_MICROS = BUCKET_WIDTHS.getLast();

  /** Returns null if no learned rollup can answer the query. */
  static @Nullable GroupTemplate matchQuery(
      Table table, WindowedPredicate window, ScanOutput.Groups groups) {
    TemplateCollector collector = new TemplateCollector(table.schema());
    groups.keys().forEach(collector::addKeys);
    Expressions.splitConjuncts(window.remainder()).forEach(collector::addKeys);
    groups.aggregates().forEach(collector::addAggregate);
    List<Expression> keys = collector.listKeys();
    List<AggregateCall> aggregates = collector.listAggregates();
    if (keys.size() > MAX_KEYS || aggregates.size() > MAX_AGGREGATES) {
      return null;
    }
    TimeSteps steps = window.createSteps(table);
    LongDomain times = window.findStoredTimes(table);
    for (long width : collector.readsTime() ? BUCKET_WIDTHS : BUCKET_WIDTHS.subList(0, 1)) {
      GroupTemplate template = new GroupTemplate(table.schema().id(), keys, aggregates, width);
      RollupMatcher matcher = template.createMatcher(table).allowSteps(steps);
      if (matcher.rewriteGroups(groups) != null
          && matcher.rewriteExpression(window.remainder()) != null
          && times.intersect(matcher.getValidTimes()).measureLength()
              >= MIN_VALID_SHARE * times.measureLength()) {
        return template;
      }
    }
    return null;
  }

  /**
   * Returns the template that {@link #listRollupKeys} and its aggregates made {@code rollup} of.
   */
  public static GroupTemplate of(TableSchema schema, Projection.Rollup rollup) {
    List<Expression> keys = rollup.keys();
    boolean hasTime = schema.timeColumnId() != null;
    Coarsening bucket = hasTime ? Coarsening.parseKey(keys.getFirst()) : null;
    return new GroupTemplate(
        schema.id(),
        keys.subList(hasTime ? 1 : 0, keys.size()),
        rollup.aggregates(),
        bucket == null ? Timestamps.MICROS_PER_DAY : bucket.size());
  }

  /** Returns the keys of its rollup: the time bucket in UTC, if any, and then {@link #keys}. */
  public List<Expression> listRollupKeys(TableSchema schema) {
    List<Expression> all = new ArrayList<>(keys);
    if (schema.timeColumnId() != null) {
      ColumnReference time = schema.getColumn(schema.timeColumnId()).toReference();
      all.addFirst(requireNonNullElse(new Coarsening(time, bucketMicros).toExpression(), time));
    }
    return all;
  }

  /** Returns the matcher of its rollup. */
  public RollupMatcher createMatcher(Table table) {
    return new RollupMatcher(listRollupKeys(table.schema()), aggregates, table);
  }

  /** Returns the template with {@code newKeys}, less those that its plain columns imply. */
  public GroupTemplate withKeys(Collection<Expression> newKeys) {
    return new GroupTemplate(
        tableId, TemplateCollector.normalizeKeys(newKeys), aggregates, bucketMicros);
  }

  public GroupTemplate withBucket(long newBucketMicros) {
    return new GroupTemplate(tableId, keys, aggregates, newBucketMicros);
  }

  /** Returns the template without the aggregates that follow from its keys and other aggregates. */
  public GroupTemplate removeDerivedAggregates(Table table) {
    GroupTemplate result = this;
    for (AggregateCall call : aggregates.subList(1, aggregates.size()).reversed()) {
      GroupTemplate smaller =
          new GroupTemplate(
              tableId,
              keys,
              result.aggregates.stream().filter(other -> !other.equals(call)).toList(),
              bucketMicros);
      if (smaller.createMatcher(table).rewriteGroups(new ScanOutput.Groups(List.of(), aggregates))
          != null) {
        result = smaller;
      }
    }
    return result;
  }

  /** Returns the template with the keys and aggregates of both, and this one's bucket. */
  public GroupTemplate mergeTemplate(GroupTemplate other) {
    List<AggregateCall> merged = new ArrayList<>(aggregates);
    other.aggregates.forEach(call -> TemplateCollector.addMissingState(call, merged));
    return new GroupTemplate(tableId, keys, merged, bucketMicros)
        .withKeys(Stream.concat(keys.stream(), other.keys.stream()).toList());
  }

  /** Returns the {@linkplain TemplateCollector#measureSize size} of all its expressions. */
  int measureSize() {
    return new ScanOutput.Groups(keys, aggregates)
        .streamExpressions()
        .mapToInt(TemplateCollector::measureSize)
        .sum();
  }

  @Override
  public boolean fitsSchema(TableSchema schema) {
    return schema.hasColumns(Expressions.collectColumns(keys, aggregates));
  }

  @Override
  public String formatText(TableSchema schema) {
    IntFunction<String> columnNames = id -> schema.getColumn(id).name();
    List<String> keyTexts =
        listRollupKeys(schema).stream().map(key -> Expressions.toSql(key, columnNames)).toList();
    return aggregates.stream()
            .map(call -> PlanFormatter.formatAggregate(call, columnNames))
            .collect(Collectors.joining(", "))
        + (keyTexts.isEmpty() ? "" : " GROUP BY " + String.join(", ", keyTexts));
  }
}
