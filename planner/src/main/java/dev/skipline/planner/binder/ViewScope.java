package dev.skipline.planner.binder;

import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.sql.RelationName;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * How the text of a view is bound. Every pass over that text or its subqueries has it.
 *
 * @param viewName the view with whose owner's rights the text reads; null for those of the user
 * @param references resolves a name that is no CTE, or throws
 */
record ViewScope(
    ExpressionFactory factory,
    @Nullable RelationName viewName,
    BiFunction<RelationName, BindContext, ViewDefinition.Reference> references) {}
