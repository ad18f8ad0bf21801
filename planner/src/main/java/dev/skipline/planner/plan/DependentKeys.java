package dev.skipline.planner.plan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.vector.VectorList;
import java.util.List;

/**
 * Finds the keys of a grouping that are columns of a join table, looked up by another of its keys.
 * They cannot divide a group, so they are computed once for each group and never sent to a scan.
 */
public final class DependentKeys {
  /** Every task of a fragment gets a copy of its constants, so larger ones stay on the broker. */
  private static final long MAX_FRAGMENT_ARRAY_BYTES = 1 << 20;

  private DependentKeys() {}

  /** Returns the {@code keys} that the others determine. */
  static List<Expression> findKeys(List<Expression> keys) {
    List<Expression> dependent = keys.stream().filter(key -> isLookupOf(key, keys)).toList();
    // With one other key, the broker gets no more groups than a join table has rows.
    return keys.size() - dependent.size() == 1 || !hasLargeArrays(dependent)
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

  /** Whether the join tables in {@code expressions} are too large for a fragment. */
  public static boolean hasLargeArrays(List<Expression> expressions) {
    return sumArrayBytes(expressions) > MAX_FRAGMENT_ARRAY_BYTES;
  }

  private static long sumArrayBytes(List<Expression> expressions) {
    return expressions.stream()
        .mapToLong(expression ->
            switch (expression) {
              case Constant(VectorList list, _) -> list.getVector().estimateBytes();
              case Call call -> sumArrayBytes(call.arguments());
              default -> 0;
            })
        .sum();
  }
}
