package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.TypeRules;
import dev.skipline.core.filter.TextSearch;
import dev.skipline.core.regex.Regex;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.encoding.TextPattern;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of an ASCII string that determines an expression of one text column. Two strings give
 * the same result if they have the same character, or none, at each position of the window, and
 * also the same length if {@link #needsLength}.
 */
final class TextWindow {
  private static final int MAX_LENGTH = TextPattern.MAX_LENGTH;

  /** The characters {@code from} to {@code to} (exclusive) of {@code text}, counted from 0. */
  record Slice(Expression text, int from, int to) {
    /** Returns null unless {@code node} is {@code left} or {@code substring} with constants. */
    static @Nullable Slice match(Expression node) {
      if (!(node instanceof Call(String function, List<Expression> arguments, _))
          || arguments.size() < 2
          || !(arguments.get(1) instanceof Constant(Long first, _))) {
        return null;
      }
      Expression text = arguments.getFirst();
      if (function.equals("left") && first >= 0) {
        return new Slice(text, 0, clampPosition(first));
      }
      if (!function.equals("substring")) {
        return null;
      }
      if (arguments.size() == 2) {
        return new Slice(text, clampPosition(first - 1), MAX_LENGTH);
      }
      return arguments.get(2) instanceof Constant(Long length, _) && length >= 0
          ? new Slice(text, clampPosition(first - 1), clampPosition(first - 1 + length))
          : null;
    }
  }

  private final BitSet leadingPositions = new BitSet();
  private int suffixLength;
  private boolean needsLength;

  TextWindow(Expression expression) {
    addPositions(expression, 0, MAX_LENGTH);
  }

  boolean needsLength() {
    return needsLength;
  }

  /** Returns the ascending positions of the window in strings of the given lengths. */
  int[] listPositions(int minLength, int maxLength) {
    BitSet positions = leadingPositions.get(0, maxLength);
    if (suffixLength > 0) {
      positions.set(Math.max(0, minLength - suffixLength), maxLength);
    }
    return positions.stream().toArray();
  }

  private static int clampPosition(long position) {
    return Math.clamp(position, 0, MAX_LENGTH);
  }

  /** Adds what determines the characters {@code from} to {@code to} of the value of a node. */
  private void addPositions(Expression node, int from, int to) {
    Slice slice = Slice.match(node);
    if (node instanceof ColumnReference) {
      leadingPositions.set(from, Math.max(from, to));
    } else if (slice != null) {
      addPositions(slice.text, slice.from + from, Math.min(slice.from + to, slice.to));
    } else if (node instanceof Call call && keepsPositions(call)) {
      addPositions(call.arguments().getFirst(), from, to);
    } else if (node instanceof Call call && (call.arguments().isEmpty() || !addEnds(call))) {
      call.arguments().forEach(argument -> addPositions(argument, 0, MAX_LENGTH));
    }
  }

  private static boolean keepsPositions(Call call) {
    return switch (call.function()) {
      case "lower", "upper" -> true;
      case "cast" ->
          call.type().equals(DataType.TEXT)
              && TypeRules.isBinaryCompatible(call.arguments().getFirst().type(), call.type());
      default -> false;
    };
  }

  /** Returns false and adds nothing unless {@code call} reads just an end of its first argument. */
  private boolean addEnds(Call call) {
    Expression text = call.arguments().getFirst();
    List<Expression> parameters = call.arguments().subList(1, call.arguments().size());
    if (!parameters.stream().allMatch(Constant.class::isInstance)) {
      return false;
    }
    return switch (call.function()) {
      case "length", "octet_length" -> {
        needsLength |= text instanceof ColumnReference;
        yield text instanceof ColumnReference;
      }
      case "right" ->
          parameters.getFirst() instanceof Constant(Long count, _)
              && count >= 0
              && addSuffix(text, count);
      case "is_null" -> addPrefix(text, 0);
      case "ascii" -> addPrefix(text, 1);
      case "starts_with" -> addPrefix(text, findMaxLength(parameters));
      case "=", "<>", "<", "<=", ">", ">=", "in" -> addPrefix(text, findMaxLength(parameters) + 1);
      case "substring", "regexp_substr", "regexp_match" ->
          parameters.size() == 1
              && addMatches(TextSearch.match(new Call("~", call.arguments(), DataType.BOOLEAN)));
      default -> addMatches(TextSearch.match(call));
    };
  }

  private static long findMaxLength(List<Expression> constants) {
    long maxLength = 0;
    for (Expression constant : constants) {
      maxLength =
          Math.max(
              maxLength, constant instanceof Constant(String text, _) ? text.length() : MAX_LENGTH);
    }
    return maxLength;
  }

  private boolean addMatches(@Nullable TextSearch search) {
    if (search == null) {
      return false;
    }
    Regex regex = search.regex();
    return regex.isAnchoredAtStart()
        ? addPrefix(search.text(), regex.findContextLength())
        : regex.isAnchoredAtEnd() && addSuffix(search.text(), regex.findContextLength());
  }

  private boolean addPrefix(Expression text, long length) {
    addPositions(text, 0, clampPosition(length));
    return true;
  }

  private boolean addSuffix(Expression text, long length) {
    if (text instanceof ColumnReference) {
      suffixLength = Math.max(suffixLength, clampPosition(length));
    }
    return text instanceof ColumnReference;
  }
}
