package dev.skipline.core.regex;

import dev.skipline.core.regex.Regex.Scan;
import dev.skipline.core.regex.RegexNode.Repetition;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The successive matches in one text, by PostgreSQL's rules. A match starts as early as possible
 * and is as long or short as the whole pattern prefers. Only then is it divided among the nodes,
 * each of which takes its preferred part among those that let the rest match. Offsets are indexes
 * into the text's array.
 */
public final class RegexMatcher {
  /** The failed greedy attempts per text, which keeps the time linear in its length. */
  private static final int MAX_FAILED_ATTEMPTS = 8;

  /** A greedy attempt does not check for cancellation. */
  private static final int MAX_GREEDY_TEXT_BYTES = 1 << 14;

  private final Regex regex;
  private final Subject text = new Subject();

  /** The automata of the whole pattern, which every text needs. */
  private final Dfa forward;

  private @Nullable Dfa backward;

  private final boolean isAnchoredAtEnd;
  private final @Nullable GreedyProgram program;
  private int failedAttemptCount;

  /** The start and end of the match and then of each group; -1 for a group that took no part. */
  private final int[] offsets;

  private boolean hasStarts;

  /** The offsets at which a match starts, as bits for a short ASCII text and else as a test. */
  private long shortTextStarts;

  private IntPredicate matchStarts = _ -> false;

  private int searchStart;
  private boolean hasGroupOffsets;

  /** {@code program} is that of {@code regex}, or null to use only the automata. */
  RegexMatcher(Regex regex, @Nullable GreedyProgram program) {
    this.regex = regex;
    forward = regex.getAutomaton(regex.root, 0, Scan.FORWARD);
    offsets = new int[2 * regex.getGroupCount() + 2];
    Arrays.fill(offsets, -1);
    isAnchoredAtEnd = regex.isAnchoredAtEnd();
    this.program = program;
  }

  /** Starts on the text {@code bytes[start..end)}. */
  @SuppressWarnings("ReferenceEquality")
  public void setText(byte[] bytes, int start, int end) {
    if (text.bytes != bytes) {
      // Storing a reference costs a garbage collector's barrier.
      text.bytes = bytes;
    }
    text.start = start;
    text.end = end;
    hasStarts = false;
    failedAttemptCount = isAnchoredAtEnd ? MAX_FAILED_ATTEMPTS : 0;
    searchStart = start;
  }

  /**
   * Returns {@code group} of the first match in each row, which shares the bytes of {@code rows}.
   * It is NULL without a match or if the group took no part in it.
   */
  public TextVector extractGroup(TextVector rows, int count, int group) {
    int[] starts = ScratchArrays.takeUninitializedInts(count);
    int[] ends = ScratchArrays.takeUninitializedInts(count);
    boolean[] nulls = new boolean[count];
    int[] results =
        program == null || (isAnchoredAtEnd && !regex.isAnchoredAtStart())
            ? null
            : program.matchRows(rows, count, regex.isAnchoredAtStart(), group, starts, ends);
    for (int row = 0; row < count; row++) {
      int result = results == null ? GreedyProgram.UNDECIDED : results[row];
      if (result == GreedyProgram.UNDECIDED && !rows.isNull(row)) {
        Cancellation.checkCurrent(row);
        setText(rows.bytes(), rows.starts()[row], rows.ends()[row]);
        result = findNext() ? getEnd(0) : GreedyProgram.NO_MATCH;
        starts[row] = result < 0 ? -1 : getStart(group);
        ends[row] = result < 0 ? -1 : getEnd(group);
      }
      if ((result | starts[row]) < 0 || rows.isNull(row)) {
        nulls[row] = true;
        starts[row] = 0;
        ends[row] = 0;
      }
    }
    return new TextVector(count, rows.bytes(), starts, ends, nulls);
  }

  /** Makes the next match start at or after {@code offset}. Constraints still see earlier text. */
  public void skipTo(int offset) {
    searchStart = offset;
  }

