package dev.skipline.cluster.store;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcMethod;
import dev.skipline.cluster.rpc.RpcServer;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/** Serves a node's {@link FileStore} to {@link FileClient}s. */
public final class FileService {
  /** One piece of an upload. Pieces are sent in order, and the last one publishes the file. */
  record WriteRequest(UUID uploadId, LocalFile file, long offset, byte[] content) {}

  public record CopyRequest(FileId id, NodeAddress target, long bytesPerSecond) {}

  static final RpcMethod<WriteRequest, Empty> WRITE =
      new RpcMethod<>("file.write", WriteRequest.class, Empty.class).asTransfer();

  public static final RpcMethod<CopyRequest, Empty> COPY =
      new RpcMethod<>("file.copy", CopyRequest.class, Empty.class);

  static final RpcMethod<FileId, Empty> SUSPECT =
      new RpcMethod<>("file.suspect", FileId.class, Empty.class);

  private static final Duration UPLOAD_IDLE_TIMEOUT = Duration.ofMinutes(2);

  private final FileStore store;
  private final Scrubber scrubber;

  /** The temporary files of uploads in progress; those of dead senders expire. */
  private final Cache<UUID, Path> uploads =
      Caffeine.newBuilder()
          .expireAfterAccess(UPLOAD_IDLE_TIMEOUT)
          .scheduler(Scheduler.systemScheduler())
          .<UUID, Path>removalListener((_, path, _) -> requireNonNull(path).toFile().delete())
          .build();

  private FileService(FileStore store, Scrubber scrubber) {
    this.store = store;
    this.scrubber = scrubber;
  }

  public static void registerHandlers(
      RpcServer server, FileStore store, Scrubber scrubber, FileClient client) {
    FileService service = new FileService(store, scrubber);
    server.registerBlocking(WRITE, service::writePiece);

    server.registerBlocking(COPY, request -> service.copyFile(request, client));
    server.registerBlocking(
        SUSPECT,
        id -> {
          scrubber.suspectFile(id);
          return Empty.INSTANCE;
        });
  }

  private Empty writePiece(WriteRequest request) throws IOException {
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
      }
      morePiecesExpected = request.offset() + request.content().length < file.byteCount();
      if (!morePiecesExpected) {
        if (FileStore.computeChecksum(path, _ -> {}) != file.checksum()) {
          throw SqlException.of(
              SqlState.DATA_CORRUPTED, "uploaded file %s does not match its checksum", file.id());
        }
        store.publishFile(path, file);
      }
      return Empty.INSTANCE;
    } finally {
      if (!morePiecesExpected) {
        uploads.invalidate(request.uploadId());
      }
    }
  }

  /** Reads up to {@code length} bytes; fewer at the end of the file. */
  public static byte[] readRange(RandomAccessFile input, long offset, int length)
      throws IOException {
    byte[] content = new byte[Math.clamp(input.length() - offset, 0, length)];
    input.seek(offset);
    input.readFully(content);
    return content;
  }

  private Empty copyFile(CopyRequest request, FileClient client) {
    LocalFile file = store.getFile(request.id());
    try {
      client.uploadFile(request.target(), file, store.getPath(file), request.bytesPerSecond());
      return Empty.INSTANCE;
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.DATA_CORRUPTED
          || failure.getState() == SqlState.IO_ERROR) {
        scrubber.suspectFile(file.id());
      }
      throw failure;
    }
  }
}
