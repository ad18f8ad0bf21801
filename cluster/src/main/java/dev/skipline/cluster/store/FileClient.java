package dev.skipline.cluster.store;

import com.google.common.util.concurrent.RateLimiter;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Transfers files to and from storage nodes. Uploads are idempotent and replace a damaged copy. */
public final class FileClient {
  private static final int PIECE_BYTES = 1 << 20;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private interface PieceSource {
    byte[] readPiece(long offset, int length) throws IOException;
  }

  private final RpcClient client;

  public FileClient(RpcClient client) {
    this.client = client;
  }

  /** Blocks until {@code target} has verified and fsynced the content of {@code source}. */
  public void uploadFile(NodeAddress target, LocalFile file, Path source) {
    uploadFile(target, file, source, Long.MAX_VALUE);
  }

  /** Blocks until {@code target} has verified and fsynced {@code content}. */
  public void uploadFile(NodeAddress target, LocalFile file, byte[] content) {
    uploadPieces(
        target,
        file,
        (offset, length) -> Arrays.copyOfRange(content, (int) offset, (int) offset + length));
  }

  void uploadFile(NodeAddress target, LocalFile file, Path source, long bytesPerSecond) {
    RateLimiter rateLimiter = RateLimiter.create((double) bytesPerSecond);
    uploadPieces(
        target,
        file,
        (offset, length) -> {
          rateLimiter.acquire(Math.max(1, length));
          try (RandomAccessFile input = new RandomAccessFile(source.toFile(), "r")) {
            return FileService.readRange(input, offset, length);
          }
        });
  }

  private void uploadPieces(NodeAddress target, LocalFile file, PieceSource source) {
    UUID uploadId = UUID.randomUUID();
    long offset = 0;
    do {
      int length = (int) Math.min(PIECE_BYTES, file.byteCount() - offset);
      byte[] piece;
      try {
        piece = source.readPiece(offset, length);
      } catch (IOException failure) {
        throw SqlException.from(failure);
      }
      if (piece.length < length) {
        throw SqlException.of(SqlState.DATA_CORRUPTED, "file %s is truncated", file.id());
      }
      client
          .getRelayRouter()
          .callBlocking(
              target,
              FileService.WRITE,
              new FileService.WriteRequest(uploadId, file, offset, piece),
              REQUEST_TIMEOUT);
      offset += length;
    } while (offset < file.byteCount());
  }

  /**
   * Asks {@code node} to verify its copy, without waiting; the periodic scrub covers a lost
   * request.
   */
  public void reportSuspectedFile(NodeAddress node, FileId id) {
    var _ = client.call(node, FileService.SUSPECT, id, REQUEST_TIMEOUT);
  }

  /** Makes {@code source} upload its copy to {@code target}; fails if that copy is damaged. */
  public CompletableFuture<Empty> copyFile(
      NodeAddress source, NodeAddress target, StoredFile file, long bytesPerSecond) {
    return client.call(
        source,
        FileService.COPY,
        new FileService.CopyRequest(file.id(), target, bytesPerSecond),
        REQUEST_TIMEOUT.plusSeconds(4 * file.byteCount() / bytesPerSecond));
  }
}
