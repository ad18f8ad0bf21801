package dev.skipline.planner.access;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.Part;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uses indexes. One that stores every column of a query replaces the base layout. Otherwise its
 * hits only narrow the base scan to their times and cluster keys; that scan applies the whole
 * filter again, so a row found through several indexes is still returned once.
 */
record IndexPlanner(PartPruner pruner) {
  /** A hit costs about one page, so more hits than base pages gain nothing. */
  private static final int ROWS_PER_HIT = 512;

  /** A rare key is in one chunk of a part, or at the boundary of two. */
  private static final int MAX_RARE_KEY_ROWS = 2 * ColumnChunk.MAX_ROWS;

  private static final int MIN_HIT_LIMIT = 64;
  private static final int MAX_HIT_LIMIT = 500_000;

  private static final long MICROS_PER_HOUR = TimeUnit.HOURS.toMicros(1);

  /** The rows of {@code index} that match {@code filter}. */
  record Probe(Projection.Index index, Filter filter) {}

  /** A filter that admits {@code hitCount} hits and few other rows. */
  private record Locator(Filter filter, int hitCount) {}

  /**
   * Returns probes whose hits include every matching row; none if the base layout is the better
   * path.
   */
  List<Probe> chooseProbes(Filter filter, List<PartRead> baseReads) {
    List<Probe> probes = baseReads.isEmpty() ? List.of() : findProbes(filter, List.of());
    List<Integer> clusterColumnIds = getSchema().clusterColumnIds();
    boolean basePrunes =
        !probes.isEmpty()
            && !clusterColumnIds.isEmpty()
            && Filters.findDomain(filter, clusterColumnIds.getFirst()) != null;
    return basePrunes && pruner.estimateRows(baseReads) <= estimateRows(probes)
        ? List.of()
        : probes;
  }

  private TableSchema getSchema() {
    return pruner.table().schema();
  }

  /**
   * Finds the cheapest probes for {@code filter}, which applies together with {@code
   * outerConjuncts}.
   */
  private List<Probe> findProbes(Filter filter, List<Filter> outerConjuncts) {
    List<Filter> conjuncts = Filters.splitConjuncts(filter);
    List<List<Probe>> candidates = new ArrayList<>();
    for (Projection projection : getSchema().projections()) {
      if (projection instanceof Projection.Index index
          && index.ready()
          && Filters.findDomain(filter, index.keyColumnIds().getFirst()) != null) {
        // A residual is left out: it may raise an error on rows that another conjunct excludes.
        Set<Integer> storedColumnIds = getStoredColumnIds(index);
        List<Filter> applicable =
            Stream.concat(conjuncts.stream(), outerConjuncts.stream())
                .map(conjunct -> Filters.retainDomains(conjunct, storedColumnIds))
                .toList();
        candidates.add(List.of(new Probe(index, Filter.allOf(applicable))));
      }
    }
    if (candidates.isEmpty()) {
      List<Filter> leaves =
          Stream.concat(conjuncts.stream(), outerConjuncts.stream())
              .filter(Filter.InDomain.class::isInstance)
              .toList();
      for (Filter conjunct : conjuncts) {
        if (conjunct instanceof Filter.Or or) {
          candidates.add(findProbesForEachOperand(or, leaves));
        }
      }
    }
    return candidates.stream()
        .filter(probes -> !probes.isEmpty())
        .min(Comparator.comparingLong(this::estimateRows))
        .orElse(List.of());
  }

  private List<Probe> findProbesForEachOperand(Filter.Or or, List<Filter> outerConjuncts) {
    Map<Projection.Index, List<Filter>> filtersByIndex = new LinkedHashMap<>();
    for (Filter operand : or.operands()) {
      List<Probe> probes = findProbes(operand, outerConjuncts);
      if (probes.isEmpty()) {
        return probes;
      }
      probes.forEach(probe ->
          filtersByIndex
              .computeIfAbsent(probe.index(), _ -> new ArrayList<>())
              .add(probe.filter()));
    }
    return filtersByIndex.entrySet().stream()
        .map(entry -> new Probe(entry.getKey(), Filter.anyOf(entry.getValue())))
        .toList();
  }

  private List<PartRead> selectParts(List<Probe> probes) {
    return probes.stream()
        .flatMap(probe -> pruner.selectParts(probe.index().id(), probe.filter()).stream())
        .toList();
  }

  private long estimateRows(List<Probe> probes) {
    return pruner.estimateRows(selectParts(probes));
  }

  private Set<Integer> getStoredColumnIds(Projection.Index index) {
    Set<Integer> columnIds = new HashSet<>(getLocatorColumnIds());
    columnIds.addAll(index.keyColumnIds());
    columnIds.addAll(index.includedColumnIds());
    return columnIds;
  }

  /** Returns the columns that order the base layout, time first. */
  private List<Integer> getLocatorColumnIds() {
    return Stream.concat(
            Stream.ofNullable(getSchema().timeColumnId()), getSchema().clusterColumnIds().stream())
        .distinct()
        .toList();
  }

  boolean coversQuery(Projection.Index index, Filter filter, ScanOutput output) {
    Set<Integer> storedColumnIds = getStoredColumnIds(index);
    List<Expression> expressions = new ArrayList<>();
    switch (output) {
      case ScanOutput.Rows rows -> expressions.addAll(rows.columns());
      case ScanOutput.Groups groups -> {
        expressions.addAll(groups.keys());
        for (AggregateCall aggregate : groups.aggregates()) {
          expressions.addAll(aggregate.arguments());
          expressions.add(aggregate.filter());
        }
      }
      default -> {
        return false;
      }
    }
    return expressions.stream()
            .flatMap(expression -> Expressions.collectColumns(expression).stream())
            .allMatch(column -> storedColumnIds.contains(column.column()))
        && storedColumnIds.containsAll(Filters.collectColumns(filter));
  }