  /** Finds the next match. After an empty match, the search moves on by one character. */
  public boolean findNext() {
    GreedyProgram greedy = text.end - text.start <= MAX_GREEDY_TEXT_BYTES ? program : null;
    boolean isAnchored = regex.isAnchoredAtStart();
    for (int from = searchStart;
        greedy != null
            && !isAnchored
            && from <= text.end
            && failedAttemptCount < MAX_FAILED_ATTEMPTS; ) {
      int start = greedy.findCandidate(text, from);
      if (start >= text.end) {
        return false;
      }
      int end = start < 0 ? GreedyProgram.UNDECIDED : matchGreedily(greedy, start);
      if (end >= 0) {
        return acceptMatch(start, end, true);
      }
      failedAttemptCount += end == GreedyProgram.UNDECIDED ? MAX_FAILED_ATTEMPTS : 1;
      from = start + 1;
    }
    int start = isAnchored ? searchStart : findNextStart();
    if (start > (isAnchored ? text.start : text.end)) {
      return false;
    }
    int end = greedy == null ? GreedyProgram.UNDECIDED : matchGreedily(greedy, start);
    boolean hasGroups = end != GreedyProgram.UNDECIDED;
    if (!hasGroups) {
      end = forward.findForwardEnd(text, start, text.end, regex.root.prefersShortest());
    }
    return end >= 0 && acceptMatch(start, end, hasGroups);
  }

  private int matchGreedily(GreedyProgram greedy, int start) {
    Dfa.checkCancellation(text, text.end - start);
    return greedy.findMatchEnd(text, start, offsets);
  }

  private boolean acceptMatch(int start, int end, boolean hasGroups) {
    offsets[0] = start;
    offsets[1] = end;
    hasGroupOffsets = hasGroups;
    searchStart = end == start ? end + 1 : end;
    return true;
  }

  /**
   * Returns the first offset from {@link #searchStart} at which a match starts, or one past the
   * text.
   */
  private int findNextStart() {
    if (!hasStarts) {
      if (backward == null) {
        backward =
            regex.getAutomaton(
                regex.root, 0, isAnchoredAtEnd ? Scan.BACKWARD : Scan.UNANCHORED_BACKWARD);
      }
      shortTextStarts =
          text.end - text.start <= Dfa.MAX_SHORT_TEXT_BYTES
              ? backward.findShortTextStarts(text)
              : Dfa.NOT_ASCII;
      if (shortTextStarts == Dfa.NOT_ASCII) {
        matchStarts = findStarts(backward, text.start, text.end);
      }
      hasStarts = true;
    }
    int start = searchStart;
    if (shortTextStarts != Dfa.NOT_ASCII) {
      return start > text.end
          ? start
          : start + Long.numberOfTrailingZeros(shortTextStarts >>> (start - text.start));
    }
    while (start <= text.end && !matchStarts.test(start)) {
      start++;
    }
    return start;
  }

  /** Group 0 is the whole match. Returns -1 for a group that took no part in it. */
  public int getStart(int group) {
    return getOffset(2 * group);
  }

  public int getEnd(int group) {
    return getOffset(2 * group + 1);
  }

  private int getOffset(int index) {
    if (index > 1 && !hasGroupOffsets) {
      Arrays.fill(offsets, 2, offsets.length, -1);
      assignGroups(regex.root, offsets[0], offsets[1]);
      hasGroupOffsets = true;
    }
    return offsets[index];
  }

  /** Sets the offsets of the groups in {@code node}, which matches exactly the given range. */
  private void assignGroups(RegexNode node, int start, int end) {
    if (!node.traits.hasGroup()) {
      return;
    }
    switch (node) {
      case RegexNode.Group group -> {
        offsets[2 * group.number] = start;
        offsets[2 * group.number + 1] = end;
        assignGroups(group.body, start, end);
      }
      case RegexNode.Choice choice -> {
        for (RegexNode branch : choice.branches) {
          if (matchesRange(branch, start, end)) {
            assignGroups(branch, start, end);
            break;
          }
        }
      }
      case RegexNode.Sequence sequence -> assignItems(sequence, start, end);
      case Repetition repetition -> assignLastIteration(repetition, start, end);
      case RegexNode.Characters _, RegexNode.Constraint _ -> {}
    }
  }

