package dev.skipline.planner.binder;

import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.database.TableStatistics;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.sql.RelationName;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the binder needs from the running statement. */
public interface BindingEnvironment {
  ExpressionFactory getFactory();

  /** Resolves a name as the session's user wrote it. */
  @Nullable NamedRelation findRelation(RelationName name);

  /**
   * Returns the latest rights of the session's role, even in a transaction with an older snapshot.
   */
  Rights getRights();

  /**
   * Throws if the rights of {@code reader} on {@code object}, which is {@code table} or a
   * materialized view of it, concern a later definition than the snapshot's.
   */
  default void checkDefinitionIsCurrent(TableSchema table, Securable object, Rights reader) {}

  /** Notes that the statement reads, through a view, data that its role cannot select. */
  void markRestricted();

  @Nullable BrokerFunction findFunction(String name);

  TableStatistics getStatistics();

  /**
   * Returns the rows of the plan that {@code binder} gives. Only operators call this, through the
   * functions and sources of a plan, and never a pass. The caller charges the rows that it retains.
   */
  Batch runQuery(BindContext firstPass, Function<BindContext, Plan> binder);

  /** Like {@link #runQuery}, for a part of a plan that is already bound. */
  Batch runPlan(Plan plan, PlanContext context);

  MemoryBudget getMemory();

  DeclaredNumerics getDeclaredNumerics();
}
