package dev.skipline.core.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.regex.RegexNode.Repetition;
import java.util.ArrayList;
import java.util.List;

/** What the anchors and repetitions of a pattern tell about the position of its matches. */
final class RegexBounds {
  private RegexBounds() {}

  /** Whether every match begins at {@code TEXT_START}, or ends at {@code TEXT_END}. */
  static boolean isAnchored(RegexNode node, Boundary edge) {
    return switch (node) {
      case RegexNode.Characters _ -> false;
      case RegexNode.Constraint constraint -> constraint.boundary == edge;
      case RegexNode.Group group -> isAnchored(group.body, edge);
      case RegexNode.Choice choice ->
          choice.branches.stream().allMatch(branch -> isAnchored(branch, edge));
      case RegexNode.Sequence sequence ->
          !sequence.items.isEmpty()
              && isAnchored(
                  edge == Boundary.TEXT_START
                      ? sequence.items.getFirst()
                      : sequence.items.getLast(),
                  edge);
      case Repetition repetition -> repetition.minCount > 0 && isAnchored(repetition.body, edge);
    };
  }

  /** Whether every match of {@code node} has the group {@code number}; false if that is unknown. */
  static boolean isGroupRequired(RegexNode node, int number) {
    return switch (node) {
      case RegexNode.Group group -> group.number == number || isGroupRequired(group.body, number);
      case RegexNode.Sequence sequence ->
          sequence.items.stream().anyMatch(item -> isGroupRequired(item, number));
      default -> false;
    };
  }

  /** Returns the most characters of a match, or at least {@link Repetition#UNBOUNDED}. */
  static long findMaxLength(RegexNode node) {
    return switch (node) {
      case RegexNode.Characters _, RegexNode.Constraint _ -> node.length;
      case RegexNode.Group group -> findMaxLength(group.body);
      case RegexNode.Choice choice ->
          choice.branches.stream().mapToLong(RegexBounds::findMaxLength).max().orElseThrow();
      case RegexNode.Sequence sequence ->
          sequence.items.stream().mapToLong(RegexBounds::findMaxLength).sum();
      case Repetition repetition ->
          Math.min(
              Repetition.UNBOUNDED,
              Math.min(Repetition.UNBOUNDED, findMaxLength(repetition.body)) * repetition.maxCount);
    };
  }

  /** Returns what every string that matches starts with. */
  static byte[] findPrefix(RegexNode root) {
    List<RegexNode> items = new ArrayList<>();
    flattenItems(root, items);
    StringBuilder prefix = new StringBuilder();
    if (!items.isEmpty()
        && items.getFirst() instanceof RegexNode.Constraint constraint
        && constraint.boundary == Boundary.TEXT_START) {
      items.stream()
          .skip(1)
          .mapToInt(item ->
              item instanceof RegexNode.Characters characters ? characters.findSoleCodePoint() : -1)
          .takeWhile(codePoint -> codePoint >= 0)
          .forEach(prefix::appendCodePoint);
    }
    return prefix.toString().getBytes(UTF_8);
  }

  private static void flattenItems(RegexNode node, List<RegexNode> items) {
    switch (node) {
      case RegexNode.Sequence sequence -> sequence.items.forEach(item -> flattenItems(item, items));
      case RegexNode.Group group -> flattenItems(group.body, items);
      default -> items.add(node);
    }
  }
}
