package dev.skipline.planner.binder;

import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.sql.RelationName;

/** How the text of a view is bound. Every pass over that text or its subqueries has it. */
interface ViewScope {
  ExpressionFactory getFactory();

  /** Binds a name of the text that is no CTE. */
  Relation bindSource(RelationName name, BindContext context);

  /** Notes that the text reads {@code column}, by its name or by its position. */
  default void recordRead(Relation.NamedColumn column, boolean isByPosition) {}

  /** Notes that a read of {@code copy} is one of {@code column}. */
  default void recordCopy(Relation.NamedColumn column, Relation.NamedColumn copy) {}
}
