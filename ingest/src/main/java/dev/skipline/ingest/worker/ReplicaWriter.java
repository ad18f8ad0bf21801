package dev.skipline.ingest.worker;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.ingest.worker.WriteProtocol.NodeFailure;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/** Stores files on their replicas in parallel. */
final class ReplicaWriter {
  /** Blocks until {@code node} has fsynced the file. */
  interface Transfer {
    void storeFile(StorageNodeInfo node, LocalFile file) throws IOException;
  }

  private ReplicaWriter() {}

  /** Returns a transfer that is repeated once, if a node answers directly or through a relay. */
  static Transfer retryOnRoutes(
      RpcClient client,
      Collection<NodeAddress> relays,
      BiConsumer<StorageNodeInfo, LocalFile> upload) {
    return (node, file) ->
        client
            .getRelayRouter()
            .retryOnRoutes(
                node.address(),
                relays,
                1,
                () -> {
                  upload.accept(node, file);
                  return Empty.INSTANCE;
                });
  }

  /** Waits for every transfer, and returns the failures. */
  static List<NodeFailure> storeFiles(
      List<LocalFile> files, List<StorageNodeInfo> nodes, Transfer transfer) {
    List<NodeFailure> failures = new CopyOnWriteArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (LocalFile file : files) {
        for (StorageNodeInfo node : nodes) {
          threads.execute(() -> {
            try {
              transfer.storeFile(node, file);
            } catch (IOException | RuntimeException | Error failure) {
              SqlException error = SqlException.from(failure);
              failures.add(new NodeFailure(node.id(), error.getState(), error.getMessage()));
            }
          });
        }
      }
    }
    return failures;
  }
}
