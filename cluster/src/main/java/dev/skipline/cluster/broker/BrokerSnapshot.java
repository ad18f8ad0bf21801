package dev.skipline.cluster.broker;

import dev.skipline.cluster.catalog.CatalogLease;
import dev.skipline.core.schema.User;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.access.PartStorage;
import dev.skipline.planner.access.ResultCache;
import dev.skipline.planner.access.TableReader;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;

/** A leased catalog state, and the means to query its tables. */
record BrokerSnapshot(CatalogLease lease, PartStorage storage, ResultCache cache)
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
  public Map<String, User> getUsers() {
    return lease.getState().users();
  }

  @Override
  public BatchCursor executeQuery(TableQuery query, QueryContext context) {
    return new TableReader(query, storage, cache, context).executeQuery();
  }

  @Override
  public List<String> explainQuery(TableQuery query, QueryContext context) {
    return new TableReader(query, storage, cache, context).explainQuery();
  }

  @Override
  public void close() {
    lease.close();
  }
}