  /** Returns the parts of a covering {@code index} that hold the rows matching {@code filter}. */
  List<PartRead> selectCoveringReads(Projection.Index index, Filter filter) {
    List<PartRead> reads = pruner.selectParts(index.id(), filter);
    Domain keys = Filters.findDomain(filter, index.keyColumnIds().getFirst());
    boolean isRareKey =
        reads.size() > 1
            && keys != null
            && keys.isSingleValue()
            && pruner.estimateRows(
                    List.of(
                        Collections.max(
                            reads, Comparator.comparingLong(PartRead::expectedRowCount))))
                <= MAX_RARE_KEY_ROWS;
    return isRareKey
        ? reads.stream()
            .map(read -> new PartRead(read.part(), read.filter(), ROWS_PER_HIT))
            .toList()
        : reads;
  }

  /**
   * Runs {@code probes} and narrows {@code baseReads} to their hits, unless the hits are too many.
   */
  List<PartRead> narrowReads(List<Probe> probes, List<PartRead> baseReads) {
    List<Expression> columns =
        getLocatorColumnIds().stream()
            .<Expression>map(id -> getSchema().getColumn(id).toReference())
            .toList();
    Batch hits =
        collectHits(
            probes,
            columns,
            Math.clamp(PartRead.sumRows(baseReads) / ROWS_PER_HIT, MIN_HIT_LIMIT, MAX_HIT_LIMIT));
    if (hits == null) {
      return baseReads;
    }
    probes.forEach(probe -> pruner.context().getStatistics().addProjection(probe.index().name()));

    // One locator per hour of hits: within an hour the cluster key finds the pages, and across
    // hours it must not combine with the times of other hits.
    LongVector times = getSchema().timeColumnId() == null ? null : (LongVector) hits.getColumn(0);
    long bucketWidth =
        times == null || columns.getFirst().type().kind() == TypeKind.DATE ? 1 : MICROS_PER_HOUR;
    Map<Long, IntArrayList> rowsByBucket = new HashMap<>();
    for (int row = 0; row < hits.rowCount(); row++) {
      long bucket =
          times == null || times.isNull(row)
              ? Long.MIN_VALUE
              : Math.floorDiv(times.values()[row], bucketWidth);
      rowsByBucket.computeIfAbsent(bucket, _ -> new IntArrayList()).add(row);
    }
    NavigableMap<Long, Locator> locators = new TreeMap<>();
    rowsByBucket.forEach(
        (bucket, rows) -> locators.put(bucket, createLocator(columns, hits, rows)));

    List<PartRead> reads = new ArrayList<>();
    for (PartRead read : baseReads) {
      Part part = read.part();
      Collection<Locator> partLocators =
          (part.day() == Part.NO_DAY
                  ? locators.headMap(Long.MIN_VALUE, true)
                  : locators.subMap(
                      Math.floorDiv(part.minTime(), bucketWidth),
                      true,
                      Math.floorDiv(part.maxTime(), bucketWidth),
                      true))
              .values();
      if (!partLocators.isEmpty()) {
        List<Filter> filters = new ArrayList<>(partLocators.size());
        long hitCount = 0;
        for (Locator locator : partLocators) {
          filters.add(locator.filter());
          hitCount += locator.hitCount();
        }
        reads.add(
            new PartRead(
                part,
                Filter.allOf(List.of(read.filter(), Filter.anyOf(filters))),
                hitCount * ROWS_PER_HIT));
      }
    }
    return reads;
  }

  /** Returns the locator columns of all hits, or null if they exceed {@code hitLimit}. */
  private @Nullable Batch collectHits(List<Probe> probes, List<Expression> columns, int hitLimit) {
    List<ScanTask> tasks = pruner.planTasks(selectParts(probes), _ -> 0);
    if (ScanTask.sumRows(tasks.stream().filter(task -> task.filter().equals(Filter.ALL)).toList())
        > hitLimit) {
      return null;
    }
    List<VectorBuilder> builders =
        columns.stream().map(column -> new VectorBuilder(column.type(), 16)).toList();
    int hitCount = 0;
    try (ScanStream stream =
        pruner
            .storage()
            .startScan(
                tasks, new ScanOutput.Rows(columns, List.of(), hitLimit + 1L), pruner.context())) {
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        hitCount += partial.batch().rowCount();
        if (hitCount > hitLimit) {
          return null;
        }
        for (int i = 0; i < builders.size(); i++) {
          builders.get(i).appendVector(partial.batch().getColumn(i));
        }
      }
    }
    return new Batch(hitCount, builders.stream().map(VectorBuilder::build).toList());
  }

  private static Locator createLocator(List<Expression> columns, Batch hits, IntArrayList rows) {
    List<Filter> leaves = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      Vector values = hits.getColumn(i);
      leaves.add(
          new Filter.InDomain(
              (Expression.ColumnReference) columns.get(i),
              Domain.ofValues(
                  columns.get(i).type(), rows.intStream().mapToObj(values::getValue).toList())));
    }
    return new Locator(Filter.allOf(leaves), rows.size());
  }
}
