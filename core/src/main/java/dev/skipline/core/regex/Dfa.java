package dev.skipline.core.regex;

import dev.skipline.core.regex.Boundary.Context;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.Utf8Text;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic form of an {@link Nfa}, whose states are built when the text first needs them.
 * A boundary depends on the next character, so a state reports a match that ended one symbol ago.
 *
 * <p>Thread-safe: states are immutable except for their transitions, and a thread that misses
 * another's transition computes an equal one.
 */
final class Dfa {
  /** The bytes that a search reads between two checks for cancellation. */
  private static final int CHECK_INTERVAL_BYTES = 1 << 16;

  static final int MAX_SHORT_TEXT_BYTES = 62;
  static final long NOT_ASCII = -1;

  /** {@code pending} holds the NFA states that the last symbol, of {@code context}, led to. */
  record Key(BitSet pending, Context context, boolean hasMatched) {}

  static final class State {
    final Key key;
    final boolean hasMatched;
    final int matchBit;

    /** Whether no later state can match. */
    final boolean isFinal;

    /** Whether this state has matched or never will. */
    final boolean endsSearch;

    final @Nullable State[] transitions;

    State(Key key, int symbolCount) {
      this.key = key;
      hasMatched = key.hasMatched;
      matchBit = hasMatched ? 1 : 0;
      isFinal = key.pending.isEmpty();
      endsSearch = hasMatched || isFinal;
      transitions = new State[symbolCount];
    }
  }

  private final Nfa nfa;
  private final Alphabet alphabet;
  private final boolean isAnchored;
  private final LongPredicate allocationListener;
  private final Map<Key, State> states = new ConcurrentHashMap<>();

  /** Indexed by the symbol before the first one read. */
  private final @Nullable State[] startStates;

  /**
   * @param isAnchored whether a match must begin at the start of a scan
   * @param allocationListener is told the bytes of each new state, and returns true to have the
   *     earlier states dropped
   */
  Dfa(Nfa nfa, Alphabet alphabet, boolean isAnchored, LongPredicate allocationListener) {
    this.nfa = nfa;
    this.alphabet = alphabet;
    this.isAnchored = isAnchored;
    this.allocationListener = allocationListener;
    startStates = new State[alphabet.edgeSymbol + 1];
  }

  /** Returns whether a forward scan of the whole text finds a match. */
  boolean hasMatch(byte[] bytes, int start, int end) {
    byte[] asciiSymbols = alphabet.asciiSymbols;
    State state = getStartState(alphabet.edgeSymbol);
    for (int position = start; position < end; ) {
      if (position > start) {
        Cancellation.checkCurrent();
      }
      int limit = position + Math.min(end - position, CHECK_INTERVAL_BYTES);
      while (position < limit) {
        byte lead = bytes[position];
        if (lead >= 0) {
          state = getNextState(state, asciiSymbols[lead]);
          position++;
        } else {
          state = getNextState(state, alphabet.readSymbol(bytes, position));
          position += Alphabet.getCharacterLength(lead);
        }
        if (state.endsSearch) {
          return state.hasMatched;
        }
      }
    }
    return getNextState(state, alphabet.edgeSymbol).hasMatched;
  }

  /**
   * Scans from offset {@code from} to offset {@code to} in the NFA's direction, and returns the
   * first or last offset at which a match ends and that {@code filter} accepts, or -1.
   */
  int findMatchEnd(Subject text, int from, int to, boolean takesFirst, IntPredicate filter) {
    int result = -1;
    State state = getStartState(readSymbol(text, from, !nfa.isBackward));
    byte[] asciiSymbols = alphabet.asciiSymbols;
    int step = nfa.isBackward ? -1 : 1;
    int lookOffset = nfa.isBackward ? -1 : 0;
    for (int position = from; ; ) {
      Cancellation.checkCurrent(++text.stepCount);
      byte next = position == to ? -1 : text.bytes[position + lookOffset];
      state =
          getNextState(
              state, next >= 0 ? asciiSymbols[next] : readSymbol(text, position, nfa.isBackward));
      if (state.endsSearch) {
        if (!state.hasMatched) {
          return result;
        }
        if (filter.test(position)) {
          result = position;
        }
      }
      if (position == to || (takesFirst && result >= 0)) {
        return result;
      }
      position =
          next >= 0
              ? position + step
              : nfa.isBackward
                  ? findPreviousCharacter(text, position)
                  : position + Alphabet.getCharacterLength(next);
    }
  }

  /**
   * Scans backward from the end of {@code text}, which has at most {@link #MAX_SHORT_TEXT_BYTES},
   * and returns bit {@code i} set if a match starts {@code i} bytes into it. Returns {@link
   * #NOT_ASCII} at any other character.
   */
  long findShortTextStarts(Subject text) {
    byte[] bytes = text.bytes;
    byte[] asciiSymbols = alphabet.asciiSymbols;
    State state = getStartState(alphabet.edgeSymbol);
    long starts = 0;
    for (int position = text.end - 1; position >= text.start; position--) {
      if (bytes[position] < 0) {
        return NOT_ASCII;
      }
      state = getNextState(state, asciiSymbols[bytes[position]]);
      starts = starts << 1 | state.matchBit;
      if (state.isFinal) {
        return starts << (position + 1 - text.start);
      }
    }
    return starts << 1 | getNextState(state, alphabet.edgeSymbol).matchBit;
  }

