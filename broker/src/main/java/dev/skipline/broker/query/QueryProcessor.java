package dev.skipline.broker.query;

import com.google.common.collect.Comparators;
import dev.skipline.broker.pgcatalog.CatalogFunctions;
import dev.skipline.broker.pgcatalog.CatalogObjects;
import dev.skipline.broker.pgcatalog.CatalogSession;
import dev.skipline.broker.pgcatalog.ColumnOrigin;
import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.pgcatalog.UtilityFunctions;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.catalog.state.ResolvedNames;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.View;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BindingEnvironment;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.DeclaredNumerics;
import dev.skipline.planner.binder.NamedRelation;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.binder.RollupBinder;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableStatistics;
import dev.skipline.planner.optimizer.StagedPlan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.sql.Query;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SearchPath;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.ViewText;
import dev.skipline.storage.part.Table;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds, optimizes and runs the queries of one statement on its snapshot. */
public final class QueryProcessor implements BindingEnvironment, CatalogSession {
  private final RunningStatement statement;
  private final QueryEnvironment environment;
  private final Snapshot snapshot;
  private final SearchPath searchPath;
  private final StageScheduler scheduler;
  private final boolean executes;
  private final ExpressionFactory factory;
  private final Map<String, BrokerFunction> functions = new HashMap<>();
  private final DeclaredNumerics declaredNumerics = new DeclaredNumerics();
  private final Map<String, ViewText> viewTexts = new HashMap<>();
  private final Set<Long> resolvedTableIds = new HashSet<>();
  private final Instant statementTime;
  private @Nullable CatalogObjects catalog;

  public QueryProcessor(
      RunningStatement statement, QueryEnvironment environment, Instant transactionTime) {
    this(statement, environment, transactionTime, StageScheduler.Mode.EXECUTE);
  }

  public QueryProcessor(
      RunningStatement statement,
      QueryEnvironment environment,
      Instant transactionTime,
      StageScheduler.Mode mode) {
    this.statement = statement;
    this.environment = environment;
    snapshot = statement.getSnapshot();
    searchPath =
        statement
            .getSettings()
            .getSearchPath()
            .resolveSchemas(
                statement.getUser().name(),
                name ->
                    snapshot.getNamespace().hasSchema(name)
                        && statement.getRights().canUseSchema(name));
    executes = mode != StageScheduler.Mode.EXPLAIN;
    scheduler =
        new StageScheduler(
            snapshot,
            statement.getContext(),
            environment.getSpillSpace(),
            statement.getSettings().getExchangePolicy(),
            mode);
    // The first statement of a transaction starts with it.
    statementTime = Comparators.max(statement.getStartTime(), transactionTime);
    factory =
        new ExpressionFactory(
            statement.getSettings().getTimeZone(),
            ChronoUnit.MICROS.between(Instant.EPOCH, transactionTime));
  }

  /**
   * A query that is ready to run.
   *
   * @param declaredColumns gives {@code columns} with the modifiers of casts to a wide numeric
   */
  public record PlannedQuery(
      StageScheduler.ExecutablePlan plan,
      List<Column> columns,
      Supplier<List<Column>> declaredColumns,
      List<ColumnOrigin> origins,
      StageScheduler scheduler,
      MemoryBudget memory) {
    public BatchCursor openCursor() {
      return scheduler.openPlan(plan, memory);
    }

    /** Returns the rows in any order, for {@code TableLoad.appendRows}. */
    public BatchCursor openForLoad() {
      return scheduler.openPlan(plan, true, memory);
    }
  }

  public PlannedQuery planQuery(Query query, List<Constant> parameters) {
    return planQuery(pass -> pass.bindQuery(query), parameters);
  }

