package dev.skipline.ingest.rewrite;

import static com.google.common.base.Preconditions.checkState;
import static dev.skipline.storage.part.Part.collectLoadNumbers;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.Restoration;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.ingest.rewrite.RollupSources.Source;
import dev.skipline.ingest.worker.LostRunsException;
import dev.skipline.ingest.worker.StoredShuffle;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parts of one table to remove, and parts to derive from live ones, in one commit. */
public final class RewritePlan {
  /** One request reads its segments for this many rollups in turn, so the disk is read once. */
  private static final int MAX_ROLLUPS_PER_SCAN = 8;

  private static final int MAX_SHUFFLE_ATTEMPTS = 6;

  private record Target(int projectionId, int day) {}

  private record Derivation(Target target, Source content) {}

  /** The parts that one write has built, which it reuses when it has to plan again. */
  public static final class BuiltParts {
    private final Map<Derivation, List<Part>> partsByDerivation = new HashMap<>();
  }

  private final List<Part> removedParts = new ArrayList<>();
  private final Map<Target, Source> newParts = new LinkedHashMap<>();
  private final Map<Integer, WriteProtocol.RollupError> rollupErrors = new HashMap<>();
  private long sourceBytes;
  private int sourceSegmentCount;

  /**
   * Returns the plan that removes the rows of {@code loads} from the base layout and projections.
   */
  public static RewritePlan planRemoval(Table table, List<LoadRecord> loads) {
    return planRemoval(table, loads, List.of());
  }

  /** Does the same without deriving projections from {@code unreadableBaseParts}. */
  public static RewritePlan planRemoval(
      Table table, List<LoadRecord> loads, List<Part> unreadableBaseParts) {
    RewritePlan plan = new RewritePlan();
    Set<Long> removedLoads = loads.stream().map(LoadRecord::loadNumber).collect(Collectors.toSet());
    for (int day :
        loads.stream().flatMap(load -> load.listDays(table).stream()).distinct().toList()) {
      Set<Long> unreadableLoads =
          collectLoadNumbers(
              unreadableBaseParts.stream().filter(part -> part.day() == day).toList());
      for (int projectionId : table.schema().collectProjectionIds()) {
        List<Part> parts = selectParts(listParts(table, projectionId, day), removedLoads);
        Set<Long> keptLoads = Sets.difference(collectLoadNumbers(parts), removedLoads);
        if (projectionId == Projection.BASE_ID
            || Collections.disjoint(keptLoads, unreadableLoads)) {
          plan.rewriteWithout(table, parts, removedLoads);
        } else if (isRollup(table, projectionId)) {
          // Queries read the base layout for the loads that a rollup does not cover.
          plan.rewriteWithout(table, parts, Sets.union(removedLoads, unreadableLoads));
        } else {
          plan.removeParts(parts);
          plan.derivePart(projectionId, parts, keptLoads);
        }
      }
    }
    return plan;
  }

  /**
   * Divides the parts of {@code day} that mix any of {@code loadNumbers} with another load. This
   * plan replaces them with the other loads' rows, and {@code getLoadPlan} gives the plan for each
   * load's.
   */
  public void isolateLoads(
      Table table, int day, Set<Long> loadNumbers, Function<Long, RewritePlan> getLoadPlan) {
    for (int projectionId : table.schema().collectProjectionIds()) {
      List<Part> mixed =
          selectParts(listParts(table, projectionId, day), loadNumbers).stream()
              .filter(part -> part.loadNumbers().size() > 1)
              .toList();
      rewriteWithout(table, mixed, loadNumbers);
      for (long load : Sets.intersection(collectLoadNumbers(mixed), loadNumbers)) {
        getLoadPlan.apply(load).derivePart(projectionId, listSources(table, mixed), Set.of(load));
      }
    }
  }

  /** Replaces {@code parts}, of one projection and day, with their rows of other loads. */
  private void rewriteWithout(Table table, List<Part> parts, Set<Long> loadNumbers) {
    if (!parts.isEmpty()) {
      removeParts(parts);
      derivePart(
          parts.getFirst().projectionId(),
          listSources(table, parts),
          Sets.difference(collectLoadNumbers(parts), loadNumbers));
    }
  }

