package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.QueryTemplate;
import dev.skipline.planner.access.WorkloadLog.TemplateUsage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Replaces what varies between queries by what serves them all. A derived key stays if it recurs,
 * becomes a bin or prefix if its variants share one, and otherwise becomes its columns. An
 * aggregate's filter becomes a key if it has many variants.
 */
final class TemplateGeneralizer {
  /** From this many variants on, the next query probably has a new one. */
  private static final int MIN_VARIANT_COUNT = 3;

  /** A bin or prefix must serve this share of the rows of a column's variants. */
  private static final double COARSENED_SHARE = 0.8;

  /** A variant other than a predicate recurs once it has this share of them. */
  private static final double RECURRING_SHARE = 0.1;

  /** An analyst repeats a literal for a few queries, and then nobody does. */
  private static final int MIN_ESTABLISHED_QUERY_COUNT = 15;

  private static final class Usage {
    double queryCount;
    double rowCount;
  }

  private final TableSchema schema;
  private final List<TemplateUsage> usages;

  /** By derived key, its possible replacements in order of preference. */
  private final Map<Expression, List<Expression>> choices = new HashMap<>();

  /** Takes the usages of {@link QueryTemplate}s of one table. */
  TemplateGeneralizer(TableSchema schema, List<TemplateUsage> usages) {
    this.schema = schema;
    this.usages = moveFiltersToKeys(usages);
    Map<Set<ColumnReference>, Map<Expression, Usage>> variantsByColumns = new HashMap<>();
    for (TemplateUsage usage : this.usages) {
      for (Expression key : getTemplate(usage).keys()) {
        if (key instanceof Expression.Call) {
          Usage sum =
              variantsByColumns
                  .computeIfAbsent(Expressions.collectColumns(key), _ -> new HashMap<>())
                  .computeIfAbsent(key, _ -> new Usage());
          sum.queryCount += usage.queryCount();
          sum.rowCount += usage.sumRows();
        }
      }
    }
    variantsByColumns.forEach((columns, variants) -> addChoices(variants, columns.size() == 1));
  }

  static QueryTemplate getTemplate(TemplateUsage usage) {
    return (QueryTemplate) usage.template();
  }

  private static TemplateUsage replaceContent(
      TemplateUsage usage, Collection<Expression> keys, Collection<AggregateCall> aggregates) {
    QueryTemplate template = getTemplate(usage);
    return new TemplateUsage(
        new QueryTemplate(
            template.tableId(),
            List.copyOf(keys),
            List.copyOf(aggregates),
            template.bucketMicros()),
        usage.queryCount(),
        usage.dayRows(),
        usage.hourRows());
  }

  private List<TemplateUsage> moveFiltersToKeys(List<TemplateUsage> original) {
    SetMultimap<List<Object>, AggregateCall> variants = HashMultimap.create();
    original.stream()
        .flatMap(usage -> getTemplate(usage).aggregates().stream())
        .distinct()
        .forEach(call -> {
          Set<ColumnReference> columns =
              Expressions.collectColumns(AggregateInput.of(call).filter());
          AggregateCall unfiltered = QueryTemplate.removeFilter(call);
          // Without its filter, an aggregate could fail for the rows that the filter excludes.
          if (!columns.isEmpty() && !RollupCosts.canFail(unfiltered)) {
            variants.put(List.of(unfiltered, columns), call);
          }
        });
    Set<AggregateCall> varying = new HashSet<>();
    variants.asMap().values().stream()
        .filter(calls -> calls.size() >= MIN_VARIANT_COUNT)
        .forEach(varying::addAll);
    List<TemplateUsage> changed = new ArrayList<>();
    for (TemplateUsage usage : original) {
      Set<Expression> keys = new LinkedHashSet<>(getTemplate(usage).keys());
      Set<AggregateCall> aggregates = new LinkedHashSet<>();
      for (AggregateCall call : getTemplate(usage).aggregates()) {
        if (varying.contains(call)) {
          keys.addAll(QueryTemplate.listPredicateKeys(schema, AggregateInput.of(call).filter()));
        }
        aggregates.add(varying.contains(call) ? QueryTemplate.removeFilter(call) : call);
      }
      changed.add(replaceContent(usage, keys, aggregates));
    }
    return changed;
  }

  private void addChoices(Map<Expression, Usage> variants, boolean hasOneColumn) {
    double rowCount = variants.values().stream().mapToDouble(usage -> usage.rowCount).sum();
    Map<Expression, Coarsening> coarsenings = new HashMap<>();
    if (hasOneColumn) {
      variants
          .keySet()
          .forEach(key -> coarsenings.compute(key, (_, _) -> Coarsening.findCoarsest(key)));
    }
    Coarsening shared = findSharedCoarsening(variants, coarsenings);
    // One threshold alone is no evidence of a step.
    boolean isShared =
        shared != null
            && (shared.isPrefix()
                || coarsenings.values().stream().filter(shared::refines).count() > 1);
    Expression sharedKey = isShared ? requireNonNull(shared).toExpression() : null;
    variants.forEach((key, usage) -> {
      List<Expression> keys = new ArrayList<>();
      if (usage.queryCount > MIN_ESTABLISHED_QUERY_COUNT
          || (usage.queryCount > 1
              && usage.rowCount >= RECURRING_SHARE * rowCount
              && !key.type().equals(DataType.BOOLEAN))) {
        keys.add(key);
      }
      Coarsening required = coarsenings.get(key);
      if (sharedKey != null && required != null && requireNonNull(shared).refines(required)) {
        keys.add(variants.size() >= MIN_VARIANT_COUNT ? 0 : keys.size(), sharedKey);
      }
      choices.put(key, keys);
    });
  }