  public PlannedQuery planQuery(
      Function<BindContext, BoundQuery> binder, List<Constant> parameters) {

    QueryStatistics statistics = statement.getContext().getStatistics();
    long startNanos =
        System.nanoTime() - statistics.getCount(QueryStatistics.Counter.PLANNING_NANOS);
    PlannedQuery planned = buildPlan(binder, parameters);
    // The elapsed time already includes the pruning for subqueries and small join inputs.
    statistics.addCount(
        QueryStatistics.Counter.PLANNING_NANOS,
        System.nanoTime()
            - startNanos
            - statistics.getCount(QueryStatistics.Counter.PLANNING_NANOS));
    return planned;
  }

  private PlannedQuery buildPlan(
      Function<BindContext, BoundQuery> binder, List<Constant> parameters) {
    StageScheduler.Binding<BoundQuery> binding =
        scheduler.bindQuery(
            new BindContext(this, Parameters.ofValues(parameters)), binder, executes);
    Plan bound = binding.query().plan();
    PlanContext context = binding.pass().getPlanContext();
    return new PlannedQuery(
        executes
            ? scheduler.prepareQuery(
                new StageScheduler.Binding<>(bound, binding.pass()),
                pass -> binder.apply(pass).plan())
            : new StageScheduler.ExecutablePlan(
                new StagedPlan(bound, context).buildFinalPlan(), context),
        binding.query().listColumns(),
        () -> declaredNumerics.listColumns(binding.query()),
        ColumnOrigin.listOrigins(bound),
        scheduler,
        getMemory());
  }

  /** See {@code Session.resolveParameters}. */
  public List<Constant> resolveParameters(
      Function<BindContext, BoundQuery> binder, List<Constant> values) {
    Parameters literals = Parameters.ofLiterals(values);
    var _ = binder.apply(new BindContext(this, literals));
    List<Constant> resolved = literals.convertLiterals(getFactory());
    var _ = binder.apply(new BindContext(this, Parameters.ofLiterals(resolved)));
    return resolved;
  }

  public BoundQuery describeQuery(Function<BindContext, BoundQuery> binder, Parameters parameters) {

    boolean infersTypes = parameters.hasUnknownTypes();
    BoundQuery bound = binder.apply(new BindContext(this, parameters));
    // A parameter's first use may precede the one that decides its type.
    return infersTypes
        ? describeQuery(binder, Parameters.ofTypes(parameters.listTypes(), 0))
        : bound;
  }

  @Override
  public Batch runPlan(Plan plan, PlanContext context) {
    return scheduler.runSubquery(plan, context);
  }

  @Override
  public Batch runQuery(BindContext firstPass, Function<BindContext, Plan> binder) {
    return scheduler.runQuery(firstPass, binder);
  }

  @Override
  public TableStatistics getStatistics() {
    return snapshot.getStatistics(statement.getContext());
  }

  @Override
  public ExpressionFactory getFactory() {
    return factory;
  }

  @Override
  public @Nullable NamedRelation findRelation(RelationName name) {
    for (RelationName candidate : searchPath.listCandidates(name)) {
      NamedRelation relation = findInSchema(candidate);
      if (relation != null) {
        recordTable(relation);
        checkLoadTarget(
            name,
            candidate,
            relation instanceof NamedRelation.Stored stored ? stored.table().schema() : null);
        return relation;
      }
    }
    checkLoadTarget(name, name, null);
    return null;
  }

  /**
   * Throws if {@code name}, which now denotes {@code fullName} and {@code table}, has denoted
   * another table in a load of this transaction.
   */
  public void checkLoadTarget(
      RelationName name, RelationName fullName, @Nullable TableSchema table) {
    LoadTargets targets = environment.getLoadTargets();
    if (!targets.isEmpty()) {
      targets.checkTable(createTargetKey(name), table);
      targets.checkTable(createTargetKey(fullName), table);
    }
  }

  private LoadTargets.Key createTargetKey(RelationName name) {
    return new LoadTargets.Key(
        name,
        name.schema() != null
            ? List.of()
            : statement
                .getSettings()
                .getSearchPath()
                .resolveSchemas(getUser().name(), _ -> true)
                .schemas());
  }

