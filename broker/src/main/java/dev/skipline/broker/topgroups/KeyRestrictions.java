package dev.skipline.broker.topgroups;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.vector.Vectors;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Restricts a second scan to the rows of some groups. */
final class KeyRestrictions {
  /** A key with more values is not restricted. */
  static final int MAX_VALUES = 4096;

  private KeyRestrictions() {}

  /**
   * Returns predicates that every row of the {@code candidates} passes. They test only plain
   * columns, since an expression may fail on rows that the query's own predicate excludes.
   */
  static List<Expression> createConjuncts(List<Expression> keys, List<Batch> candidates) {
    ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);
    List<Expression> conjuncts = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Expression key = keys.get(index);
      Set<@Nullable Object> values = new HashSet<>();
      for (Batch batch : candidates) {
        values.addAll(Vectors.boxValues(batch.getColumn(index)));
      }
      if (key instanceof Expression.ColumnReference && values.size() <= MAX_VALUES) {
        List<Expression> operands = new ArrayList<>(List.of(key));
        values.forEach(value -> operands.add(new Expression.Constant(value, key.type())));
        Expression isMember = factory.createCall("in", operands);
        conjuncts.add(
            values.contains(null)
                ? factory.createCall("or", isMember, factory.createCall("is_null", key))
                : isMember);
      }
    }
    return conjuncts;
  }
}
