package dev.skipline.core.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;

/**
 * Text that every string which matches a pattern must have, for filters to test first.
 *
 * @param prefix what the string starts with; may be empty
 * @param longest the longest known substring; may be empty
 */
public record RegexLiterals(byte[] prefix, byte[] longest) {
  static RegexLiterals analyzePattern(RegexNode root) {
    List<RegexNode> items = new ArrayList<>();
    flattenItems(root, items);
    boolean isPrefix =
        !items.isEmpty()
            && items.getFirst() instanceof RegexNode.Constraint constraint
            && constraint.boundary == Boundary.TEXT_START;
    String prefix = "";
    String longest = "";
    StringBuilder run = new StringBuilder();
    for (int index = isPrefix ? 1 : 0; index <= items.size(); index++) {
      int codePoint = index < items.size() ? findSoleCodePoint(items.get(index)) : -1;
      if (codePoint >= 0) {
        run.appendCodePoint(codePoint);
      } else {
        prefix = isPrefix ? run.toString() : prefix;
        longest = run.length() > longest.length() ? run.toString() : longest;
        isPrefix = false;
        run.setLength(0);
      }
    }
    return new RegexLiterals(prefix.getBytes(UTF_8), longest.getBytes(UTF_8));
  }

  private static void flattenItems(RegexNode node, List<RegexNode> items) {
    switch (node) {
      case RegexNode.Sequence sequence -> sequence.items.forEach(item -> flattenItems(item, items));
      case RegexNode.Group group -> flattenItems(group.body, items);
      default -> items.add(node);
    }
  }

  private static int findSoleCodePoint(RegexNode node) {
    if (!(node instanceof RegexNode.Characters characters) || characters.codePoints.isEmpty()) {
      return -1;
    }
    // Ranges are closed below and open above.
    Range<Integer> span = characters.codePoints.span();
    int first = span.lowerEndpoint();
    return span.upperEndpoint() == first + 1
            && Character.isValidCodePoint(first)
            && Character.getType(first) != Character.SURROGATE
        ? first
        : -1;
  }
}