  /** One rare threshold must not make the bins of all others narrow. */
  private static @Nullable Coarsening findSharedCoarsening(
      Map<Expression, Usage> variants, Map<Expression, Coarsening> coarsenings) {
    ToDoubleFunction<Expression> getRows = key -> requireNonNull(variants.get(key)).rowCount;
    double missingRows = COARSENED_SHARE * coarsenings.keySet().stream().mapToDouble(getRows).sum();
    Coarsening shared = null;
    for (Expression key :
        coarsenings.keySet().stream()
            .sorted(Comparator.comparingDouble(getRows).reversed())
            .toList()) {
      Coarsening required = requireNonNull(coarsenings.get(key));
      shared = shared == null ? required : shared.combine(required);
      missingRows -= getRows.applyAsDouble(key);
      if (missingRows <= 0) {
        break;
      }
    }
    return shared;
  }

  /** Returns the expressions that {@link #generalizeTemplates} can use, the costliest first. */
  List<Expression> listExpressions() {
    Map<Expression, Double> rowCounts = new HashMap<>();
    for (TemplateUsage usage : usages) {
      Set<Expression> expressions = new HashSet<>();
      for (Expression key : getTemplate(usage).keys()) {
        expressions.addAll(Expressions.collectColumns(key));
        expressions.addAll(choices.getOrDefault(key, List.of()));
      }
      getTemplate(usage).aggregates().stream()
          .filter(RollupCosts::collectsValues)
          .forEach(call -> expressions.add(RollupCosts.getCollectedValue(call)));
      expressions.forEach(expression -> rowCounts.merge(expression, usage.sumRows(), Double::sum));
    }
    return rowCounts.entrySet().stream()
        .sorted(Map.Entry.<Expression, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the templates that {@code sample} can price, with no key in {@code bannedKeys}. */
  List<TemplateUsage> generalizeTemplates(RowSample sample, Set<Expression> bannedKeys) {
    Map<Expression, List<Expression>> replacements = new HashMap<>();
    Map<Object, TemplateUsage> merged = new LinkedHashMap<>();
    for (TemplateUsage usage : usages) {
      QueryTemplate template = getTemplate(usage);
      Set<Expression> keys = new LinkedHashSet<>();
      for (Expression key : template.keys()) {
        keys.addAll(replacements.computeIfAbsent(key, _ -> chooseKeys(key, sample, bannedKeys)));
      }
      if (keys.size() <= QueryTemplate.MAX_KEYS
          && keys.stream().allMatch(key -> sample.hasValues(key) && !bannedKeys.contains(key))
          && template.aggregates().stream()
              .filter(RollupCosts::collectsValues)
              .allMatch(call -> sample.hasValues(RollupCosts.getCollectedValue(call)))) {
        merged.merge(
            List.of(keys, Set.copyOf(template.aggregates()), template.bucketMicros()),
            replaceContent(usage, keys, template.aggregates()),
            TemplateUsage::addUsage);
      }
    }
    return List.copyOf(merged.values());
  }

  private List<Expression> chooseKeys(
      Expression key, RowSample sample, Set<Expression> bannedKeys) {
    List<Expression> columns = List.copyOf(Expressions.collectColumns(key));
    boolean allowsColumns =
        !FunctionProperties.distinguishesEqualValues(key)
            && columns.stream()
                .allMatch(column ->
                    sample.hasValues(column)
                        && column.type().getRepresentation() != Representation.OBJECT);
    double columnGroupCount =
        allowsColumns ? sample.estimateGroupCount(columns) : Double.POSITIVE_INFINITY;
    Expression best = null;
    double bestGroupCount = columnGroupCount;
    for (Expression choice : choices.getOrDefault(key, List.of())) {
      // Columns and bins serve more queries, so they give way only if they have many values.
      if (bestGroupCount
              > (best == null ? LearningPolicy.MAX_PLAIN_VALUES : LearningPolicy.MAX_BIN_COUNT)
          && sample.hasValues(choice)
          && !bannedKeys.contains(choice)
          && 2 * sample.estimateGroupCount(List.of(choice)) < bestGroupCount) {
        best = choice;
        bestGroupCount = sample.estimateGroupCount(List.of(choice));
      }
    }
    return best == null && allowsColumns ? columns : List.of(requireNonNullElse(best, key));
  }
}
