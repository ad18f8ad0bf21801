package dev.skipline.broker;

import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.cache.PlanCosts;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.scan.RemotePartStorage;
import dev.skipline.broker.session.BrokerPeers;
import dev.skipline.broker.session.SessionManager;
import dev.skipline.broker.stage.GroupExchange;
import dev.skipline.broker.table.SuspendedProjections;
import dev.skipline.broker.topgroups.TopGroupsHistory;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.SessionCatalog;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.ingest.coordinator.LoadCoordinator;
import dev.skipline.ingest.learning.WorkloadReporter;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
  private final WorkloadReporter workload;
  private final ErasureFollower erasures;
  private final SuspendedProjections suspensions = new SuspendedProjections();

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
    catalog.addStateListener(state -> resultCache.setFeatureLevel(state.featureLevel()));
    workload = new WorkloadReporter(catalog);
    erasures = new ErasureFollower(catalog, config);
    loads =
        new LoadCoordinator(
            catalog, client, server, config.address(), config.dataDirectory().resolve("temporary"));
  }

  /** Returns at once; statements fail until the catalog is reachable. */
  public static Broker start(NodeConfig config, SpillSpace spillSpace) throws IOException {
    return new Broker(config, spillSpace);
  }

  /** Begins to clear the caches and redact the statements of {@code sessions} for each erasure. */
  public void followErasures(SessionManager sessions) {
    erasures.start(sessions);
  }

  Admission getAdmission() {
    return storage.getRouter().getAdmission();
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
    return Stream.of(
            new SystemTables(catalog, new FileClient(client)).listTables(),
            new LearningTables(catalog).listTables())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public Snapshot openSnapshot(QueryContext context) {
    return createSnapshot(catalog.readStateUnlessCanceled());
  }

  Snapshot createSnapshot(CatalogLease lease) {
    return new BrokerSnapshot(
        lease, storage, resultCache, planCosts, topGroupsHistory, workload.getLog(), suspensions);
  }

  @Override
  public void changeSchema(SchemaChange change, QueryContext context) {
    openSession(_ -> {}, context.getMemory()).changeSchema(change, context);
  }

  @Override
  public SessionDatabase openSession(Consumer<SqlException> terminateSession, MemoryBudget memory) {
    SessionCatalog view = new SessionCatalog(catalog, terminateSession, memory);
    return new BrokerSession(this, view, loads.withCatalog(view));
  }

  @Override
  public void close() {
    server.close();
    workload.close();
    erasures.close();
    catalog.close();
    client.close();
  }
}
