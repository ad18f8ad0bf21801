package dev.skipline.engine.plan;

import dev.skipline.core.expression.Expression;
import java.util.List;

/**
 * The final groups that a statement needs. Columns are indexes into a final batch.
 *
 * @param conjuncts the HAVING clause; a group that fails it must not be returned
 * @param order with {@code limit}, a hint that only the first of the remaining groups are needed;
 *     more may be returned, in any order
 */
public record GroupSelection(List<Expression> conjuncts, List<SortKey> order, long limit) {
  public static final GroupSelection ALL =
      new GroupSelection(List.of(), List.of(), ScanOutput.NO_LIMIT);
}
