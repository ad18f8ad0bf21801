package dev.skipline.ingest.learning;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.IdentifyingConstants;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Replaces each derived key by the most general one that has few values, so that a rollup also
 * serves other constants: its columns, else a prefix of a text, else itself if it recurs and has no
 * {@linkplain IdentifyingConstants identifying constant}.
 */
final class KeyGeneralizer {
  /** A key with at most this many values is stored, even if a derived one has fewer. */
  private static final int MAX_SMALL_KEY_COUNT = 64;

  private final List<TemplateUsage> usages;

  /** By derived key, the alternatives to its columns, the most general first. */
  private final Map<Expression, List<Expression>> alternatives = new HashMap<>();

  /** The queries that have needed each set of columns for a derived key. */
  private final Map<Set<Expression.ColumnReference>, Double> queryCountsByColumns = new HashMap<>();

  /** Takes usages of {@link GroupTemplate}s, the costliest first. */
  KeyGeneralizer(List<TemplateUsage> usages) {
    this.usages = usages;
    Map<Expression, Double> queryCounts = new HashMap<>();
    for (TemplateUsage usage : usages) {
      getTemplate(usage)
          .keys()
          .forEach(key -> queryCounts.merge(key, usage.queryCount(), Double::sum));
    }
    queryCounts.forEach((key, queryCount) -> {
      if (key instanceof Expression.Call) {
        alternatives.put(key, listAlternatives(key, queryCount));
        queryCountsByColumns.merge(Expressions.collectColumns(key), queryCount, Double::sum);
      }
    });
  }

  static GroupTemplate getTemplate(TemplateUsage usage) {
    return (GroupTemplate) usage.template();
  }

  private static List<Expression> listAlternatives(Expression key, double queryCount) {
    List<Expression> keys = new ArrayList<>();
    Coarsening coarsening =
        Expressions.collectColumns(key).size() == 1 ? Coarsening.findCoarsest(key) : null;
    Expression prefix =
        coarsening != null && coarsening.isPrefix() ? coarsening.toExpression() : null;
    if (prefix != null) {
      keys.add(prefix);
    }
    if (!IdentifyingConstants.occurIn(key)
        && queryCount
            > (key.type().equals(DataType.BOOLEAN) ? LearningCosts.MAX_SESSION_QUERY_COUNT : 1)) {
      keys.add(key);
    }
    return keys;
  }

  /** Returns the expressions that {@link #generalizeUsages} can use, the costliest first. */
  Set<Expression> listExpressions() {
    Set<Expression> expressions = new LinkedHashSet<>();
    for (TemplateUsage usage : usages) {
      for (Expression key : getTemplate(usage).keys()) {
        expressions.addAll(Expressions.collectColumns(key));
        expressions.addAll(alternatives.getOrDefault(key, List.of()));
      }
      expressions.addAll(listCollectedValues(getTemplate(usage)));
    }
    return expressions;
  }

  private static List<Expression> listCollectedValues(GroupTemplate template) {
    return template.aggregates().stream()
        .filter(LearningCosts::collectsValues)
        .map(LearningCosts::getCollectedValue)
        .toList();
  }

  /** Returns the usages with their keys replaced, leaving out those that {@code sample} lacks. */
  Collection<TemplateUsage> generalizeUsages(RowSample sample) {
    Map<Expression, List<Expression>> replacements = new HashMap<>();
    Map<GroupTemplate, TemplateUsage> merged = new LinkedHashMap<>();
    for (TemplateUsage usage : usages) {
      List<Expression> keys = new ArrayList<>();
      for (Expression key : getTemplate(usage).keys()) {
        keys.addAll(replacements.computeIfAbsent(key, _ -> chooseKeys(key, sample)));
      }
      GroupTemplate template = getTemplate(usage).withKeys(keys);
      if (template.keys().size() <= GroupTemplate.MAX_KEYS
          && template.keys().stream().allMatch(sample::hasValues)
          && listCollectedValues(template).stream().allMatch(sample::hasValues)) {
        merged.merge(template, usage.withTemplate(template), TemplateUsage::addUsage);
      }
    }
    return merged.values();
  }

  private List<Expression> chooseKeys(Expression key, RowSample sample) {
    List<Expression> best = List.copyOf(Expressions.collectColumns(key));
    boolean allowsColumns =
        !FunctionProperties.distinguishesEqualValues(key)
            && best.stream()
                .allMatch(column ->
                    sample.hasValues(column)
                        && column.type().getRepresentation() != Representation.OBJECT);
    double bestCount = allowsColumns ? sample.estimateGroupCount(best) : Double.POSITIVE_INFINITY;
    // A key that the sample lacks leaves its template out.
    boolean isOneSession =
        bestCount > MAX_SMALL_KEY_COUNT
            && queryCountsByColumns.getOrDefault(Expressions.collectColumns(key), 0.0)
                <= LearningCosts.MAX_SESSION_QUERY_COUNT;
    best = allowsColumns && !isOneSession ? best : List.of(key);
    for (Expression alternative : alternatives.getOrDefault(key, List.of())) {
      if (bestCount > MAX_SMALL_KEY_COUNT && sample.hasValues(alternative)) {
        double count = sample.estimateGroupCount(List.of(alternative));
        if (2 * count < bestCount) {
          best = List.of(alternative);
          bestCount = count;
        }
      }
    }
    return best;
  }
}
