package dev.skipline.planner.access;

import dev.skipline.core.filter.ColumnPredicate;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.synopsis.Pruner;
import dev.skipline.storage.synopsis.Synopses;
import dev.skipline.storage.synopsis.SynopsisTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Prunes by the residual predicates that read one column, with a {@link ColumnPredicate} for each.
 * Not thread-safe.
 */
final class ResidualResolver {
  /** Bounds the planning time and memory of a filter with very many residuals. */
  private static final int MAX_PREDICATE_COUNT = 16;

  private final boolean isEnabled;
  private final IdentityHashMap<Filter, Optional<ColumnPredicate>> predicates =
      new IdentityHashMap<>(4);

  private final Set<Filter> visitedLeaves = Collections.newSetFromMap(new IdentityHashMap<>(4));

  ResidualResolver(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  /**
   * Adds the IDs of the columns whose synopses can resolve a residual of {@code filter}. The limit
   * on predicates does not apply, because another resolver may select other ones.
   */
  void collectColumns(Filter filter, Set<Integer> columnIds) {
    Filters.visitLeaves(
        filter,
        leaf -> {
          if (isEnabled && leaf instanceof Filter.Residual residual && visitedLeaves.add(leaf)) {
            ColumnPredicate predicate = ColumnPredicate.of(residual.predicate());
            if (predicate != null) {
              columnIds.add(predicate.getColumn().column());
            }
          }
        });
  }

  /** Returns a filter that is equivalent to {@code filter} within the time bounds of a part. */
  Filter resolveTimes(Filter filter, int timeColumnId, Part part) {
    return resolveLeaves(
        filter,
        predicate ->
            predicate.getColumn().column() != timeColumnId
                ? null
                : part.day() == Part.NO_DAY
                    ? predicate.resolveValues(Collections.singletonList(null))
                    : predicate.resolveRange(part.minTime(), part.maxTime(), false));
  }

  /** Returns a filter that is equivalent to {@code filter} in the only unit of {@code columns}. */
  Filter resolvePart(Filter filter, IntFunction<Synopses> columns) {
    return resolveLeaves(filter, predicate -> resolveUnit(predicate, columns, 0));
  }

  /**
   * Divides {@code chunks}, whose indexes are relative to {@code first}, by the residuals that hold
   * for all of a chunk's rows or for none. A domain per chunk would make each a task of its own.
   */
  List<Pruner.Group> resolveChunks(Pruner.Group chunks, IntFunction<Synopses> columns, int first) {
    if (!hasPredicate(chunks.residual())) {
      return List.of(chunks);
    }
    Map<Filter, IntArrayList> chunksByFilter = new LinkedHashMap<>();
    IntArrayList unchanged = new IntArrayList();
    for (int chunk : chunks.units()) {
      boolean[] isChanged = {false};
      Filter filter =
          resolveLeaves(
              chunks.residual(),
              predicate -> {
                Filter resolved = resolveUnit(predicate, columns, first + chunk);
                boolean isDecided = resolved != null && !(resolved instanceof Filter.InDomain);
                isChanged[0] |= isDecided;
                return isDecided ? resolved : null;
              });
      if (!isChanged[0]) {
        unchanged.add(chunk);
      } else if (!filter.equals(Filter.NONE)) {
        chunksByFilter.computeIfAbsent(filter, _ -> new IntArrayList()).add(chunk);
      }
    }
    List<Pruner.Group> groups = new ArrayList<>();
    if (!unchanged.isEmpty()) {
      groups.add(new Pruner.Group(chunks.residual(), unchanged.toIntArray()));
    }
    chunksByFilter.forEach(
        (filter, units) -> groups.add(new Pruner.Group(filter, units.toIntArray())));
    return groups;
  }

  private boolean hasPredicate(Filter filter) {
    return switch (filter) {
      case Filter.And and -> hasPredicate(and.operands());
      case Filter.Or or -> hasPredicate(or.operands());
      case Filter.InDomain _, Filter.Residual _ -> findPredicate(filter) != null;
    };
  }

  private boolean hasPredicate(List<Filter> operands) {
    for (Filter operand : operands) {
      if (hasPredicate(operand)) {
        return true;
      }
    }
    return false;
  }

  private Filter resolveLeaves(
      Filter filter, Function<ColumnPredicate, @Nullable Filter> resolver) {
    return !hasPredicate(filter)
        ? filter
        : Filters.replaceLeaves(
            filter,
            leaf -> {
              ColumnPredicate predicate = findPredicate(leaf);
              Filter resolved = predicate == null ? null : resolver.apply(predicate);
              return resolved == null ? leaf : resolved;
            });
  }

  private static @Nullable Filter resolveUnit(
      ColumnPredicate predicate, IntFunction<Synopses> columns, int unit) {
    Synopses synopses = columns.apply(predicate.getColumn().column());
    Domain keys = predicate.getKeyDomain();
    if (keys != null) {
      return synopses.findPossibleMatches(keys, unit, 1) == 0
          ? Filter.NONE
          : synopses.findFullMatches(keys, unit, 1) != 0 ? Filter.ALL : null;
    }
    List<@Nullable Object> values =
        synopses instanceof SynopsisTable table ? table.findValueSet(unit) : null;
    if (values != null) {
      return predicate.resolveValues(values);
    }
    return synopses.getExtremes(unit) instanceof LongVector extremes && !extremes.isNull(0)
        ? predicate.resolveRange(
            extremes.values()[0], extremes.values()[1], synopses.getNullCount(unit, 1) != 0)
        : null;
  }

  private @Nullable ColumnPredicate findPredicate(Filter leaf) {
    if (!isEnabled || !(leaf instanceof Filter.Residual residual)) {
      return null;
    }
    if (predicates.size() < MAX_PREDICATE_COUNT && !predicates.containsKey(leaf)) {
      predicates.put(leaf, Optional.ofNullable(ColumnPredicate.of(residual.predicate())));
    }
    return predicates.getOrDefault(leaf, Optional.empty()).orElse(null);
  }
}
