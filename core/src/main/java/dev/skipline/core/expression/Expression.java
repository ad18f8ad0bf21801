package dev.skipline.core.expression;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression. It depends on its input row alone: the time zone, {@code now()} and
 * subquery results appear as constants. Equal expressions thus give equal results on every node and
 * can be part of a cache key.
 */
public sealed interface Expression {
  Constant TRUE = new Constant(1L, DataType.BOOLEAN);
  Constant FALSE = new Constant(0L, DataType.BOOLEAN);

  DataType type();

  /** An input column: a column ID when the input is a table, otherwise an index into the batch. */
  @Tag(1)
  record ColumnReference(int column, DataType type) implements Expression {}

  /** A boxed value, as {@link dev.skipline.core.type.Representation} defines it. */
  @Tag(2)
  record Constant(@Nullable Object value, DataType type) implements Expression {}

  /** The placeholder {@code $number}, which exists only while a statement is described. */
  @Tag(3)
  record Parameter(int number, DataType type) implements Expression {}

  /** A function, operator, cast or conditional whose arguments are already coerced. */
  @Tag(4)
  record Call(String function, List<Expression> arguments, DataType type) implements Expression {}
}
