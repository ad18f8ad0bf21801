package dev.skipline.cluster.rewrite;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.LoadRecord;
import dev.skipline.cluster.write.Shuffle;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parts of one table to remove, and parts to derive from live ones, in one commit. */
public final class RewritePlan {
  private record Target(int projectionId, int day) {}

  /** The rows of {@code loadNumbers} in {@code sources}. */
  private record Content(List<Part> sources, List<Long> loadNumbers) {}

  private final List<Part> removedParts = new ArrayList<>();
  private final Map<Target, Content> newParts = new LinkedHashMap<>();
  private long sourceBytes;
  private int sourceSegmentCount;

  /**
   * Returns the plan that removes the rows of {@code load} from the base layout and projections.
   */
  public static RewritePlan planRemoval(Table table, LoadRecord load) {
    RewritePlan plan = new RewritePlan();
    for (int day : load.days()) {
      for (int projectionId : table.partsByProjection().keySet()) {
        List<Part> affected =
            listParts(table, projectionId, day).stream()
                .filter(part -> part.loadNumbers().contains(load.loadNumber()))
                .toList();
        plan.removeParts(affected);
        Set<Long> keptLoads = collectLoadNumbers(affected);
        keptLoads.remove(load.loadNumber());
        // Rollup states cannot be subtracted. One part of a projection holds all rows of a load and
        // day, so it can be derived again from that day's base parts.
        plan.derivePart(
            projectionId,
            projectionId == Projection.BASE_ID
                ? affected
                : listParts(table, Projection.BASE_ID, day),
            keptLoads);
      }
    }
    return plan;
  }

  /** Returns the next step of building a projection; it is the last unless it {@link #isFull}. */
  static RewritePlan planBackfill(Table table, int projectionId, int nodeCount) {
    RewritePlan plan = new RewritePlan();
    table
        .getParts(Projection.BASE_ID)
        .getPartsByDay()
        .forEach((day, baseParts) -> {
          if (!plan.isFull(nodeCount)) {
            Set<Long> missingLoads = collectLoadNumbers(baseParts);
            missingLoads.removeAll(collectLoadNumbers(listParts(table, projectionId, day)));
            plan.derivePart(projectionId, baseParts, missingLoads);
          }
        });
    return plan;
  }

  void removeParts(List<Part> parts) {
    removedParts.addAll(parts);
  }

  /** Replaces {@code parts}, which have the same projection and day, with one. */
  void mergeParts(List<Part> parts) {
    removeParts(parts);
    derivePart(parts.getFirst().projectionId(), parts, collectLoadNumbers(parts));
  }

  /** Adds a part with the rows of {@code loadNumbers} in {@code parts}, which have the same day. */
  public void derivePart(int projectionId, List<Part> parts, Set<Long> loadNumbers) {
    List<Part> sources =
        parts.stream()
            .filter(part -> part.loadNumbers().stream().anyMatch(loadNumbers::contains))
            .toList();
    if (sources.isEmpty()) {
      return;
    }
    Target target = new Target(projectionId, sources.getFirst().day());
    checkState(
        newParts.put(target, new Content(sources, loadNumbers.stream().sorted().toList())) == null,
        "%s is repeated",
        target);
    for (Part source : sources) {
      sourceBytes += source.getSegmentBytes();
      sourceSegmentCount += source.segments().size();
    }
  }

  public List<Part> getRemovedParts() {
    return removedParts;
  }

  /** Returns the day of the first new part, or null if there is none. */
  @Nullable Integer findFirstDay() {
    return newParts.keySet().stream().map(Target::day).findFirst().orElse(null);
  }

  /**
   * Whether more work belongs in another commit, which bounds temporary disk space and lost work.
   */
  boolean isFull(int nodeCount) {
    return sourceBytes >= nodeCount * (128L << 20) || sourceSegmentCount >= nodeCount * 64;
  }

  /** Builds the new parts. The caller must hold a lease on {@code state}. */
  public List<Part> buildParts(WriteJob job, CatalogState state, QueryContext context) {
    Shuffle shuffle = new Shuffle(job, state.getTable(job.getSchema().id()).schema());
    newParts.forEach((target, content) ->
        content.sources.forEach(source ->
            shuffle.addPart(source, content.loadNumbers, target.projectionId, state, context)));
    return shuffle.buildParts(
        (projectionId, day) ->
            requireNonNull(newParts.get(new Target(projectionId, day))).loadNumbers,
        false,
        context);
  }

  private static List<Part> listParts(Table table, int projectionId, int day) {
    return table.getParts(projectionId).getPartsByDay().getOrDefault(day, List.of());
  }

  private static Set<Long> collectLoadNumbers(List<Part> parts) {
    return parts.stream()
        .flatMap(part -> part.loadNumbers().stream())
        .collect(Collectors.toCollection(HashSet::new));
  }
}
