package dev.skipline.cluster.write;

import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.store.LocalFile;
import dev.skipline.cluster.write.WriteProtocol.NodeFailure;
import dev.skipline.core.error.SqlException;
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
      RpcClient client, Collection<NodeAddress> relays, BiConsumer<NodeAddress, LocalFile> upload) {
    return (node, file) ->
        client
            .getRelayRouter()
            .retryOnRoutes(
                node.address(),
                relays,
                1,
                () -> {
                  upload.accept(node.address(), file);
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
