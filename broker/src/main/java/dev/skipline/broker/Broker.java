package dev.skipline.broker;

import dev.skipline.broker.cache.PlanCosts;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.scan.RemotePartStorage;
import dev.skipline.broker.session.BrokerPeers;
import dev.skipline.broker.stage.GroupExchange;
import dev.skipline.broker.topgroups.TopGroupsHistory;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.ingest.coordinator.LoadCoordinator;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The broker role: plans queries, routes them, and coordinates loads. It holds only caches. */
public final class Broker implements Database, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Broker.class);

  private final NodeConfig config;
  private final RpcServer server;
  private final BrokerPeers peers;
  private final RpcClient client;
  private final CatalogClient catalog;
  private final LoadCoordinator loads;
  private final RemotePartStorage storage;
  private final ResultCache resultCache;
  private final TopGroupsHistory topGroupsHistory = new TopGroupsHistory();
  private final PlanCosts planCosts = new PlanCosts();

  private Broker(NodeConfig config, SpillSpace spillSpace) throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    client = new RpcClient(config.secret());
    catalog = new CatalogClient(client, config);
    client.setIncarnationSource(() -> catalog.getCachedState().getIncarnationId());
    this.config = config;
    server = new RpcServer(config.secret());
    server.setIncarnationSource(() -> catalog.getCachedState().getIncarnationId());
    peers = new RemoteBrokers(config.address(), server, client, catalog);
    Router router = new Router(client, spillSpace);
    catalog.addStateListener(router::updateState);
    // Statements may take half of the heap, and the garbage collector needs room beyond the caches.
    storage = new RemotePartStorage(router, new GroupExchange(router), heapBytes / 6);
    resultCache = new ResultCache(heapBytes * 3 / 16);
    loads =
        new LoadCoordinator(
            catalog, client, server, config.address(), config.dataDirectory().resolve("temporary"));
  }

  /** Returns at once; statements fail until the catalog is reachable. */
  public static Broker start(NodeConfig config, SpillSpace spillSpace) throws IOException {
    return new Broker(config, spillSpace);
  }

  public BrokerPeers getPeers() {
    return peers;
  }

  /** Begins to answer other brokers. A broker that cannot do so still serves its clients. */
  public void listenForPeers() {
    try {
      server.listen(config.bindHost(), config.bindPort());
    } catch (SqlException failure) {
      LOGGER.warn(
          "Other brokers cannot list or cancel this broker's sessions; give it a free --port: {}",
          failure.getMessage());
    }
  }

  @Override
  public WorkloadSettings getWorkloadSettings() {
    return catalog.getCachedState().workloads();
  }

  @Override
  public Map<String, User> getCachedUsers() {
    return catalog.getCachedState().users();
  }

  public List<VirtualTable> getSystemTables() {
    return new SystemTables(catalog, new FileClient(client)).listTables();
  }

  @Override
  public Snapshot openSnapshot(QueryContext context) {
    CatalogLease lease = Cancellation.awaitBlockingRead(catalog::readState, CatalogLease::close);
    return new BrokerSnapshot(lease, storage, resultCache, planCosts, topGroupsHistory);
  }

  @Override
  public void changeSchema(SchemaChange change, QueryContext context) {
    context.checkCancellation();
    catalog.changeSchema(change, context.listAuthorizations());
    if (change instanceof SchemaChange.CreateProjection creation) {
      loads.awaitProjection(creation.tableId(), creation.projection().name(), context);
    }
  }

  @Override
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, List<String> replacedLoadIds) {
    return loads.beginLoad(table, loadId, replacedLoadIds);
  }

  @Override
  public Consumer<QueryContext> prepareLoadRemoval(TableSchema table, String loadId) {
    return loads.prepareLoadRemoval(table, loadId);
  }

  @Override
  public boolean awaitRelation(String name, QueryContext context) {
    return loads.awaitRelation(name, context);
  }

  @Override
  public void discardLostFiles(TableSchema table, QueryContext context) {
    loads.discardLostFiles(table, context);
  }

  @Override
  public void restoreRemoval(long removalId, QueryContext context) {
    loads.restoreRemoval(removalId, context);
  }

  @Override
  public void close() {
    server.close();
    catalog.close();
    client.close();
  }
}
