package dev.skipline.server.node;

import dev.skipline.backup.transfer.BackupService;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.ingest.worker.LoadWorker;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.membership.StorageMembership;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadService;
import dev.skipline.worker.read.ScanWarmUp;
import dev.skipline.worker.store.FileService;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.io.IOException;
import java.time.Duration;

/** The storage role: holds segments, scans them, and builds segments for loads. */
public final class StorageNode implements AutoCloseable {
  private final RpcClient client;
  private final RpcServer server;
  private final Scrubber scrubber;
  private final FileStore store;
  private final ScanWarmUp warmUp;
  private final ReadService reads;
  private final LoadWorker loadWorker;
  private final StorageMembership membership;

  private StorageNode(NodeConfig config, SpillSpace spillSpace, Duration warmUpLimit)
      throws IOException {
    client = new RpcClient(config.secret());
    server = new RpcServer(config.secret());
    store = new FileStore(config.dataDirectory());
    store.getDrive().startProbes();
    warmUp = new ScanWarmUp(config.dataDirectory(), warmUpLimit);
    scrubber = new Scrubber(store);
    FileService fileService =
        FileService.registerHandlers(server, store, scrubber, new FileClient(client));

    loadWorker = new LoadWorker(config.address(), store, client, server);
    PartFiles.registerHandlers(server, store);
    BackupService.registerHandlers(server, client, store, fileService);
    membership = new StorageMembership(config, server, client, store);
    reads =
        new ReadService(
            server,
            client,
            store,
            scrubber,
            spillSpace,
            ReadProtocol.HELD_RESULT_TIMEOUT,
            warmUp,
            scan -> membership.recordScan(scan.segment(), scan.chunks().length));
  }

  /** Returns once the node is registered, waiting for as long as the catalog is unavailable. */
  public static StorageNode start(NodeConfig config, SpillSpace spillSpace, Duration warmUpLimit)
      throws IOException {
    StorageNode node = new StorageNode(config, spillSpace, warmUpLimit);
    node.server.listen(config.bindHost(), config.bindPort());
    node.membership.joinCluster();
    return node;
  }

  /** Replays recent scans, while the node already serves the few requests that brokers send it. */
  public void warmUp(NodeConfig config) {
    warmUp.replayScans(client, config.address(), store);
  }

  FileStore getStore() {
    return store;
  }

  /** Throws if the node was removed, its drive hangs or has failed, or its identity is refused. */
  public void checkReady() {
    store.getDrive().checkReady();
    membership.checkReady();
  }

  @Override
  public void close() {
    loadWorker.drainWrites();
    membership.close();
    server.close();
    loadWorker.close();

    reads.close();
    warmUp.close();
    scrubber.close();
    store.getDrive().close();
    client.close();
  }
}
