package dev.skipline.ingest.rewrite;

import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.RollupMatcher;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cheapest parts from which the rows of a rollup follow: those of a finer rollup, and
 * base parts for the loads that it lacks. See journal/rollup-building.md.
 */
final class RollupSources {

  /** The cost of merging a stored row, in base rows. */
  private static final int STORED_ROW_WEIGHT = 3;

  /** The rows of {@code loadNumbers} in {@code parts}, which have one projection and day. */
  record Source(List<Part> parts, List<Long> loadNumbers) {}

  /** {@code output} gives groups of the rollup from the rows of {@code source}. */
  record Input(Source source, ScanOutput output) {}

  private final CatalogState state;
  private final Table table;
  private final List<Projection.Rollup> rollups;

  /** The uncommitted parts that this write has built. */
  private final List<Part> newParts = new ArrayList<>();

  private final Map<List<Integer>, Optional<ScanOutput>> outputsByIds = new HashMap<>();

  RollupSources(CatalogState state, Table table) {
    this.state = state;
    this.table = table;
    rollups =
        table
            .streamProjections()
            .filter(Projection.Rollup.class::isInstance)
            .map(Projection.Rollup.class::cast)
            .filter(rollup -> !rollup.isOutdated())
            .toList();
  }

  void addParts(List<Part> parts) {
    newParts.addAll(parts);
  }

  /**
   * Whether the rollup {@code targetId} may be computed from the rollup {@code sourceId}. A
   * declared one never is: the write that rebuilds it can change the rows of its day.
   */
  boolean canDerive(int sourceId, int targetId) {
    return findOutput(sourceId, targetId) != null;
  }

  private @Nullable ScanOutput findOutput(int sourceId, int targetId) {
    return outputsByIds
        .computeIfAbsent(
            List.of(sourceId, targetId),
            _ ->
                sourceId != targetId
                        && table.isLearned(targetId)
                        && table.findProjection(sourceId) instanceof Projection.Rollup source
                        && table.findProjection(targetId) instanceof Projection.Rollup target
                    ? Optional.ofNullable(
                        new RollupMatcher(source, table).rewriteGroups(createGroups(target)))
                    : Optional.empty())
        .orElse(null);
  }

  private static ScanOutput.Groups createGroups(Projection.Rollup rollup) {
    return new ScanOutput.Groups(rollup.keys(), rollup.aggregates());
  }

  /** Returns inputs that together have the rows of {@code base}, each exactly once. */
  List<Input> chooseInputs(Projection.Rollup target, Source base) {
    List<Input> best = List.of(new Input(base, createGroups(target)));
    Set<Long> loadNumbers = Set.copyOf(base.loadNumbers);
    for (Projection.Rollup finer :
        table.isLearned(target.id()) ? rollups : List.<Projection.Rollup>of()) {
      List<Part> parts = listParts(finer.id(), base.parts.getFirst().day(), loadNumbers);
      ScanOutput output = parts.isEmpty() ? null : findOutput(finer.id(), target.id());
      if (output == null) {
        continue;
      }
      Set<Long> coveredLoads = Part.collectLoadNumbers(parts);
      List<Input> inputs = new ArrayList<>();
      inputs.add(new Input(new Source(parts, coveredLoads.stream().sorted().toList()), output));
      Set<Long> otherLoads = Sets.difference(loadNumbers, coveredLoads);
      List<Part> otherParts =
          base.parts.stream()
              .filter(part -> !Collections.disjoint(part.loadNumbers(), otherLoads))
              .toList();
      if (!otherParts.isEmpty()) {
        inputs.add(
            new Input(
                new Source(otherParts, otherLoads.stream().sorted().toList()),
                createGroups(target)));
      }
      best = estimateCost(inputs) < estimateCost(best) ? inputs : best;
    }
    return best;
  }

  /** Returns the readable parts of a rollup and day that have no load but {@code loadNumbers}. */
  private List<Part> listParts(int rollupId, int day, Set<Long> loadNumbers) {
    return Stream.concat(
            table.getParts(rollupId).getDayParts(day).stream(),
            newParts.stream().filter(part -> part.projectionId() == rollupId && part.day() == day))
        .filter(part ->
            loadNumbers.containsAll(part.loadNumbers())
                && Compactor.areReadable(List.of(part), state))
        .toList();
  }

  private static long estimateCost(List<Input> inputs) {
    return inputs.stream()
        .flatMap(input -> input.source.parts.stream())
        .mapToLong(part ->
            part.rowCount() * (part.projectionId() == Projection.BASE_ID ? 1 : STORED_ROW_WEIGHT))
        .sum();
  }
}
