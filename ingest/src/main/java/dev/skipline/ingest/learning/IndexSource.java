package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.learning.IndexSelector.Coverage;
import dev.skipline.ingest.learning.IndexSelector.Demand;
import dev.skipline.ingest.worker.ColumnProfiler;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.LookupTemplate;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Proposes learned indexes for the columns that queries look up. */
final class IndexSource implements CandidateSource {
  /** Bounds the work of choosing included columns, which is cubic in it. */
  private static final int MAX_DEMAND_COUNT = 64;

  private static final int SAMPLED_DAY_COUNT = 32;

  private record ColumnKey(long tableId, int columnId) {}

  private final RpcClient client;
  private final Cache<ColumnKey, ColumnProfiler.Profile> profiles =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

  /** By key column, the size of an index that the budget could not hold. */
  private final Cache<ColumnKey, Long> rejectedBytes =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

  IndexSource(RpcClient client) {
    this.client = client;
  }

  @Override
  public Proposal proposeCandidates(
      CatalogState state, Table table, List<WorkloadLog.TemplateUsage> usages, double budgetBytes) {
    Map<Integer, List<Demand>> demandsByKey = new HashMap<>();
    usages.stream()
        .filter(usage -> usage.queryCount() > 1 && usage.template() instanceof LookupTemplate)
        .sorted(Comparator.comparingDouble(WorkloadLog.TemplateUsage::sumRows).reversed())
        .forEach(usage -> {
          LookupTemplate template = (LookupTemplate) usage.template();
          List<Demand> demands =
              demandsByKey.computeIfAbsent(template.keyColumnId(), _ -> new ArrayList<>());
          if (demands.size() < MAX_DEMAND_COUNT) {
            demands.add(new Demand(template.fetchedColumnIds(), usage.dayRows()));
          }
        });
    long[] rowCounts =
        WorkloadLog.DAY_COUNTS.stream()
            .mapToLong(dayCount -> Advisor.countRecentRows(table, dayCount))
            .toArray();
    List<Candidate> candidates = new ArrayList<>();
    Map<Integer, Double> pendingSavings = new HashMap<>();
    demandsByKey.forEach((keyColumnId, demands) -> {
      Map<Integer, Double> savings = sumPendingSavings(table, keyColumnId, demands);
      pendingSavings.putAll(savings);
      Candidate candidate = selectIndex(state, table, keyColumnId, demands, rowCounts, budgetBytes);
      // A backfill is superseded only by an index that adds as much as it will save.
      if (candidate != null
          && savings.values().stream().allMatch(saving -> saving <= candidate.savedRows())) {
        candidates.add(preferExtension(table, candidate));
      }
    });
    return new Proposal(candidates, pendingSavings);
  }

  /** Returns by ID what the logged lookups have lost because an index is not built yet. */
  private static Map<Integer, Double> sumPendingSavings(
      Table table, int keyColumnId, List<Demand> demands) {
    Map<Boolean, List<Projection.Index>> byCompletion =
        listIndexes(table, keyColumnId).stream()
            .collect(
                Collectors.partitioningBy(index -> {
                  LearnedProjection learned = table.findLearnedProjection(index.id());
                  return learned == null || !learned.isUsable() || Advisor.isBuilt(table, learned);
                }));
    List<Coverage> built =
        requireNonNull(byCompletion.get(true)).stream()
            .map(index -> getCoverage(table, index))
            .toList();
    return requireNonNull(byCompletion.get(false)).stream()
        .collect(
            Collectors.toMap(
                Projection.Index::id,
                index -> IndexSelector.sumServedCost(demands, getCoverage(table, index), built)));
  }

  /** Adds days to a learned index that has the candidate's columns, instead of building another. */
  private static Candidate preferExtension(Table table, Candidate candidate) {
    Projection.Index proposed = (Projection.Index) candidate.projection();
    for (Projection.Index index : listIndexes(table, proposed.keyColumnIds().getFirst())) {
      LearnedProjection learned = table.findLearnedProjection(index.id());
      if (learned != null
          && learned.dayCount() < candidate.dayCount()
          && Set.copyOf(index.includedColumnIds())
              .equals(Set.copyOf(proposed.includedColumnIds()))) {
        double coveredShare =
            (double) Advisor.countRecentRows(table, learned.dayCount())
                / (double) (1 + Advisor.countRecentRows(table, candidate.dayCount()));
        return new Candidate(
            index,
            candidate.dayCount(),
            (1 - coveredShare) * candidate.byteCount(),
            candidate.savedRows());
      }
    }
    return candidate;
  }

  private static Coverage getCoverage(Table table, Projection.Index index) {
    return new Coverage(table.schema().collectStoredColumnIds(index), getDayCount(table, index));
  }

