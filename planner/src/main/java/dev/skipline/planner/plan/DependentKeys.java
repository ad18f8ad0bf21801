package dev.skipline.planner.plan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.planner.fragment.FragmentConstants;
import java.util.List;

/**
 * Finds the keys of a grouping that are columns of a join table, looked up by another of its keys.
 * They cannot divide a group, so they are computed once for each group and never sent to a scan.
 */
public final class DependentKeys {
  private DependentKeys() {}

  /** Returns the {@code keys} that the others determine. */
  static List<Expression> findKeys(List<Expression> keys) {
    List<Expression> dependent = keys.stream().filter(key -> isLookupOf(key, keys)).toList();
    // With one other key, the broker gets no more groups than a join table has rows.
    return keys.size() - dependent.size() == 1 || !FragmentConstants.hasLargeArrays(dependent)
        ? dependent
        : List.of();
  }

  private static boolean isLookupOf(Expression expression, List<Expression> keys) {
    KeyLookup lookup =
        expression instanceof Call(String function, List<Expression> arguments, _)
                && function.equals("subscript")
                && arguments.getFirst() instanceof Constant
            ? KeyLookup.match(arguments.getLast())
            : null;
    return lookup != null && (keys.contains(lookup.key()) || isLookupOf(lookup.key(), keys));
  }
}
