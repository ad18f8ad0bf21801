package dev.skipline.planner.fragment;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.vector.VectorList;
import java.util.List;

/** Limits the size of the constants in a fragment. */
public final class FragmentConstants {
  /** Every task of a fragment gets a copy of its constants, so larger ones stay on the broker. */
  private static final long MAX_FRAGMENT_ARRAY_BYTES = 1 << 20;

  private FragmentConstants() {}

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
