package dev.skipline.core.expression;

import com.google.common.base.Ascii;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The literals {@code infinity} and {@code -infinity} as bounds of dates and timestamps. No value
 * is infinite, so such a literal stays an unevaluated cast, which fails unless a comparison
 * consumes it.
 */
final class InfiniteBounds {
  private InfiniteBounds() {}

  /** Returns {@code operand} as a bound of {@code type}, or null if it is not infinite. */
  static @Nullable Expression castBound(Expression operand, DataType type) {
    int sign = getSign(operand);
    return sign == 0 || !type.kind().isDateTime()
        ? null
        : new Call(
            "cast",
            List.of(new Constant(sign > 0 ? "infinity" : "-infinity", DataType.TEXT)),
            type);
  }

  /**
   * Returns the comparison as one that is TRUE or FALSE for every value and NULL for NULL, or null
   * if it is not of a date or timestamp with an infinite bound.
   */
  static @Nullable Expression rewriteComparison(
      String operator, Expression left, Expression right) {
    int leftSign = getSign(left);
    int rightSign = getSign(right);
    Expression value = leftSign == 0 ? left : right;
    TypeKind kind = value.type().kind();
    if ((leftSign == 0) == (rightSign == 0) || !kind.isDateTime()) {
      return null;
    }
    boolean holds = operator.contains(leftSign < rightSign ? "<" : ">");
    long max = kind == TypeKind.DATE ? Timestamps.MAX_DATE : Timestamps.MAX_TIMESTAMP;
    return CastBinder.foldCall(
        holds ? "<=" : ">", List.of(value, new Constant(max, value.type())), DataType.BOOLEAN);
  }

  /** Returns 1 for infinity, -1 for -infinity and 0 for any other expression. */
  private static int getSign(Expression expression) {
    Expression literal =
        expression instanceof Call call
                && call.function().equals("cast")
                && call.type().kind().isDateTime()
            ? call.arguments().getFirst()
            : expression.type().kind() == TypeKind.UNKNOWN ? expression : null;
    if (!(literal instanceof Constant(String text, _))) {
      return 0;
    }
    return switch (Ascii.toLowerCase(text.strip())) {
      case "infinity" -> 1;
      case "-infinity" -> -1;
      default -> 0;
    };
  }
}
