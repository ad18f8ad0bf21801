package dev.skipline.core.regex;

import static dev.skipline.core.regex.GreedyProgram.NO_MATCH;
import static dev.skipline.core.regex.GreedyProgram.UNDECIDED;

import dev.skipline.core.type.ByteWords;
import dev.skipline.core.vector.TextVector;

/** A step of a {@link GreedyProgram}. */
sealed interface GreedyStep {
  /** Returns the offset after this step, {@code NO_MATCH} or {@code UNDECIDED}. */
  int advance(Subject text, int position);

  /** Advances each position that is not negative. A negative result is at most {@code failure}. */
  default void advanceRows(TextVector rows, int[] positions, int count, int failure) {
    Subject text = new Subject();
    text.bytes = rows.bytes();
    for (int row = 0; row < count; row++) {
      if (positions[row] >= 0) {
        text.start = rows.starts()[row];
        text.end = rows.ends()[row];
        positions[row] = limitFailure(advance(text, positions[row]), failure);
      }
    }
  }

  static int limitFailure(int result, int failure) {
    return result < 0 ? Math.min(result, failure) : result;
  }

  /** Up to eight bytes, as {@link ByteWords#readPrefix} returns them. */
  record Literal(long word, int length, boolean isOptional) implements GreedyStep {
    @Override
    public int advance(Subject text, int position) {
      return skipBytes(text.bytes, position, text.end);
    }

    @Override
    public void advanceRows(TextVector rows, int[] positions, int count, int failure) {
      byte[] bytes = rows.bytes();
      int[] ends = rows.ends();
      for (int row = 0; row < count; row++) {
        if (positions[row] >= 0) {
          positions[row] = limitFailure(skipBytes(bytes, positions[row], ends[row]), failure);
        }
      }
    }

    private int skipBytes(byte[] bytes, int start, int end) {
      int next = start + length;
      int mismatch = isOptional ? start : NO_MATCH;
      if (next > end) {
        return mismatch;
      }
      long difference = ByteWords.readPrefix(bytes, start, next) ^ word;
      return mismatch ^ ((mismatch ^ next) & ~(int) ((difference | -difference) >> 63));
    }
  }

  /** {@code needsDecoding} if characters outside {@code members} and ASCII can extend the run. */
  record Run(ByteClass members, int minCount, int maxCount, boolean needsDecoding)
      implements GreedyStep {
    @Override
    public int advance(Subject text, int position) {
      return skipMembers(text.bytes, position, text.end);
    }

    @Override
    public void advanceRows(TextVector rows, int[] positions, int count, int failure) {
      byte[] bytes = rows.bytes();
      int[] ends = rows.ends();
      for (int row = 0; row < count; row++) {
        if (positions[row] >= 0) {
          positions[row] = limitFailure(skipMembers(bytes, positions[row], ends[row]), failure);
        }
      }
    }

    private int skipMembers(byte[] bytes, int start, int end) {
      int limit = start + Math.min(end - start, maxCount);
      int position = members.skipMembers(bytes, start, limit);
      if (needsDecoding && position < limit && bytes[position] < 0) {
        return UNDECIDED;
      }
      return position - start >= minCount ? position : NO_MATCH;
    }
  }

  /** The end of the text, after skipping {@code minCount} to {@code maxCount} bytes. */
  record Remainder(int minCount, int maxCount) implements GreedyStep {
    @Override
    public int advance(Subject text, int position) {
      return skipToEnd(position, text.end);
    }

    @Override
    public void advanceRows(TextVector rows, int[] positions, int count, int failure) {
      int[] ends = rows.ends();
      for (int row = 0; row < count; row++) {
        if (positions[row] >= 0) {
          positions[row] = limitFailure(skipToEnd(positions[row], ends[row]), failure);
        }
      }
    }

    private int skipToEnd(int start, int end) {
      return end - start >= minCount && end - start <= maxCount ? end : NO_MATCH;
    }
  }

  /** The longest match of a node without groups. */
  record Node(Regex regex, RegexNode node) implements GreedyStep {
    @Override
    public int advance(Subject text, int position) {
      return text.getAutomaton(regex, node, 0, Regex.Scan.FORWARD)
          .findForwardEnd(text, position, text.end, false);
    }
  }

  /** The start or end of a group. An optional group that is empty took no part in the match. */
  record GroupBound(int offsetIndex, boolean endsOptionalGroup) implements GreedyStep {
    @Override
    public int advance(Subject text, int position) {
      return position;
    }
  }
}
