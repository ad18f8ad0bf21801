package dev.skipline.planner.session;

import com.google.common.collect.Lists;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.User;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BindingEnvironment;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.execution.PlanExecutor;
import dev.skipline.planner.execution.RowCollector;
import dev.skipline.planner.optimizer.Optimizer;
import dev.skipline.planner.pgcatalog.CatalogFunctions;
import dev.skipline.planner.pgcatalog.CatalogObjects;
import dev.skipline.planner.pgcatalog.CatalogRelation;
import dev.skipline.planner.pgcatalog.CatalogSession;
import dev.skipline.planner.pgcatalog.ComputedTable;
import dev.skipline.planner.pgcatalog.UtilityFunctions;
import dev.skipline.planner.plan.BrokerFunction;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.sql.Query;
import dev.skipline.planner.sql.RelationName;
import dev.skipline.storage.part.Table;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds, optimizes and runs the queries of one statement on its snapshot. */
final class QueryProcessor implements BindingEnvironment, CatalogSession {
  private final RunningStatement statement;
  private final Snapshot snapshot;
  private final User user;
  private final ExpressionFactory factory;
  private final Map<String, BrokerFunction> functions = new HashMap<>();
  private @Nullable CatalogObjects catalog;

  QueryProcessor(RunningStatement statement, Instant transactionTime) {
    this.statement = statement;
    snapshot = statement.getSnapshot();
    user = statement.getUser();
    factory =
        new ExpressionFactory(
            statement.settings.getTimeZone(),
            ChronoUnit.MICROS.between(Instant.EPOCH, transactionTime));
  }

  /** A query that is ready to run. */
  record PlannedQuery(Plan plan, List<Column> columns, PlanExecutor executor) {
    BatchCursor openCursor() {
      return executor.openCursor(plan);
    }
  }

  PlannedQuery planQuery(Query query, List<Constant> parameters) {
    BindContext binding = new BindContext(this, Parameters.ofValues(parameters));
    BoundQuery bound = binding.bindQuery(query);
    PlanExecutor executor =
        new PlanExecutor(binding.getPlanContext(), snapshot, statement.context, getMemory());
    return new PlannedQuery(
        new Optimizer(binding.getPlanContext(), executor).optimizePlan(bound.plan()),
        bound.listColumns(),
        executor);
  }

  List<Column> describeQuery(Query query, Parameters parameters) {
    boolean infersTypes = parameters.hasUnknownTypes();
    List<Column> columns = new BindContext(this, parameters).bindQuery(query).listColumns();
    // A parameter's first use may precede the one that decides its type.
    return infersTypes
        ? describeQuery(query, Parameters.ofTypes(parameters.listTypes(), 0))
        : columns;
  }

  @Override
  public Batch runPlan(Plan plan, PlanContext context) {
    try (MemoryBudget memory = new MemoryBudget("subquery", Long.MAX_VALUE, getMemory())) {
      PlanExecutor executor = new PlanExecutor(context, snapshot, statement.context, memory);
      return executor.collectRows(new Optimizer(context, executor).optimizePlan(plan));
    }
  }

  @Override
  public ExpressionFactory getFactory() {
    return factory;
  }

  @Override
  public @Nullable Table findTable(RelationName name) {
    return name.isPublic() ? snapshot.getTables().get(name.name()) : null;
  }

  @Override
  public void checkReadPrivilege() {
    statement.checkPrivilege(User.Privilege.READ);
  }

  @Override
  public Projection.@Nullable Rollup findRollup(RelationName name) {
    CatalogRelation relation = getCatalog().findRelation(name);
    return relation != null && relation.projection() instanceof Projection.Rollup rollup
        ? rollup
        : null;
  }

  @Override
  public @Nullable ComputedTable findComputedTable(RelationName name) {
    return statement.session.manager.computedTables.get(
        name.schema() == null ? new RelationName(RelationName.CATALOG_SCHEMA, name.name()) : name);
  }

  @Override
  public Batch readComputedTable(ComputedTable table) {
    return RowCollector.buildBatch(
        Lists.transform(table.columns(), Column::type), table.source().apply(this));
  }

  @Override
  public @Nullable BrokerFunction findFunction(String name) {
    return functions.computeIfAbsent(name, this::createFunction);
  }

  private @Nullable BrokerFunction createFunction(String name) {
    BrokerFunction function = SessionFunctions.findFunction(name, statement);
    if (function == null) {
      function = new CatalogFunctions(this).findFunction(name);
    }
    return function == null ? UtilityFunctions.findFunction(name) : function;
  }

  @Override
  public MemoryBudget getMemory() {
    return statement.context.getMemory();
  }

  @Override
  public Snapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public CatalogObjects getCatalog() {
    if (catalog == null) {
      catalog =
          new CatalogObjects(
              snapshot,
              statement.session.manager.computedTables.values(),
              rollup ->
                  describeQuery(
                      Query.ofTable(
                          new RelationName(RelationName.PUBLIC_SCHEMA, rollup.name()), List.of()),
                      Parameters.ofTypes(List.of(), 0)));
    }
    return catalog;
  }

  @Override
  public User getUser() {
    return user;
  }

  @Override
  public String getSetting(String name) {
    return statement.settings.getValue(Setting.getByName(name));
  }
}
