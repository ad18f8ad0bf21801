package dev.skipline.broker.transaction;

import com.google.common.collect.Sets;
import dev.skipline.broker.settings.LoadSettings;
import dev.skipline.broker.settings.Setting;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Refuses a COPY that may be a retry without the ID or a replacement of a load that did not commit.
 * Either could leave the rows in the table twice. It is immutable, so that a rollback restores it.
 *
 * @param failedLoads at most one per load ID, oldest first
 * @param assignedSettings the load settings that were set or reset since the last load ended
 */
record LoadRetryGuard(List<FailedLoad> failedLoads, Set<Setting> assignedSettings) {
  static final LoadRetryGuard EMPTY = new LoadRetryGuard(List.of(), Set.of());
  private static final int MAX_FAILED_LOAD_COUNT = 100;

  /**
   * The cleared settings of a load that did not commit.
   *
   * @param isIdReset whether the client knows that the session no longer has this load's ID
   */
  record FailedLoad(LoadSettings settings, boolean isIdReset) {
    boolean hasSameLoadId(LoadSettings load) {
      return Objects.equals(settings.loadId(), load.loadId());
    }

    boolean isReplacementMissing(LoadSettings load, Set<Setting> assignedSettings) {
      return !assignedSettings.containsAll(settings.getReplacementSettings())
          && !load.getReplacedLoadIds().containsAll(settings.getReplacedLoadIds());
    }
  }

  void checkLoad(LoadSettings load) {
    for (FailedLoad failed : failedLoads.reversed()) {
      if (mayBeIncompleteRetry(load, failed)) {
        String loadId = failed.settings.loadId();
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%s did not commit and its load IDs were cleared, as are those of this COPY; SET all of them again to repeat it, or %s",
            loadId == null ? "a previous load" : "load \"" + loadId + "\"",
            loadId != null && failed.hasSameLoadId(load)
                ? "SET skipline.load_id and RESET each replacement setting that it no longer needs"
                : "RESET skipline.load_id before another load");
      }
    }
  }

  private boolean mayBeIncompleteRetry(LoadSettings load, FailedLoad failed) {
    if (failed.hasSameLoadId(load)) {
      return failed.isReplacementMissing(load, assignedSettings);
    }
    return !assignedSettings.contains(Setting.LOAD_ID)
        && (!failed.isIdReset
            || !Collections.disjoint(
                load.getReplacedLoadIds(), failed.settings.getReplacedLoadIds()));
  }

  LoadRetryGuard recordAssignment(Setting setting, String value) {
    if (!LoadSettings.SETTINGS.contains(setting)) {
      return this;
    }
    return new LoadRetryGuard(
        setting == Setting.LOAD_ID && value.isEmpty() ? resetIds(failedLoads) : failedLoads,
        Set.copyOf(Sets.union(assignedSettings, Set.of(setting))));
  }

  private static List<FailedLoad> resetIds(List<FailedLoad> loads) {
    return loads.stream()
        .map(FailedLoad::settings)
        .filter(load -> load.loadId() != null && !load.getReplacementSettings().isEmpty())
        .map(load -> new FailedLoad(load, true))
        .toList();
  }

  /**
   * Records that {@code attempts} did not commit.
   *
   * @param cleared the values that the failure clears, which SET LOCAL or a SET that was rolled
   *     back may have hidden from the attempts
   */
  LoadRetryGuard recordFailure(List<LoadSettings> attempts, LoadSettings cleared) {
    List<FailedLoad> loads = new ArrayList<>(failedLoads);
    Set<Setting> resetSettings = Sets.difference(assignedSettings, cleared.values().keySet());
    if (attempts.stream().noneMatch(attempt -> attempt.containsValues(cleared))) {
      addFailedLoad(loads, cleared, resetSettings);
    }
    attempts.forEach(attempt -> addFailedLoad(loads, attempt, resetSettings));
    return new LoadRetryGuard(
        List.copyOf(loads.subList(Math.max(0, loads.size() - MAX_FAILED_LOAD_COUNT), loads.size())),
        Set.of());
  }

  /** An incomplete retry adds to what the next one needs; a complete one supersedes it. */
  private static void addFailedLoad(
      List<FailedLoad> loads, LoadSettings load, Set<Setting> resetSettings) {
    LoadSettings required = load;
    for (FailedLoad failed : loads) {
      if (failed.hasSameLoadId(load)
          && failed.isReplacementMissing(load, Sets.union(resetSettings, load.values().keySet()))) {
        required = failed.settings.withValues(load);
      }
    }
    loads.removeIf(failed -> failed.hasSameLoadId(load));
    if (!required.values().isEmpty()) {
      loads.add(new FailedLoad(required, false));
    }
  }

  /** Returns whether {@code load} is a complete retry of {@code failed}. */
  private boolean isCompleteRetry(LoadSettings load, FailedLoad failed) {
    return load.containsValues(failed.settings)
        || (failed.hasSameLoadId(load) && !failed.isReplacementMissing(load, assignedSettings));
  }

  /**
   * Returns the session's guard after {@code load} has committed.
   *
   * @param effectiveGuard the transaction's guard, which includes SET LOCAL
   * @param remaining the values that stay for the next load
   */
  LoadRetryGuard recordCommit(
      LoadSettings load, LoadRetryGuard effectiveGuard, LoadSettings remaining) {
    List<FailedLoad> loads =
        failedLoads.stream()
            .filter(failed -> !effectiveGuard.isCompleteRetry(load, failed))
            .toList();
    return new LoadRetryGuard(
        assignedSettings.contains(Setting.LOAD_ID) ? resetIds(loads) : loads,
        remaining.values().keySet());
  }
}