  /**
   * Returns the table of a COPY or INSERT, or throws; see {@link LoadTargets}.
   *
   * @param tableId if not null, it selects the table instead of {@code name}
   */
  public TableSchema getLoadTarget(
      RelationName name, List<String> columnNames, @Nullable Long tableId) {
    TableSchema table =
        environment.getLoadTargets().findTable(createTargetKey(name), columnNames, snapshot);
    if (tableId != null && (table == null || table.id() != tableId)) {
      table = snapshot.findTable(tableId);
      if (table == null) {
        throw SqlException.of(
            SqlState.UNDEFINED_TABLE, "table \"%s\" with ID %d was dropped", name, tableId);
      }
    }
    if (table == null) {
      return getTable(name);
    }
    getRights().checkSchemaUsage(snapshot.getNamespace().getSchemaName(table.name()));
    return table;
  }

  /** Makes {@code name} denote {@code table} in the later statements of the transaction. */
  public void addLoadTarget(RelationName name, TableSchema table) {
    environment.getLoadTargets().addTable(createTargetKey(name), table);
    environment
        .getLoadTargets()
        .addTable(
            createTargetKey(RelationName.ofStoredName(table.name(), snapshot.getNamespace())),
            table);
  }

  private void recordTable(NamedRelation relation) {
    if (relation instanceof NamedRelation.Stored stored) {
      resolvedTableIds.add(stored.table().schema().id());
    } else if (relation instanceof NamedRelation.MaterializedView view) {
      resolvedTableIds.add(view.table().schema().id());
    }
  }

  /** Binds a query without running any part of it, and returns the tables that it reads. */
  public Set<Long> collectReadTableIds(
      Function<BindContext, BoundQuery> binder, List<Constant> parameters) {
    resolvedTableIds.clear();
    var _ = checkQuery(binder, parameters);
    return Set.copyOf(resolvedTableIds);
  }

  /** Like {@link #describeQuery}, for a statement whose parameters have values. */
  public <T> T checkQuery(Function<BindContext, T> binder, List<Constant> parameters) {
    return binder.apply(
        new BindContext(
            this,
            parameters.isEmpty()
                ? Parameters.ofTypes(List.of(), 0)
                : Parameters.ofLiterals(parameters)));
  }

  private @Nullable NamedRelation findInSchema(RelationName name) {
    ComputedTable computed = environment.getComputedTables().get(name);
    if (computed != null) {
      // Its rows are not a function of the snapshot alone.
      statement.getContext().getValidation().awaitSuccess();
      return new NamedRelation.Computed(
          name, computed.columns(), reader -> computed.readRows(this, reader, getMemory()));
    }
    Namespace namespace = snapshot.getNamespace();
    if (!name.isStorable(namespace)) {
      return null;
    }
    View view = namespace.views().get(name.getStoredName());
    if (view != null) {
      ViewText text = viewTexts.computeIfAbsent(name.getStoredName(), _ -> parseView(view));
      return new NamedRelation.StoredView(name, view, text, namespace);
    }
    Table table = snapshot.getTables().get(name.getStoredName());
    return table != null ? new NamedRelation.Stored(name, table) : findProjection(name);
  }

  private ViewText parseView(View view) {
    getMemory().reserveBytes(ParsedStatement.estimateBytes(view.queryText()));
    return SqlParser.parseViewText(view.queryText());
  }

