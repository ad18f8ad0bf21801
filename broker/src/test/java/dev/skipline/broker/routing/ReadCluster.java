package dev.skipline.broker.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.scan.RemotePartStorage;
import dev.skipline.broker.stage.GroupExchange;
import dev.skipline.broker.table.TableReader;
import dev.skipline.broker.topgroups.TopGroupsHistory;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.PausableProxy;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.rpc.TestServers;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.segment.SegmentWriter;
import dev.skipline.worker.read.ReadService;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The read services of several storage nodes, and a broker's router, in this JVM. Each segment of
 * its table cycles through the values 0 to {@code valueCount - 1} in column {@link #VALUE}, and is
 * on three nodes.
 */
public final class ReadCluster implements AutoCloseable {
  public static final int SERVER_COUNT = 6;
  public static final Column VALUE = new Column(1, "value", DataType.BIGINT);
  public static final int ROWS_PER_CHUNK = 65_536;
  private static final long NODE_HEAP_BYTES = 1L << 30;
  private static final ClusterSecret SECRET = new ClusterSecret("0123456789abcdef0123456789abcdef");

  public final List<FileStore> stores = new ArrayList<>();
  public final List<Part> parts = new ArrayList<>();
  public final RemotePartStorage storage;
  private final Multiset<Integer> scansByNodeId = ConcurrentHashMultiset.create();
  public final RpcClient client = new RpcClient(SECRET);
  public final Router router;
  private final List<StorageNodeInfo> nodes = new ArrayList<>();
  private final List<Column> columns;
  private int valueCount;
  private final List<RpcServer> servers = new ArrayList<>();
  private final List<PausableProxy> proxies = new ArrayList<>();
  private final List<Runnable> closers = new ArrayList<>();

  public ReadCluster(Path directory, int partCount, int rowsPerPart, Duration heldResultTimeout)
      throws IOException {
    this(directory, partCount, 1, rowsPerPart, rowsPerPart, heldResultTimeout);
  }

  public ReadCluster(
      Path directory,
      int partCount,
      int segmentsPerPart,
      int rowsPerSegment,
      int valueCount,
      Duration heldResultTimeout)
      throws IOException {
    this(
        directory,
        SERVER_COUNT,
        Set.of(),
        List.of(VALUE),
        partCount,
        segmentsPerPart,
        _ -> generateCycle(rowsPerSegment, valueCount),
        heldResultTimeout);
    this.valueCount = valueCount;
  }

  /**
   * Creates a table with other rows; all segments of a part have the same chunks. The {@code
   * isolatedNodeIds} answer calls, but their own calls fail.
   */
  public ReadCluster(
      Path directory,
      int serverCount,
      Set<Integer> isolatedNodeIds,
      List<Column> columns,
      int partCount,
      int segmentsPerPart,
      IntFunction<List<Batch>> chunksByPart,
      Duration heldResultTimeout)
      throws IOException {
    this.columns = columns;
    router = new Router(client, new SpillSpace(directory.resolve("broker"), 1L << 30));
    for (int nodeId = 0; nodeId < serverCount; nodeId++) {
      int scanningNodeId = nodeId;
      FileStore store = new FileStore(directory.resolve("storage-" + nodeId));
      RpcServer server = TestServers.createServer(SECRET, NODE_HEAP_BYTES);
      Scrubber scrubber = new Scrubber(store);
      ReadService reads =
          new ReadService(
              server,
              isolatedNodeIds.contains(nodeId) ? createRefusedClient() : client,
              store,
              scrubber,
              new SpillSpace(store.getTemporaryDirectory(), 1L << 30),
              heldResultTimeout,
              _ -> scansByNodeId.add(scanningNodeId));
      stores.add(store);
      servers.add(server);
      PausableProxy proxy = new PausableProxy(server.listen("localhost", 0));
      proxies.add(proxy);
      closers.addAll(List.of(proxy::close, server::close, reads::close, scrubber::close));
      nodes.add(new StorageNodeInfo(nodeId, proxy.getAddress(), "zone", NodeHealth.UP, false));
    }
    router.updateNodes(nodes);
    storage = new RemotePartStorage(router, new GroupExchange(router), 1 << 20);

    for (int index = 0; index < partCount; index++) {
      List<Batch> chunks = chunksByPart.apply(index);
      Path segment = directory.resolve("segment-" + index);
      SegmentSummary summary = SegmentWriter.writeSegment(segment, columns, chunks);
      List<StoredFile> segments = new ArrayList<>();
      for (int fileIndex = 1; fileIndex <= segmentsPerPart; fileIndex++) {
        segments.add(storeFile(new FileId(index, fileIndex), Files.readAllBytes(segment)));
      }
      parts.add(
          new Part(
              Projection.BASE_ID,
              Part.NO_DAY,
              0,
              0,
              segmentsPerPart * chunks.stream().mapToLong(Batch::rowCount).sum(),
              segmentsPerPart * chunks.size(),
              List.of((long) index),
              storeFile(
                  new FileId(index, 0),
                  Manifest.build(Collections.nCopies(segmentsPerPart, summary))),
              segments));
    }
  }

  private RpcClient createRefusedClient() {
    RpcClient refused = new RpcClient(new ClusterSecret("the secret of some other cluster"));
    closers.add(refused::close);
    return refused;
  }

  public static List<Batch> generateCycle(int rowCount, int valueCount) {
    List<Batch> chunks = new ArrayList<>();
    for (int start = 0; start < rowCount; start += ROWS_PER_CHUNK) {
      long[] values =
          LongStream.range(start, Math.min(rowCount, start + ROWS_PER_CHUNK))
              .map(row -> row % valueCount)
              .toArray();
      chunks.add(new Batch(values.length, List.of(LongVector.of(values))));
    }
    return chunks;
  }

  private StoredFile storeFile(FileId id, byte[] content) throws IOException {
    LocalFile file = LocalFile.of(id, content);
    List<Integer> replicas =
        IntStream.range(0, 3)
            .mapToObj(offset ->
                Math.floorMod(id.writeId() + Math.max(0, id.index() - 1) + offset, stores.size()))
            .toList();
    for (int nodeId : replicas) {
      FileStore store = stores.get(nodeId);
      store.publishFile(
          Files.write(store.getTemporaryDirectory().resolve("upload"), content), file);
    }
    return new StoredFile(id, file.byteCount(), file.checksum(), replicas);
  }

  /** Leaves the router no choice, so that consecutive segments go to consecutive nodes. */
  public void keepFirstReplicas() {
    parts.replaceAll(
        part -> part.mapFiles(file -> file.withReplicas(file.replicas().subList(0, 1))));
  }

  public static QueryContext createContext() {
    return new QueryContext(true, true, new MemoryBudget("query", 1L << 30, null));
  }

  /** Returns {@code SELECT value, count(*) GROUP BY value}. */
  public static ScanOutput.Groups countByValue() {
    return new ScanOutput.Groups(
        List.of(VALUE.toReference()),
        List.of(
            new AggregateCall(
                AggregateFunction.COUNT, List.of(), false, Expression.TRUE, DataType.BIGINT)));
  }

  /** Returns the segment scans that all nodes have started. */
  public int getScanCount() {
    return scansByNodeId.size();
  }

  /** Returns the memory that requests and held results take on all nodes. */
  public long sumTaskMemoryBytes() {
    return servers.stream().mapToLong(RpcServer::getTaskMemoryBytes).sum();
  }

  /** Returns the nodes that have scanned, the busiest first. */
  public List<Integer> listNodeIdsByScanCount() {
    return scansByNodeId.elementSet().stream()
        .sorted(Comparator.<Integer>comparingInt(scansByNodeId::count).reversed())
        .toList();
  }

  public Table getTable() {
    return new Table(
        new TableSchema(1, "numbers", 1, columns, null, List.of(), List.of(), 0),
        Map.of(Projection.BASE_ID, PartSet.EMPTY.replaceParts(List.of(), parts)));
  }

  /** Scans with a result group per part, and with row counts so high that every node gets work. */
  public ScanStream scanAllParts(ScanOutput output, QueryContext context) {
    // So many rows for each core make the router spread the tasks evenly.
    long rowCount = (1L << 25) * Runtime.getRuntime().availableProcessors();
    List<ScanTask> tasks = new ArrayList<>();
    for (Part part : parts) {
      int[] chunks = IntStream.range(0, part.chunkCount() / part.segments().size()).toArray();
      for (int segment = 0; segment < part.segments().size(); segment++) {
        tasks.add(
            new ScanTask(1, part, segment, chunks, Filter.ALL, rowCount, parts.indexOf(part)));
      }
    }
    return storage.startScan(tasks, output, context);
  }

  /**
   * Returns the first {@code groupLimit} groups of {@link #countByValue}, as a broker reads them.
   */
  public List<Batch> runQuery(
      PartStorage partStorage, ResultCache cache, long groupLimit, QueryContext context) {
    TableQuery query =
        new TableQuery(
            getTable(),
            Expression.TRUE,
            countByValue(),
            new GroupSelection(List.of(), List.of(new SortKey(0, false, false)), groupLimit));
    return runQuery(query, partStorage, cache, context);
  }

  public static List<Batch> runQuery(
      TableQuery query, PartStorage partStorage, ResultCache cache, QueryContext context) {
    List<Batch> batches = new ArrayList<>();
    try (BatchCursor cursor =
        new TableReader(query, partStorage, cache, new TopGroupsHistory(), context)
            .executeQuery()) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        batches.add(batch);
      }
    }
    return batches;
  }

  /** Routes the node's requests to a socket that never answers, until the result is closed. */
  public AutoCloseable silenceNode(int nodeId) throws IOException {
    ServerSocket socket = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    List<StorageNodeInfo> changed = new ArrayList<>(nodes);
    changed.set(
        nodeId,
        new StorageNodeInfo(
            nodeId,
            new NodeAddress("localhost", socket.getLocalPort()),
            "zone",
            NodeHealth.UP,
            false));
    router.updateNodes(changed);
    return () -> {
      router.updateNodes(nodes);
      socket.close();
    };
  }

  /** Asserts that {@code batches} are the final result of {@link #countByValue}. */
  public void assertCountsByValue(List<Batch> batches) {
    long expectedCount = parts.size() * parts.getFirst().rowCount() / valueCount;
    assertThat(streamColumn(batches, 0).sorted().toArray())
        .isEqualTo(LongStream.range(0, valueCount).toArray());
    assertThat(streamColumn(batches, 1).filter(count -> count != expectedCount).count()).isZero();
  }

  public static LongStream streamColumn(List<Batch> batches, int column) {
    return batches.stream()
        .flatMapToLong(batch ->
            Arrays.stream(((LongVector) batch.getColumn(column)).values(), 0, batch.rowCount()));
  }

  /** Closes the node's sockets, as the kernel does for a killed process. */
  public void disconnectNode(int nodeId) {
    proxies.get(nodeId).close();
    servers.get(nodeId).close();
  }

  /** Leaves the node's sockets open and silent, as those of a stopped process are. */
  public void pauseNode(int nodeId) {
    proxies.get(nodeId).pauseTraffic();
  }

  /** Keeps the broker's open connection to the node, which its peers have not opened yet. */
  public void refuseConnections(int nodeId) {
    proxies.get(nodeId).refuseConnections();
  }

  public void resumeNode(int nodeId) {
    proxies.get(nodeId).resumeTraffic();
  }

  /** Closes the node's connections; it accepts new ones. */
  public void resetConnections(int nodeId) {
    proxies.get(nodeId).resetConnections();
  }

  @Override
  public void close() {
    closers.forEach(Runnable::run);
    client.close();
  }
}
