package dev.skipline.cluster.broker;

import dev.skipline.cluster.NodeConfig;
import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.load.LoadCoordinator;
import dev.skipline.cluster.routing.RemotePartStorage;
import dev.skipline.cluster.routing.Router;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.access.PartStorage;
import dev.skipline.planner.access.ResultCache;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.planner.database.VirtualTable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The broker role: plans queries, routes them, and coordinates loads. It holds only caches. */
public final class Broker implements Database, AutoCloseable {
  private final RpcClient client;
  private final CatalogClient catalog;
  private final LoadCoordinator loads;
  private final PartStorage storage;
  private final ResultCache resultCache;

  private Broker(NodeConfig config) throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    client = new RpcClient(config.secret());
    catalog = new CatalogClient(client, config);
    Router router = new Router(client);
    catalog.addStateListener(router::updateState);
    storage = new RemotePartStorage(router, heapBytes / 4);
    resultCache = new ResultCache(heapBytes / 6);
    loads =
        new LoadCoordinator(
            catalog, client, config.address().host(), config.dataDirectory().resolve("temporary"));
  }

  /** Returns at once; statements fail until the catalog is reachable. */
  public static Broker start(NodeConfig config) throws IOException {
    return new Broker(config);
  }

  public List<VirtualTable> getSystemTables() {
    return new SystemTables(catalog).listTables();
  }

  @Override
  public Snapshot openSnapshot(QueryContext context) {
    return new BrokerSnapshot(catalog.readState(), storage, resultCache);
  }

  @Override
  public void changeSchema(SchemaChange change, QueryContext context) {
    catalog.changeSchema(change);
    if (change instanceof SchemaChange.CreateProjection creation) {
      loads.awaitProjection(creation.tableId(), creation.projection().name(), context);
    }
  }

  @Override
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, @Nullable String replacedLoadId) {
    return loads.beginLoad(table, loadId, replacedLoadId);
  }

  @Override
  public void removeLoad(TableSchema table, String loadId, QueryContext context) {
    loads.removeLoad(table, loadId, context);
  }

  @Override
  public void close() {
    catalog.close();
    client.close();
  }
}
