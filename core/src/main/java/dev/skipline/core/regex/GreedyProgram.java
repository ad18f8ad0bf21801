package dev.skipline.core.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Bytes;
import dev.skipline.core.regex.RegexNode.Characters;
import dev.skipline.core.regex.RegexNode.Repetition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a match and its groups in one pass, in which each step takes all that it can and nothing is
 * undone. If that succeeds, no parse is further at the end of any step, so the result is the one
 * that PostgreSQL's rules choose. This holds for a run of one character set wherever it starts, and
 * for any other node if all parses start it at the same offset. Immutable.
 */
final class GreedyProgram {
  static final int NO_MATCH = -1;

  /** The result if only the automata can tell whether there is a match. */
  static final int UNDECIDED = -2;

  private static final int MAX_STEP_COUNT = 64;
  private static final int BYTE_VALUES = 256;

  // What a byte is to a run.
  private static final byte MEMBER = 1;
  private static final byte NEEDS_DECODING = 2;

  private enum Kind {
    /** The step's bytes. */
    LITERAL,
    /** From the least to the greatest count of the bytes that the step's table has as members. */
    RUN,
    /** All remaining text, of at least the least count. */
    REMAINDER,
    TEXT_START,
    TEXT_END,
    /** Stores the offset at the step's index. */
    GROUP_BOUND,
    /** The longest match of the step's node. With an index, the node is an optional group. */
    NODE
  }

  /** {@code failure} is the result of the program if the step does not match. */
  private record Step(
      Kind kind,
      byte[] bytes,
      int minCount,
      int maxCount,
      int index,
      @Nullable RegexNode node,
      int failure) {}

  private final Step[] steps;

  /** By byte, whether a match can start there; null if any can. */
  private final boolean @Nullable [] firstBytes;

  private GreedyProgram(List<Step> steps) {
    this.steps = steps.toArray(Step[]::new);
    firstBytes =
        steps.stream()
            .filter(step -> step.kind != Kind.GROUP_BOUND)
            .findFirst()
            .map(GreedyProgram::findFirstBytes)
            .orElse(null);
  }

  /** Returns null if {@code root} has no such program. */
  static @Nullable GreedyProgram compilePattern(RegexNode root) {
    Compiler compiler = new Compiler();
    return !root.prefersShortest() && !root.traits.isMixed() && compiler.addNode(root)
        ? new GreedyProgram(compiler.steps)
        : null;
  }

  private static boolean @Nullable [] findFirstBytes(Step step) {
    boolean[] flags = new boolean[BYTE_VALUES];
    if (step.kind == Kind.LITERAL) {
      flags[step.bytes[0] & 0xFF] = true;
      return flags;
    }
    for (int value = 0; step.kind == Kind.RUN && value < BYTE_VALUES; value++) {
      flags[value] = step.bytes[value] != 0 && (value & 0xC0) != 0x80;
    }
    return step.kind == Kind.RUN && step.minCount > 0 ? flags : null;
  }

  /** Returns the automaton of each step, or null for a step that needs none. */
  @Nullable Dfa[] listAutomata(Regex regex) {
    @Nullable Dfa[] automata = new Dfa[steps.length];
    for (int index = 0; index < steps.length; index++) {
      RegexNode node = steps[index].node;
      automata[index] = node == null ? null : regex.getAutomaton(node, 0, Regex.Scan.FORWARD);
    }
    return automata;
  }

  /** Returns the first offset from {@code from} on at which a match may start, or -1 if unknown. */
  int findCandidate(Subject text, int from) {
    boolean[] flags = firstBytes;
    if (flags == null) {
      return -1;
    }
    byte[] bytes = text.bytes;
    int position = from;
    while (position < text.end && !flags[bytes[position] & (flags.length - 1)]) {
      position++;
    }
    return position;
  }

  /**
   * Returns the end of the match at {@code start}, {@link #NO_MATCH} or {@link #UNDECIDED}, and
   * writes the bounds of group {@code i} to {@code offsets[2 * i]} and the next element.
   */
  int findMatchEnd(Subject text, int start, @Nullable Dfa[] automata, int[] offsets) {
    byte[] bytes = text.bytes;
    int end = text.end;
    int position = start;
    for (int index = 0; index < steps.length; index++) {
      Step step = steps[index];
      int next;
      if (step.kind == Kind.LITERAL) {
        next = skipLiteral(step.bytes, bytes, position, end);
      } else if (step.kind == Kind.RUN) {
        next = skipRun(step, bytes, position, end);
      } else if (step.kind == Kind.GROUP_BOUND) {
        offsets[step.index] = position;
        continue;
      } else if (step.kind == Kind.REMAINDER) {
        next = end - position >= step.minCount ? end : NO_MATCH;
      } else if (automata[index] instanceof Dfa automaton) {
        next = automaton.findForwardEnd(text, position, end, false);
        if (step.index > 0) {
          offsets[step.index] = next < 0 ? -1 : position;
          offsets[step.index + 1] = next;
          next = Math.max(position, next);
        }
      } else {
        next = position == (step.kind == Kind.TEXT_END ? end : text.start) ? position : NO_MATCH;
      }
      if (next < 0) {
        return Math.min(next, step.failure);
      }
      position = next;
    }
    return position;
  }