  /**
   * Rollup states cannot be subtracted. One part of a projection holds all rows of a load and day,
   * so it can be derived again from that day's base parts.
   */
  private static List<Part> listSources(Table table, List<Part> parts) {
    Part first = parts.getFirst();
    return first.projectionId() == Projection.BASE_ID
        ? parts
        : listParts(table, Projection.BASE_ID, first.day());
  }

  /**
   * Returns the plan that copies the rows of the selected loads out of those base parts among
   * {@code parts} that also hold other loads.
   */
  public static RewritePlan planExtraction(List<Part> parts, Predicate<Long> isSelected) {
    RewritePlan plan = new RewritePlan();
    parts.stream()
        .filter(part ->
            part.projectionId() == Projection.BASE_ID
                && !part.loadNumbers().stream().allMatch(isSelected))
        .collect(Collectors.groupingBy(Part::day))
        .values()
        .forEach(sources -> {
          Set<Long> loadNumbers = collectLoadNumbers(sources);
          loadNumbers.removeIf(isSelected.negate());
          plan.derivePart(Projection.BASE_ID, sources, loadNumbers);
        });
    return plan;
  }

  /** Returns the plan that derives the index and rollup rows that the restored parts lack. */
  public static RewritePlan planRestoredProjections(TableSchema schema, Restoration restoration) {
    RewritePlan plan = new RewritePlan();
    Map<Target, List<Part>> restored =
        restoration.restoredParts().stream()
            .collect(Collectors.groupingBy(part -> new Target(part.projectionId(), part.day())));
    restoration
        .groupSourcesByDay()
        .forEach((day, sources) -> {
          for (Projection projection : schema.projections()) {
            Set<Long> missingLoads = collectLoadNumbers(sources);
            missingLoads.retainAll(restoration.loadNumbers());
            missingLoads.removeAll(
                collectLoadNumbers(
                    restored.getOrDefault(new Target(projection.id(), day), List.of())));
            plan.derivePart(projection.id(), sources, missingLoads);
          }
        });
    return plan;
  }

  /**
   * Returns the plan that rewrites the parts of {@code day} without their lost files. Base parts
   * keep the rows of their other segments, and projections are derived again from the remaining
   * rows.
   *
   * @param listLoads gives the loads that have rows in a part
   */
  public static RewritePlan planDiscard(
      Table table, int day, Set<FileId> lostFiles, Function<Part, Set<Long>> listLoads) {
    Predicate<StoredFile> isLost = file -> lostFiles.contains(file.id());
    Predicate<Part> hasLostFile = part -> CatalogState.listFiles(part).stream().anyMatch(isLost);
    RewritePlan plan = new RewritePlan();
    List<Part> remainingParts = new ArrayList<>();
    List<Part> salvagedParts = new ArrayList<>();
    Set<Long> rewrittenLoads = new HashSet<>();
    for (Part part : listParts(table, Projection.BASE_ID, day)) {
      if (!hasLostFile.test(part)) {
        remainingParts.add(part);
        continue;
      }
      plan.removeParts(List.of(part));
      // Without its deletion vector, no row of a part is known to exist.
      List<StoredFile> segments =
          part.deletions() != null && isLost.test(part.deletions().file())
              ? List.of()
              : part.segments().stream().filter(isLost.negate()).toList();
      rewrittenLoads.addAll(part.loadNumbers());
      salvagedParts.add(
          part.withSegments(
              segments,
              listLoads.apply(part.withSegments(segments, part.loadNumbers())).stream()
                  .sorted()
                  .toList()));
    }
    plan.derivePart(Projection.BASE_ID, salvagedParts, collectLoadNumbers(salvagedParts));
    remainingParts.addAll(salvagedParts);
    plan.deriveProjections(
        table,
        day,
        remainingParts,
        hasLostFile.or(part -> !Collections.disjoint(part.loadNumbers(), rewrittenLoads)));
    return plan;
  }

  /**
   * Replaces the affected parts of a day's declared projections, from its new {@code baseParts}.
   */
  void deriveProjections(Table table, int day, List<Part> baseParts, Predicate<Part> isAffected) {
    for (int projectionId : table.schema().collectProjectionIds()) {
      if (projectionId != Projection.BASE_ID) {
        List<Part> affected =
            listParts(table, projectionId, day).stream().filter(isAffected).toList();
        removeParts(affected);
        Set<Long> loadNumbers = collectLoadNumbers(affected);
        loadNumbers.retainAll(collectLoadNumbers(baseParts));
        derivePart(projectionId, baseParts, loadNumbers);
      }
    }
  }

