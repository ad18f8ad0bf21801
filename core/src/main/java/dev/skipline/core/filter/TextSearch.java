package dev.skipline.core.filter;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.LikePattern;
import dev.skipline.core.regex.Regex;
import dev.skipline.core.task.Cancellation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A predicate that tests whether {@code text} has a match of {@code regex}: LIKE, ILIKE, a regular
 * expression, or a comparison of {@code strpos} with zero. It is NULL exactly if {@code text} is.
 *
 * @param expected whether the predicate is TRUE with a match, and not without one
 */
public record TextSearch(Expression text, Regex regex, boolean expected) {
  /** Returns null if {@code predicate} has another form, or a pattern that is invalid. */
  public static @Nullable TextSearch match(Expression predicate) {
    try {
      return matchPredicate(predicate, true);
    } catch (SqlException _) {
      // An invalid pattern fails when a row reaches it.
      Cancellation.checkCurrent();
      return null;
    }
  }

  private static @Nullable TextSearch matchPredicate(Expression predicate, boolean expected) {
    if (!(predicate instanceof Call(String function, List<Expression> arguments, _))) {
      return null;
    }
    if (function.equals("not")) {
      return matchPredicate(arguments.getFirst(), !expected);
    }
    if (arguments.size() < 2 || !(arguments.get(1) instanceof Constant(Object constant, _))) {
      return null;
    }
    Expression text = arguments.getFirst();
    if (constant instanceof Long position && text instanceof Call call) {
      return switch (function + position) {
        case ">0", ">=1", "<>0" -> matchPosition(call, expected);
        case "<=0", "<1", "=0" -> matchPosition(call, !expected);
        default -> null;
      };
    }
    if (!(constant instanceof String pattern)) {
      return null;
    }
    return switch (function) {
      case "like", "ilike" -> createLike(text, pattern, function.equals("ilike"), expected);
      case "~", "~*", "regexp_like" -> {
        String flags =
            arguments.size() == 2
                ? function.equals("~*") ? "i" : ""
                : arguments.get(2) instanceof Constant(String letters, _) ? letters : null;
        yield flags == null ? null : new TextSearch(text, new Regex(pattern, flags), expected);
      }
      default -> null;
    };
  }

  private static @Nullable TextSearch matchPosition(Call call, boolean expected) {
    return call.function().equals("strpos")
            && call.arguments().get(1) instanceof Constant(String substring, _)
        ? createLike(
            call.arguments().getFirst(),
            "%" + substring.replaceAll("[%_\\\\]", "\\\\$0") + "%",
            false,
            expected)
        : null;
  }

  /** Searching {@code lower(x)} for a pattern in lower case is searching {@code x} in any case. */
  private static TextSearch createLike(
      Expression text, String pattern, boolean ignoresCase, boolean expected) {
    if (text instanceof Call(String function, List<Expression> arguments, _)
        && ((function.equals("lower") && Ascii.toLowerCase(pattern).equals(pattern))
            || (function.equals("upper") && Ascii.toUpperCase(pattern).equals(pattern)))) {
      return createLike(arguments.getFirst(), pattern, true, expected);
    }
    return new TextSearch(text, new LikePattern(pattern, ignoresCase).toRegex(), expected);
  }
}
