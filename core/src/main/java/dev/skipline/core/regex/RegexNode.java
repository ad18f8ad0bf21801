package dev.skipline.core.regex;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.List;

/** A parsed regular expression. Nodes are compared by identity. */
abstract sealed class RegexNode {
  /** Which of several possible matches a node takes. A node of fixed length has no preference. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST;

    Preference orElse(Preference other) {
      return this == NONE ? other : this;
    }
  }

  /**
   * What decides how a match is divided among nodes.
   *
   * @param isMixed whether the node holds both preferences
   */
  record Traits(Preference preference, boolean isMixed, boolean hasGroup) {
    static final Traits NONE = of(Preference.NONE);

    static Traits of(Preference preference) {
      return new Traits(preference, false, false);
    }

    /** The earlier preference wins. */
    Traits append(Traits next) {
      Preference combined = preference.orElse(next.preference);
      return new Traits(
          combined,
          isMixed || next.isMixed || next.preference.orElse(combined) != combined,
          hasGroup || next.hasGroup);
    }

    static Traits appendAll(Traits first, List<RegexNode> nodes) {
      return nodes.stream().map(node -> node.traits).reduce(first, Traits::append);
    }
  }

  static final long VARIABLE_LENGTH = -1;

  final Traits traits;

  /** The number of elements with repetitions expanded, which bounds the size of an automaton. */
  final long size;

  /** The characters of every match, or {@link #VARIABLE_LENGTH}. */
  final long length;

  private RegexNode(Traits traits, long size, long length) {
    this.length = length;
    this.traits = traits;
    this.size = size;
  }

  boolean prefersShortest() {
    return traits.preference == Preference.SHORTEST;
  }

  private static long sumSizes(List<RegexNode> nodes) {
    return nodes.stream().mapToLong(node -> node.size).sum();
  }

  private static long sumLengths(List<RegexNode> nodes) {
    return nodes.stream().anyMatch(node -> node.length == VARIABLE_LENGTH)
        ? VARIABLE_LENGTH
        : nodes.stream().mapToLong(node -> node.length).sum();
  }

  /** One character of a set. */
  static final class Characters extends RegexNode {
    final RangeSet<Integer> codePoints;

    Characters(RangeSet<Integer> codePoints) {
      super(Traits.NONE, 1, 1);
      this.codePoints = codePoints;
    }

    /** Returns the only member, or -1. */
    int findSoleCodePoint() {
      if (codePoints.isEmpty()) {
        return -1;
      }
      // Ranges are closed below and open above.
      Range<Integer> span = codePoints.span();
      int first = span.lowerEndpoint();
      return span.upperEndpoint() == first + 1
              && Character.isValidCodePoint(first)
              && Character.getType(first) != Character.SURROGATE
          ? first
          : -1;
    }
  }

  /** A condition on the characters around a position. */
  static final class Constraint extends RegexNode {
    final Boundary boundary;

    Constraint(Boundary boundary) {
      super(Traits.NONE, 1, 0);
      this.boundary = boundary;
    }
  }

  /** A concatenation. Each item takes its preferred part of a match, from left to right. */
  static final class Sequence extends RegexNode {
    final List<RegexNode> items;

    /** The number of items up to the last one that has a group. */
    final int groupedCount;

    Sequence(List<RegexNode> items) {
      super(Traits.appendAll(Traits.NONE, items), sumSizes(items), sumLengths(items));
      this.items = List.copyOf(items);
      int count = items.size();
      while (count > 0 && !items.get(count - 1).traits.hasGroup()) {
        count--;
      }
      groupedCount = count;
    }
  }

  static final class Choice extends RegexNode {
    final List<RegexNode> branches;

    Choice(List<RegexNode> branches) {
      super(
          Traits.appendAll(Traits.of(Preference.LONGEST), branches),
          sumSizes(branches) + branches.size(),
          VARIABLE_LENGTH);
      this.branches = List.copyOf(branches);
    }
  }

  static final class Repetition extends RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    final RegexNode body;
    final int minCount;
    final int maxCount;

    Repetition(RegexNode body, int minCount, int maxCount, Preference preference) {
      super(
          Traits.of(preference).append(body.traits),
          1 + Math.max(1, body.size) * Math.max(1, maxCount == UNBOUNDED ? minCount : maxCount),
          minCount == maxCount && body.length != VARIABLE_LENGTH
              ? body.length * minCount
              : VARIABLE_LENGTH);
      this.body = body;
      this.minCount = minCount;
      this.maxCount = maxCount;
    }
  }

  /** A capturing group; {@code number} starts at 1. */
  static final class Group extends RegexNode {
    final RegexNode body;
    final int number;

    Group(RegexNode body, int number) {
      super(
          body.traits.append(new Traits(Preference.NONE, false, true)), body.size + 1, body.length);
      this.body = body;
      this.number = number;
    }
  }
}
