package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.ingest.worker.Shuffle;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol.Derivation;
import dev.skipline.ingest.worker.WriteProtocol.RollupError;
import dev.skipline.planner.access.RollupMatcher;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The learned parts that one commit adds. A rollup is computed from the smallest source that has
 * its content: a stored finer rollup, a finer one of the same step, or the base layout.
 */
final class BuildStep {
  /** One day of one projection. */
  record Target(int projectionId, int day) {}

  /** The rows of {@code loadNumbers} in {@code parts}, which have one projection and day. */
  private record Source(List<Part> parts, List<Long> loadNumbers) {
    long countRows() {
      return parts.stream().mapToLong(Part::rowCount).sum();
    }
  }

  /** A rollup whose groups this step computes. */
  private record Computed(Projection.Rollup rollup, Derivation derivation) {}

  private final Table table;
  private final Map<Target, List<Long>> loadsByTarget = new LinkedHashMap<>();
  private final Map<Source, List<Integer>> indexIdsBySource = new LinkedHashMap<>();
  private final Map<Source, List<Derivation>> derivationsBySource = new LinkedHashMap<>();
  private final Map<Source, List<Computed>> computedByBase = new HashMap<>();
  private final Map<List<Integer>, Optional<ScanOutput.MergedGroups>> rewrites = new HashMap<>();
  private final Map<Integer, Double> groupShares = new HashMap<>();
  private Map<Integer, RollupError> errors = Map.of();
  private long workRows;

  BuildStep(Table table) {
    this.table = table;
  }

  /** Orders projections so that a rollup follows most of those that can feed it. */
  static int rankByFineness(LearnedProjection learned) {
    return learned.projection() instanceof Projection.Rollup rollup
        ? -2 * (rollup.keys().size() + rollup.aggregates().size())
            + (learned.dayCount() == LearnedProjection.ALL_DAYS ? 1 : 0)
        : 0;
  }

  Set<Target> getTargets() {
    return loadsByTarget.keySet();
  }

  /** Returns the rows to read, weighted by their cost relative to a row of a plain scan. */
  long getWorkRows() {
    return workRows;
  }

  /** Returns, by projection ID, why {@link #buildParts} made no parts of some rollups. */
  Map<Integer, RollupError> getErrors() {
    return errors;
  }

  /**
   * Adds a part of {@code projection} with the rows of {@code loads} in {@code baseParts}.
   *
   * @param readsRollups whether other rollups may feed it
   */
  void addPart(Projection projection, List<Part> baseParts, Set<Long> loads, boolean readsRollups) {
    Source base =
        new Source(
            baseParts.stream()
                .filter(part -> !Collections.disjoint(loads, part.loadNumbers()))
                .toList(),
            loads.stream().sorted().toList());
    Target target = new Target(projection.id(), baseParts.getFirst().day());
    loadsByTarget.put(target, base.loadNumbers);
    if (!(projection instanceof Projection.Rollup rollup)) {
      indexIdsBySource.computeIfAbsent(base, _ -> new ArrayList<>()).add(projection.id());
      int includedCount = ((Projection.Index) projection).includedColumnIds().size();
      workRows +=
          (LearningPolicy.INDEX_BUILD_COST + LearningPolicy.INCLUDED_BUILD_COST * includedCount)
              * base.countRows();
      return;
    }
    Derivation derivation = readsRollups ? deriveFromStored(rollup, target.day, loads, base) : null;
    if (derivation == null && readsRollups) {
      derivation = deriveFromComputed(rollup, base);
    }
    if (derivation == null) {
      derivation = addScan(base, rollup, new ScanOutput.Groups(rollup.keys(), rollup.aggregates()));
    }
    computedByBase
        .computeIfAbsent(base, _ -> new ArrayList<>())
        .add(new Computed(rollup, derivation));
  }

  private Derivation addScan(Source source, Projection.Rollup rollup, ScanOutput output) {
    Derivation derivation = new Derivation(rollup.id(), output, new ArrayList<>());
    derivationsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(derivation);
    double rowCost = RollupCosts.estimateBuildCost(rollup, findGroupShare(rollup));
    workRows += (long) (rowCost * (double) source.countRows());
    return derivation;
  }

  /** Returns the rows per base row so far. Before the first part it assumes many. */
  private double findGroupShare(Projection.Rollup rollup) {
    return groupShares.computeIfAbsent(
        rollup.id(),
        id -> {
          long baseRowCount =
              Advisor.countCoveredRows(table, requireNonNull(table.findLearnedProjection(id)));
          return baseRowCount == 0
              ? LearningPolicy.MAX_GROUP_SHARE
              : (double) table.getParts(id).getRowCount() / baseRowCount;
        });
  }

  /** A rollup's rows have no load numbers, so its parts must hold exactly {@code loads}. */
  private @Nullable Derivation deriveFromStored(
      Projection.Rollup rollup, int day, Set<Long> loads, Source base) {
    Source best = base;
    ScanOutput bestOutput = null;
    for (LearnedProjection learned : table.learnedProjections()) {
      if (learned.projection() instanceof Projection.Rollup finer) {
        Source stored =
            new Source(
                table.getParts(finer.id()).getDayParts(day).stream()
                    .filter(part -> loads.containsAll(part.loadNumbers()))
                    .toList(),
                base.loadNumbers);
        ScanOutput output =
            stored.countRows() < best.countRows()
                    && Part.collectLoadNumbers(stored.parts).equals(loads)
                    && learned.isUsable()
                ? rewriteRollup(rollup, finer)
                : null;
        if (output != null) {
          best = stored;
          bestOutput = output;
        }
      }
    }
    return bestOutput == null ? null : addScan(best, rollup, bestOutput);
  }

  private @Nullable Derivation deriveFromComputed(Projection.Rollup rollup, Source base) {
    for (Computed finer : computedByBase.getOrDefault(base, List.of()).reversed()) {
      ScanOutput output = rewriteRollup(rollup, finer.rollup);
      if (output != null) {
        Derivation derivation = new Derivation(rollup.id(), output, new ArrayList<>());
        finer.derivation.coarser().add(derivation);
        return derivation;
      }
    }
    return null;
  }

  private ScanOutput.@Nullable MergedGroups rewriteRollup(
      Projection.Rollup rollup, Projection.Rollup finer) {
    return rewrites
        .computeIfAbsent(
            List.of(rollup.id(), finer.id()),
            _ ->
                Optional.ofNullable(
                    new RollupMatcher(finer, table)
                        .rewriteGroups(new ScanOutput.Groups(rollup.keys(), rollup.aggregates()))))
        .orElse(null);
  }

  /** Builds the parts. The caller must hold a lease on {@code state}. */
  List<Part> buildParts(WriteJob job, CatalogState state, QueryContext context) {
    Set<Integer> projectionIds =
        getTargets().stream().map(Target::projectionId).collect(Collectors.toSet());
    Shuffle shuffle = new Shuffle(job, table.createBuildSchema(projectionIds::contains));
    derivationsBySource.forEach((source, derivations) ->
        shuffle.addAggregation(source.parts, source.loadNumbers, derivations, state, context));
    indexIdsBySource.forEach((source, indexIds) ->
        source.parts.forEach(
            part -> shuffle.addPart(part, source.loadNumbers, indexIds, state, context)));
    List<Part> parts =
        shuffle.buildParts(
            (projectionId, day) -> requireNonNull(loadsByTarget.get(new Target(projectionId, day))),
            false,
            context);
    errors = shuffle.collectRollupErrors();
    return parts;
  }
}
