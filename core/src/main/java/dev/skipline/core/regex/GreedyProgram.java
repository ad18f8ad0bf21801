package dev.skipline.core.regex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Bytes;
import dev.skipline.core.regex.RegexNode.Characters;
import dev.skipline.core.regex.RegexNode.Repetition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

  /**
   * A part of the pattern. A call of this interface in the loop would cost more than most steps.
   */
  private sealed interface Step {}

  private record Literal(byte[] bytes) implements Step {}

  /** The bytes or nothing. Unless {@code groupNumber} is 0, they are that group. */
  private record OptionalLiteral(byte[] bytes, int groupNumber) implements Step {}

  /** {@code needsDecoding} if characters outside {@code members} and ASCII can extend the run. */
  private record Run(ByteClass members, int minCount, int maxCount, boolean needsDecoding)
      implements Step {}

  /** All remaining text, of which there must be {@code minCount} bytes. */
  private record Remainder(int minCount) implements Step {}

  private record Anchor(boolean isEnd) implements Step {}

  private record GroupBound(int offsetIndex) implements Step {}

  /** The longest match of a node without groups. */
  private record Node(RegexNode node) implements Step {}

  private final Step[] steps;

  /** By step, the result of the program if that step does not match. */
  private final int[] failures;

  /** The bytes at which no match starts; null if they are not known. */
  private final @Nullable ByteClass skippedBytes;

  private GreedyProgram(Compiler compiler) {
    steps = compiler.steps.toArray(Step[]::new);
    failures = compiler.failures.toIntArray();
    RangeSet<Integer> first = compiler.firstCharacters;
    skippedBytes =
        first == null || first.intersects(CharacterSets.NON_ASCII)
            ? null
            : new ByteClass(first.complement(), true);
  }

  /** Returns null if {@code root} has no such program. */
  static @Nullable GreedyProgram compilePattern(RegexNode root) {
    Compiler compiler = new Compiler();
    return !root.prefersShortest() && !root.traits.isMixed() && compiler.addNode(root)
        ? new GreedyProgram(compiler)
        : null;
  }

  /** Returns the automaton of each step, or null for a step that needs none. */
  @Nullable Dfa[] listAutomata(Regex regex) {
    @Nullable Dfa[] automata = new Dfa[steps.length];
    for (int index = 0; index < steps.length; index++) {
      if (steps[index] instanceof Node(RegexNode node)) {
        automata[index] = regex.getAutomaton(node, 0, Regex.Scan.FORWARD);
      }
    }
    return automata;
  }

  /** Returns the first offset from {@code from} on at which a match may start, or -1 if unknown. */
  int findCandidate(Subject text, int from) {
    return skippedBytes == null ? -1 : skippedBytes.skipMembers(text.bytes, from, text.end);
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
      if (step instanceof Literal literal) {
        position = skipLiteral(literal.bytes, bytes, position, end);
      } else if (step instanceof Run run) {
        position = skipRun(run, bytes, position, end);
      } else if (step instanceof GroupBound bound) {
        offsets[bound.offsetIndex] = position;
      } else if (step instanceof Anchor anchor) {
        position = position == (anchor.isEnd ? end : text.start) ? position : NO_MATCH;
      } else if (step instanceof Remainder remainder) {
        position = end - position >= remainder.minCount ? end : NO_MATCH;
      } else if (step instanceof OptionalLiteral option) {
        int next = skipLiteral(option.bytes, bytes, position, end);
        if (option.groupNumber > 0) {
          offsets[2 * option.groupNumber] = next < 0 ? -1 : position;
          offsets[2 * option.groupNumber + 1] = next;
        }
        position = Math.max(position, next);
      } else {
        position = requireNonNull(automata[index]).findForwardEnd(text, position, end, false);
      }
      if (position < 0) {
        return Math.min(position, failures[index]);
      }
    }
    return position;
  }

  private static int skipLiteral(byte[] literal, byte[] bytes, int start, int end) {
    int next = start + literal.length;
    boolean isEqual =
        next <= end
            && bytes[start] == literal[0]
            && (literal.length == 1
                || Arrays.equals(literal, 0, literal.length, bytes, start, next));
    return isEqual ? next : NO_MATCH;
  }

  private static int skipRun(Run run, byte[] bytes, int start, int end) {
    int limit = start + Math.min(end - start, run.maxCount);
    int position = run.members.skipMembers(bytes, start, limit);
    if (run.needsDecoding && position < limit && bytes[position] < 0) {
      return UNDECIDED;
    }
    return position - start >= run.minCount ? position : NO_MATCH;
  }

  private static final class Compiler {
    final List<Step> steps = new ArrayList<>();
    final IntArrayList failures = new IntArrayList();

    /** The characters with which every match starts; null if they are not known. */
    @Nullable RangeSet<Integer> firstCharacters;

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
            addStep(new Anchor(false));
        case RegexNode.Constraint constraint when constraint.boundary == Boundary.TEXT_END -> {
          laggingCharacters.clear();
          addStep(new Anchor(true));
        }
        case RegexNode.Sequence sequence -> {
          return sequence.items.stream().allMatch(this::addNode);
        }
        case RegexNode.Group group -> {
          addStep(new GroupBound(2 * group.number));
          boolean isSupported = addNode(group.body);
          addStep(new GroupBound(2 * group.number + 1));
          return isSupported;
        }
        default -> {
          return laggingCharacters.isEmpty() && addOtherNode(node);
        }
      }
      return true;
    }

    private boolean addOtherNode(RegexNode node) {
      Step option = findOptionalLiteral(node);
      if (option == null && node.traits.hasGroup()) {
        return false;
      }
      addStep(option == null ? new Node(node) : option);
      for (RegexNode test : new Nfa(node, false).tests) {
        if (test instanceof Characters characters) {
          laggingCharacters.addAll(characters.codePoints);
        }
      }
      return true;
    }

    private static @Nullable Step findOptionalLiteral(RegexNode node) {
      if (!(node instanceof Repetition option) || option.minCount != 0 || option.maxCount != 1) {
        return null;
      }
      RegexNode.Group group = option.body instanceof RegexNode.Group body ? body : null;
      Compiler body = new Compiler();
      return body.addNode(group == null ? option.body : group.body)
              && body.steps.size() == 1
              && body.steps.getFirst() instanceof Literal literal
          ? new OptionalLiteral(literal.bytes, group == null ? 0 : group.number)
          : null;
    }

    private void addStep(Step step) {
      int failure = laggingCharacters.isEmpty() ? NO_MATCH : UNDECIDED;
      if (step instanceof Literal literal
          && !steps.isEmpty()
          && steps.getLast() instanceof Literal previous
          && failures.topInt() == failure) {
        steps.set(steps.size() - 1, new Literal(Bytes.concat(previous.bytes, literal.bytes)));
      } else {
        steps.add(step);
        failures.add(failure);
      }
    }

    private void addRun(Characters characters, int minCount, int maxCount) {
      RangeSet<Integer> set = characters.codePoints;
      if (minCount > 0 && steps.stream().allMatch(GroupBound.class::isInstance)) {
        firstCharacters = set;
      }
      if (minCount > 0 && set.asRanges().stream().noneMatch(laggingCharacters::intersects)) {
        laggingCharacters.clear();
      }
      addStep(createRun(characters, minCount, maxCount));
      if (minCount != maxCount || !laggingCharacters.isEmpty()) {
        laggingCharacters.addAll(set);
      }
    }

    private static Step createRun(Characters characters, int minCount, int maxCount) {
      RangeSet<Integer> set = characters.codePoints;
      int codePoint = characters.findSoleCodePoint();
      if (codePoint >= 0 && minCount == maxCount) {
        return new Literal(Character.toString(codePoint).repeat(minCount).getBytes(UTF_8));
      }
      // Bytes can stand for characters if their number does not matter.
      boolean takesAllBytes =
          set.encloses(CharacterSets.NON_ASCII)
              && minCount <= 1
              && maxCount == Repetition.UNBOUNDED;
      return takesAllBytes && set.encloses(Range.closed(0, Character.MAX_CODE_POINT))
          ? new Remainder(minCount)
          : new Run(
              new ByteClass(set, takesAllBytes),
              minCount,
              maxCount,
              !takesAllBytes && set.intersects(CharacterSets.NON_ASCII));
    }
  }
}
