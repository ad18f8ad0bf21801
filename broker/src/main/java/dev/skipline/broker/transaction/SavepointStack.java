package dev.skipline.broker.transaction;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.sql.SqlLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The named states of one transaction. Equal savepoints in a row take the memory of one, since
 * pgjdbc's autosave sets one before every statement and releases none.
 */
final class SavepointStack<S> {
  private static final int MAX_RUN_COUNT = 1000;

  private record Run<S>(String name, S state, int count) {}

  private final List<Run<S>> runs = new ArrayList<>();
  private int count;

  int getCount() {
    return count;
  }

  void addSavepoint(String name, S state) {
    SqlLimits.checkCount(count + 1L, Integer.MAX_VALUE, "savepoints");
    int repeatCount = 0;
    if (!runs.isEmpty() && runs.getLast().name.equals(name) && runs.getLast().state.equals(state)) {
      repeatCount = runs.removeLast().count;
    }
    SqlLimits.checkCount(runs.size() + 1L, MAX_RUN_COUNT, "savepoints");
    runs.add(new Run<>(name, state, repeatCount + 1));
    count++;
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
      runs.add(new Run<>(name, run.state, run.count - 1));
    }
    count--;
  }

  void updateStates(UnaryOperator<S> update) {
    runs.replaceAll(run -> new Run<>(run.name, update.apply(run.state), run.count));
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
