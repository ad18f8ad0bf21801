package dev.skipline.planner.access;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.IndexPlan.Probe;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the indexes that answer a filter for some parts of the base layout. */
final class IndexPlanner {
  private final PartPruner pruner;
  private final Table table;
  private final List<Projection.Index> indexes;
  private final List<PartRead> baseReads;

  /** The columns that a covering index must store. */
  private final Set<Integer> queryColumnIds;

  IndexPlanner(
      PartPruner pruner,
      List<Projection.Index> indexes,
      List<PartRead> baseReads,
      Set<Integer> queryColumnIds) {
    this.pruner = pruner;
    table = pruner.table();
    this.indexes = indexes;
    this.baseReads = baseReads;
    this.queryColumnIds = queryColumnIds;
  }

  /** Returns null if the base layout is the better path. */
  @Nullable IndexPlan choosePlan(Filter filter) {
    IndexPlan plan = baseReads.isEmpty() ? null : findPlan(filter, List.of());
    if (plan == null || plan.probes().isEmpty()) {
      return null;
    }
    LoadCoverage coverage = plan.getCoverage(table);
    if (!coverage.coversAnyRow(baseReads) || prefersBase(filter, plan)) {
      return null;
    }
    return new IndexPlan(
        plan.probes(),
        plan.clusterFilter(),
        plan.unindexedFilter(),
        new IndexPlanner(pruner, indexes, coverage.selectUncoveredReads(baseReads), queryColumnIds)
            .choosePlan(filter));
  }

  private boolean prefersBase(Filter filter, IndexPlan plan) {
    if (findClusterFilter(filter) != null) {
      return pruner.estimateRows(baseReads) <= estimateRows(plan);
    }
    int[] keyCounts =
        plan.probes().stream().mapToInt(probe -> HashedKeys.countKeys(probe.getKeys())).toArray();
    if (IntStream.of(keyCounts).anyMatch(count -> count < 0)) {
      return 2 * pruner.estimateRows(baseReads) < estimateRows(plan);
    }
    long keyCount = IntStream.of(keyCounts).asLongStream().sum();
    if (keyCount <= LookupPolicy.MAX_UNESTIMATED_KEYS) {
      return false;
    }
    // A long list can read most of an index. Hits then cost more than a scan, and so does a text
    // domain.
    boolean isScannedFast =
        plan.isCovering()
            && plan.probes().stream().allMatch(probe -> probe.getKeys() instanceof LongDomain);
    long maxRowCount =
        isScannedFast ? 2 * PartRead.sumRows(baseReads) : PartRead.sumRows(baseReads) / 4;
    return keyCount * ColumnChunk.PAGE_ROWS * selectParts(plan).size() > maxRowCount
        && estimateRows(plan) > maxRowCount;
  }

  /**
   * Finds the cheapest plan for {@code filter}, which applies together with {@code outerConjuncts}.
   */
  private @Nullable IndexPlan findPlan(Filter filter, List<Filter> outerConjuncts) {
    List<Filter> conjuncts = Filters.splitConjuncts(filter);
    List<Filter> allConjuncts = Stream.concat(conjuncts.stream(), outerConjuncts.stream()).toList();
    List<IndexPlan> candidates = new ArrayList<>();
    for (int keyColumnId :
        indexes.stream().map(index -> index.keyColumnIds().getFirst()).distinct().toList()) {
      Domain keys = Filters.findDomain(filter, keyColumnId);
      if (keys != null) {
        for (Projection.Index index : selectIndexes(keyColumnId, keys.includesNull())) {
          // A residual is left out: it may raise an error on rows that another conjunct excludes.
          Filter applicable =
              Filters.retainDomains(
                  Filter.allOf(allConjuncts), table.schema().collectStoredColumnIds(index));
          candidates.add(
              new IndexPlan(
                  List.of(new Probe(index, applicable, coversQuery(index))),
                  Filter.NONE,
                  Filter.NONE,
                  null));
        }
      }
    }
    // A range of another indexed column, such as IS NOT NULL, must not hide the keys of an OR.
    if (candidates.stream().noneMatch(plan -> seeksKeyList(plan.probes().getFirst()))) {
      boolean hasRangePlan = !candidates.isEmpty();
      List<Filter> leaves =
          allConjuncts.stream().filter(Filter.InDomain.class::isInstance).toList();
      for (Filter conjunct : conjuncts) {
        IndexPlan plan = conjunct instanceof Filter.Or or ? findPlanForOperands(or, leaves) : null;
        if (plan != null
            && !plan.probes().isEmpty()
            && (!hasRangePlan || plan.clusterFilter().equals(Filter.NONE))) {
          candidates.add(plan);
        }
      }
    }
    return candidates.stream()
        .min(Comparator.comparingLong(this::estimateRows).thenComparing(plan -> !plan.isCovering()))
        .orElse(null);
  }