  /** Returns the next step of building a projection; it is the last unless it {@link #isFull}. */
  static RewritePlan planBackfill(Table table, int projectionId, int nodeCount) {
    RewritePlan plan = new RewritePlan();
    boolean isRollup = isRollup(table, projectionId);
    table
        .getParts(Projection.BASE_ID)
        .getPartsByDay()
        .forEach((day, baseParts) -> {
          if (!plan.isFull(nodeCount) && !(isRollup && Part.isStrayDay(day))) {
            plan.derivePart(
                projectionId,
                baseParts,
                Part.collectMissingLoads(baseParts, listParts(table, projectionId, day)));
          }
        });
    return plan;
  }

  public void removeParts(List<Part> parts) {
    removedParts.addAll(parts);
  }

  /** Replaces {@code parts}, which have the same projection and day, with one. */
  void mergeParts(List<Part> parts) {
    removeParts(parts);
    derivePart(parts.getFirst().projectionId(), parts, collectLoadNumbers(parts));
  }

  /** Adds a part with the rows of {@code loadNumbers} in {@code parts}, which have the same day. */
  public void derivePart(int projectionId, List<Part> parts, Set<Long> loadNumbers) {
    List<Part> sources = selectParts(parts, loadNumbers);
    if (sources.isEmpty()) {
      return;
    }
    Target target = new Target(projectionId, sources.getFirst().day());
    checkState(
        newParts.put(target, new Source(sources, loadNumbers.stream().sorted().toList())) == null,
        "%s is repeated",
        target);
    for (Part source : sources) {
      sourceBytes += source.getSegmentBytes();
      sourceSegmentCount += source.segments().size();
    }
  }

