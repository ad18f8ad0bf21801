package dev.skipline.core.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.skipline.core.regex.GreedyStep.GroupBound;
import dev.skipline.core.regex.GreedyStep.Literal;
import dev.skipline.core.regex.GreedyStep.Node;
import dev.skipline.core.regex.GreedyStep.Remainder;
import dev.skipline.core.regex.GreedyStep.Run;
import dev.skipline.core.regex.RegexNode.Characters;
import dev.skipline.core.regex.RegexNode.Repetition;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.vector.TextVector;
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

  private final GreedyStep[] steps;

  /** By step, the result of the program if that step does not match. */
  private final int[] failures;

  /** The bytes at which no match starts; null if they are not known. */
  private final @Nullable ByteClass skippedBytes;

  private GreedyProgram(Compiler compiler) {
    steps = compiler.steps.toArray(GreedyStep[]::new);
    failures = compiler.failures.toIntArray();
    RangeSet<Integer> first = compiler.firstCharacters;
    skippedBytes =
        first == null || first.intersects(CharacterSets.NON_ASCII)
            ? null
            : new ByteClass(first.complement(), true);
  }

  /** Returns null if {@code regex} has no such program. */
  static @Nullable GreedyProgram compilePattern(Regex regex) {
    Compiler compiler = new Compiler(regex);
    RegexNode root = regex.root;
    return !root.prefersShortest() && !root.traits.isMixed() && compiler.addNode(root)
        ? new GreedyProgram(compiler)
        : null;
  }

  /** Returns the first offset from {@code from} on at which a match may start, or -1 if unknown. */
  int findCandidate(Subject text, int from) {
    return skippedBytes == null ? -1 : skippedBytes.skipMembers(text.bytes, from, text.end);
  }

  /**
   * Returns the end of the match at {@code start}, {@link #NO_MATCH} or {@link #UNDECIDED}, and
   * writes the bounds of group {@code i} to {@code offsets[2 * i]} and the next element.
   */
  int findMatchEnd(Subject text, int start, int[] offsets) {
    int position = start;
    for (int index = 0; index < steps.length && position >= 0; index++) {
      if (!(steps[index] instanceof GroupBound(int offsetIndex, boolean endsOptionalGroup))) {
        position = GreedyStep.limitFailure(steps[index].advance(text, position), failures[index]);
      } else if (endsOptionalGroup && offsets[offsetIndex - 1] == position) {
        offsets[offsetIndex - 1] = -1;
        offsets[offsetIndex] = -1;
      } else {
        offsets[offsetIndex] = position;
      }
    }
    return position;
  }

  /**
   * Attempts the first match of each row, one step for all rows at a time, and writes the bounds of
   * {@code group} in it; the start is -1 if the group took no part. Returns by row the end of the
   * match, {@link #NO_MATCH} if there is none anywhere, or {@link #UNDECIDED}.
   */
  int[] matchRows(
      TextVector rows, int count, boolean isAnchored, int group, int[] starts, int[] ends) {
    int[] positions = Arrays.copyOf(rows.starts(), count);
    if (!isAnchored && skippedBytes != null) {
      for (int row = 0; row < count; row++) {
        int candidate = skippedBytes.skipMembers(rows.bytes(), positions[row], rows.ends()[row]);
        positions[row] = candidate < rows.ends()[row] ? candidate : NO_MATCH;
      }
    }
    Arrays.fill(starts, 0, count, -1);
    if (group == 0) {
      System.arraycopy(positions, 0, starts, 0, count);
    }
    for (int index = 0; index < steps.length; index++) {
      Cancellation.checkCurrent();
      if (!(steps[index] instanceof GroupBound(int offsetIndex, boolean endsOptionalGroup))) {
        steps[index].advanceRows(rows, positions, count, isAnchored ? failures[index] : UNDECIDED);
      } else if (offsetIndex / 2 == group) {
        System.arraycopy(positions, 0, offsetIndex % 2 == 0 ? starts : ends, 0, count);
        for (int row = 0; endsOptionalGroup && row < count; row++) {
          starts[row] = starts[row] == ends[row] ? -1 : starts[row];
        }
      }
    }
    if (group == 0) {
      System.arraycopy(positions, 0, ends, 0, count);
    }
    return positions;
  }

  private static final class Compiler {
    final List<GreedyStep> steps = new ArrayList<>();
    final IntArrayList failures = new IntArrayList();

    /** The characters with which every match starts; null if they are not known. */
    @Nullable RangeSet<Integer> firstCharacters;

    /**
     * A parse that lags behind the program is at one of these characters. They are those of all
     * steps since the last offset that all parses share, so none if they share the current one.
     */
    private final RangeSet<Integer> laggingCharacters = TreeRangeSet.create();

    private final Regex regex;

    /** Whether other steps may precede these. */
    private boolean isNested;

    Compiler(Regex regex) {
      this.regex = regex;
    }

    /** Returns false if the program cannot match {@code node}. */
    boolean addNode(RegexNode node) {
      if (steps.size() > MAX_STEP_COUNT) {
        return false;
      }
      switch (node) {
        case Characters characters -> addRun(characters, 1, 1);
        case Repetition repetition when repetition.body instanceof Characters characters ->
            addRun(characters, repetition.minCount, repetition.maxCount);
        case RegexNode.Constraint constraint
            when constraint.boundary == Boundary.TEXT_START
                && regex.isAnchoredAtStart()
                && !isNested
                && hasOnlyGroupBounds() -> {}
        case RegexNode.Constraint constraint when constraint.boundary == Boundary.TEXT_END -> {
          laggingCharacters.clear();
          addStep(new Remainder(0, 0));
        }
        case RegexNode.Sequence sequence -> {
          return sequence.items.stream().allMatch(this::addNode);
        }
        case RegexNode.Group group -> {
          addStep(new GroupBound(2 * group.number, false));
          boolean isSupported = addNode(group.body);
          addStep(new GroupBound(2 * group.number + 1, false));
          return isSupported;
        }
        default -> {
          return laggingCharacters.isEmpty() && addOtherNode(node);
        }
      }
      return true;
    }

    private boolean addOtherNode(RegexNode node) {
      if (!addOptionalLiteral(node)) {
        if (node.traits.hasGroup()) {
          return false;
        }
        addStep(new Node(regex, node));
      }
      for (RegexNode test : new Nfa(node, false).tests) {
        if (test instanceof Characters characters) {
          laggingCharacters.addAll(characters.codePoints);
        }
      }
      return true;
    }

    /** Returns false and adds nothing if {@code node} is no optional short literal. */
    private boolean addOptionalLiteral(RegexNode node) {
      if (!(node instanceof Repetition option) || option.minCount != 0 || option.maxCount != 1) {
        return false;
      }
      RegexNode.Group group = option.body instanceof RegexNode.Group body ? body : null;
      Compiler body = new Compiler(regex);
      body.isNested = true;
      if (!body.addNode(group == null ? option.body : group.body)
          || body.steps.size() != 1
          || !(body.steps.getFirst() instanceof Literal literal)
          || literal.isOptional()) {
        return false;
      }
      if (group != null) {
        addStep(new GroupBound(2 * group.number, false));
      }
      addStep(new Literal(literal.word(), literal.length(), true));
      if (group != null) {
        addStep(new GroupBound(2 * group.number + 1, true));
      }
      return true;
    }

    private boolean hasOnlyGroupBounds() {
      return steps.stream().allMatch(GroupBound.class::isInstance);
    }

    private void addStep(GreedyStep step) {
      int failure = laggingCharacters.isEmpty() ? NO_MATCH : UNDECIDED;
      if (step instanceof Literal(long word, int length, boolean isOptional)
          && !isOptional
          && !steps.isEmpty()
          && steps.getLast() instanceof Literal previous
          && !previous.isOptional()
          && previous.length() + length <= Long.BYTES
          && failures.topInt() == failure) {
        steps.set(
            steps.size() - 1,
            new Literal(
                previous.word() + ((word - Long.MIN_VALUE) >>> (Byte.SIZE * previous.length())),
                previous.length() + length,
                false));
      } else {
        steps.add(step);
        failures.add(failure);
      }
    }

    private void addRun(Characters characters, int minCount, int maxCount) {
      RangeSet<Integer> set = characters.codePoints;
      if (minCount > 0 && hasOnlyGroupBounds()) {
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

    private static GreedyStep createRun(Characters characters, int minCount, int maxCount) {
      RangeSet<Integer> set = characters.codePoints;
      int codePoint = characters.findSoleCodePoint();
      if (codePoint >= 0 && maxCount == 1) {
        byte[] bytes = Character.toString(codePoint).getBytes(UTF_8);
        return new Literal(
            ByteWords.readPrefix(bytes, 0, bytes.length), bytes.length, minCount == 0);
      }
      // Bytes can stand for characters if their number does not matter.
      boolean takesAllBytes =
          set.encloses(CharacterSets.NON_ASCII)
              && minCount <= 1
              && maxCount == Repetition.UNBOUNDED;
      return takesAllBytes && set.encloses(Range.closed(0, Character.MAX_CODE_POINT))
          ? new Remainder(minCount, Integer.MAX_VALUE)
          : new Run(
              new ByteClass(set, takesAllBytes),
              minCount,
              maxCount,
              !takesAllBytes && set.intersects(CharacterSets.NON_ASCII));
    }
  }
}
