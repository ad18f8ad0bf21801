package dev.skipline.cluster.node;

import dev.skipline.cluster.NodeConfig;
import dev.skipline.cluster.maintenance.StorageMembership;
import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.read.ReadService;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.rpc.RpcServer;
import dev.skipline.cluster.store.FileClient;
import dev.skipline.cluster.store.FileService;
import dev.skipline.cluster.store.FileStore;
import dev.skipline.cluster.store.Scrubber;
import dev.skipline.cluster.write.LoadWorker;
import java.io.IOException;

/** The storage role: holds segments, scans them, and builds segments for loads. */
public final class StorageNode implements AutoCloseable {
  private final RpcClient client;
  private final RpcServer server;
  private final Scrubber scrubber;
  private final ReadService reads;
  private final LoadWorker loadWorker;
  private final StorageMembership membership;

  private StorageNode(NodeConfig config) throws IOException {
    client = new RpcClient(config.secret());
    server = new RpcServer(config.secret());
    FileStore store = new FileStore(config.dataDirectory());
    scrubber = new Scrubber(store);
    FileService.registerHandlers(server, store, scrubber, new FileClient(client));

    loadWorker = new LoadWorker(config.address(), store, client, server);
    membership = new StorageMembership(config, server, client, store);
    reads =
        new ReadService(
            server,
            client,
            store,
            scrubber,
            ReadProtocol.HELD_RESULT_TIMEOUT,
            scan -> membership.recordScan(scan.segment(), scan.chunks().length));
  }

  /** Returns once the node is registered, waiting for as long as the catalog is unavailable. */
  public static StorageNode start(NodeConfig config) throws IOException {
    StorageNode node = new StorageNode(config);
    node.server.listen(config.bindHost(), config.bindPort());
    node.membership.joinCluster();
    return node;
  }

  @Override
  public void close() {
    loadWorker.close();
    membership.close();
    server.close();

    reads.close();
    scrubber.close();
    client.close();
  }
}
