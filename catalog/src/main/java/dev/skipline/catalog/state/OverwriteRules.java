package dev.skipline.catalog.state;

import static dev.skipline.catalog.state.OverwriteHistory.collectOverwrites;

import dev.skipline.catalog.state.OverwriteHistory.Overwrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps replacements and restores from reviving or doubling the rows of an overwritten range. */
public final class OverwriteRules {
  /**
   * An overwrite that a restore applies again, since the rows that it had removed have returned.
   *
   * @param loadNumbers the live loads with those rows
   */
  public record Repetition(Overwrite overwrite, Set<Long> loadNumbers) {}

  private OverwriteRules() {}

  /** Throws if {@code newParts} may have rows where an overwrite removed those of a load. */
  static void checkReplacement(TableSchema schema, List<LoadRecord> replaced, List<Part> newParts) {
    for (LoadRecord load : replaced) {
      for (Overwrite overwrite : load.getOverwrites().removedBy()) {
        if (overwrite.range().overlapsAny(newParts)) {
          throw SqlException.of(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the rows of load \"%s\" in %s were overwritten, and its replacement has rows in that range; replace the load with only its rows outside the range, or first restore the removal with load_version %d if system.removals still lists it",
              load.loadId(),
              overwrite.range().formatBounds(schema),
              overwrite.loadVersion());
        }
      }
    }
  }

  /** Returns whether a resend of {@code load} may add lost or expired rows to {@code range}. */
  static boolean mayLackRows(Table table, LoadRecord load, TimeRange range) {
    long startMicros = range.start() * LoadOrigin.getTimeUnitMicros(table.schema());
    return !load.removed()
        && overlapsTimes(table.schema(), load, range)
        && (load.incomplete()
            || load.lacksRows(table, Math.floorDiv(startMicros, Timestamps.MICROS_PER_DAY)));
  }

  /** Returns whether the content of {@code load} may have rows in {@code range}. */
  public static boolean overlapsTimes(TableSchema schema, LoadRecord load, TimeRange range) {
    long unitMicros = LoadOrigin.getTimeUnitMicros(schema);
    LoadOrigin origin = load.origin();
    Long firstTime = origin == null ? null : origin.firstTime();
    Long lastTime = origin == null ? null : origin.lastTime();
    return (firstTime == null || firstTime / unitMicros < range.end())
        && (lastTime == null || lastTime / unitMicros >= range.start());
  }

  /**
   * Returns {@code loads} with the live overwrites that committed while they were removed, and
   * whose range may have rows that they lack. An overwrite marks only the loads that are live.
   */
  public static List<LoadRecord> addMissedOverwrites(
      CatalogState state, long tableId, List<LoadRecord> loads) {
    if (loads.stream().allMatch(load -> load.restoreVersion() == 0)) {
      return loads;
    }
    List<Overwrite> overwrites =
        collectOverwrites(
            state.getLoads(tableId).values().stream().filter(load -> !load.removed()).toList(),
            OverwriteHistory::applied);
    List<LoadRecord> results = new ArrayList<>();
    for (LoadRecord load : loads) {
      OverwriteHistory history = load.getOverwrites();
      for (Overwrite overwrite : overwrites) {
        if (load.loadVersion() < overwrite.firstVersion()
            && overwrite.firstVersion() < load.restoreVersion()
            && mayLackRows(state.getTable(tableId), load, overwrite.range())) {
          history = history.recordRemoval(overwrite, List.of(), null);
        }
      }
      results.add(load.withOverwrites(history));
    }
    return results;
  }

  /**
   * Returns, by load number, the last day to which {@code restoration} returns rows of a load whose
   * other rows of that day have expired. The day's parts then no longer show that it lacks rows.
   */
  public static Map<Long, Integer> findExpiredDays(CatalogState state, Restoration restoration) {
    if (!restoration.joinsLiveRows()) {
      return Map.of();
    }
    Table table = state.getTable(restoration.removal().schema().id());
    Map<Long, Set<Integer>> daysByLoad = OverwriteEditor.groupDaysByLoad(restoration.listSources());
    Map<Long, Integer> lastDays = new TreeMap<>();
    for (LoadRecord load : state.getLoads(table.schema().id()).values()) {
      for (int day : daysByLoad.getOrDefault(load.loadNumber(), Set.of())) {
        if (!load.removed() && load.lacksDay(table, day)) {
          lastDays.merge(load.loadNumber(), day, Math::max);
        }
      }
    }
    return lastDays;
  }

  public static List<TimeRange> listOverwrittenRanges(List<LoadRecord> loads) {
    return collectOverwrites(loads, OverwriteHistory::removedBy).stream()
        .map(Overwrite::range)
        .toList();
  }

