package dev.skipline.core.regex;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tests whether ASCII text has a match, one character at a time, so that a caller can combine the
 * steps for an encoding of its own. States are small integers, assigned on first use. Not
 * thread-safe.
 */
public final class AsciiAutomaton {
  private static final int REJECTED = 0;
  private static final int ACCEPTED = 1;
  private static final int FIRST_UNDECIDED = 2;
  private static final int UNKNOWN = -1;

  private record Entry(Dfa.State state, int[] nextStatesBySymbol) {}

  private final Dfa automaton;
  private final Alphabet alphabet;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Dfa.Key, Integer> statesByKey = new HashMap<>();

  AsciiAutomaton(Dfa automaton, Alphabet alphabet) {
    this.automaton = automaton;
    this.alphabet = alphabet;
  }

  public int getStartState() {
    return internState(automaton.getStartState(alphabet.edgeSymbol));
  }

  /** Returns the state after {@code character}, from 0 to 127. */
  public int getNextState(int state, int character) {
    return readSymbol(state, alphabet.asciiSymbols[character]);
  }

  /** Returns whether a text that ends in {@code state} has a match. */
  public boolean isAccepting(int state) {
    return readSymbol(state, alphabet.edgeSymbol) == ACCEPTED;
  }

  private int readSymbol(int state, int symbol) {
    if (state < FIRST_UNDECIDED) {
      return state;
    }
    Entry entry = entries.get(state - FIRST_UNDECIDED);
    if (entry.nextStatesBySymbol[symbol] == UNKNOWN) {
      entry.nextStatesBySymbol[symbol] = internState(automaton.getNextState(entry.state, symbol));
    }
    return entry.nextStatesBySymbol[symbol];
  }

  private int internState(Dfa.State state) {
    if (state.endsSearch) {
      return state.hasMatched ? ACCEPTED : REJECTED;
    }
    return statesByKey.computeIfAbsent(
        state.key,
        _ -> {
          int[] nextStates = new int[alphabet.edgeSymbol + 1];
          Arrays.fill(nextStates, UNKNOWN);
          entries.add(new Entry(state, nextStates));
          return FIRST_UNDECIDED + entries.size() - 1;
        });
  }
}