  public boolean isEmpty() {
    return removedParts.isEmpty() && newParts.isEmpty();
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
  public boolean isFull(int nodeCount) {
    return sourceBytes >= nodeCount * (128L << 20) || sourceSegmentCount >= nodeCount * 64;
  }

  /** Builds the new parts. The caller must hold a lease on {@code state}. */
  public List<Part> buildParts(WriteJob job, CatalogState state, QueryContext context) {
    return buildParts(job, state, new BuiltParts(), context);
  }

  /** Returns the new parts, and builds only those that {@code built} lacks. */
  public List<Part> buildParts(
      WriteJob job, CatalogState state, BuiltParts built, QueryContext context) {
    return buildParts(job, state, state.getTable(job.getSchema().id()), built, context);
  }

  /** Does the same, and computes learned rollups from the finer rollups of {@code table}. */
  List<Part> buildParts(
      WriteJob job, CatalogState state, Table table, BuiltParts built, QueryContext context) {
    Set<Integer> projectionIds =
        newParts.keySet().stream().map(Target::projectionId).collect(Collectors.toSet());
    TableSchema schema = table.createBuildSchema(projectionIds::contains);
    RollupSources rollupSources = new RollupSources(state, table);
    List<Part> parts = new ArrayList<>();
    List<Target> pending = new ArrayList<>();
    newParts.forEach((target, content) -> {
      List<Part> reused = built.partsByDerivation.get(new Derivation(target, content));
      if (reused == null) {
        pending.add(target);
      } else {
        parts.addAll(reused);
      }
    });
    rollupErrors.clear();
    while (!pending.isEmpty()) {
      List<Target> targets = selectFinest(pending, rollupSources);
      pending.removeAll(Set.copyOf(targets));
      List<Part> added = buildTargets(targets, job, schema, rollupSources, state, context);
      for (Part part : added) {
        Target target = new Target(part.projectionId(), part.day());
        built
            .partsByDerivation
            .computeIfAbsent(new Derivation(target, getContent(target)), _ -> new ArrayList<>())
            .add(part);
      }
      parts.addAll(added);
      rollupSources.addParts(added);
    }
    return parts;
  }

  private List<Part> buildTargets(
      List<Target> targets,
      WriteJob job,
      TableSchema schema,
      RollupSources rollupSources,
      CatalogState state,
      QueryContext context) {
    for (int attempt = 1; ; attempt++) {
      StoredShuffle shuffle =
          new StoredShuffle(job, schema.withRestorableColumns(), state, context);
      addTargets(targets, schema, rollupSources, shuffle);
      try {
        List<Part> parts =
            shuffle.buildParts(
                (projectionId, day) -> getContent(new Target(projectionId, day)).loadNumbers());
        rollupErrors.putAll(shuffle.collectRollupErrors());
        return parts;
      } catch (LostRunsException failure) {
        if (attempt == MAX_SHUFFLE_ATTEMPTS) {
          throw failure;
        }
        if (attempt == MAX_SHUFFLE_ATTEMPTS / 2) {
          // The nodes may be merely slow.
          job.tolerateStalls();
        }
      }
    }
  }

  private Source getContent(Target target) {
    return requireNonNull(newParts.get(target));
  }

  /** Returns the targets that no finer rollup among {@code pending} could feed; at least one. */
  private List<Target> selectFinest(List<Target> pending, RollupSources rollupSources) {
    Map<Integer, List<Target>> derivedByDay =
        pending.stream().filter(this::readsBaseLayout).collect(Collectors.groupingBy(Target::day));
    List<Target> finest =
        pending.stream()
            .filter(target ->
                derivedByDay.getOrDefault(target.day, List.of()).stream()
                    .noneMatch(
                        other -> rollupSources.canDerive(other.projectionId, target.projectionId)))
            .toList();
    return finest.isEmpty() ? List.copyOf(pending) : finest;
  }

  private boolean readsBaseLayout(Target target) {
    return getContent(target).parts().getFirst().projectionId() == Projection.BASE_ID;
  }

  private void addTargets(
      List<Target> targets,
      TableSchema schema,
      RollupSources rollupSources,
      StoredShuffle shuffle) {
    Map<Source, List<WriteProtocol.Derivation>> derivationsBySource = new LinkedHashMap<>();
    for (Target target : targets) {
      Source content = getContent(target);
      Projection.Rollup rollup = findAggregatedRollup(schema, target, content);
      if (rollup == null) {
        content
            .parts()
            .forEach(source -> shuffle.addPart(source, content.loadNumbers(), target.projectionId));
        continue;
      }
      for (RollupSources.Input input : rollupSources.chooseInputs(rollup, content)) {
        derivationsBySource
            .computeIfAbsent(input.source(), _ -> new ArrayList<>())
            .add(new WriteProtocol.Derivation(rollup.id(), input.output(), List.of()));
      }
    }
    derivationsBySource.forEach((source, derivations) ->
        Lists.partition(derivations, MAX_ROLLUPS_PER_SCAN)
            .forEach(
                shared -> shuffle.addAggregation(source.parts(), source.loadNumbers(), shared)));
  }

  /** Returns the target if it is a rollup of base rows, which the kernels of queries compute. */
  private static Projection.@Nullable Rollup findAggregatedRollup(
      TableSchema schema, Target target, Source content) {
    Part source = content.parts().getFirst();
    return source.projectionId() != Projection.BASE_ID || source.isStray()
        ? null
        : schema.projections().stream()
            .filter(projection ->
                projection.id() == target.projectionId && projection instanceof Projection.Rollup)
            .map(Projection.Rollup.class::cast)
            // The kernels create the groups of a whole chunk at once.
            .filter(rollup -> AggregateStates.countSketches(rollup.aggregates()) == 0)
            .findFirst()
            .orElse(null);
  }

  /** Returns, by projection ID, the errors of the rollups for which the last build made no part. */
  public Map<Integer, WriteProtocol.RollupError> getRollupErrors() {
    return rollupErrors;
  }

  private static List<Part> listParts(Table table, int projectionId, int day) {
    return table.getParts(projectionId).getDayParts(day);
  }

  private static List<Part> selectParts(List<Part> parts, Set<Long> loadNumbers) {
    return parts.stream()
        .filter(part -> part.loadNumbers().stream().anyMatch(loadNumbers::contains))
        .toList();
  }

  private static boolean isRollup(Table table, int projectionId) {
    return table.schema().projections().stream()
        .anyMatch(projection ->
            projection.id() == projectionId && projection instanceof Projection.Rollup);
  }
}
