package dev.skipline.core.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A condition that filters test before a pattern: each string that matches has consecutive bytes of
 * which the one at index {@code i} is in {@code sets.get(i)}.
 *
 * @param sets at most {@link #MAX_LENGTH} sets of unsigned bytes; none if nothing is known
 */
public record RequiredBytes(List<BitSet> sets) {
  public static final int MAX_LENGTH = 24;

  /** Stands for text of unknown length in the analysis. */
  private static final BitSet GAP = new BitSet();

  /** Returns the condition that a string contains {@code substring}, or its first bytes. */
  public static RequiredBytes of(byte[] substring) {
    List<BitSet> sets = new ArrayList<>();
    appendBytes(substring, sets);
    return new RequiredBytes(sets.subList(0, Math.min(MAX_LENGTH, sets.size())));
  }

  /** Returns the most selective run of bytes that every match of {@code root} has. */
  static RequiredBytes analyzePattern(RegexNode root) {
    List<BitSet> sets = new Analysis().listSets(root);
    List<BitSet> best = List.of();
    for (int start = 0; start < sets.size(); ) {
      int length = countLeadingSets(sets.subList(start, sets.size()));
      List<BitSet> run = sets.subList(start, start + Math.min(MAX_LENGTH, length));
      best = computeSelectivity(run) > computeSelectivity(best) ? run : best;
      start += length + 1;
    }
    return new RequiredBytes(List.copyOf(best));
  }

  /** Returns the bits of information in a match, if all ASCII characters are equally likely. */
  private static double computeSelectivity(List<BitSet> run) {
    return run.stream().mapToDouble(set -> Math.log(128.0 / set.cardinality())).sum();
  }

  private static int countLeadingSets(List<BitSet> sets) {
    int index = sets.indexOf(GAP);
    return index < 0 ? sets.size() : index;
  }

  private static void appendBytes(byte[] bytes, List<BitSet> sets) {
    for (byte value : bytes) {
      sets.add(new BitSet());
      sets.getLast().set(value & 0xFF);
    }
  }

  private static final class Analysis {
    /** Nested repetitions would otherwise take exponential time. */
    private int remainingNodeCount = 2000;

    List<BitSet> listSets(RegexNode node) {
      List<BitSet> sets = new ArrayList<>();
      appendNode(node, sets);
      return sets;
    }

    private void appendNode(RegexNode node, List<BitSet> sets) {
      if (--remainingNodeCount < 0) {
        sets.add(GAP);
        return;
      }
      switch (node) {
        case RegexNode.Characters characters -> appendCharacter(characters, sets);
        case RegexNode.Constraint _ -> {}
        case RegexNode.Group group -> appendNode(group.body, sets);
        case RegexNode.Sequence sequence -> sequence.items.forEach(item -> appendNode(item, sets));
        case RegexNode.Choice choice -> appendChoice(choice, sets);
        case RegexNode.Repetition repetition -> {
          appendRequiredIterations(repetition, sets);
          if (repetition.minCount != repetition.maxCount) {
            sets.add(GAP);
            appendRequiredIterations(repetition, sets);
          }
        }
      }
    }

    private void appendRequiredIterations(RegexNode.Repetition repetition, List<BitSet> sets) {
      for (int count = 0; count < repetition.minCount; count++) {
        appendNode(repetition.body, sets);
      }
    }

    private static void appendCharacter(RegexNode.Characters characters, List<BitSet> sets) {
      int codePoint = characters.findSoleCodePoint();
      if (codePoint >= 0) {
        appendBytes(Character.toString(codePoint).getBytes(UTF_8), sets);
      } else if (characters.codePoints.intersects(CharacterSets.NON_ASCII)) {
        sets.add(GAP);
      } else {
        BitSet set = new BitSet();
        for (Range<Integer> range : characters.codePoints.asRanges()) {
          set.set(range.lowerEndpoint(), range.upperEndpoint());
        }
        sets.add(set);
      }
    }

    /** Unites the leading bytes of the branches, offset by offset. */
    private void appendChoice(RegexNode.Choice choice, List<BitSet> sets) {
      List<List<BitSet>> branches = choice.branches.stream().map(this::listSets).toList();
      int length = branches.stream().mapToInt(RequiredBytes::countLeadingSets).min().orElseThrow();
      for (int index = 0; index < length; index++) {
        BitSet union = new BitSet();
        for (List<BitSet> branch : branches) {
          union.or(branch.get(index));
        }
        sets.add(union);
      }
      if (branches.stream().anyMatch(branch -> branch.size() > length)) {
        sets.add(GAP);
      }
    }
  }
}