  /** Like {@link #findMatchEnd} in a forward automaton, with a filter that accepts all offsets. */
  int findForwardEnd(Subject text, int from, int to, boolean takesFirst) {
    byte[] bytes = text.bytes;
    byte[] asciiSymbols = alphabet.asciiSymbols;
    State state = getStartState(readSymbol(text, from, true));
    int result = -1;
    for (int position = from; position < to; position++) {
      if (bytes[position] < 0 || position - from > CHECK_INTERVAL_BYTES) {
        return findMatchEnd(text, from, to, takesFirst, _ -> true);
      }
      State previous = state;
      state = getNextState(state, asciiSymbols[bytes[position]]);
      if (state == previous && !takesFirst) {
        position =
            skipLoop(
                    state,
                    bytes,
                    position + 1,
                    position + Math.min(to - position, CHECK_INTERVAL_BYTES))
                - 1;
      }
      if (state.endsSearch) {
        result = state.hasMatched ? position : result;
        if (takesFirst || state.isFinal) {
          checkCancellation(text, position - from);
          return result;
        }
      }
    }
    checkCancellation(text, to - from);
    return getNextState(state, readSymbol(text, to, false)).hasMatched ? to : result;
  }

  /**
   * Returns the first offset whose character leaves {@code state}. Unlike steps from state to
   * state, these lookups do not wait for each other.
   */
  private int skipLoop(State state, byte[] bytes, int from, int to) {
    byte[] asciiSymbols = alphabet.asciiSymbols;
    @Nullable State[] transitions = state.transitions;
    int position = from;
    while (position < to
        && bytes[position] >= 0
        && transitions[asciiSymbols[bytes[position]]] == state) {
      position++;
    }
    return position;
  }

  static void checkCancellation(Subject text, int scannedBytes) {
    text.scannedBytes += scannedBytes + 1;
    if (text.scannedBytes > CHECK_INTERVAL_BYTES) {
      text.scannedBytes = 0;
      Cancellation.checkCurrent();
    }
  }

  /** Returns false if the characters around {@code offset} rule out a forward match from there. */
  boolean canStartAt(Subject text, int offset) {
    State state =
        getNextState(
            getStartState(readSymbol(text, offset, true)), readSymbol(text, offset, false));
    return state.hasMatched || !state.endsSearch;
  }

  private int readSymbol(Subject text, int position, boolean isPrevious) {
    if (position == (isPrevious ? text.start : text.end)) {
      return alphabet.edgeSymbol;
    }
    return alphabet.readSymbol(
        text.bytes, isPrevious ? findPreviousCharacter(text, position) : position);
  }

  private static int findPreviousCharacter(Subject text, int position) {
    int offset = position - 1;
    while (Utf8Text.isContinuationByte(text.bytes[offset])) {
      offset--;
    }
    return offset;
  }

  State getStartState(int previousSymbol) {
    State state = startStates[previousSymbol];
    if (state == null) {
      BitSet pending = new BitSet();
      pending.set(nfa.startState);
      state = internState(new Key(pending, alphabet.getContext(previousSymbol), false));
      startStates[previousSymbol] = state;
    }
    return state;
  }

  State getNextState(State state, int symbol) {
    State next = state.transitions[symbol];
    return next != null ? next : addTransition(state, symbol);
  }

  private State addTransition(State state, int symbol) {
    Cancellation.checkCurrent();
    Context context = alphabet.getContext(symbol);
    Context before = nfa.isBackward ? context : state.key.context;
    Context after = nfa.isBackward ? state.key.context : context;
    BitSet visited = new BitSet();
    BitSet pending = new BitSet();
    IntArrayList stack = IntArrayList.toList(state.key.pending.stream());
    while (!stack.isEmpty()) {
      int current = stack.popInt();
      if (visited.get(current)) {
        continue;
      }
      visited.set(current);
      int successor = nfa.successors.getInt(current);
      RegexNode test = nfa.tests.get(current);
      if (test instanceof RegexNode.Characters characters) {
        if (alphabet.isMember(symbol, characters.codePoints)) {
          pending.set(successor);
        }
      } else if (!(test instanceof RegexNode.Constraint constraint)
          || constraint.boundary.holdsBetween(before, after)) {
        stack.push(successor);
        stack.push(nfa.alternatives.getInt(current));
      }
    }
    if (!isAnchored) {
      pending.set(nfa.startState);
    }
    State next = internState(new Key(pending, context, visited.get(Nfa.ACCEPT)));
    state.transitions[symbol] = next;
    return next;
  }

  private State internState(Key key) {
    State state = states.get(key);
    if (state == null) {
      if (allocationListener.test(192 + key.pending.size() / 8 + 8L * startStates.length)) {
        states.clear();
        Arrays.fill(startStates, null);
      }
      state = states.computeIfAbsent(key, _ -> new State(key, startStates.length));
    }
    return state;
  }
}