  private @Nullable Candidate selectIndex(
      CatalogState state,
      Table table,
      int keyColumnId,
      List<Demand> demands,
      long[] rowCounts,
      double budgetBytes) {
    List<Coverage> existing = new ArrayList<>();
    for (Projection.Index index : listIndexes(table, keyColumnId)) {
      LearnedProjection learned = table.findLearnedProjection(index.id());
      if (learned == null ? !index.ready() : !learned.isUsable()) {
        return null;
      }
      existing.add(getCoverage(table, index));
    }
    long thresholdRows = state.learning().thresholdRows();
    if (rowCounts[rowCounts.length - 1] < state.learning().getMinScanRows()
        || IndexSelector.sumUnservedCost(demands, existing, rowCounts.length - 1) < thresholdRows) {
      return null;
    }
    IntFunction<ColumnProfiler.Profile> getProfile =
        columnId ->
            profiles.get(
                new ColumnKey(table.schema().id(), columnId),
                _ ->
                    ColumnProfiler.fetchProfile(
                        client, state, selectSegment(table), table.schema().getColumn(columnId)));
    if (getProfile.apply(keyColumnId).distinctCount() < LookupPolicy.MIN_DISTINCT_KEYS) {
      return null;
    }
    double keyRowBytes =
        getProfile.apply(keyColumnId).sortedBytesPerRow()
            + table.schema().listLocatorColumnIds().stream()
                .mapToDouble(id -> getProfile.apply(id).bytesPerRow())
                .sum();
    Long tooLargeBytes =
        rejectedBytes.getIfPresent(new ColumnKey(table.schema().id(), keyColumnId));
    double maxBytes =
        LookupPolicy.MAX_BUDGET_SHARE
            * Math.min(budgetBytes, tooLargeBytes == null ? budgetBytes : (double) tooLargeBytes);
    // Included columns must not keep a key's first index from being admitted, nor that of another
    // key.
    double freeBytes =
        budgetBytes
            - (double)
                table.learnedProjections().stream()
                    .mapToLong(learned -> Advisor.countBytes(table, learned))
                    .sum();
    double maxWideBytes = existing.isEmpty() ? Math.min(maxBytes, freeBytes / 2) : maxBytes;
    return new IndexSelector(
            keyColumnId, demands, existing, id -> getProfile.apply(id).bytesPerRow(), keyRowBytes)
        .selectIndex(rowCounts, maxBytes, maxWideBytes, (double) thresholdRows);
  }

  /** Returns the largest segment of the newest days. */
  private static StoredFile selectSegment(Table table) {
    return table.getParts(Projection.BASE_ID).getPartsByDay().descendingMap().values().stream()
        .limit(SAMPLED_DAY_COUNT)
        .flatMap(List::stream)
        .flatMap(part -> part.segments().stream())
        .max(Comparator.comparingLong(StoredFile::byteCount))
        .orElseThrow();
  }

  /** Includes banned indexes, which keep their key from being learned again, and unbuilt ones. */
  private static List<Projection.Index> listIndexes(Table table, int keyColumnId) {
    return table.createBuildSchema(_ -> true).projections().stream()
        .filter(Projection.Index.class::isInstance)
        .map(Projection.Index.class::cast)
        .filter(index -> index.keyColumnIds().getFirst() == keyColumnId)
        .toList();
  }

  private static int getDayCount(Table table, Projection.Index index) {
    LearnedProjection learned = table.findLearnedProjection(index.id());
    return learned == null ? LearnedProjection.ALL_DAYS : learned.dayCount();
  }

  /** Whether another index with the same key has all of its columns and days. */
  @Override
  public boolean isUseless(Table table, LearnedProjection learned) {
    if (!(learned.projection() instanceof Projection.Index index)) {
      return false;
    }
    Set<Integer> days = table.getParts(index.id()).getPartsByDay().keySet();
    return table.listIndexes().stream()
        .anyMatch(other ->
            other.id() != index.id()
                && other.keyColumnIds().getFirst().equals(index.keyColumnIds().getFirst())
                && table
                    .schema()
                    .collectStoredColumnIds(other)
                    .containsAll(index.includedColumnIds())
                && getDayCount(table, other) >= learned.dayCount()
                && table.getParts(other.id()).getPartsByDay().keySet().containsAll(days));
  }

  @Override
  public void rejectProjection(Table table, Projection projection) {
    LearnedProjection learned = table.findLearnedProjection(projection.id());
    if (projection instanceof Projection.Index index
        && learned != null
        && !isUseless(table, learned)) {
      // It may have been dropped before it was complete.
      double builtShare =
          (double) Advisor.countCoveredRows(table, learned)
              / (double) Math.max(1, Advisor.countRecentRows(table, learned.dayCount()));
      rejectedBytes.put(
          new ColumnKey(table.schema().id(), index.keyColumnIds().getFirst()),
          (long) ((double) Advisor.countBytes(table, learned) / builtShare));
    }
  }
}
