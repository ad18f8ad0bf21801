package dev.skipline.storage.encoding;

import dev.skipline.core.regex.AsciiAutomaton;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An automaton that reads the strings of one {@link TextPattern} by group instead of by byte. Each
 * group numbers the states that can precede it from 0, and has a table from such a state and its
 * bit field to the state after it. The state after the last group is 1 if the string is accepted.
 */
public final class PatternAutomaton {
  /** The entries of all tables, which should stay in the CPU cache. */
  private static final int MAX_ENTRY_COUNT = 1 << 18;

  private static final int MAX_STATE_COUNT = 128;

  private record Step(int word, int shift, int width, int[] nextStates) {}

  private final List<Step> steps;

  private PatternAutomaton(List<Step> steps) {
    this.steps = steps;
  }

  /**
   * Returns an automaton that accepts the strings for which the result of {@code automaton} is
   * {@code expected}, or null if the pattern is not ASCII or the states are too many.
   */
  public static @Nullable PatternAutomaton compile(
      TextPattern pattern, AsciiAutomaton automaton, boolean expected) {
    if (!pattern.isAscii()) {
      return null;
    }
    List<Step> steps = new ArrayList<>();
    IntArrayList states = IntArrayList.of(automaton.getStartState());
    int entryCount = 0;
    for (int group = 0; group < pattern.getGroupCount(); group++) {
      int width = pattern.getWidth(group);
      int stateCount = states.size();
      entryCount += stateCount << width;
      byte[] table = new byte[stateCount];
      for (int state = 0; state < stateCount; state++) {
        table[state] = (byte) state;
      }
      for (int position = pattern.getStart(group); position < pattern.getEnd(group); position++) {
        table =
            entryCount > MAX_ENTRY_COUNT
                ? null
                : appendPosition(table, pattern.listSymbols(position).toArray(), automaton, states);
        if (table == null) {
          return null;
        }
      }
      boolean isLast = group == pattern.getGroupCount() - 1;
      if (isLast) {
        byte[] outcomes = new byte[states.size()];
        for (int state = 0; state < outcomes.length; state++) {
          outcomes[state] =
              (byte) (automaton.isAccepting(states.getInt(state)) == expected ? 1 : 0);
        }
        for (int index = 0; index < table.length; index++) {
          table[index] = outcomes[table[index]];
        }
      }
      // With one state after the group, no earlier group matters.
      if (states.size() == 1) {
        steps.clear();
        if (isLast) {
          steps.add(new Step(0, 0, 0, new int[] {table[0]}));
        }
      } else {
        steps.add(
            new Step(
                pattern.getWord(group),
                pattern.getShift(group),
                width,
                alignRows(table, stateCount, width)));
      }
    }
    return new PatternAutomaton(steps);
  }

  /**
   * Returns the state for each entry of {@code table} followed by each of {@code symbols}, and
   * replaces {@code states} by those that the result refers to. Returns null if they are too many.
   */
  private static byte @Nullable [] appendPosition(
      byte[] table, int[] symbols, AsciiAutomaton automaton, IntArrayList states) {
    int[] previousStates = states.toIntArray();
    states.clear();
    byte[] transitions = new byte[previousStates.length * symbols.length];
    for (int index = 0; index < transitions.length; index++) {
      int state = previousStates[index / symbols.length];
      int symbol = symbols[index % symbols.length];
      int next = symbol == 0 ? state : automaton.getNextState(state, symbol);
      if (!states.contains(next)) {
        states.add(next);
      }
      if (states.size() > MAX_STATE_COUNT) {
        return null;
      }
      transitions[index] = (byte) states.indexOf(next);
    }
    byte[] extended = new byte[table.length * symbols.length];
    for (int index = 0; index < table.length; index++) {
      System.arraycopy(
          transitions,
          table[index] * symbols.length,
          extended,
          index * symbols.length,
          symbols.length);
    }
    return extended;
  }

  /** Moves the entries of each state to {@code state << width}. */
  private static int[] alignRows(byte[] table, int stateCount, int width) {
    int[] aligned = new int[stateCount << width];
    int rowLength = table.length / stateCount;
    for (int state = 0; state < stateCount; state++) {
      for (int field = 0; field < rowLength; field++) {
        aligned[(state << width) + field] = table[state * rowLength + field];
      }
    }
    return aligned;
  }

  boolean readsWord(int word) {
    for (Step step : steps) {
      if (step.word == word && step.width > 0) {
        return true;
      }
    }
    return false;
  }

  /** Moves {@code states} over the groups in word number {@code word}, whose values are given. */
  void advanceStates(int word, long[] values, int count, int[] states) {
    for (Step step : steps) {
      if (step.word == word) {
        ArrayKernels.appendFields(values, count, step.shift, step.width, states);
        ArrayKernels.gatherInts(states, count, step.nextStates);
      }
    }
  }
}
