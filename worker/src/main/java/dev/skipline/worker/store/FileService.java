package dev.skipline.worker.store;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.FileProtocol.CheckRequest;
import dev.skipline.catalog.files.FileProtocol.CheckResult;
import dev.skipline.catalog.files.FileProtocol.CopyRequest;
import dev.skipline.catalog.files.FileProtocol.WriteRequest;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.io.WriteGate;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Serves a node's {@link FileStore} to {@link FileClient}s. */
public final class FileService {
  private static final Duration UPLOAD_IDLE_TIMEOUT = Duration.ofMinutes(2);

  private final FileStore store;
  private final Scrubber scrubber;

  /** The temporary files of uploads in progress; those of dead senders expire. */
  private final Cache<UUID, Path> uploads;

  private FileService(FileStore store, Scrubber scrubber) {
    this.store = store;
    this.scrubber = scrubber;
    WriteGate writeGate = store.getDrive().getWriteGate();
    uploads =
        Caffeine.newBuilder()
            .expireAfterAccess(UPLOAD_IDLE_TIMEOUT)
            .scheduler(Scheduler.systemScheduler())
            .<UUID, Path>removalListener(
                (_, path, _) -> writeGate.runIfOpen(requireNonNull(path).toFile()::delete))
            .build();
  }

  public static FileService registerHandlers(
      RpcServer server, FileStore store, Scrubber scrubber, FileClient client) {
    FileService service = new FileService(store, scrubber);
    server.registerBlocking(FileProtocol.WRITE, service::writePiece);
    server.register(FileProtocol.PING_DRIVE, _ -> service.answerPing());
    server.registerBlocking(FileProtocol.CHECK, service::checkFiles);
    server.registerBlocking(FileProtocol.COPY, request -> service.copyFile(request, client));
    server.registerBlocking(
        FileProtocol.SUSPECT,
        id -> {
          scrubber.suspectFile(id);
          return Empty.INSTANCE;
        });
    return service;
  }

  private CompletableFuture<Empty> answerPing() {
    return store.getDrive().checkStall()
        ? CompletableFuture.failedFuture(new SqlException(SqlState.IO_ERROR, "the disk hangs"))
        : CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  /** Serves {@link FileProtocol#WRITE}, also for a sender in this process. */
  public Empty writePiece(WriteRequest request) throws IOException {
    store.checkNodeId(request.nodeId());
    try (var _ = store.getDrive().getWriteGate().acquirePermit()) {
      appendToUpload(request);
    }
    return Empty.INSTANCE;
  }

  private void appendToUpload(WriteRequest request) throws IOException {
    LocalFile file = request.file();
    Path path =
        uploads.get(
            request.uploadId(), id -> store.getTemporaryDirectory().resolve("upload-" + id));
    boolean morePiecesExpected = false;
    try {
      store.checkSpace(file.byteCount() - request.offset());
      try (RandomAccessFile output = new RandomAccessFile(path.toFile(), "rw")) {
        output.seek(request.offset());
        output.write(request.content());
        if (request.isBackground()) {
          // Left to the kernel, the pieces would reach the disk in one burst ahead of all reads.
          try (var _ =
              DiskScheduler.SHARED
                  .getMaintenanceAccount()
                  .acquireWritePermit(request.content().length)) {
            output.getChannel().force(false);
          }
        }
      }
      morePiecesExpected = request.offset() + request.content().length < file.byteCount();
      if (!morePiecesExpected) {
        if (!FileVerifier.isIntact(path, file, _ -> {})) {
          throw SqlException.of(
              SqlState.DATA_CORRUPTED, "uploaded file %s does not match its checksum", file.id());
        }
        store.publishFile(path, file);
        store.getDrive().recordDurableWrite();
      }
    } finally {
      if (!morePiecesExpected) {
        uploads.invalidate(request.uploadId());
      }
    }
  }

  private CheckResult checkFiles(CheckRequest request) {
    store.checkNodeId(request.nodeId());
    int driveChangeCount = store.getDrive().getChangeCount();
    List<LocalFile> copies =
        request.files().stream()
            .filter(id ->
                !request.verifiedFiles().contains(id)
                    || store.verifyFile(id, _ -> {}, DiskScheduler.SHARED.getMaintenanceAccount()))
            .map(store::findUndamagedFile)
            .filter(Objects::nonNull)
            .toList();
    return new CheckResult(
        copies,
        copies.size() < request.files().size()
            && !store.getDrive().isInServiceSince(driveChangeCount));
  }

  private Empty copyFile(CopyRequest request, FileClient client) {
    LocalFile file = store.getFile(request.id());
    try {
      client.uploadInBackground(
          request.target(), file, store.checkIdentity(file.id()), request.bytesPerSecond());
      return Empty.INSTANCE;
    } catch (IOException | SqlException cause) {
      SqlException failure = SqlException.from(cause);
      if (failure.getState() == SqlState.DATA_CORRUPTED
          || failure.getState() == SqlState.IO_ERROR) {
        scrubber.suspectFile(file.id());
      }
      throw failure;
    }
  }
}
