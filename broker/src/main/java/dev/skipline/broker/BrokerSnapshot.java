package dev.skipline.broker;

import dev.skipline.broker.cache.JoinInputs;
import dev.skipline.broker.cache.PlanCosts;
import dev.skipline.broker.cache.PlanResults;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.scan.RemotePartStorage;
import dev.skipline.broker.stage.StageBuilder;
import dev.skipline.broker.table.LearningReader;
import dev.skipline.broker.table.SuspendedProjections;
import dev.skipline.broker.table.SynopsisStatistics;
import dev.skipline.broker.table.TableReader;
import dev.skipline.broker.topgroups.TopGroupsHistory;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.core.join.LookupTable;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.User;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.planner.database.BrokerPlans;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.database.TableStatistics;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A leased catalog state, and the means to query its tables. */
record BrokerSnapshot(
    CatalogLease lease,
    RemotePartStorage storage,
    ResultCache cache,
    PlanCosts planCosts,
    TopGroupsHistory history,
    WorkloadLog workload,
    SuspendedProjections suspensions)
    implements Snapshot {
  @Override
  public long getLoadVersion() {
    return lease.getState().loadVersion();
  }

  @Override
  public Map<String, Table> getTables() {
    return lease.getState().tables();
  }

  @Override
  public Namespace getNamespace() {
    return lease.getState().namespace();
  }

  @Override
  public int getFeatureLevel() {
    return lease.getState().featureLevel();
  }

  @Override
  public Map<String, User> getUsers() {
    return lease.getState().users();
  }

  @Override
  public BatchCursor executeQuery(TableQuery query, QueryContext context) {
    return createReader(query, context).executeQuery();
  }

  private LearningReader createReader(TableQuery query, QueryContext context) {
    LearningReader reader =
        new LearningReader(
            query,
            (planned, observer) ->
                new TableReader(planned, storage, cache, history, context, observer),
            suspensions,
            context);
    if (lease.getState().isLearning()) {
      reader.setLog(workload, lease.getState().learning());
    }
    return reader;
  }

  @Override
  public boolean runsFragments() {
    return true;
  }

  @Override
  public BatchCursor executeGather(
      FragmentedPlan.Gather gather, BrokerPlans plans, QueryContext context) {
    return new StageBuilder(
            storage.getRouter(), context, plans, query -> createReader(query, context))
        .openGather(gather);
  }

  @Override
  public @Nullable Batch readJoinInput(
      TableQuery query, QueryContext context, Supplier<@Nullable Batch> reader) {
    return new JoinInputs(cache).readThrough(query, context, reader);
  }

  @Override
  public @Nullable LookupTable readLookupTable(
      TableQuery query,
      int keyIndex,
      QueryContext context,
      Supplier<@Nullable LookupTable> builder) {
    return new JoinInputs(cache).readLookupTable(query, keyIndex, context, builder);
  }

  @Override
  public BatchCursor readPlanResult(
      Plan plan,
      boolean usesExchange,
      Function<String, Table> tables,
      QueryContext context,
      Supplier<BatchCursor> source) {
    return new PlanResults(tables, storage, cache, planCosts, context)
        .readThrough(plan, usesExchange, source);
  }

  @Override
  public List<String> explainQuery(TableQuery query, QueryContext context) {
    return createReader(query, context).explainQuery();
  }

  @Override
  public TableStatistics getStatistics(QueryContext context) {
    return new SynopsisStatistics(storage, new JoinInputs(cache), context);
  }

  @Override
  public void close() {
    lease.close();
  }
}