  private void assignItems(RegexNode.Sequence sequence, int start, int end) {
    int position = start;
    for (int index = 0; index < sequence.groupedCount; index++) {
      int itemEnd = findItemEnd(sequence, index, position, end);
      assignGroups(sequence.items.get(index), position, itemEnd);
      position = itemEnd;
    }
  }

  /** The items of {@code sequence} from {@code index} on match exactly the given range. */
  private int findItemEnd(RegexNode.Sequence sequence, int index, int start, int end) {
    RegexNode item = sequence.items.get(index);
    if (index == sequence.items.size() - 1) {
      return end;
    }
    if (item.length != RegexNode.VARIABLE_LENGTH) {
      return Utf8Text.skipCharacters(text.bytes, start, end, item.length);
    }
    // The next character usually leaves one possible end, so the rest need not be scanned.
    Dfa rest = getAutomaton(sequence, index + 1, Scan.FORWARD);
    int[] candidateCount = {0};
    int candidate =
        getAutomaton(item, 0, Scan.FORWARD)
            .findMatchEnd(
                text,
                start,
                end,
                false,
                offset -> rest.canStartAt(text, offset) && ++candidateCount[0] > 0);
    if (candidateCount[0] == 1) {
      return candidate;
    }
    // The longest candidate is usually right, and one forward scan of the rest confirms it.
    return !item.prefersShortest() && rest.findForwardEnd(text, candidate, end, false) == end
        ? candidate
        : findEnd(item, start, end, findStarts(sequence, index + 1, Scan.BACKWARD, start, end));
  }

  private void assignLastIteration(Repetition repetition, int start, int end) {
    RegexNode body = repetition.body;
    if (repetition.minCount > 0) {
      // All earlier iterations take their part together, by the repetition's own preference.
      IntPredicate lastStarts = findStarts(body, 0, Scan.BACKWARD, start, end);
      int lastStart =
          getAutomaton(repetition, 1, Scan.FORWARD)
              .findMatchEnd(text, start, end, repetition.prefersShortest(), lastStarts);
      assignGroups(body, lastStart, end);
    } else if (start < end) {
      assignGroups(body, findLastOptionalIteration(repetition, start, end), end);
    } else if (!body.prefersShortest() && matchesRange(body, start, end)) {
      assignGroups(body, start, end);
    }
  }

  /** Each iteration takes a non-empty part, by the preference of the body. */
  private int findLastOptionalIteration(Repetition repetition, int start, int end) {
    IntPredicate restStarts = null;
    for (int position = start, count = 1; ; count++) {
      if (restStarts == null || repetition.maxCount != Repetition.UNBOUNDED) {
        restStarts = findStarts(repetition, count, Scan.BACKWARD, position, end);
      }
      int iterationStart = position;
      position =
          findEnd(
              repetition.body, position, end, restStarts.and(offset -> offset > iterationStart));
      if (position == end) {
        return iterationStart;
      }
    }
  }

  private Dfa getAutomaton(RegexNode node, int skippedCount, Scan scan) {
    return text.getAutomaton(regex, node, skippedCount, scan);
  }

  private boolean matchesRange(RegexNode node, int start, int end) {
    return findEnd(node, start, end, offset -> offset == end) >= 0;
  }

  /** Returns the preferred end, of those that {@code filter} accepts, of a match from start. */
  private int findEnd(RegexNode node, int start, int end, IntPredicate filter) {
    return getAutomaton(node, 0, Scan.FORWARD)
        .findMatchEnd(text, start, end, node.prefersShortest(), filter);
  }

  /** Scans backward from {@code end}, and returns the offsets at which a match starts. */
  private IntPredicate findStarts(RegexNode node, int skippedCount, Scan scan, int start, int end) {
    return findStarts(getAutomaton(node, skippedCount, scan), start, end);
  }

  private IntPredicate findStarts(Dfa automaton, int start, int end) {
    BitSet distances = new BitSet();
    automaton.findMatchEnd(
        text,
        end,
        start,
        false,
        offset -> {
          distances.set(end - offset);
          return true;
        });
    return offset -> distances.get(end - offset);
  }
}