  /** Throws while overwritten rows of {@code load} are restorable, which a reload would prevent. */
  public static void checkReload(CatalogState state, long tableId, LoadRecord load) {
    for (Removal removal : state.retained().removals().values()) {
      if (removal.kind() == Removal.Kind.OVERWRITE
          && removal.schema().id() == tableId
          && load.getOverwrites().removedBy().stream()
              .anyMatch(overwrite -> overwrite.loadVersion() == removal.loadVersion())) {
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "removal %d is the overwrite of a range of load \"%s\"; purge it to resend only the load's other rows, or restore it to resend all",
            removal.id(),
            load.loadId());
      }
    }
  }

  /** Throws if the rows of {@code restoration} must not return in {@code state}. */
  public static void checkRestoration(CatalogState state, Restoration restoration) {
    Removal removal = restoration.removal();
    for (LoadRecord load : listRemainingLoads(state, removal)) {
      for (Overwrite overwrite : load.getOverwrites().applied()) {
        if (supersedesRows(overwrite, restoration)) {
          throw SqlException.of(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the times of removal %d overlap the range %s, which load \"%s\" has overwritten since; first restore the removal with load_version %d if system.removals still lists it, or drop that load",
              removal.id(),
              overwrite.range().formatBounds(state.getTable(removal.schema().id()).schema()),
              load.loadId(),
              overwrite.loadVersion());
        }
      }
    }
    if (removal.kind().dividesDays()) {
      checkNoExpiredDay(state, restoration);
    }
  }

  /** Retention restores whole days, so none may be partly live and partly in its removal. */
  private static void checkNoExpiredDay(CatalogState state, Restoration restoration) {
    Removal removal = restoration.removal();
    Set<Integer> days = restoration.groupSourcesByDay().keySet();
    for (Removal later : state.retained().removals().tailMap(removal.id()).values()) {
      if (later.kind() == Removal.Kind.RETENTION
          && later.schema().id() == removal.schema().id()
          && state.retained().listParts(later).stream()
              .anyMatch(part ->
                  !part.isStray()
                      && days.contains(part.day())
                      && !Collections.disjoint(part.loadNumbers(), restoration.loadNumbers()))) {
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "retention has removed a day of removal %d since; restore or purge removal %d first",
            removal.id(),
            later.id());
      }
    }
  }

  /** Returns whether {@code overwrite} is newer than rows of {@code restoration} in its range. */
  static boolean supersedesRows(Overwrite overwrite, Restoration restoration) {
    Removal removal = restoration.removal();
    if (removal.kind() == Removal.Kind.OVERWRITE
        && overwrite.loadVersion() == removal.loadVersion()) {
      return true;
    }
    // Only a removal of whole loads has their records, which show whether they are older.
    long version = removal.kind().keepsLoads() ? overwrite.loadVersion() : overwrite.firstVersion();
    return (version > removal.loadVersion()
            || collectOverwrites(removal.loads(), OverwriteHistory::reverted)
                .contains(overwrite.firstVersion()))
        && overwrite.range().overlapsAny(restoration.listSources());
  }

  /** Returns what the restore of {@code removal} must overwrite again, or null. */
  public static @Nullable Repetition findRepetition(CatalogState state, Removal removal) {
    List<Repetition> repetitions = new ArrayList<>();
    for (Overwrite overwrite : collectOverwrites(removal.loads(), OverwriteHistory::applied)) {
      Set<Long> loadNumbers =
          listRemainingLoads(state, removal).stream()
              .filter(load -> load.getOverwrites().reverted().contains(overwrite.firstVersion()))
              .map(LoadRecord::loadNumber)
              .collect(Collectors.toSet());
      if (!loadNumbers.isEmpty()) {
        repetitions.add(new Repetition(overwrite, loadNumbers));
      }
    }
    if (repetitions.isEmpty()) {
      return null;
    }
    if (repetitions.size() > 1 || !removal.listSuccessors(state).isEmpty()) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "rows that the loads of removal %d had overwritten were restored since, and one commit cannot remove them all; load the files again with --replace-range",
          removal.id());
    }
    return repetitions.getFirst();
  }

  /** Returns the live loads that the restore of {@code removal} does not remove. */
  private static List<LoadRecord> listRemainingLoads(CatalogState state, Removal removal) {
    List<LoadRecord> successors = removal.listSuccessors(state);
    return state.getLoads(removal.schema().id()).values().stream()
        .filter(load -> !load.removed() && load.overwrites() != null && !successors.contains(load))
        .toList();
  }
}