  /**
   * Returns the best index with rows of {@link #baseReads} for each list of keys that begins with a
   * column: a covering one, then a declared one, then the narrowest, then the newest.
   */
  private Collection<Projection.Index> selectIndexes(int keyColumnId, boolean seeksNull) {
    Comparator<Projection.Index> order =
        Comparator.<Projection.Index, Boolean>comparing(index -> !coversQuery(index))
            .thenComparing(index -> table.isLearned(index.id()))
            .thenComparingInt(index -> index.includedColumnIds().size())
            .thenComparingInt(index -> -index.id());
    Map<List<Integer>, Projection.Index> best = new LinkedHashMap<>();
    for (Projection.Index index : indexes) {
      if (index.keyColumnIds().getFirst() == keyColumnId
          && (!seeksNull || index.storesAllRows())
          && (!table.isLearned(index.id())
              || LoadCoverage.of(table, index.id()).coversAnyRow(baseReads))) {
        best.merge(index.keyColumnIds(), index, BinaryOperator.minBy(order));
      }
    }
    return best.values();
  }

  private @Nullable IndexPlan findPlanForOperands(Filter.Or or, List<Filter> outerConjuncts) {
    Map<Projection.Index, List<Filter>> filtersByIndex = new LinkedHashMap<>();
    List<Filter> clusterFilters = new ArrayList<>();
    List<Filter> unindexedOperands = new ArrayList<>();
    for (Filter operand : or.operands()) {
      IndexPlan plan = findPlan(operand, outerConjuncts);
      Filter clusterFilter = plan == null ? findClusterFilter(operand) : plan.clusterFilter();
      if (clusterFilter == null || (plan != null && plan.searchesBase())) {
        unindexedOperands.add(operand);
        continue;
      }
      clusterFilters.add(clusterFilter);
      for (Probe probe : plan == null ? List.<Probe>of() : plan.probes()) {
        filtersByIndex.computeIfAbsent(probe.index(), _ -> new ArrayList<>()).add(probe.filter());
      }
    }
    List<Probe> probes = new ArrayList<>();
    filtersByIndex.forEach((index, filters) ->
        probes.add(new Probe(index, Filter.anyOf(filters), coversQuery(index))));
    if (!unindexedOperands.isEmpty() && !gainsBesideSearch(probes, unindexedOperands)) {
      return null;
    }
    Filter unindexed = Filter.anyOf(unindexedOperands);
    return new IndexPlan(
        probes,
        Filter.anyOf(clusterFilters),
        Filters.retainDomains(unindexed, Filters.collectColumns(unindexed)),
        null);
  }

  /**
   * Whether {@code probes} save enough if the base layout is still searched for {@code operands}. A
   * locator would only add a round trip, and a search for a frequent value is a scan of all rows.
   */
  private boolean gainsBesideSearch(List<Probe> probes, List<Filter> operands) {
    return !probes.isEmpty()
        && probes.stream().allMatch(probe -> probe.isCovering() && seeksKeyList(probe))
        && operands.stream()
            .allMatch(operand -> KeyLists.seeksRareValues(pruner, operand, baseReads));
  }

  private static boolean seeksKeyList(Probe probe) {
    return HashedKeys.countKeys(probe.getKeys()) >= 0;
  }

  /** Returns a superset of {@code filter} on the first cluster column, or null if it has none. */
  private @Nullable Filter findClusterFilter(Filter filter) {
    List<Integer> columnIds = table.schema().clusterColumnIds();
    Domain domain = columnIds.isEmpty() ? null : Filters.findDomain(filter, columnIds.getFirst());
    return domain == null
        ? null
        : new Filter.InDomain(table.schema().getColumn(columnIds.getFirst()).toReference(), domain);
  }

  private boolean coversQuery(Projection.Index index) {
    return table.schema().collectStoredColumnIds(index).containsAll(queryColumnIds);
  }

  private List<PartRead> selectParts(IndexPlan plan) {
    return plan.probes().stream()
        .flatMap(probe -> pruner.selectParts(probe.index().id(), probe.filter()).stream())
        .toList();
  }

  private long estimateRows(IndexPlan plan) {
    List<PartRead> searchedReads =
        plan.searchesBase() ? baseReads : plan.getCoverage(table).selectUncoveredReads(baseReads);
    return pruner.estimateRows(selectParts(plan))
        + PartRead.sumRows(searchedReads) / LookupPolicy.PROBED_ROWS_PER_COST;
  }
}
