package dev.skipline.backup.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.StoreLocation;
import dev.skipline.backup.store.StoreSource;
import dev.skipline.backup.transfer.BackupProtocol.Piece;
import dev.skipline.backup.transfer.BackupProtocol.ProbeRequest;
import dev.skipline.backup.transfer.BackupProtocol.ProbeResult;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.store.BackgroundReader;
import dev.skipline.worker.store.FileService;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Serves {@link BackupProtocol} on a storage node. */
public final class BackupService {
  /** How long a node remembers credentials. A store holds no resource that needs closing. */
  private static final Duration STORE_IDLE_TIMEOUT = Duration.ofMinutes(1);

  private BackupService() {}

  public static void registerHandlers(
      RpcServer server, RpcClient client, FileStore files, FileService fileService) {
    LoadingCache<StoreLocation, ObjectStore> stores =
        Caffeine.newBuilder()
            .expireAfterAccess(STORE_IDLE_TIMEOUT)
            .scheduler(Scheduler.systemScheduler())
            .build(location -> StoreSource.of(location).openStore());
    server.registerBlocking(
        BackupProtocol.PROBE, request -> probeStore(stores.get(request.location()), request));
    server.registerBlocking(
        BackupProtocol.READ,
        request ->
            new Piece(
                BackgroundReader.readRange(
                    files.checkIdentity(request.id()),
                    request.offset(),
                    BackupProtocol.PIECE_BYTES)));
    server.registerBlocking(
        BackupProtocol.UPLOAD,
        request -> {
          FileTransfers.uploadFile(
              stores.get(request.location()),
              request.key(),
              request.file(),
              offset ->
                  BackgroundReader.readRange(
                      files.checkIdentity(request.file().id()),
                      offset,
                      BackupProtocol.PIECE_BYTES));
          return Empty.INSTANCE;
        });
    server.registerBlocking(
        BackupProtocol.DOWNLOAD,
        request ->
            FileTransfers.downloadFile(
                stores.get(request.location()),
                request.key(),
                request.file(),
                request.targets(),
                request.isBackground(),
                (target, write) ->
                    files.belongsToNode(target.id())
                        ? writeLocally(fileService, write)
                        : FileTransfers.sendPiece(client, target, write)));
  }

  /** Spares the node's own replica the encryption and the copies of a call. */
  private static CompletableFuture<Empty> writeLocally(
      FileService service, FileProtocol.WriteRequest request) {
    try {
      return CompletableFuture.completedFuture(service.writePiece(request));
    } catch (IOException | RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private static ProbeResult probeStore(ObjectStore store, ProbeRequest request) {
    try {
      store.openObject(request.existingKey()).close();
      if (request.scratchKey() != null) {
        store.writeObject(request.scratchKey(), "probe".getBytes(UTF_8));
        store.deleteObject(request.scratchKey());
      }
      return new ProbeResult(null);
    } catch (IOException failure) {
      return new ProbeResult(failure.toString());
    }
  }
}