  private static int skipLiteral(byte[] literal, byte[] bytes, int start, int end) {
    if (end - start < literal.length) {
      return NO_MATCH;
    }
    int index = 0;
    while (index < literal.length && bytes[start + index] == literal[index]) {
      index++;
    }
    return index == literal.length ? start + index : NO_MATCH;
  }

  private static int skipRun(Step step, byte[] bytes, int start, int end) {
    byte[] table = step.bytes;
    int limit = start + Math.min(end - start, step.maxCount);
    int position = start;
    while (position < limit && table[bytes[position] & (table.length - 1)] == MEMBER) {
      position++;
    }
    if (position < limit && table[bytes[position] & (table.length - 1)] == NEEDS_DECODING) {
      return UNDECIDED;
    }
    return position - start >= step.minCount ? position : NO_MATCH;
  }

  private static final class Compiler {
    final List<Step> steps = new ArrayList<>();

    /**
     * A parse that lags behind the program is at one of these characters. They are those of all
     * steps since the last offset that all parses share, so none if they share the current one.
     */
    private final RangeSet<Integer> laggingCharacters = TreeRangeSet.create();

    /** Returns false if the program cannot match {@code node}. */
    boolean addNode(RegexNode node) {
      if (steps.size() > MAX_STEP_COUNT) {
        return false;
      }
      switch (node) {
        case Characters characters -> addRun(characters, 1, 1);
        case Repetition repetition when repetition.body instanceof Characters characters ->
            addRun(characters, repetition.minCount, repetition.maxCount);
        case RegexNode.Constraint constraint when constraint.boundary == Boundary.TEXT_START ->
            addStep(Kind.TEXT_START, 0, null);
        case RegexNode.Constraint constraint when constraint.boundary == Boundary.TEXT_END -> {
          laggingCharacters.clear();
          addStep(Kind.TEXT_END, 0, null);
        }
        case RegexNode.Sequence sequence -> {
          return sequence.items.stream().allMatch(this::addNode);
        }
        case RegexNode.Group group -> {
          addStep(Kind.GROUP_BOUND, 2 * group.number, null);
          boolean isSupported = addNode(group.body);
          addStep(Kind.GROUP_BOUND, 2 * group.number + 1, null);
          return isSupported;
        }
        case Repetition option
        when option.minCount == 0
            && option.maxCount == 1
            && option.body instanceof RegexNode.Group group
            && group.length > 0 -> {
          return addAutomaton(group.body, 2 * group.number);
        }
        default -> {
          return addAutomaton(node, 0);
        }
      }
      return true;
    }

    private boolean addAutomaton(RegexNode node, int offsetIndex) {
      if (node.traits.hasGroup() || !laggingCharacters.isEmpty()) {
        return false;
      }
      addStep(Kind.NODE, offsetIndex, node);
      for (RegexNode test : new Nfa(node, false).tests) {
        if (test instanceof Characters characters) {
          laggingCharacters.addAll(characters.codePoints);
        }
      }
      return true;
    }

    private void addStep(Kind kind, int offsetIndex, @Nullable RegexNode node) {
      steps.add(new Step(kind, new byte[0], 0, 0, offsetIndex, node, getFailure()));
    }

    private int getFailure() {
      return laggingCharacters.isEmpty() ? NO_MATCH : UNDECIDED;
    }

    private void addRun(Characters characters, int minCount, int maxCount) {
      RangeSet<Integer> set = characters.codePoints;
      if (minCount > 0 && set.asRanges().stream().noneMatch(laggingCharacters::intersects)) {
        laggingCharacters.clear();
      }
      int codePoint = characters.findSoleCodePoint();
      if (codePoint >= 0 && minCount == maxCount) {
        addLiteral(Character.toString(codePoint).repeat(minCount).getBytes(UTF_8));
      } else {
        // Bytes can stand for characters if their number does not matter.
        boolean takesAllBytes =
            set.encloses(CharacterSets.NON_ASCII)
                && minCount <= 1
                && maxCount == Repetition.UNBOUNDED;
        byte[] table = new byte[BYTE_VALUES];
        if (set.intersects(CharacterSets.NON_ASCII)) {
          Arrays.fill(table, takesAllBytes ? MEMBER : NEEDS_DECODING);
        }
        for (int value = 0; value < BYTE_VALUES / 2; value++) {
          table[value] = set.contains(value) ? MEMBER : 0;
        }
        Kind kind = takesAllBytes && !Bytes.contains(table, (byte) 0) ? Kind.REMAINDER : Kind.RUN;
        steps.add(new Step(kind, table, minCount, maxCount, 0, null, getFailure()));
      }
      if (minCount != maxCount || !laggingCharacters.isEmpty()) {
        laggingCharacters.addAll(set);
      }
    }

    private void addLiteral(byte[] literal) {
      boolean extendsStep =
          !steps.isEmpty()
              && steps.getLast().kind == Kind.LITERAL
              && steps.getLast().failure == getFailure();
      byte[] bytes = extendsStep ? Bytes.concat(steps.removeLast().bytes, literal) : literal;
      steps.add(new Step(Kind.LITERAL, bytes, 0, 0, 0, null, getFailure()));
    }
  }
}
