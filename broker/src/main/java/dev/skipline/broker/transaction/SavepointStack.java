package dev.skipline.broker.transaction;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.sql.SqlLimits;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The named states of one transaction. Equal savepoints in a row take the memory of one, since
 * pgjdbc's autosave sets one before every statement and releases none. Savepoints that differ only
 * in their {@linkplain PendingChanges#getPosition position} share their state, and count once
 * toward the limit.
 */
final class SavepointStack<S> {
  private static final int MAX_STATE_COUNT = 1000;

  /** {@code stateCount} counts the states up to and including that of the run. */
  private record Run<S>(String name, S state, long position, int count, int stateCount) {
    Run<S> withCount(int newCount) {
      return new Run<>(name, state, position, newCount, stateCount);
    }
  }

  private final List<Run<S>> runs = new ArrayList<>();
  private int count;

  int getCount() {
    return count;
  }

  void addSavepoint(String name, S state, long position) {
    SqlLimits.checkCount(count + 1L, Integer.MAX_VALUE, "savepoints");
    Run<S> last = runs.isEmpty() ? null : runs.getLast();
    if (last == null || !last.name.equals(name) || !last.state.equals(state)) {
      int stateCount = last == null ? 1 : last.stateCount + 1;
      SqlLimits.checkCount(stateCount, MAX_STATE_COUNT, "savepoints");
      runs.add(new Run<>(name, state, position, 1, stateCount));
    } else if (last.position != position) {
      runs.add(new Run<>(last.name, last.state, position, 1, last.stateCount));
    } else {
      runs.set(runs.size() - 1, last.withCount(last.count + 1));
    }
    count++;
  }

  /** Returns the position of the newest savepoint with {@code name}. */
  long getPosition(String name) {
    return runs.get(findRun(name)).position;
  }

  /** Returns the state of the newest savepoint with {@code name}. */
  S getState(String name) {
    return runs.get(findRun(name)).state;
  }

  /** Removes the savepoints after the newest one with {@code name}. */
  void removeLaterSavepoints(String name) {
    List<Run<S>> laterRuns = runs.subList(findRun(name) + 1, runs.size());
    count -= laterRuns.stream().mapToInt(Run::count).sum();
    laterRuns.clear();
  }

  /** Removes the newest savepoint with {@code name}, and those after it. */
  void releaseSavepoint(String name) {
    removeLaterSavepoints(name);
    Run<S> run = runs.removeLast();
    if (run.count > 1) {
      runs.add(run.withCount(run.count - 1));
    }
    count--;
  }

  void updateStates(UnaryOperator<S> update) {
    IdentityHashMap<S, S> updatedStates = new IdentityHashMap<>();
    runs.replaceAll(run ->
        new Run<>(
            run.name,
            updatedStates.computeIfAbsent(run.state, update),
            run.position,
            run.count,
            run.stateCount));
  }

  void clear() {
    runs.clear();
    count = 0;
  }

  private int findRun(String name) {
    int index = Lists.transform(runs, Run::name).lastIndexOf(name);
    if (index < 0) {
      throw SqlException.of(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist", name);
    }
    return index;
  }
}