  /** As in PostgreSQL and {@link CatalogObjects}, an index hides the relations of later schemas. */
  private @Nullable NamedRelation findProjection(RelationName name) {
    String storedName = name.getStoredName();
    for (Table table : snapshot.getTables().values()) {
      for (Projection projection : table.schema().projections()) {
        if (projection.name().equals(storedName)) {
          if (projection instanceof Projection.Rollup rollup) {
            return new NamedRelation.MaterializedView(name, table, rollup);
          }
          throw SqlException.of(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is an index", name);
        }
      }
    }
    return null;
  }

  public String getSessionUserName() {
    return statement.getSessionUserName();
  }

  public SpillSpace getSpillSpace() {
    return environment.getSpillSpace();
  }

  /** Returns the definition of a table, or throws. */
  public TableSchema getTable(RelationName name) {
    getRights().checkSchemaUsage(name.schema());
    NamedRelation relation = findRelation(name);
    if (relation instanceof NamedRelation.Stored stored) {

      return stored.table().schema();
    }
    if (relation instanceof NamedRelation.MaterializedView) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a materialized view, not a table", name);
    }
    if (relation instanceof NamedRelation.StoredView) {
      throw SqlException.of(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a view, not a table", name);
    }
    throw SqlException.of(SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist", name);
  }

  @Override
  public Rights getRights() {
    return statement.getRights();
  }

  @Override
  public void checkDefinitionIsCurrent(TableSchema table, Securable object, Rights reader) {
    new SnapshotAccess(snapshot, statement.getLatestTables())
        .checkDefinition(table, object, reader);
  }

  @Override
  public void markRestricted() {
    statement.getContext().getStatistics().markRestricted();
  }

  @Override
  public @Nullable BrokerFunction findFunction(String name) {
    BrokerFunction function = functions.computeIfAbsent(name, this::createFunction);
    if (function != null && function.isVolatile()) {
      // A restart could not undo its effects.
      statement.getContext().getValidation().awaitSuccess();
    }
    return function;
  }

  /** Implements {@code table_id}. An older broker would refuse the COPY option that takes it. */
  private @Nullable Long findTableId(String name) {
    return snapshot.getFeatureLevel() < ResolvedNames.FEATURE_LEVEL
        ? null
        : Long.valueOf(getTable(SqlParser.parseRelationName(name)).id());
  }

  private @Nullable BrokerFunction createFunction(String name) {
    if (name.equals("table_id")) {
      return BrokerFunction.of(
          DataType.BIGINT, arguments -> findTableId(arguments.getText(0)), DataType.TEXT);
    }
    BrokerFunction function =
        environment.findSessionFunction(name, statement, searchPath, statementTime);
    if (function == null) {
      function = new CatalogFunctions(this).findFunction(name);
    }
    return function == null ? UtilityFunctions.findFunction(name) : function;
  }

  @Override
  public DeclaredNumerics getDeclaredNumerics() {
    return declaredNumerics;
  }

  @Override
  public MemoryBudget getMemory() {
    return statement.getContext().getMemory();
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
              getRights(),
              searchPath,
              environment.getComputedTables().values(),
              this::describeView,
              this::findViewZone);
    }
    return catalog;
  }

  private List<Column> describeView(Table table, Projection.Rollup rollup) {
    return tryBindView(() -> RollupBinder.listColumns(table, rollup, this)).orElse(List.of());
  }

  private Optional<String> findViewZone(Table table, Projection.Rollup rollup) {
    return tryBindView(() -> Optional.ofNullable(RollupBinder.findTimeZone(table, rollup, this)))
        .flatMap(zone -> zone);
  }

  /** A view whose text only an earlier release accepted has no result, so others can be listed. */
  private static <T> Optional<T> tryBindView(Supplier<T> binder) {
    try {
      return Optional.of(binder.get());
    } catch (SqlException failure) {
      if (!failure.getState().isValueError()) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  @Override
  public SearchPath getSearchPath() {
    return searchPath;
  }

  @Override
  public WorkloadSettings getWorkloadSettings() {
    return statement.getDatabase().getWorkloadSettings();
  }

  @Override
  public User getUser() {
    return statement.getUser();
  }

  @Override
  public String getSetting(String name) {
    return statement.getSettings().getValue(Setting.getByName(name));
  }
}
